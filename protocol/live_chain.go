package protocol

import "sync/atomic"

// NewLiveChain returns a chain that has the epochs of initial, and after each call of advance those of its argument.
// That argument must extend the previous one. Every holder of live thus learns a new epoch at once, and an Epoch
// that it has obtained stays valid.
func NewLiveChain(initial *Chain) (live *Chain, advance func(extended *Chain)) {
	live = &Chain{Spec: initial.Spec, ID: initial.ID, snapshot: &atomic.Pointer[Chain]{}}
	advance = func(extended *Chain) { live.snapshot.Store(extended.GetSnapshot()) }
	advance(initial)
	return live, advance
}

// GetSnapshot returns an immutable chain with the epochs that c has now. A decision that looks up several epochs needs one.
func (c *Chain) GetSnapshot() *Chain {
	if c.snapshot == nil {
		return c
	}
	return c.snapshot.Load()
}

// GetFirstEpochState returns the state of epoch 1, or nil unless ApplyEpochState has added that epoch.
func (c *Chain) GetFirstEpochState() *EpochState {
	if epochs := c.ListEpochs(); len(epochs) > 1 {
		return epochs[1].firstState
	}
	return nil
}
