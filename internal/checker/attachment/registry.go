package attachment

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// reportInterval is the time after which a host repeats its report, in case a producer has lost it.
const reportInterval = 10 * time.Second

// registry holds the leaves of a mesh host, and reports them to the producers.
type registry struct {
	Options
	epoch       *membership.Epoch
	attachments []wire.Attachment
	// isChanged is set while the producers lack the current attachments.
	isChanged      bool
	nextReportTime time.Duration
	leafCount      prometheus.Gauge
}

func newRegistry(options Options) *registry {
	r := &registry{Options: options, epoch: options.GetCurrentEpoch()}
	if options.Overlay != nil {
		r.leafCount = options.NewGauge("attached_leaves", "Leaves whose active host is this one.")
	}
	return r
}

// IsAttached implements Role.
func (*registry) IsAttached() bool { return false }

func (r *registry) hasLeaf(host int) bool {
	return slices.ContainsFunc(r.attachments, func(attachment wire.Attachment) bool { return int(attachment.Leaf) == host })
}

func (r *registry) hasCapacityFor(leaf wire.Peer) bool {
	return r.Overlay.IsLeaf(leaf) && r.epoch.IsHost(leaf) && r.Network.IsConnected(leaf) && !r.Verifications.IsBanned(leaf) &&
		(len(r.attachments) < wire.MaxLeafCount || r.hasLeaf(r.epoch.GetHostIndex(leaf)))
}

func (r *registry) handleQuery(sender wire.Peer) {
	if r.hasCapacityFor(sender) {
		r.Network.Send(&wire.AttachmentOffer{HasCapacity: true}, sender)
	}
}

// handleAttachments verifies a leaf's attachment, because a producer bans the host that reports an invalid one.
func (r *registry) handleAttachments(sender wire.Peer, attachments []wire.Attachment) {
	if len(attachments) != 1 || int(attachments[0].Leaf) != r.epoch.GetHostIndex(sender) {
		return
	}
	attachment := attachments[0]
	r.Verify(sender, verification.Key{}, func() error { return pool.VerifyAttachment(r.Chain.ID, r.epoch, &attachment) }, func() {
		switch r.removeLeaf(sender); {
		case int(attachment.Host) != r.epoch.GetHostIndex(r.Self):
		case r.hasCapacityFor(sender):
			r.attachments, r.isChanged = append(r.attachments, attachment), true
		default:
			r.Network.Send(&wire.AttachmentOffer{}, sender)
		}
	})
}

func (r *registry) removeLeaf(leaf wire.Peer) {
	if host := r.epoch.GetHostIndex(leaf); r.hasLeaf(host) {
		// Sent reports share the old slice.
		r.attachments = slices.DeleteFunc(slices.Clone(r.attachments), func(attachment wire.Attachment) bool { return int(attachment.Leaf) == host })
		r.isChanged = true
	}
}

// expelLeaf ends the attachment of a leaf that has sent an invalid signature.
func (r *registry) expelLeaf(leaf wire.Peer, cause error) {
	r.ReportInvalidMessage(leaf, cause)
	r.Verifications.Ban(leaf, cause)
	if r.hasLeaf(r.epoch.GetHostIndex(leaf)) {
		r.removeLeaf(leaf)
		r.Network.Send(&wire.AttachmentOffer{}, leaf)
	}
}

// Tick implements Role.
func (r *registry) Tick() {
	if now := r.Loop.Elapsed(); r.isChanged || len(r.attachments) > 0 && now >= r.nextReportTime {
		r.isChanged, r.nextReportTime = false, now+reportInterval
		r.leafCount.Set(float64(len(r.attachments)))
		r.Network.Send(&wire.Attachments{Attachments: slices.Clip(r.attachments)}, r.epoch.ProducerPeers...)
	}
}

// HandleConnect implements Role. An empty report replaces that of an earlier process.
func (r *registry) HandleConnect(peer wire.Peer) {
	if r.Overlay != nil && r.epoch.IsProducer(peer) {
		r.Network.Send(&wire.Attachments{Attachments: slices.Clip(r.attachments)}, peer)
	}
}

// HandleDisconnect implements Role.
func (r *registry) HandleDisconnect(peer wire.Peer) { r.removeLeaf(peer) }
