package eventloop

import "time"

// Scope is a Loop whose timers and completions are discarded once it is closed. Scopes nest.
type Scope struct {
	Loop
	isClosed bool
}

// NewScope returns an open scope within parent.
func NewScope(parent Loop) *Scope { return &Scope{Loop: parent} }

// Close discards every callback that has not run yet.
func (s *Scope) Close() { s.isClosed = true }

// IsClosed reports whether Close was called on this scope. It ignores the parent's state.
func (s *Scope) IsClosed() bool { return s.isClosed }

// Guard returns a function that runs callback, which may be nil, unless the scope is closed by then.
func (s *Scope) Guard(callback func()) func() {
	return func() {
		if !s.isClosed && callback != nil {
			callback()
		}
	}
}

// After implements Loop.
func (s *Scope) After(delay time.Duration, callback func()) (cancel func()) {
	return s.Loop.After(delay, s.Guard(callback))
}

// Go implements Loop.
func (s *Scope) Go(work func() func()) { s.Loop.Go(func() func() { return s.Guard(work()) }) }

// Post implements Loop.
func (s *Scope) Post(callback func()) { s.Loop.Post(s.Guard(callback)) }

// NewJoin returns a function that runs callback on its count-th call.
func NewJoin(count int, callback func()) func() {
	return func() {
		if count--; count == 0 {
			callback()
		}
	}
}
