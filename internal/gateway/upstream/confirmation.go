package upstream

import (
	"context"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// storeStatus stores the result of a poll, which is nil after a failure. sentNumber is that field at the poll's start.
func (n *Node) storeStatus(ctx context.Context, status *api.Status, sentNumber uint64) {
	isCurrent := status != nil && status.Ready
	if status != nil && !isCurrent && status.Role == api.RoleProducer {
		// A producer is not ready in a halt, but it serves balances while enough others confirm its head.
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		_, err := n.GetAccount(ctx, protocol.Address{})
		isCurrent = err == nil
	}
	if status != nil {
		n.isSource.Store(status.Role != api.RoleChecker)
	}
	n.isCurrent.Store(isCurrent)
	n.status.Store(status)
	n.sentNumber.CompareAndSwap(sentNumber, 0) // The status is newer, and lower if the node has lost its disk.
}

// IsHeadConfirmed reports whether upstreams claim that number is the latest final one. That takes one that is current
// at that number. No host can tell a halt from its own isolation, so hosts count only together: with so much stake that
// the others are no quorum, or as the majority of the upstreams that may be hosts.
func (s *Set) IsHeadConfirmed(number uint64) bool {
	possibleHostCount, confirmingNames := 0, map[string]bool{}
	for _, node := range s.nodes {
		if !node.isSource.Load() {
			possibleHostCount++
		}
		status := node.status.Load()
		if status == nil {
			continue
		}
		claimed := max(status.FinalNumber, node.sentNumber.Load())
		if claimed == number && node.isCurrent.Load() {
			return true
		}
		// The producers may have stopped after they sent the last certificates to this gateway alone.
		if status.Role == api.RoleChecker && claimed <= number && claimed+s.Chain.GetDepth() >= number {
			confirmingNames[status.Name] = true
		}
	}
	otherStake := int(s.Chain.CheckerCount)
	for _, host := range s.Chain.Hosts {
		if confirmingNames[host.Name] {
			otherStake -= int(host.CheckerCount)
		}
	}
	return otherStake < s.Chain.PoolQuorum() || len(confirmingNames) > max(1, possibleHostCount/2)
}
