package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
)

// scope is an eventloop.Loop whose timers and completions are discarded once it is closed. Scopes nest.
type scope struct {
	eventloop.Loop
	isClosed bool
}

func newScope(parent eventloop.Loop) *scope { return &scope{Loop: parent} }

func (s *scope) close() { s.isClosed = true }

func (s *scope) guard(callback func()) func() {
	return func() {
		if !s.isClosed && callback != nil {
			callback()
		}
	}
}

// After implements eventloop.Loop.
func (s *scope) After(delay time.Duration, callback func()) (cancel func()) {
	return s.Loop.After(delay, s.guard(callback))
}

// Go implements eventloop.Loop.
func (s *scope) Go(work func() func()) { s.Loop.Go(func() func() { return s.guard(work()) }) }

// Post implements eventloop.Loop.
func (s *scope) Post(callback func()) { s.Loop.Post(s.guard(callback)) }

// newJoin returns a function that runs callback on its count-th call.
func newJoin(count int, callback func()) func() {
	return func() {
		if count--; count == 0 {
			callback()
		}
	}
}
