package protocol

import (
	"sort"
	"sync/atomic"
)

// Epoch is the pool, the producers and the parameters of a range of block numbers. A pool, host or producer index has
// a meaning only within one epoch. An Epoch of a Chain is safe for concurrent use, and immutable except for ReleasePayouts.
type Epoch struct {
	Index uint64
	// FirstNumber is 0 in the genesis epoch. The epoch ends before the next one's.
	FirstNumber uint64
	Parameters
	// RegistryHash is the hash that headers name: that of Record, or else of the checker keys.
	RegistryHash Hash
	Producers    []Producer
	// Hosts is empty for a chain that was opened from a LightGenesis. A record names no node keys, so without a state
	// a changed pool has one placeholder host, with the zero key and every checker.
	Hosts []Host
	// Scheme is bound to the epoch's checker keys and seal keys.
	Scheme Scheme
	// Record and Configuration are nil before version 3.
	Record        *EpochRecord
	Configuration *Configuration
	// CollectedDepositCount is BondTable.DepositCount if the epoch came from an EpochState, and otherwise 0.
	CollectedDepositCount uint64

	// chain supplies the signed messages and the rules that no epoch changes. It may lack later epochs.
	chain *Chain
	// checkerEnds holds the pool index after each host's last checker.
	checkerEnds []uint32
	// pool is nil unless the chain was opened from a genesis.
	pool *pool
	// state is nil unless the epoch came from an EpochState. Copies of the epoch share it.
	state *atomic.Pointer[retainedState]
	// firstState is set only in epoch 1. Later bond tables would take megabytes for each epoch of the chain's life.
	firstState *EpochState
	// migration and inheritedBonds are those of the Genesis from which epoch 1 came.
	migration      *Migration
	inheritedBonds *BondTable
}

// retainedState is the part of an EpochState that a node needs only while the epoch is recent.
type retainedState struct {
	payouts     Payouts
	joinedBonds []JoinedBond
}

// HasState reports whether the epoch came from an EpochState, so that its CollectedDepositCount is known.
func (e *Epoch) HasState() bool { return e.state != nil }

// ReleasePayouts frees the payouts and joined bonds of an epoch whose first block is final. NewBlockContext then returns ErrUncommitted
// for that block, as it does in an epoch without a state.
func (e *Epoch) ReleasePayouts() {
	if e.HasState() {
		e.state.Store(&retainedState{})
	}
}

func (e *Epoch) getPayouts() Payouts {
	if !e.HasState() {
		return nil
	}
	return e.state.Load().payouts
}

// GetChainID returns the ID of the epoch's chain.
func (e *Epoch) GetChainID() Hash { return e.chain.ID }

// ProducerQuorum returns the count of producers that decides and seals a block.
func (e *Epoch) ProducerQuorum() int { return Quorum(len(e.Producers)) }

// GetFaultLimit returns the count of producers that may fail without stopping the others.
func (e *Epoch) GetFaultLimit() int { return len(e.Producers) - e.ProducerQuorum() }

// CheckerRange returns the host's pool indexes as the half-open range [first, end).
func (e *Epoch) CheckerRange(host int) (first, end uint32) {
	return e.checkerEnds[host] - e.Hosts[host].CheckerCount, e.checkerEnds[host]
}

// AppendCheckers appends the host's pool indexes to checkers.
func (e *Epoch) AppendCheckers(checkers []uint32, host int) []uint32 {
	for checker, end := e.CheckerRange(host); checker < end; checker++ {
		checkers = append(checkers, checker)
	}
	return checkers
}

// FindHost returns the index of the host that runs checker.
func (e *Epoch) FindHost(checker uint32) int {
	return sort.Search(len(e.checkerEnds), func(host int) bool { return checker < e.checkerEnds[host] })
}
