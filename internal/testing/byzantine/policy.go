package byzantine

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

// policyHooks override a producer's policy for the numbers that the behavior covers. They run outside the loop.
type policyHooks struct {
	isRushing     bool
	isListIgnored func(list *protocol.ListProposal) bool
	// editSelection returns a block's two parts. It must not modify its arguments.
	editSelection func(height uint64, parent *protocol.Header, listed, pending []*mempool.Entry) (newListed, newPending []*mempool.Entry)
	cutBuckets    func(transferCount int) []uint32
	// executeBlock returns nil and no error to leave the block to the next behavior or the honest policy.
	executeBlock     func(input producer.BlockInput) (*state.Execution, error)
	observeExecution func(input producer.BlockInput, execution *state.Execution)
}

type policy struct {
	producer.HonestPolicy
	injector *Injector
}

func (p policy) GetBlockInterval(chain *protocol.Chain) time.Duration {
	for _, active := range p.injector.listActiveInstances() {
		if active.hooks.isRushing {
			active.countAct()
			return time.Millisecond
		}
	}
	return p.HonestPolicy.GetBlockInterval(chain)
}

func (p policy) IsListHonored(list *protocol.ListProposal) bool {
	for _, active := range p.injector.listInstances(list.Anchor) {
		if active.hooks.isListIgnored != nil && active.hooks.isListIgnored(list) {
			return false
		}
	}
	return true
}

func (p policy) SelectTransfers(height uint64, parent *protocol.Header, listed, pending []*mempool.Entry) []*mempool.Entry {
	for _, active := range p.injector.listInstances(parent.Number + 1) {
		if active.hooks.editSelection != nil {
			listed, pending = active.hooks.editSelection(height, parent, listed, pending)
		}
	}
	return p.HonestPolicy.SelectTransfers(height, parent, listed, pending)
}

func (p policy) CutBuckets(chain *protocol.Chain, transfers []protocol.Transfer) []uint32 {
	for _, active := range p.injector.listActiveInstances() {
		if active.hooks.cutBuckets != nil {
			return active.hooks.cutBuckets(len(transfers))
		}
	}
	return p.HonestPolicy.CutBuckets(chain, transfers)
}

func (p policy) ExecuteBlock(input producer.BlockInput) (execution *state.Execution, err error) {
	instances := p.injector.listInstances(input.Number)
	for _, active := range instances {
		if active.hooks.executeBlock != nil && execution == nil && err == nil {
			execution, err = active.hooks.executeBlock(input)
		}
	}
	if execution == nil && err == nil {
		execution, err = p.HonestPolicy.ExecuteBlock(input)
	}
	for _, active := range instances {
		if active.hooks.observeExecution != nil && err == nil {
			active.hooks.observeExecution(input, execution)
		}
	}
	return execution, err
}
