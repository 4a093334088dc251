package upstream

import (
	"context"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxConfirmationAge is how long a producer's or host's answer confirms a head, on this gateway and on those that follow it.
const maxConfirmationAge = 3 * sourcePollInterval

// confirmation is the result of one successful poll. It is immutable.
type confirmation struct {
	// isCurrent is set if the node took its head for the latest.
	isCurrent  bool
	answerTime time.Time
	// relayAge is the age of a gateway's own confirmation at answerTime, or maxConfirmationAge without one.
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
		return &confirmation{status.Ready, time.Now(), maxConfirmationAge}
	}
	return &confirmation{true, time.Now(), time.Duration(*status.ConfirmationAgeMS) * time.Millisecond}
}

// ConfirmHead reports whether number has a confirmation. If it has just arrived, a recent answer of a current upstream that is at
// most one poll's blocks ahead suffices. Unless a source supplies that, hosts are polled as often as sources.
func (s *Set) ConfirmHead(number uint64, hasJustArrived bool) (isConfirmed bool) {
	for peer, status := range s.ListStatuses {
		node := s.getNode(peer)
		answer := node.confirmation.Load()
		isNear := answer.isCurrent && time.Since(answer.answerTime) < maxConfirmationAge && status.FinalNumber <= number+s.Chain.CountBlocks(sourcePollInterval)
		if hasJustArrived && isNear || node.getConfirmationAge(status, number) < maxConfirmationAge {
			if isConfirmed = true; node.isSource.Load() {
				return true
			}
		}
	}
	if s.hostsNeededTime.Store(new(time.Now())); !isConfirmed {
		_, isConfirmed = s.findHostMajority(number)
	}
	return isConfirmed
}

// GetConfirmationAge returns the time since upstreams claimed that number is the latest final one, if that is below maxConfirmationAge.
func (s *Set) GetConfirmationAge(number uint64) (_ time.Duration, isConfirmed bool) {
	age := maxConfirmationAge
	for peer, status := range s.ListStatuses {
		age = min(age, s.getNode(peer).getConfirmationAge(status, number))
	}
	if age < maxConfirmationAge {
		return age, true
	}
	return s.findHostMajority(number)
}

// getConfirmationAge returns maxConfirmationAge unless the node is current at number.
func (n *Node) getConfirmationAge(status *api.Status, number uint64) time.Duration {
	if answer := n.confirmation.Load(); answer.isCurrent && n.getClaimedNumber(status) == number {
		return time.Since(answer.answerTime) + answer.relayAge
	}
	return maxConfirmationAge
}

// findHostMajority returns the age of the oldest answer of the hosts at number. No host can tell a halt from its own isolation,
// so hosts count only together: with so much stake that the others are no quorum, or as the majority of the upstreams that may be hosts.
func (s *Set) findHostMajority(number uint64) (oldestAge time.Duration, exists bool) {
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
	possibleHosts := slices.DeleteFunc(slices.Clone(s.nodes), func(node *Node) bool { return node.isSource.Load() })
	return oldestAge, otherStake < s.Chain.PoolQuorum() || len(confirmingNames) > max(1, len(possibleHosts)/2)
}

func (n *Node) getClaimedNumber(status *api.Status) uint64 {
	return max(status.FinalNumber, n.sentNumber.Load())
}
