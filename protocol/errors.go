package protocol

import (
	"errors"
	"fmt"
)

// Every error that this package returns for bad input wraps one of these, or is a *FraudError.
var (
	// ErrMalformed reports bytes that are not a canonical encoding.
	ErrMalformed = errors.New("malformed encoding")
	// ErrInvalid reports a well-formed value that fails verification.
	ErrInvalid = errors.New("verification failed")
	// ErrUncommitted reports data that a header does not commit to. It counts as not received, never as fraud.
	ErrUncommitted = errors.New("data does not match the header's commitment")
)

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{ErrInvalid}, arguments...)...)
}

// FraudKind is the stable name of the rule that a bucket breaks.
type FraudKind string

// The kinds of fraud, in the order in which VerifyBucket checks them.
const (
	FraudOversized  FraudKind = "oversized"
	FraudHeader     FraudKind = "header"
	FraudJoin       FraudKind = "join"
	FraudUnparsable FraudKind = "unparsable"
	FraudListed     FraudKind = "listed_transfer"
	FraudTransfer   FraudKind = "transfer"
	FraudMultiproof FraudKind = "multiproof"
	FraudResult     FraudKind = "result"
	FraudStateRoot  FraudKind = "state_root"
	FraudResultRoot FraudKind = "result_root"
)

// FraudError reports committed data that breaks a rule.
type FraudError struct {
	Kind   FraudKind
	Detail string
}

func (e *FraudError) Error() string { return fmt.Sprintf("fraud (%s): %s", e.Kind, e.Detail) }

func newFraudError(kind FraudKind, format string, arguments ...any) error {
	return &FraudError{Kind: kind, Detail: fmt.Sprintf(format, arguments...)}
}
