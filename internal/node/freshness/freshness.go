// Package freshness tells whether a node's latest final block is current, or an old one that was queued while the node
// was down, paused or cut off. It compares elapsed local time with elapsed header time, so a clock offset only delays
// readiness after a start.
package freshness

import (
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// lagSlack is how far, beyond one block interval, header time may fall behind local time in one step.
	lagSlack = time.Second
	// settleTimeout is the time within which queued messages arrive and peers reconnect. If late blocks keep arriving
	// after it, no faster than they were built, then a clock is wrong and they count as current.
	settleTimeout = 3 * time.Second
)

// Monitor follows a node's latest final block. A copy is an independent snapshot.
type Monitor struct {
	maxLag time.Duration
	// startNumber is the latest final number on the disk at the start.
	startNumber uint64
	// baseTime is when the node learned the last block that counted as current. baseTimestamp is that block's.
	baseTime, baseTimestamp time.Time
	// suspicionTime is the start of the current suspicion, or zero. suspicionTimestamp is the head's at that time.
	suspicionTime, suspicionTimestamp time.Time
	observationTime                   time.Time
}

// NewMonitor returns a monitor for a node that starts at now with head. The disk does not show the age of head,
// so the first blocks are compared with the local clock.
func NewMonitor(blockInterval time.Duration, head *protocol.Header, now time.Time) Monitor {
	baseTimestamp := time.UnixMilli(max(now.UnixMilli(), getTimestamp(head).UnixMilli()))
	return Monitor{maxLag: blockInterval + lagSlack, startNumber: head.Number, baseTime: now, baseTimestamp: baseTimestamp, observationTime: now}
}

func getTimestamp(header *protocol.Header) time.Time {
	return time.UnixMilli(int64(header.TimestampMS))
}

// ObserveHead runs when head becomes the latest final block, and again when the node resumes after a pause.
func (m *Monitor) ObserveHead(head *protocol.Header, now time.Time) {
	isAfterSilence := now.Sub(m.observationTime) > m.maxLag
	m.observationTime = now
	timestamp := getTimestamp(head)
	isFresh := timestamp.After(m.baseTimestamp.Add(now.Sub(m.baseTime) - m.maxLag))
	// A slow chain keeps a constant lag. A second pause increases it, and a catch-up decreases it.
	lagIncrease := now.Sub(m.suspicionTime) - timestamp.Sub(m.suspicionTimestamp)
	switch {
	case !isFresh && (m.suspicionTime.IsZero() || isAfterSilence && lagIncrease > m.maxLag || lagIncrease < -m.maxLag):
		m.suspicionTime, m.suspicionTimestamp = now, timestamp
	case isFresh || !m.IsSuspect(now):
		m.baseTime, m.baseTimestamp, m.suspicionTime = now, timestamp, time.Time{}
	}
}

// IsSuspect reports whether the head is older than the elapsed time suggests, and a later block may still arrive.
func (m *Monitor) IsSuspect(now time.Time) bool {
	return !m.suspicionTime.IsZero() && now.Sub(m.suspicionTime).Abs() < settleTimeout
}

// DescribeDoubt returns the reason not to report readiness with head as the latest final block, or "".
// A disk may lack the last block that the node reported, and does not show whether finality has stalled since.
func (m *Monitor) DescribeDoubt(head *protocol.Header, now time.Time) string {
	switch {
	case head.Number <= m.startNumber:
		return fmt.Sprintf("waiting for a final block after number %d, which was the latest at the start", head.Number)
	case m.IsSuspect(now):
		return fmt.Sprintf("number %d arrived late, so a later block may be final", head.Number)
	case !m.suspicionTime.IsZero():
		return fmt.Sprintf("number %d arrived late and no current block followed, so finality may be stalled", head.Number)
	}
	return ""
}
