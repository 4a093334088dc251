package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	maxOpenPayments = 1024
	// defaultExpiry is the default lifetime of a transfer, and minExpiryBlocks leaves time for several inclusion lists.
	defaultExpiry   = 2 * time.Minute
	minExpiryBlocks = 20
)

// SenderOptions configure a Sender. The zero value selects the defaults.
type SenderOptions struct {
	// InclusionDelay is the time from a request until a pending transfer also goes through checkers.
	// It goes at once if every producer refuses it or the read of its account.
	// Default: one block interval plus 500 ms.
	InclusionDelay time.Duration
	// IsKeyUnused states that the key has signed nothing outside this store, as for a key that was just generated.
	// The first payment then needs no read of the nonce. Without it, if producers refuse that first read,
	// the sender gets the nonce through checkers, which takes about 5 blocks.
	IsKeyUnused bool
	// OnUpdate receives a payment before its transfer is first sent, and after each change of its state, list or
	// skipped receipt. Its calls are serialized. It must not block or call the sender.
	OnUpdate func(Payment)
}

// Sender pays from one key. It tracks every open payment in the background, also those of an earlier process,
// until Close. It is safe for concurrent use.
type Sender struct {
	client  *Client
	key     protocol.PrivateKey
	address protocol.Address
	options SenderOptions
	// lifetime ends at Close, at a conflict or at a failed write, with that cause.
	lifetime context.Context
	stop     context.CancelCauseFunc
	tasks    sync.WaitGroup
	release  func()
	// preparationSlot makes concurrent requests share one read of the nonce.
	preparationSlot chan struct{}

	// mutex guards the fields below and every tracker's payment, and is held across writes to the store.
	mutex sync.Mutex
	// nextNonce is a proven lower bound of the account's nonce if isNonceKnown.
	nextNonce    uint64
	isNonceKnown bool
	// account is the newest verified state, which also serves as a proof of funds. It may be nil.
	account *Account
	// trackers holds the open payments, oldest first.
	trackers []*tracker
}

// OpenSender waits until no other sender uses key with this store, and resumes the key's open payments.
func (c *Client) OpenSender(ctx context.Context, key protocol.PrivateKey, options SenderOptions) (*Sender, error) {
	options.InclusionDelay = cmp.Or(options.InclusionDelay, c.chain.BlockInterval()+500*time.Millisecond)
	s := &Sender{client: c, key: key, address: key.PublicKey().Address(), options: options, isNonceKnown: options.IsKeyUnused, preparationSlot: make(chan struct{}, 1)}
	unlock, err := c.config.Store.Lock(ctx, formatSenderKey(s.address))
	if err != nil {
		return nil, err
	}
	open, err := s.loadState()
	// Trackers take a payment of another chain for one of a predecessor, so the store must not be on a successor.
	if err = cmp.Or(context.Cause(c.alarm), err, c.checkStoredChain()); err != nil {
		unlock()
		return nil, err
	}
	s.release = sync.OnceFunc(unlock)
	s.lifetime, s.stop = context.WithCancelCause(c.alarm)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, payment := range open {
		s.startTracker(s.addTracker(payment, time.Now()))
	}
	s.fillNonceGaps() // the earlier process may have stopped between an expiry and its filler
	return s, nil
}

// Close stops tracking and releases the key's lock. Open payments may still execute; the next OpenSender resumes them.
func (s *Sender) Close() {
	s.mutex.Lock()
	s.stop(ErrSenderClosed)
	s.mutex.Unlock()
	s.tasks.Wait()
	s.release()
}

// Address returns the paying account.
func (s *Sender) Address() protocol.Address { return s.address }

// Send is Start followed by Wait. The error is nil only if the payment's receipt proves that the money moved.
// After any error that does not wrap ErrNotExecuted, retry with the same request and never with a new key.
func (s *Sender) Send(ctx context.Context, request PaymentRequest) (Payment, error) {
	payment, err := s.Start(ctx, request)
	if err != nil {
		return payment, err
	}
	return s.Wait(ctx, request.IdempotencyKey)
}

// Start signs the transfer, stores it and starts sending it. For a known idempotency key it returns that payment.
func (s *Sender) Start(ctx context.Context, request PaymentRequest) (Payment, error) {
	startTime, chain := time.Now(), s.client.chain
	transfer := protocol.Transfer{Recipient: request.Recipient, Amount: request.Amount, Fee: max(request.Fee, chain.MinFee), Memo: request.Memo}
	if request.IdempotencyKey == "" {
		return Payment{}, errors.New("PaymentRequest.IdempotencyKey is empty")
	}
	if err := chain.CheckTransferFields(&transfer); err != nil {
		return Payment{}, err
	}
	s.mutex.Lock()
	payment, err := s.resumePayment(&request)
	s.mutex.Unlock()
	if !errors.Is(err, ErrUnknownPayment) {
		return payment, err
	}
	readError, err := s.prepareToSign(ctx)
	if err != nil {
		return Payment{}, fmt.Errorf("nothing was signed: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A concurrent request with the same key may have signed meanwhile.
	if payment, err := s.resumePayment(&request); !errors.Is(err, ErrUnknownPayment) {
		return payment, err
	}
	if len(s.trackers) >= maxOpenPayments {
		return Payment{}, fmt.Errorf("%w: the maximum is %d", ErrTooManyPayments, maxOpenPayments)
	}
	transfer.Nonce, transfer.Expiry = s.findFreeNonce(), s.computeExpiry(request.ExpiryBlocks)
	return s.signPayment(request.IdempotencyKey, transfer, startTime, readError)
}

func (s *Sender) computeExpiry(blockCount uint64) uint64 {
	latest := s.client.getLatestNumber()
	blockCount = cmp.Or(blockCount, max(uint64(defaultExpiry/s.client.chain.BlockInterval()), minExpiryBlocks))
	return latest + min(blockCount, math.MaxUint64-latest)
}

// signPayment makes the signed transfer durable before anything sends it. The caller holds the mutex.
func (s *Sender) signPayment(idempotencyKey string, transfer protocol.Transfer, startTime time.Time, readError error) (Payment, error) {
	id := transfer.Sign(s.client.chain.ID, s.key)
	added := s.addTracker(&Payment{IdempotencyKey: idempotencyKey, ChainID: s.client.chain.ID, ID: id, Transfer: transfer, State: StatePending}, startTime)
	if err := s.saveState(); err != nil {
		return Payment{}, err
	}
	added.readError = readError
	s.startTracker(added)
	return added.payment, nil
}

// resumePayment returns the payment with the request's key, and tracks an unresolved one again. The caller holds the mutex.
func (s *Sender) resumePayment(request *PaymentRequest) (Payment, error) {
	if s.lifetime.Err() != nil {
		return Payment{}, context.Cause(s.lifetime)
	}
	payment, _, err := s.findPayment(request.IdempotencyKey)
	if err != nil {
		return Payment{}, err
	}
	signed := &payment.Transfer
	// The fee of a payment from before a successor genesis was raised to another min_fee.
	hasOtherFee := payment.ChainID == s.client.chain.ID && signed.Fee != max(request.Fee, s.client.chain.MinFee)
	if signed.Recipient != request.Recipient || signed.Amount != request.Amount || signed.Memo != request.Memo || hasOtherFee {
		return Payment{}, fmt.Errorf("%w: %q pays %d to %s", ErrKeyReused, request.IdempotencyKey, signed.Amount, signed.Recipient)
	}
	if payment.State == StateUnresolved {
		payment.State = StatePending
		s.startTracker(s.addTracker(&payment, time.Now()))
	}
	return payment, nil
}

// findPayment also returns the tracker of an open payment. The caller holds the mutex.
func (s *Sender) findPayment(idempotencyKey string) (Payment, *tracker, error) {
	if index := slices.IndexFunc(s.trackers, func(open *tracker) bool { return open.payment.IdempotencyKey == idempotencyKey }); index >= 0 {
		return s.trackers[index].payment, s.trackers[index], nil
	}
	closed, err := s.loadClosedPayment(idempotencyKey)
	if err != nil {
		return Payment{}, nil, err
	}
	if closed == nil {
		return Payment{}, nil, fmt.Errorf("%w %q", ErrUnknownPayment, idempotencyKey)
	}
	return *closed, nil, nil
}

// GetPayment returns the current snapshot of a payment, without a request.
func (s *Sender) GetPayment(idempotencyKey string) (Payment, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	payment, _, err := s.findPayment(idempotencyKey)
	return payment, cmp.Or(context.Cause(s.client.alarm), err)
}

// ListOpenPayments returns the payments that may still execute, oldest first.
func (s *Sender) ListOpenPayments() (payments []Payment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, open := range s.trackers {
		payments = append(payments, open.payment)
	}
	return payments
}

// Wait returns when the payment is no longer open, with the errors of Send. If ctx ends first, it returns the
// current snapshot and ctx's error, and the payment stays open.
func (s *Sender) Wait(ctx context.Context, idempotencyKey string) (Payment, error) {
	s.mutex.Lock()
	payment, open, err := s.findPayment(idempotencyKey)
	s.mutex.Unlock()
	if err != nil {
		return Payment{}, err
	}
	if open != nil {
		select {
		case <-open.scope.Done():
		case <-ctx.Done():
		}
		payment = open.getPayment()
	}
	if payment.State.IsOpen() {
		return payment, fmt.Errorf("transfer %s is %s and may still execute: %w", payment.ID, payment.State, cmp.Or(context.Cause(s.lifetime), ctx.Err()))
	}
	return payment, cmp.Or(context.Cause(s.client.alarm), payment.checkExecuted())
}
