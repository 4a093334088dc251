package aggregator

import (
	"cmp"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// Responsiveness remembers, across heights, which hosts are expected to vote in time: those that are connected, and
// voted in time on the latest block whose deadline has passed, or on a later one. Aggregators record both events.
type Responsiveness struct {
	isDisconnected []bool
	// votedSequences holds the latest block on which each host voted in time.
	votedSequences                  []uint64
	latestSequence, expiredSequence uint64
}

// NewResponsiveness returns a record in which all of hostCount hosts are responsive.
func NewResponsiveness(hostCount int) *Responsiveness {
	return &Responsiveness{isDisconnected: make([]bool, hostCount), votedSequences: make([]uint64, hostCount)}
}

// SetConnected records the state of the connection to host.
func (r *Responsiveness) SetConnected(host int, isConnected bool) {
	r.isDisconnected[host] = !isConnected
}

// IsResponsive reports whether host is expected to vote in time.
func (r *Responsiveness) IsResponsive(host int) bool {
	return !r.isDisconnected[host] && r.votedSequences[host] >= r.expiredSequence
}

// selectExpectedHosts returns a predicate for the connected hosts that voted in time within the fewest recent blocks
// that give a pool quorum. With 30% of the stake absent, a few late hosts leave the responsive ones short of one.
func (r *Responsiveness) selectExpectedHosts(epoch *protocol.Epoch) func(host int) bool {
	var connected []int
	for host, isDisconnected := range r.isDisconnected {
		if !isDisconnected {
			connected = append(connected, host)
		}
	}
	slices.SortFunc(connected, func(first, second int) int { return cmp.Compare(r.votedSequences[second], r.votedSequences[first]) })
	oldestSequence, checkerCount := r.expiredSequence, 0
	for _, host := range connected {
		if checkerCount >= epoch.PoolQuorum() {
			break
		}
		oldestSequence, checkerCount = min(oldestSequence, r.votedSequences[host]), checkerCount+int(epoch.Hosts[host].CheckerCount)
	}
	return func(host int) bool { return !r.isDisconnected[host] && r.votedSequences[host] >= oldestSequence }
}

// assignSequence numbers the blocks in the order of their seals.
func (r *Responsiveness) assignSequence() uint64 {
	r.latestSequence++
	return r.latestSequence
}

func (r *Responsiveness) recordVote(host int, sequence uint64) {
	r.votedSequences[host] = max(r.votedSequences[host], sequence)
}

func (r *Responsiveness) recordDeadline(sequence uint64) {
	r.expiredSequence = max(r.expiredSequence, sequence)
}

// Reindex returns the record for another pool. previousIndexes holds each of its hosts' index in r, or -1 for a new host,
// which is responsive until it misses a deadline.
func (r *Responsiveness) Reindex(previousIndexes []int) *Responsiveness {
	next := NewResponsiveness(len(previousIndexes))
	next.latestSequence, next.expiredSequence = r.latestSequence, r.expiredSequence
	for host, previous := range previousIndexes {
		if next.votedSequences[host] = r.latestSequence; previous >= 0 {
			next.isDisconnected[host], next.votedSequences[host] = r.isDisconnected[previous], r.votedSequences[previous]
		}
	}
	return next
}
