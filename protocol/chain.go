package protocol

import (
	"slices"
	"sort"
	"sync/atomic"
	"time"
)

// Chain verifies the data of one chain, each value under the epoch that it belongs to. It is safe for concurrent use,
// and immutable unless it came from NewLiveChain.
type Chain struct {
	// Spec describes the genesis. Its parameters and producers are the first epoch's: a block's are in its Epoch.
	Spec
	// ID is the genesis hash.
	ID Hash
	// epochs ascends by FirstNumber, which starts at 0.
	epochs []*Epoch
	// usedLength is shared by the chains whose epochs have one backing array, and is the length of the longest.
	usedLength *atomic.Int64
	// wrapScheme replaces the scheme of each added epoch. It may be nil.
	wrapScheme func(*Epoch) Scheme
	// snapshot is set in place of epochs and wrapScheme in a live chain.
	snapshot *atomic.Pointer[Chain]
}

// NewChain binds a valid spec to its scheme. hosts may be empty. Genesis.Open and LightGenesis.Open call it with BLS.
func NewChain(spec Spec, hosts []Host, scheme Scheme) *Chain {
	chain := &Chain{Spec: spec, ID: spec.Hash()}
	chain.appendEpoch(Epoch{Parameters: spec.Parameters, RegistryHash: spec.RegistryHash, Producers: spec.Producers, Hosts: hosts, Scheme: scheme})
	return chain
}

// WithEpoch returns a copy of the chain in which next follows the latest epoch. It sets next.Index.
// The caller has verified that the chain announced next.
func (c *Chain) WithEpoch(next Epoch) (*Chain, error) {
	c = c.GetSnapshot()
	if latest := c.GetLatestEpoch(); next.FirstNumber <= latest.FirstNumber || next.GetDepth() != latest.GetDepth() {
		return nil, newInvalidError("epoch has first_number %d and pipeline_depth %d, expected above %d and %d",
			next.FirstNumber, next.PipelineDepth, latest.FirstNumber, latest.PipelineDepth)
	}
	if err := next.Validate(); err != nil {
		return nil, err
	}
	if c.wrapScheme != nil {
		next.Scheme = c.wrapScheme(&next)
	}
	extended := *c
	extended.appendEpoch(next)
	return &extended, nil
}

// WrapSchemes returns a copy of the chain in which each epoch's scheme is the result of wrap, also that of a later epoch.
func (c *Chain) WrapSchemes(wrap func(Scheme) Scheme) *Chain {
	return c.ReplaceSchemes(func(epoch *Epoch) Scheme { return wrap(epoch.Scheme) })
}

// ReplaceSchemes is WrapSchemes for a scheme that depends on the epoch's keys. wrap must not retain its argument.
func (c *Chain) ReplaceSchemes(wrap func(*Epoch) Scheme) *Chain {
	c = c.GetSnapshot()
	wrapped := *c
	wrapped.epochs, wrapped.wrapScheme = nil, wrap
	if c.wrapScheme != nil {
		wrapped.wrapScheme = func(epoch *Epoch) Scheme {
			inner := *epoch
			inner.Scheme = c.wrapScheme(epoch)
			return wrap(&inner)
		}
	}
	for _, epoch := range c.epochs {
		replacement := *epoch
		replacement.Scheme = wrap(epoch)
		wrapped.appendEpoch(replacement)
	}
	return &wrapped
}

func (c *Chain) appendEpoch(epoch Epoch) {
	epoch.Index, epoch.chain, epoch.checkerEnds = uint64(len(c.epochs)), c, make([]uint32, len(epoch.Hosts))
	var end uint32
	for index, host := range epoch.Hosts {
		end += host.CheckerCount
		epoch.checkerEnds[index] = end
	}
	// Each epoch retains its chain, so a copy of epochs for each would take quadratic memory. Only the first extension appends in place.
	if length := int64(len(c.epochs)); length == 0 || !c.usedLength.CompareAndSwap(length, length+1) {
		c.epochs, c.usedLength = slices.Clip(c.epochs), new(atomic.Int64)
		c.usedLength.Store(length + 1)
	}
	c.epochs = append(c.epochs, &epoch)
}

// GetEpoch returns the epoch of the block with number.
func (c *Chain) GetEpoch(number uint64) *Epoch {
	epochs := c.ListEpochs()
	return epochs[sort.Search(len(epochs)-1, func(index int) bool { return number < epochs[index+1].FirstNumber })]
}

// GetChildEpoch returns the epoch that seals, votes for and voids a child of parent, whatever number the child names.
func (c *Chain) GetChildEpoch(parent *Header) *Epoch { return c.GetEpoch(parent.Number + 1) }

// GetListEpoch returns the epoch whose pool authors, acknowledges and confirms the lists of slot.
// The last slot of version 1 may have had lists before a migration, so it keeps their rules.
func (c *Chain) GetListEpoch(slot uint64) *Epoch {
	epoch := c.GetEpoch(slot + 1)
	if genesis := c.GetGenesisEpoch(); epoch.isVersion3 && genesis.GetVersion() == 1 && c.GetEpoch(slot) == genesis {
		return genesis
	}
	return epoch
}

// GetGenesisEpoch returns the first epoch.
func (c *Chain) GetGenesisEpoch() *Epoch { return c.ListEpochs()[0] }

// GetLatestEpoch returns the last known epoch, which may not have begun.
func (c *Chain) GetLatestEpoch() *Epoch {
	epochs := c.ListEpochs()
	return epochs[len(epochs)-1]
}

// GetHeadInterval returns the longer interval of the final block headNumber and of its child. Timeouts use it.
func (c *Chain) GetHeadInterval(headNumber uint64) time.Duration {
	return max(c.GetEpoch(headNumber).BlockInterval(), c.GetEpoch(headNumber+1).BlockInterval())
}

// GetSafeMinFee returns the lowest fee that is valid both at number and in the latest epoch.
func (c *Chain) GetSafeMinFee(number uint64) uint64 {
	return max(c.GetEpoch(number).MinFee, c.GetLatestEpoch().MinFee)
}

// ListEpochs returns the epochs by index. The caller must not modify the result.
func (c *Chain) ListEpochs() []*Epoch { return slices.Clip(c.GetSnapshot().epochs) }

// GetDepth returns the pipeline depth, which no epoch changes.
func (c *Chain) GetDepth() uint64 { return c.Spec.GetDepth() }
