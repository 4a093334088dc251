package client

import (
	"context"
	"errors"
	"io"
	"syscall"
)

// errBusy matches each failure of a request that load or a restart causes.
var errBusy = errors.New("the endpoint is busy")

// Is finds a busy endpoint's response among the joined errors of several endpoints.
func (e *ResponseError) Is(target error) bool { return target == errBusy && isTransient(e) }

// transportError is the failure of a request that got no response.
type transportError struct{ error }

func (e transportError) Unwrap() error { return e.error }

func (e transportError) Is(target error) bool {
	return target == errBusy && (errors.Is(e.error, io.EOF) || errors.Is(e.error, syscall.ECONNRESET) || errors.Is(e.error, syscall.EPIPE))
}

// IsBusy reports whether err includes the status 408, 429 or 5xx, or a connection that the endpoint closed without an
// answer, as an overloaded node does over HTTPS. A refused connection does not count, since it suggests a wrong address.
func IsBusy(err error) bool { return errors.Is(err, errBusy) }

// RetryWhileBusy repeats call after a backoff step while IsBusy holds for its error, and returns its last error.
// If ctx ends first, the error includes the last refusal.
func RetryWhileBusy(ctx context.Context, call func() error) error {
	err := call()
	for retries := (backoff{minRetryDelay, maxRetryDelay}); IsBusy(err); {
		refusal := err
		if retries.sleep(ctx, refusal); ctx.Err() != nil {
			return errors.Join(refusal, ctx.Err())
		}
		if err = call(); err != nil && ctx.Err() != nil && !IsBusy(err) {
			return errors.Join(err, refusal)
		}
	}
	return err
}
