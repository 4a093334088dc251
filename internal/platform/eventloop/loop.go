// Package eventloop defines the serial execution context of a node.
//
// Producers and hosts are state machines that own no goroutine, clock or socket. They receive a Loop,
// so that the same code runs on real time in a node and on simulated time in the simulator.
package eventloop

import "time"

// Loop runs callbacks one at a time. State that only callbacks access needs no lock.
type Loop interface {
	// Now returns the node's current time. It is safe for concurrent use.
	Now() time.Time
	// Elapsed returns the monotonic time, which no clock step affects. It is safe for concurrent use.
	Elapsed() time.Duration
	// After runs callback on the loop once delay has elapsed. It must be called on the loop.
	// After cancel returns on the loop, callback does not run.
	After(delay time.Duration, callback func()) (cancel func())
	// Go runs work outside the loop, then runs the returned completion, if not nil, on the loop.
	// work must not access loop state. Completions run in any order. The caller bounds its outstanding work.
	Go(work func() (completion func()))
	// Post runs callback on the loop, in the order of the calls. It is safe for concurrent use and never blocks.
	Post(callback func())
}
