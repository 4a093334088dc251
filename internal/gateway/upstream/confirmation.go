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
	isCurrent bool
	// time is that of the answer, or on a gateway that of the answer which confirms its head. It is zero without one.
	time time.Time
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
		return &confirmation{err == nil, time.Now()}
	case status.Role != api.RoleGateway:
		return &confirmation{status.Ready, time.Now()}
	case status.ConfirmationAgeMS == nil:
		return &confirmation{isCurrent: status.Ready}
	}
	return &confirmation{true, time.Now().Add(-time.Duration(*status.ConfirmationAgeMS) * time.Millisecond)}
}

// AreAllBehind reports whether some upstreams answer, and none takes its head for the latest. Their blocks may then be old.
func (s *Set) AreAllBehind() (isAnswered bool) {
	for peer := range s.ListStatuses {
		if s.getNode(peer).confirmation.Load().isCurrent {
			return false
		}
		isAnswered = true
	}
	return isAnswered
}

// ConfirmHead reports whether number has a confirmation. Unless a source supplies it, hosts are polled as often as sources.
func (s *Set) ConfirmHead(number uint64) bool {
	if _, isConfirmed := s.findCurrentUpstream(number, true); isConfirmed {
		return true
	}
	s.hostsNeededTime.Store(new(time.Now()))
	_, isConfirmed := s.GetConfirmationAge(number)
	return isConfirmed
}

// GetConfirmationAge returns the time since upstreams claimed that number is the latest final one, if that is below maxConfirmationAge.
func (s *Set) GetConfirmationAge(number uint64) (_ time.Duration, isConfirmed bool) {
	if age, exists := s.findCurrentUpstream(number, false); exists {
		return age, true
	}
	return s.findHostMajority(number)
}

// findCurrentUpstream returns the age of the newest answer of an upstream that is current at number.
func (s *Set) findCurrentUpstream(number uint64, isSourceRequired bool) (age time.Duration, exists bool) {
	age = maxConfirmationAge
	for peer, status := range s.ListStatuses {
		node := s.getNode(peer)
		if answer := node.confirmation.Load(); answer.isCurrent && node.getClaimedNumber(status) == number && (node.isSource.Load() || !isSourceRequired) {
			age = min(age, time.Since(answer.time))
		}
	}
	return age, age < maxConfirmationAge
}

// findHostMajority returns the age of the oldest answer of the hosts at number. No host can tell a halt from its own isolation,
// so hosts count only together: with so much stake that the others are no quorum, or as the majority of the upstreams that may be hosts.
func (s *Set) findHostMajority(number uint64) (oldestAge time.Duration, exists bool) {
	confirmingNames := map[string]bool{}
	for peer, status := range s.ListStatuses {
		node := s.getNode(peer)
		claimed, age := node.getClaimedNumber(status), time.Since(node.confirmation.Load().time)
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
