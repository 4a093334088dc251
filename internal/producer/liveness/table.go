// Package liveness tracks which producers are running and on time, from their heartbeats.
package liveness

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
)

const (
	// HeartbeatInterval is the longest time between a producer's heartbeats.
	HeartbeatInterval = 100 * time.Millisecond
	// suspicionTimeout is the silence after which a producer's rounds are skipped.
	suspicionTimeout = 600 * time.Millisecond
)

// Table holds what this producer knows of the others. Its methods run on the loop.
type Table struct {
	*environment.Environment
	// peers is indexed by handle.
	peers []peerState
	// proposalDelays and sealDelays determine timeout.
	proposalDelays, sealDelays delayWindow
	timeout, maxTimeout        time.Duration
	// allowance is the last argument of Tick.
	allowance  time.Duration
	checkpoint checkpoint
	// skippedSince is the last value of Loop.Elapsed at which the other producers did not count this one as late.
	skippedSince time.Duration
	isTooSlow    bool
}

type peerState struct {
	// heartbeat is the latest one, or nil. lastHeard is the uptime of its arrival.
	heartbeat      *wire.Heartbeat
	lastHeard      time.Duration
	isDisconnected bool
	// lateUntil is the uptime until which the producer is skipped for being late.
	lateUntil time.Duration
}

// NewTable returns a table without heartbeats. maxTimeout bounds GetTimeout.
func NewTable(environment *environment.Environment, maxTimeout time.Duration) *Table {
	return &Table{
		Environment: environment, peers: make([]peerState, environment.Directory.CountMembers()), timeout: maxTimeout, maxTimeout: maxTimeout,
		skippedSince: environment.Loop.Elapsed(),
	}
}

// HandleHeartbeat records a producer's heartbeat.
func (t *Table) HandleHeartbeat(producer wire.Peer, heartbeat *wire.Heartbeat) {
	t.observeHeartbeatGap(producer)
	t.peers[producer].heartbeat, t.peers[producer].lastHeard = heartbeat, t.Uptime
}

// SetConnected records the state of the connection to producer.
func (t *Table) SetConnected(producer wire.Peer, isConnected bool) {
	t.peers[producer].isDisconnected = !isConnected
}

// GetHeartbeat returns the producer's latest heartbeat if it is connected and not silent, and otherwise nil.
func (t *Table) GetHeartbeat(producer wire.Peer) *wire.Heartbeat {
	if peer := &t.peers[producer]; !peer.isDisconnected && t.Uptime-peer.lastHeard <= suspicionTimeout {
		return peer.heartbeat
	}
	return nil
}

// CountMatches returns the count of other producers for which GetHeartbeat returns a heartbeat that matches.
func (t *Table) CountMatches(matches func(*wire.Heartbeat) bool) (count int) {
	for _, producer := range t.Producers {
		if heartbeat := t.GetHeartbeat(producer); heartbeat != nil && matches(heartbeat) {
			count++
		}
	}
	return count
}

// CountHeardWithin returns the count of producers, this one included, whose last heartbeat is at most maxAge old.
// The start counts as a heartbeat of each.
func (t *Table) CountHeardWithin(maxAge time.Duration) int {
	count := 1
	for _, producer := range t.Producers {
		if t.Uptime-t.peers[producer].lastHeard <= maxAge {
			count++
		}
	}
	return count
}

// IsSuspected reports whether another producer is unlikely to propose. At the start, one that has not connected yet
// gets suspicionTimeout.
func (t *Table) IsSuspected(producer wire.Peer) bool {
	if producer == t.Self || t.peers[producer].heartbeat == nil && t.Uptime <= suspicionTimeout {
		return false
	}
	heartbeat := t.GetHeartbeat(producer)
	return heartbeat == nil || !heartbeat.IsVoting || t.Uptime < t.peers[producer].lateUntil
}

// ListSuspected returns the producers for which IsSuspected holds.
func (t *Table) ListSuspected() []wire.Peer {
	return slices.DeleteFunc(slices.Clone(t.Producers), func(producer wire.Peer) bool { return !t.IsSuspected(producer) })
}

// PredictLeader returns the producer that is expected to propose the block of height.
func (t *Table) PredictLeader(height uint64) wire.Peer {
	producers := t.GetCurrentEpoch().ProducerPeers
	for round := int32(0); ; round++ {
		if leader := producers[ordering.GetLeader(height, round, len(producers))]; !t.IsSuspected(leader) {
			return leader
		}
	}
}
