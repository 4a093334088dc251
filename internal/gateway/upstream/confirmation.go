package upstream

import (
	"context"
	"math"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxConfirmationAge is how long a producer's or host's answer confirms a head, on this gateway and on those that follow it.
	maxConfirmationAge = 3 * sourcePollInterval
	// maxRelayAge bounds a gateway's own confirmation instead while heads keep arriving. Each gateway of a chain adds up to one poll.
	maxRelayAge = 8 * sourcePollInterval
)

// confirmation is the result of one successful poll. It is immutable.
type confirmation struct {
	// isCurrent is set if the node took its head for the latest.
	isCurrent  bool
	answerTime time.Time
	// relayAge is the age of a gateway's own confirmation at answerTime.
	relayAge time.Duration
}

// storeStatus stores the result of a poll, which is nil after a failure. sentNumber is that field at the poll's start.
func (n *Node) storeStatus(ctx context.Context, status *api.Status, sentNumber uint64) {
	if status != nil {
		n.confirmation.Store(n.readConfirmation(ctx, status))
		n.isSource.Store(status.Role != api.RoleChecker)
	}
	n.status.Store(status)
	n.sentNumber.CompareAndSwap(sentNumber, 0) // The status is newer, and lower if the node has lost its disk.
}

func (n *Node) readConfirmation(ctx context.Context, status *api.Status) *confirmation {
	switch {
	case status.Role == api.RoleProducer && !status.Ready:
		// A producer is not ready in a halt, but it serves balances while enough others confirm its head.
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		_, err := n.GetAccount(ctx, protocol.Address{})
		return &confirmation{err == nil, time.Now(), 0}
	case status.Role != api.RoleGateway:
		return &confirmation{status.Ready, time.Now(), 0}
	case status.ConfirmationAgeMS == nil:
		// A ready gateway of release 0.2.0 may rely on this one, so it confirms only a head that has just arrived.
		return &confirmation{status.Ready, time.Now(), maxConfirmationAge}
	}
	return &confirmation{true, time.Now(), time.Duration(*status.ConfirmationAgeMS) * time.Millisecond}
}

// ConfirmHead returns the time since a producer or hosts confirmed that number is the latest final one, if that is recent.
// Unless a source supplies the confirmation, hosts are polled as often as sources.
func (s *Set) ConfirmHead(number uint64, hasJustArrived bool) (age time.Duration, isConfirmed bool) {
	age, hasSource := math.MaxInt64, false
	for peer, status := range s.ListStatuses {
		node := s.getNode(peer)
		answer := node.confirmation.Load()
		answerAge := time.Since(answer.answerTime)
		// A host that is cut off stays ready for its stall timeout, so alone it confirms no overdue head.
		isExact := status.Role != api.RoleChecker && node.getClaimedNumber(status) == number && answerAge+answer.relayAge < maxConfirmationAge
		// A head that has just arrived may be newer than the answer, or one poll's blocks older.
		isNear := hasJustArrived && status.FinalNumber <= number+s.Chain.CountBlocks(sourcePollInterval) && answerAge < maxConfirmationAge && answer.relayAge < maxRelayAge
		if answer.isCurrent && (isExact || isNear) {
			age, isConfirmed, hasSource = min(age, answerAge+answer.relayAge), true, hasSource || node.isSource.Load()
		}
	}
	if !hasSource {
		s.hostsNeededTime.Store(new(time.Now()))
	}
	if isConfirmed {
		return age, true
	}
	return s.findConfirmingHosts(number)
}

// findConfirmingHosts returns the age of the oldest answer of the hosts at number. No host can tell a halt from its own isolation,
// so hosts count only together, with so much stake that the others are no quorum.
func (s *Set) findConfirmingHosts(number uint64) (oldestAge time.Duration, exists bool) {
	confirmingNames := map[string]bool{}
	for peer, status := range s.ListStatuses {
		node := s.getNode(peer)
		claimed, age := node.getClaimedNumber(status), time.Since(node.confirmation.Load().answerTime)
		// The producers may have stopped after they sent the last certificates to this gateway alone.
		if status.Role == api.RoleChecker && age < maxConfirmationAge && claimed <= number && claimed+s.Chain.GetDepth() >= number {
			confirmingNames[status.Name], oldestAge = true, max(oldestAge, age)
		}
	}
	otherStake := int(s.Chain.CheckerCount)
	for _, host := range s.Chain.Hosts {
		if confirmingNames[host.Name] {
			otherStake -= int(host.CheckerCount)
		}
	}
	return oldestAge, otherStake < s.Chain.PoolQuorum()
}

func (n *Node) getClaimedNumber(status *api.Status) uint64 {
	return max(status.FinalNumber, n.sentNumber.Load())
}
