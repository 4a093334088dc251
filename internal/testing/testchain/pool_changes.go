package testchain

import (
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

// changedEpochLength is the count of numbers in each epoch of a PoolChanges.
const changedEpochLength = 100

// PoolChanges is a live chain of version 3 without blocks, whose bond tables a test chooses freely.
type PoolChanges struct {
	// First has only epoch 1.
	First *Network
	Live  *protocol.Chain
	// States is indexed by epoch index, and has nil for the genesis.
	States  []*protocol.EpochState
	advance func(*protocol.Chain)
}

// NewPoolChanges returns a chain with epoch 1. options.EpochDuration must not be 0.
func NewPoolChanges(options Options) *PoolChanges {
	c := &PoolChanges{First: New(options)}
	c.Live, c.advance = protocol.NewLiveChain(c.First.Chain)
	c.States = []*protocol.EpochState{nil, c.First.Chain.GetFirstEpochState()}
	return c
}

// CopyBonds returns the latest table's bonds.
func (c *PoolChanges) CopyBonds() []protocol.Bond {
	return slices.Clone(c.States[len(c.States)-1].Table.Bonds)
}

// AddEpoch appends an epoch whose table has bonds.
func (c *PoolChanges) AddEpoch(bonds []protocol.Bond) *protocol.Epoch {
	return c.AddConfiguredEpoch(bonds, nil)
}

// AddConfiguredEpoch is AddEpoch with a new configuration, unless that is nil.
func (c *PoolChanges) AddConfiguredEpoch(bonds []protocol.Bond, configuration *protocol.Configuration) *protocol.Epoch {
	previous, index := c.States[len(c.States)-1], uint64(len(c.States))
	state := &protocol.EpochState{Table: protocol.BondTable{Bonds: bonds}}
	state.Record = protocol.EpochRecord{
		PreviousHash: previous.Record.Hash(), Index: index, FirstNumber: (index - 1) * changedEpochLength, TableHash: state.Table.Hash(), PayoutsHash: state.Payouts.Hash(),
		Configuration: configuration,
	}
	previousKeys, keys := listPoolKeys(previous.Table.Bonds), listPoolKeys(bonds)
	for checker, key := range previousKeys {
		if !slices.Contains(keys, key) {
			state.Record.Removed = append(state.Record.Removed, uint32(checker))
		}
	}
	for checker, key := range keys {
		if !slices.Contains(previousKeys, key) {
			state.Record.Added = append(state.Record.Added, protocol.AddedChecker{Index: uint32(checker), Key: key})
		}
	}
	c.States = append(c.States, state)
	c.advance(requireValue(protocol.ApplyEpochState(c.Live.GetSnapshot(), state)))
	return c.Live.GetLatestEpoch()
}

func listPoolKeys(bonds []protocol.Bond) (keys []protocol.BLSKey) {
	for index := range bonds {
		if bonds[index].IsInPool() {
			keys = append(keys, bonds[index].CheckerKey)
		}
	}
	return keys
}

// NewBond returns a bond of a new host, and its keys, which derive from id.
func NewBond(id uint64, status protocol.BondStatus) (protocol.Bond, protocol.PrivateKey, *bls.SecretKey) {
	entropy := [32]byte{'b', byte(id), byte(id >> 8)}
	nodeKey, checkerKey := protocol.NewPrivateKey(entropy), bls.DeriveSecretKey(entropy)
	return protocol.Bond{ID: id, NodeKey: nodeKey.PublicKey(), CheckerKey: checkerKey.PublicKey().Bytes(), Status: status}, nodeKey, checkerKey
}
