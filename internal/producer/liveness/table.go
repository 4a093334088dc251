// Package liveness tracks which producers are running and on time, from their heartbeats, and selects leaders among them.
package liveness

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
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
	// others caches ListOthers for othersEpoch.
	others      []wire.Peer
	othersEpoch *membership.Epoch
	// peers is indexed by handle.
	peers wire.PeerTable[peerState]
	// proposalDelays, sealDelays and validationTime determine timeout.
	proposalDelays, sealDelays delayWindow
	validationTime             time.Duration
	timeout, maxTimeout        time.Duration
	// probes holds those of the last probeWindow, oldest first. nextProbeTime is a value of Loop.Elapsed.
	probes        []probe
	nextProbeTime time.Duration
	// nominations is indexed by height modulo its length.
	nominations [nominationCount]Nomination
	// skippedSince is the last value of Loop.Elapsed at which the other producers did not count this one as late.
	skippedSince time.Duration
	isTooSlow    bool
}

type peerState struct {
	// heartbeat is the latest one, or nil. lastHeartbeatTime is the uptime of its arrival.
	heartbeat         *wire.Heartbeat
	lastHeartbeatTime time.Duration
	isDisconnected    bool
	// echoedTime is the send time of the latest probe whose nonce has returned. Probes up to absentTime do not count.
	echoedTime, absentTime time.Duration
	responseDelay          time.Duration
	// isLate reports a long responseDelay, and isOverdue a probe that is still unanswered after as long.
	isLate, isOverdue bool
	// lateProposalDelay is the delay of the producer's last proposal if that was late, and unknownDelay after a failed round.
	lateProposalDelay time.Duration
	// skippableUntil is the uptime until which a nomination may take the producer's turn.
	skippableUntil time.Duration
}

// NewTable returns a table without heartbeats. maxTimeout bounds GetTimeout.
func NewTable(environment *environment.Environment, maxTimeout time.Duration) *Table {
	return &Table{
		Environment: environment, timeout: maxTimeout, maxTimeout: maxTimeout,
		skippedSince: environment.Loop.Elapsed(),
	}
}

// ListOthers returns the current epoch's producers but this one. Only they count toward a quorum, although a producer
// also exchanges heartbeats with those of the previous and the next epoch. The caller must not modify the result.
func (t *Table) ListOthers() []wire.Peer {
	if epoch := t.GetCurrentEpoch(); epoch != t.othersEpoch {
		t.othersEpoch, t.others = epoch, slices.DeleteFunc(slices.Clone(epoch.ProducerPeers), func(peer wire.Peer) bool { return peer == t.Self })
	}
	return t.others
}

// CountSelf returns 1 if this node is a producer of the current epoch, and otherwise 0.
func (t *Table) CountSelf() int { return len(t.GetCurrentEpoch().Producers) - len(t.ListOthers()) }

// HandleHeartbeat records a producer's heartbeat.
func (t *Table) HandleHeartbeat(producer wire.Peer, heartbeat *wire.Heartbeat) {
	t.peers.At(producer).heartbeat, t.peers.At(producer).lastHeartbeatTime = heartbeat, t.Uptime
	t.recordAnswer(producer, heartbeat)
	t.updateSkippableProducers(heartbeat.LateProducers)
}

// SetConnected records the state of the connection to producer.
func (t *Table) SetConnected(producer wire.Peer, isConnected bool) {
	t.peers.At(producer).isDisconnected = !isConnected
}

// GetHeartbeat returns the producer's latest heartbeat if it is connected and not silent, and otherwise nil.
func (t *Table) GetHeartbeat(producer wire.Peer) *wire.Heartbeat {
	if peer := t.peers.At(producer); !peer.isDisconnected && t.Uptime-peer.lastHeartbeatTime <= suspicionTimeout {
		return peer.heartbeat
	}
	return nil
}

// CountMatches returns the count of other producers for which GetHeartbeat returns a heartbeat that matches.
func (t *Table) CountMatches(matches func(*wire.Heartbeat) bool) (count int) {
	for _, producer := range t.ListOthers() {
		if heartbeat := t.GetHeartbeat(producer); heartbeat != nil && matches(heartbeat) {
			count++
		}
	}
	return count
}

// CountHeardWithin returns the count of producers, this one included, whose last heartbeat is at most maxAge old.
// The start counts as a heartbeat of each.
func (t *Table) CountHeardWithin(maxAge time.Duration) int {
	count := t.CountSelf()
	for _, producer := range t.ListOthers() {
		if t.Uptime-t.peers.At(producer).lastHeartbeatTime <= maxAge {
			count++
		}
	}
	return count
}

// IsSuspected reports whether another producer is unlikely to propose in time.
func (t *Table) IsSuspected(producer wire.Peer) bool {
	return t.IsAbsent(producer) || t.peers.At(producer).isLate || t.peers.At(producer).isOverdue
}

// IsAbsent reports whether another producer is silent or does not vote. At the start, one that has not connected yet
// gets suspicionTimeout.
func (t *Table) IsAbsent(producer wire.Peer) bool {
	if producer == t.Self || t.peers.At(producer).heartbeat == nil && t.Uptime <= suspicionTimeout {
		return false
	}
	heartbeat := t.GetHeartbeat(producer)
	return heartbeat == nil || !heartbeat.IsVoting
}

// ListSuspected returns the producers for which IsSuspected holds.
func (t *Table) ListSuspected() []wire.Peer {
	return slices.DeleteFunc(slices.Clone(t.ListOthers()), func(producer wire.Peer) bool { return !t.IsSuspected(producer) })
}
