package pool

import (
	"encoding/binary"
	"fmt"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// buildAttachmentMessage names the active host by its key, since an index can change with the epoch.
func buildAttachmentMessage(chainID protocol.Hash, epoch *membership.Epoch, attachment *wire.Attachment) []byte {
	return protocol.BuildMessage("attachment", chainID, epoch.Hosts[attachment.Host].NodeKey[:], binary.BigEndian.AppendUint64(nil, attachment.Sequence))
}

// SignAttachment returns the attachment of leaf, whose node key is key, to host.
func SignAttachment(chainID protocol.Hash, epoch *membership.Epoch, key protocol.PrivateKey, leaf, host int, sequence uint64) wire.Attachment {
	attachment := wire.Attachment{Leaf: uint32(leaf), Host: uint32(host), Sequence: sequence}
	attachment.Signature = key.Sign(buildAttachmentMessage(chainID, epoch, &attachment))
	return attachment
}

// VerifyAttachment checks the indexes and the leaf's signature. The error wraps protocol.ErrInvalid.
func VerifyAttachment(chainID protocol.Hash, epoch *membership.Epoch, attachment *wire.Attachment) error {
	if hostCount := uint32(len(epoch.Hosts)); max(attachment.Leaf, attachment.Host) >= hostCount {
		return fmt.Errorf("%w: attachment names the hosts %d and %d of %d", protocol.ErrInvalid, attachment.Leaf, attachment.Host, hostCount)
	}
	if !epoch.Hosts[attachment.Leaf].NodeKey.Verify(buildAttachmentMessage(chainID, epoch, attachment), attachment.Signature) {
		return fmt.Errorf("%w: attachment lacks the signature of host %d", protocol.ErrInvalid, attachment.Leaf)
	}
	return nil
}

// Delegation is a message for hosts of which some have, or are, assigned leaves.
type Delegation struct {
	Epoch      *membership.Epoch
	Assignment *aggregator.Assignment
	// BuildMessage returns a message for which wire.IsDelegated gives isDelegated.
	BuildMessage func(isDelegated bool) wire.Message
	// IsLeafIncluded selects among the leaves of each recipient. If it is nil, all get the message.
	IsLeafIncluded func(leaf int) bool
}

// BroadcastDelegated is BroadcastInOrder in which an assigned leaf gets the message only through its active host, and
// only if that is among hosts.
func (m *Messenger) BroadcastDelegated(delegation Delegation, hosts []wire.Peer) {
	epoch, assignment := delegation.Epoch, delegation.Assignment
	if assignment == nil {
		m.BroadcastInOrder(delegation.BuildMessage(false), hosts)
		return
	}
	var plain, delegated []wire.Peer
	for _, peer := range hosts {
		host := epoch.GetHostIndex(peer)
		if assignment.GetActiveHost(host) != host {
			continue
		}
		leaves := assignment.ListLeaves(host)
		if len(leaves) == 0 {
			plain = append(plain, peer)
			continue
		}
		delegated = append(delegated, peer)
		for _, leaf := range leaves {
			if delegation.IsLeafIncluded == nil || delegation.IsLeafIncluded(int(leaf)) {
				delegated = append(delegated, epoch.HostPeers[leaf])
			}
		}
	}
	if len(delegated) > 0 {
		m.network.Send(delegation.BuildMessage(true), delegated...)
	}
	if len(plain) > 0 {
		m.BroadcastInOrder(delegation.BuildMessage(false), plain)
	}
}

// AnswerRoute takes over an answer for some of its collectors, and returns the others. It must not modify collectors.
type AnswerRoute func(answer wire.Message, collectors []wire.Peer) (remaining []wire.Peer)

// SetAnswerRoute makes SubmitAnswer use route.
func (m *Messenger) SetAnswerRoute(route AnswerRoute) { m.route = route }

// SubmitAnswer is SendAnswer for the first transmission of a signature, which an active host may add to a Sum.
// A repetition uses SendAnswer, and so depends on no active host.
func (m *Messenger) SubmitAnswer(answer wire.Message, collectors ...wire.Peer) {
	if m.route != nil {
		collectors = m.route(answer, collectors)
	}
	if len(collectors) > 0 {
		m.SendAnswer(answer, collectors...)
	}
}

// SetAssignment lets the tally accept aggregates. It must precede the first signature.
func (s *Signatures) SetAssignment(assignment *aggregator.Assignment) {
	s.collector.SetAssignment(assignment)
}

// AddAggregate takes the unverified Sum of an active host, and returns the hosts that it covers.
// It ignores one that the assignment does not allow.
func (s *Signatures) AddAggregate(sender wire.Peer, checkers []uint32, signature protocol.Signature) (hosts []int) {
	hosts, _ = s.collector.AddAggregate(s.epoch.GetHostIndex(sender), checkers, signature)
	return hosts
}
