package service

import (
	"errors"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

// StaleError refuses a read because the node's head is too old. GetAccount and ListAccountTransactions return it
// together with their result, for a caller that allows stale reads.
type StaleError struct {
	Refusal *api.Error
	// NextHead is closed once the node has another head.
	NextHead <-chan struct{}
	// WaitTimeout is how long a read may wait for NextHead. It is negative once that block is long overdue.
	WaitTimeout time.Duration
}

func (e *StaleError) Error() string { return e.Refusal.Error() }

func (e *StaleError) Unwrap() error { return e.Refusal }

// IsStale reports whether err is a *StaleError.
func IsStale(err error) bool {
	_, isStale := errors.AsType[*StaleError](err)
	return isStale
}
