package byzantine

import (
	"cmp"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/protocol"
)

// PolicyHooks override a producer's policy for the numbers that a behavior covers. Each may be nil. They run outside the loop.
type PolicyHooks struct {
	// OnRush, if not nil, makes each block due at once, and is called each time.
	OnRush        func()
	IsListIgnored func(list *protocol.ListProposal) bool
	// EditSelection returns a block's two parts. It must not modify its arguments.
	EditSelection func(height uint64, parent *protocol.Header, listed, pending []*mempool.Entry) (newListed, newPending []*mempool.Entry)
	cutBuckets    func(transferCount, bucketCount int) []uint32
	// executeBlock returns nil and no error to leave the block to the next behavior or the honest policy.
	executeBlock     func(input proposal.BlockInput) (*state.Execution, error)
	observeExecution func(input proposal.BlockInput, execution *state.Execution)
}

// Policy is a proposal.Policy that is honest apart from its hooks.
type Policy struct {
	proposal.HonestPolicy
	// ListHooks returns the hooks that cover number, or the block that the producer is working on if number is 0.
	ListHooks func(number uint64) []PolicyHooks
}

func (i *Injector) listPolicyHooks(number uint64) (list []PolicyHooks) {
	for _, active := range i.listInstances(cmp.Or(number, i.getCurrentNumber())) {
		list = append(list, active.hooks.PolicyHooks)
	}
	return list
}

// GetBlockInterval implements proposal.Policy.
func (p Policy) GetBlockInterval(epoch *protocol.Epoch) time.Duration {
	for _, active := range p.ListHooks(0) {
		if active.OnRush != nil {
			active.OnRush()
			return time.Millisecond
		}
	}
	return p.HonestPolicy.GetBlockInterval(epoch)
}

// IsListHonored implements proposal.Policy.
func (p Policy) IsListHonored(list *protocol.ListProposal) bool {
	for _, active := range p.ListHooks(list.Slot) {
		if active.IsListIgnored != nil && active.IsListIgnored(list) {
			return false
		}
	}
	return true
}

// SelectTransfers implements proposal.Policy.
func (p Policy) SelectTransfers(height uint64, parent *protocol.Header, listed, pending []*mempool.Entry) []*mempool.Entry {
	for _, active := range p.ListHooks(parent.Number + 1) {
		if active.EditSelection != nil {
			listed, pending = active.EditSelection(height, parent, listed, pending)
		}
	}
	return p.HonestPolicy.SelectTransfers(height, parent, listed, pending)
}

// CutBuckets implements proposal.Policy.
func (p Policy) CutBuckets(epoch *protocol.Epoch, transfers []protocol.Transfer) []uint32 {
	for _, active := range p.ListHooks(0) {
		if active.cutBuckets != nil {
			return active.cutBuckets(len(transfers), int(epoch.BucketCount))
		}
	}
	return p.HonestPolicy.CutBuckets(epoch, transfers)
}

// ExecuteBlock implements proposal.Policy.
func (p Policy) ExecuteBlock(input proposal.BlockInput) (execution *state.Execution, err error) {
	hookList := p.ListHooks(input.Number)
	for _, active := range hookList {
		if active.executeBlock != nil && execution == nil && err == nil {
			execution, err = active.executeBlock(input)
		}
	}
	if execution == nil && err == nil {
		execution, err = p.HonestPolicy.ExecuteBlock(input)
	}
	for _, active := range hookList {
		if active.observeExecution != nil && err == nil {
			active.observeExecution(input, execution)
		}
	}
	return execution, err
}
