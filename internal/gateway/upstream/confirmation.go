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
		n.isHost.Store(status.Role == api.RoleChecker)
	}
	n.isCurrent.Store(isCurrent)
	n.status.Store(status)
	n.sentNumber.CompareAndSwap(sentNumber, 0) // The status is newer, and lower if the node has lost its disk.
}

// IsHeadConfirmed reports whether upstreams claim that number is the latest final one. That takes one that is current
// at that number, or most of the hosts, none of which can tell a halt from its own isolation.
func (s *Set) IsHeadConfirmed(number uint64) bool {
	hostCount, confirmingCount := 0, 0
	for _, node := range s.nodes {
		status := node.status.Load()
		isAtHead := status != nil && max(status.FinalNumber, node.sentNumber.Load()) == number
		if isAtHead && node.isCurrent.Load() {
			return true
		}
		if node.isHost.Load() {
			if hostCount++; isAtHead {
				confirmingCount++
			}
		}
	}
	return 2*confirmingCount > hostCount
}
