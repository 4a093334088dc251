package attachment

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// reportInterval is the time after which a host repeats its report, in case a producer has lost it.
const reportInterval = 10 * time.Second

// registry holds the leaves of a mesh host, and reports them to the producers.
type registry struct {
	Options
	attachments []leafAttachment
	// earlyLeaves get their offer after recovery. Until then producers assign this host no leaf, so each would count it as failed.
	earlyLeaves []wire.Peer
	// isChanged is set while the producers lack the current attachments.
	isChanged      bool
	nextReportTime time.Duration
	// poolNumber is that of the last tick.
	poolNumber uint64
	leafCount  prometheus.Gauge
}

// leafAttachment is a verified attachment to this host, whose indexes are set for each report.
type leafAttachment struct {
	wire.Attachment
	leaf wire.Peer
}

func newRegistry(options Options) *registry {
	r := &registry{Options: options}
	if options.Overlay != nil {
		r.leafCount = options.NewGauge("attached_leaves", "Leaves whose active host is this one.")
	}
	return r
}

// IsAttached implements Role.
func (*registry) IsAttached() bool { return false }

func (r *registry) hasLeaf(leaf wire.Peer) bool {
	return slices.ContainsFunc(r.attachments, func(attachment leafAttachment) bool { return attachment.leaf == leaf })
}

func (r *registry) hasCapacityFor(leaf wire.Peer) bool {
	epoch := r.GetCurrentEpoch()
	isInPool := epoch.IsHost(leaf) || r.Directory.GetLatestEpoch().IsHost(leaf)
	return r.Overlay.IsLeaf(leaf) && isInPool && epoch.IsHost(r.Self) && r.Network.IsConnected(leaf) && !r.Verifications.IsBanned(leaf) &&
		(len(r.attachments) < wire.MaxLeafCount || r.hasLeaf(leaf))
}

func (r *registry) handleQuery(sender wire.Peer) {
	switch {
	case !r.hasCapacityFor(sender):
	case !r.IsRecovering():
		r.Network.Send(&wire.AttachmentOffer{HasCapacity: true}, sender)
	case len(r.earlyLeaves) < wire.MaxLeafCount && !slices.Contains(r.earlyLeaves, sender):
		r.earlyLeaves = append(r.earlyLeaves, sender)
	}
}

// handleAttachments verifies a leaf's attachment, because a producer bans the host that reports an invalid one.
func (r *registry) handleAttachments(sender wire.Peer, message *wire.Attachments) {
	epoch := r.Directory.FindPool(message.PoolNumber)
	if epoch == nil || len(message.Attachments) != 1 || int(message.Attachments[0].Leaf) != epoch.GetHostIndex(sender) {
		return
	}
	attachment := message.Attachments[0]
	r.Verify(sender, verification.Key{}, func() error { return pool.VerifyAttachment(r.Chain.ID, epoch, &attachment) }, func() {
		switch r.removeLeaf(sender); {
		case int(attachment.Host) != epoch.GetHostIndex(r.Self):
		case r.hasCapacityFor(sender):
			r.attachments, r.isChanged = append(r.attachments, leafAttachment{attachment, sender}), true
		default:
			r.Network.Send(&wire.AttachmentOffer{}, sender)
		}
	})
}

func (r *registry) removeLeaf(leaf wire.Peer) {
	if r.hasLeaf(leaf) {
		r.attachments, r.isChanged = slices.DeleteFunc(r.attachments, func(attachment leafAttachment) bool { return attachment.leaf == leaf }), true
	}
}

// buildReport returns the attachments of the leaves in the current pool.
func (r *registry) buildReport() *wire.Attachments {
	epoch := r.GetCurrentEpoch()
	report := &wire.Attachments{PoolNumber: epoch.PoolNumber}
	for _, attachment := range r.attachments {
		if epoch.IsHost(attachment.leaf) && epoch.IsHost(r.Self) {
			attachment.Leaf, attachment.Host = uint32(epoch.GetHostIndex(attachment.leaf)), uint32(epoch.GetHostIndex(r.Self))
			report.Attachments = append(report.Attachments, attachment.Attachment)
		}
	}
	return report
}

// expelLeaf ends the attachment of a leaf that has sent an invalid signature.
func (r *registry) expelLeaf(leaf wire.Peer, cause error) {
	r.ReportInvalidMessage(leaf, cause)
	r.Verifications.Ban(leaf, cause)
	if r.hasLeaf(leaf) {
		r.removeLeaf(leaf)
		r.Network.Send(&wire.AttachmentOffer{}, leaf)
	}
}

// Tick implements Role.
func (r *registry) Tick() {
	if len(r.earlyLeaves) > 0 && !r.IsRecovering() {
		for _, leaf := range r.earlyLeaves {
			r.handleQuery(leaf)
		}
		r.earlyLeaves = nil
	}
	if poolNumber := r.GetCurrentEpoch().PoolNumber; poolNumber != r.poolNumber {
		r.poolNumber, r.nextReportTime = poolNumber, 0
	}
	if now := r.Loop.Elapsed(); r.isChanged || len(r.attachments) > 0 && now >= r.nextReportTime {
		r.isChanged, r.nextReportTime = false, now+reportInterval
		r.leafCount.Set(float64(len(r.attachments)))
		r.Network.Send(r.buildReport(), r.Producers...)
	}
}

// HandleConnect implements Role. An empty report replaces that of an earlier process.
func (r *registry) HandleConnect(peer wire.Peer) {
	if r.Overlay != nil && r.Directory.IsProducer(peer) {
		r.Network.Send(r.buildReport(), peer)
	}
}

// HandleDisconnect implements Role.
func (r *registry) HandleDisconnect(peer wire.Peer) { r.removeLeaf(peer) }
