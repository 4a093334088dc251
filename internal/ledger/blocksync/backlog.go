package blocksync

import (
	"maps"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// behindDelay is how long the block after the head may be final elsewhere before this node counts as behind.
	behindDelay = 500 * time.Millisecond
	// backlogWindow is the count of numbers after the head whose certificates are kept.
	backlogWindow = 64
)

// Backlog holds the verified certificates of blocks that are not committed yet. Its methods run on the loop.
type Backlog struct {
	environment *environment.Environment
	// head belongs to the last block whose commit has started, and highest to the highest known number.
	head, highest *protocol.Certificate
	// byNumber also holds the head's certificate and the one before it, which new headers name.
	byNumber map[uint64]*protocol.Certificate
	// behindSince is the uptime from which highest has been ahead of head without a commit.
	behindSince time.Duration
}

// NewBacklog returns the empty backlog of a node whose last committed block has the certificate head.
func NewBacklog(environment *environment.Environment, head *protocol.Certificate) *Backlog {
	return &Backlog{environment: environment, head: head, highest: head, byNumber: map[uint64]*protocol.Certificate{head.Header.Number: head}}
}

// Add keeps a verified certificate, and reports whether it is the first of a number near the head.
func (b *Backlog) Add(certificate *protocol.Certificate) bool {
	number := certificate.Header.Number
	if number > b.highest.Header.Number {
		if b.IsEmpty() {
			b.behindSince = b.environment.Uptime
		}
		b.highest = certificate
	}
	isNew := number+protocol.MaxPipelineDepth >= b.GetNextNumber() && number < b.GetNextNumber()+backlogWindow && b.byNumber[number] == nil
	if isNew {
		b.byNumber[number] = certificate
	}
	return isNew
}

// Advance runs when the commit of head starts.
func (b *Backlog) Advance(head *protocol.Certificate) {
	b.head, b.behindSince = head, b.environment.Uptime
	b.Add(head) // After a snapshot, head is outside the previous window.
	maps.DeleteFunc(b.byNumber, func(number uint64, _ *protocol.Certificate) bool {
		return number+protocol.MaxPipelineDepth <= head.Header.Number
	})
	b.Add(b.highest)
}

// GetNextNumber returns the number after the head.
func (b *Backlog) GetNextNumber() uint64 { return b.head.Header.Number + 1 }

// GetHighestNumber returns the highest number that is known to be final.
func (b *Backlog) GetHighestNumber() uint64 { return b.highest.Header.Number }

// GetNext returns the certificate of the block after the head, or nil.
func (b *Backlog) GetNext() *protocol.Certificate { return b.byNumber[b.GetNextNumber()] }

// Get returns the first certificate of a number near the head, or nil.
func (b *Backlog) Get(number uint64) *protocol.Certificate { return b.byNumber[number] }

// IsEmpty reports whether no block after the head is known to be final.
func (b *Backlog) IsEmpty() bool { return b.GetHighestNumber() < b.GetNextNumber() }

// IsBehind reports a final block that this node is not about to commit.
func (b *Backlog) IsBehind() bool { return b.IsStale(&b.head.Header) }

// IsStale is IsBehind for the header whose reads are served, which the commits in progress have not replaced yet.
func (b *Backlog) IsStale(served *protocol.Header) bool {
	highest, interval := &b.highest.Header, b.environment.GetCurrentEpoch().BlockInterval()
	lag := max(time.Duration(highest.Number-served.Number)*interval, time.Duration(highest.TimestampMS-served.TimestampMS)*time.Millisecond)
	return highest.Number > served.Number+1 && lag > interval+behindDelay || b.hasWaited(behindDelay)
}

// hasWaited reports whether a later block has been final for delay without a commit.
func (b *Backlog) hasWaited(delay time.Duration) bool {
	return !b.IsEmpty() && b.environment.Uptime >= b.behindSince+delay
}
