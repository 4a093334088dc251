package certification

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// attachmentTable holds each leaf's latest attachment. A leaf is attached if the latest report of that host lists it.
// It names hosts by handle, so attachments outlast a change of the pool.
type attachmentTable struct {
	*environment.Environment
	// checks is apart from Environment.Verifications, so that 19,000 attachments at a start delay no certificate.
	checks *verification.Queue
	hosts  wire.PeerTable[hostAttachments]
	// assignment is the latest result of assignLeaves, and assignmentEpoch the Base of its argument.
	assignment      *aggregator.Assignment
	assignmentEpoch *membership.Epoch
}

type hostAttachments struct {
	// sequence and activeHost are those of a leaf's latest attachment. sequence is 0 without one.
	sequence   uint64
	activeHost wire.Peer
	// leaves holds those of a mesh host's latest report.
	leaves []wire.Peer
}

func newAttachmentTable(node *environment.Environment) *attachmentTable {
	return &attachmentTable{Environment: node, checks: verification.NewQueue(node.Directory, node.Loop, node.Logger)}
}

// handleReport takes the attachments to sender, or the one with which a leaf ends its attachment.
func (t *attachmentTable) handleReport(sender wire.Peer, report *wire.Attachments) {
	epoch, attachments := t.Directory.FindPool(report.PoolNumber), report.Attachments
	if epoch == nil || !epoch.IsHost(sender) || t.Overlay == nil {
		return
	}
	host := epoch.GetHostIndex(sender)
	var leaves []wire.Peer
	var unverified []wire.Attachment
	for _, attachment := range attachments {
		if len(attachments) > wire.MaxLeafCount || int(attachment.Host) != host || int(attachment.Leaf) >= len(epoch.Hosts) {
			t.ReportInvalidMessage(sender, fmt.Errorf("%w: one of the %d attachments from host %d is of host %d to host %d",
				protocol.ErrInvalid, len(attachments), host, attachment.Leaf, attachment.Host))
			return
		}
		// The address books may differ, so a host of the wrong kind is no proof of dishonesty.
		leaf, isDetachment := epoch.HostPeers[attachment.Leaf], attachment.Leaf == attachment.Host
		if !t.Overlay.IsLeaf(leaf) || t.Overlay.IsLeaf(sender) != isDetachment {
			continue
		}
		if leaves = append(leaves, leaf); attachment.Sequence > t.hosts.At(leaf).sequence {
			unverified = append(unverified, attachment)
		}
	}
	if t.hosts.At(sender).leaves = leaves; len(unverified) == 0 {
		return
	}
	t.checks.Verify(sender, verification.Key{}, func() error {
		for index := range unverified {
			if err := pool.VerifyAttachment(t.Chain.ID, epoch, &unverified[index]); err != nil {
				return err
			}
		}
		return nil
	}, func() {
		for _, attachment := range unverified {
			if leaf := t.hosts.At(epoch.HostPeers[attachment.Leaf]); attachment.Sequence > leaf.sequence {
				leaf.sequence, leaf.activeHost = attachment.Sequence, sender
			}
		}
	})
}

// getAssignment returns the latest result of assignLeaves if it has the host indexes of epoch, or else nil.
func (t *attachmentTable) getAssignment(epoch *membership.Epoch) *aggregator.Assignment {
	if epoch.Base != t.assignmentEpoch {
		return nil
	}
	return t.assignment
}

// assignLeaves returns the assignment of the attached leaves of epoch whose host isUsable, or nil if there is none.
func (t *attachmentTable) assignLeaves(epoch *membership.Epoch, isUsable func(host int) bool) *aggregator.Assignment {
	var activeHosts []int
	for host, peer := range epoch.HostPeers {
		leaves := t.hosts.At(peer).leaves
		if len(leaves) == 0 || t.Overlay.IsLeaf(peer) || !isUsable(host) {
			continue
		}
		if activeHosts == nil {
			activeHosts = make([]int, len(epoch.Hosts))
			for index := range activeHosts {
				activeHosts[index] = index
			}
		}
		for _, leaf := range leaves {
			if latest := t.hosts.At(leaf); latest.sequence > 0 && latest.activeHost == peer && epoch.IsHost(leaf) && t.Overlay.IsLeaf(leaf) {
				activeHosts[epoch.GetHostIndex(leaf)] = host
			}
		}
	}
	if activeHosts == nil {
		t.assignment = nil
	} else if !slices.Equal(activeHosts, t.getAssignment(epoch).ListActiveHosts()) {
		t.assignment = aggregator.NewAssignment(epoch.Epoch, activeHosts)
	}
	t.assignmentEpoch = epoch.Base
	return t.assignment
}
