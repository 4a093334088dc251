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
type attachmentTable struct {
	*environment.Environment
	epoch *membership.Epoch
	// checks is apart from Environment.Verifications, so that 19,000 attachments at a start delay no certificate.
	checks *verification.Queue
	// latest and reported are indexed by host. reported holds the leaves of its latest report.
	latest   []wire.Attachment
	reported [][]uint32
	// assignment is the latest result of assignLeaves.
	assignment *aggregator.Assignment
}

func newAttachmentTable(node *environment.Environment, epoch *membership.Epoch) *attachmentTable {
	return &attachmentTable{
		Environment: node, epoch: epoch, checks: verification.NewQueue(node.Directory, node.Loop, node.Logger),
		latest: make([]wire.Attachment, len(epoch.Hosts)), reported: make([][]uint32, len(epoch.Hosts)),
	}
}

// handleReport takes the attachments to sender, or the one with which a leaf ends its attachment.
func (t *attachmentTable) handleReport(sender wire.Peer, attachments []wire.Attachment) {
	host := t.epoch.GetHostIndex(sender)
	if host < 0 || t.Overlay == nil {
		return
	}
	var leaves []uint32
	var unverified []wire.Attachment
	for _, attachment := range attachments {
		if len(attachments) > wire.MaxLeafCount || int(attachment.Host) != host || int(attachment.Leaf) >= len(t.latest) {
			t.ReportInvalidMessage(sender, fmt.Errorf("%w: one of the %d attachments from host %d is of host %d to host %d",
				protocol.ErrInvalid, len(attachments), host, attachment.Leaf, attachment.Host))
			return
		}
		// The address books may differ, so a host of the wrong kind is no proof of dishonesty.
		isDetachment := attachment.Leaf == attachment.Host
		if !t.Overlay.IsLeaf(t.epoch.HostPeers[attachment.Leaf]) || t.Overlay.IsLeaf(sender) != isDetachment {
			continue
		}
		if leaves = append(leaves, attachment.Leaf); attachment.Sequence > t.latest[attachment.Leaf].Sequence {
			unverified = append(unverified, attachment)
		}
	}
	if t.reported[host] = leaves; len(unverified) == 0 {
		return
	}
	t.checks.Verify(sender, verification.Key{}, func() error {
		for index := range unverified {
			if err := pool.VerifyAttachment(t.Chain.ID, t.epoch, &unverified[index]); err != nil {
				return err
			}
		}
		return nil
	}, func() {
		for _, attachment := range unverified {
			if attachment.Sequence > t.latest[attachment.Leaf].Sequence {
				t.latest[attachment.Leaf] = attachment
			}
		}
	})
}

// assignLeaves returns the assignment of the attached leaves whose host isUsable, or nil if there is none.
func (t *attachmentTable) assignLeaves(isUsable func(host int) bool) *aggregator.Assignment {
	var activeHosts []int
	for host, leaves := range t.reported {
		if len(leaves) == 0 || t.Overlay.IsLeaf(t.epoch.HostPeers[host]) || !isUsable(host) {
			continue
		}
		if activeHosts == nil {
			activeHosts = make([]int, len(t.latest))
			for index := range activeHosts {
				activeHosts[index] = index
			}
		}
		for _, leaf := range leaves {
			if attachment := &t.latest[leaf]; attachment.Sequence > 0 && int(attachment.Host) == host {
				activeHosts[leaf] = host
			}
		}
	}
	if activeHosts == nil {
		t.assignment = nil
	} else if !slices.Equal(activeHosts, t.assignment.ListActiveHosts()) {
		t.assignment = aggregator.NewAssignment(t.epoch.Epoch, activeHosts)
	}
	return t.assignment
}
