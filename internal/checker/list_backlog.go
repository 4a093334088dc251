package checker

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
)

const (
	// These bound the delay of a list's step, so that producers cannot stop lists by keeping the host busy, and the memory.
	maxBacklogDelay = 300 * time.Millisecond
	maxBacklogCount = 128

	// backlogPollInterval usually lets the vote that follows a verification leave first.
	backlogPollInterval = 20 * time.Millisecond
)

// listBacklog keeps the costly list messages and receipt queries from competing with the verification of buckets. Otherwise lists delay
// blocks, for which released wallets request more lists (journal/inclusion-lists.md). Its methods run on the loop.
type listBacklog struct {
	loop        eventloop.Loop
	isVerifying func() bool
	// handlers is in order of arrival, and deadline is that of the first.
	handlers   []func()
	deadline   time.Duration
	cancelPoll func()
}

func isCostlyListMessage(message wire.Message) bool {
	switch message.(type) {
	case *wire.ListForward, *wire.ListProposal:
		return true
	}
	return false
}

// add calls handle now, or once no bucket is being verified or a bound is reached.
func (b *listBacklog) add(handle func()) {
	if b.handlers = append(b.handlers, handle); len(b.handlers) == 1 {
		b.deadline = b.loop.Elapsed() + maxBacklogDelay
		b.pollVerification()
	} else if len(b.handlers) == maxBacklogCount {
		b.cancelPoll()
		b.runHandlers()
	}
}

func (b *listBacklog) pollVerification() {
	if b.isVerifying() && b.loop.Elapsed() < b.deadline {
		b.cancelPoll = b.loop.After(backlogPollInterval, b.pollVerification)
	} else {
		b.runHandlers()
	}
}

func (b *listBacklog) runHandlers() {
	handlers := b.handlers
	b.handlers = nil
	for _, handle := range handlers {
		handle()
	}
}
