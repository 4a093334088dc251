package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// SenderOptions configure a Sender. The zero value selects the defaults.
type SenderOptions struct {
	// InclusionDelay is the least time from a request until a transfer that blocks pass by also goes through checkers.
	// It does not apply if every producer refuses the read of the account.
	// Default: the longest of 1.5 s, one block interval plus 500 ms, and the measured time to a receipt.
	InclusionDelay time.Duration
	// IsKeyUnused states that the key has signed nothing outside this store, as for a key that was just generated.
	// The first payment then needs no read of the nonce. Without it, if producers refuse that first read,
	// the sender gets the nonce through checkers, which takes about 5 blocks.
	IsKeyUnused bool
	// IsOnlyDevice states that no other store ever has open payments or running calls for this key while this one does.
	// The sender then makes no reservations. Once a receipt has confirmed its nonce, it signs every payment at once until it is
	// idle again. That takes a payment with IsNewKey or, from the fourth payment on, a transfer to itself, which costs one fee.
	// If the statement is false, two devices can both pay one order.
	IsOnlyDevice bool
	// MaxFee bounds what a request without a fee pays. Below min_fee it gives ErrHighFee. Default: 10 times min_fee, or 10.
	MaxFee uint64
	// Sponsor pays the fee of every transfer but a deposit, also of those that the sender makes by itself.
	// If it fails, the call returns its error, and the requests that it did not sign leave no trace.
	Sponsor Sponsor
	// OnUpdate receives a payment before its transfer is first sent, and after each change of its state, list or
	// skipped receipt. Its calls are serialized. It must not block or call the sender.
	OnUpdate func(Payment)
}

// Sender pays from one key. It tracks every open payment in the background, also those of an earlier process,
// until Close. It is safe for concurrent use, and concurrent payments share their writes and requests.
type Sender struct {
	client    *Client
	signer    Signer
	publicKey protocol.PublicKey
	address   protocol.Address
	options   SenderOptions
	journal   *journal
	resumed   []Payment
	// lifetime ends at Close, at a conflict or at a failed write, with that cause.
	lifetime context.Context
	stop     context.CancelCauseFunc
	tasks    sync.WaitGroup
	release  func()

	// mutex guards the fields below, the components' state and every tracker.
	mutex  sync.Mutex
	nonces nonceState
	// byNonce holds the open payments.
	byNonce map[uint64]*tracker
	// freeNonce is a lower bound of the nonces that no open payment holds.
	freeNonce uint64

	// A payment passes scheduler, signing and commits, in this order, and resolver if it is late.
	payments       paymentIndex
	version1       version1Store
	reader         accountReader
	history        historyScanner
	budget         budget
	reservations   reservationSet
	preparedNonces preparedNonceSet
	confirmation   nonceConfirmation
	scheduler      scheduler
	signing        signingQueue
	commits        commitQueue
	resolver       resolver
}

// OpenSender waits until no other sender uses key with this store, and resumes the key's open payments.
func (c *Client) OpenSender(ctx context.Context, key protocol.PrivateKey, options SenderOptions) (*Sender, error) {
	return c.OpenSenderWithSigner(ctx, NewKeySigner(key), options)
}

// OpenSenderWithSigner is OpenSender for a key outside the process. It requests one signature at a time, and a second
// one for each sponsored transfer. If signer fails, so do the calls of all payments that wait for it, and those leave no trace.
func (c *Client) OpenSenderWithSigner(ctx context.Context, signer Signer, options SenderOptions) (*Sender, error) {
	s := &Sender{
		client: c, signer: signer, publicKey: signer.PublicKey(), address: signer.PublicKey().Address(), options: options, nonces: nonceState{IsKnown: options.IsKeyUnused},
		byNonce: map[uint64]*tracker{},
	}
	s.payments = paymentIndex{sender: s, byReference: map[protocol.Reference]*tracker{}}
	s.reader = accountReader{sender: s, preparations: newSharedRequest(), reservationPolls: newSharedRequest()}
	s.history = historyScanner{sender: s, scans: newSharedRequest()}
	s.budget, s.reservations, s.confirmation = budget{sender: s}, reservationSet{sender: s}, nonceConfirmation{sender: s}
	s.scheduler = scheduler{sender: s, calls: map[*signingCall]struct{}{}, idleSignal: make(chan struct{})}
	s.signing = signingQueue{sender: s, signal: make(chan struct{}, 1)}
	s.commits = commitQueue{sender: s, signal: make(chan struct{}, 1)}
	s.resolver = resolver{sender: s, signal: make(chan struct{}, 1)}
	unlock, err := c.config.Store.Lock(ctx, formatSenderKey(s.address))
	if err != nil {
		return nil, err
	}
	// A payment of another chain counts as one of a predecessor, so the store must not be on a successor.
	err = cmp.Or(context.Cause(c.alarm), c.recorder.checkStoredChain())
	open, loadError := s.loadState()
	if err = cmp.Or(err, loadError); err != nil {
		unlock()
		return nil, err
	}
	s.release = sync.OnceFunc(unlock)
	s.lifetime, s.stop = context.WithCancelCause(c.alarm)
	compareNonces := func(a, b protocol.Reference) int { return cmp.Compare(open[a].Transfer.Nonce, open[b].Transfer.Nonce) }
	var last *tracker
	for _, reference := range slices.SortedFunc(maps.Keys(open), compareNonces) {
		last, s.resumed = s.payments.trackPayment(reference, open[reference]), append(s.resumed, *open[reference])
	}
	if last != nil {
		_ = s.signing.loadSponsorKey(ctx) // without it, a gap filler pays its own fee
	}
	s.fillNonceGaps() // the earlier process may have stopped between an expiry and its filler
	s.tasks.Go(s.commits.run)
	s.tasks.Go(s.resolver.run)
	s.tasks.Go(s.signing.run)
	if last != nil {
		if _, err := last.waitUntilStored(); err != nil {
			s.Close()
			return nil, err
		}
	}
	return s, nil
}

// loadState opens the journal, restores the nonces and returns the open payments.
func (s *Sender) loadState() (open map[protocol.Reference]*Payment, err error) {
	var last *segment
	if s.journal, last, err = openJournal(s.client.config.Store, s.address); err != nil {
		return nil, err
	}
	s.preparedNonces = preparedNonceSet{sender: s}
	if err := s.preparedNonces.loadEntries(); err != nil {
		return nil, err
	}
	s.version1 = version1Store{client: s.client, journal: s.journal, publicKey: s.publicKey, address: s.address, nonces: &s.nonces}
	if err := s.version1.loadKeyForms(); err != nil {
		return nil, err
	}
	if last == nil {
		return s.version1.loadSender()
	}
	s.nonces = last.Nonces
	if account, err := decodeAccount(last.Account); err == nil && account != nil && account.Certificate.Header.ChainID == s.client.chain.ID {
		s.reader.account = account
	}
	if last.Previous == nil {
		endNonce := s.nonces.Recorded
		if s.nonces.IsKnown { // the nonces from Next on are those of open payments
			endNonce = min(endNonce, s.nonces.Next)
		}
		if err := s.version1.migrateNonces(endNonce); err != nil {
			return nil, err
		}
		if err := s.version1.limitPassedNonces(); err != nil {
			return nil, err
		}
	}
	if err := s.reservations.loadBindings(); err != nil {
		return nil, err
	}
	return s.journal.loadOpenPayments()
}

// Close stops tracking and releases the key's lock. Open payments may still execute; the next OpenSender resumes them.
func (s *Sender) Close() {
	s.mutex.Lock() // startRead adds no task after this
	s.stop(ErrSenderClosed)
	s.mutex.Unlock()
	s.tasks.Wait()
	s.release()
}

// Address returns the paying account.
func (s *Sender) Address() protocol.Address { return s.address }

// Send is Start followed by Wait. The error is nil only if the payment's receipt proves that the money moved.
// After ErrNotExecuted, repeat the request with AllowRetry, and after any other error unchanged, unless
// the payment is in StateFinal, as with ErrPaidLate. Never use a new key.
func (s *Sender) Send(ctx context.Context, request PaymentRequest) (Payment, error) {
	started, err := s.startPayment(ctx, request)
	if err != nil {
		return Payment{}, err
	}
	payment, err := started.waitUntilClosed(ctx)
	if err == nil {
		err = request.checkTime(&payment)
	}
	return payment, err
}

// Start signs the transfer, stores it and starts sending it. For a known idempotency key it returns that payment.
// It first waits for another device's reservation and for the open payments, with SenderOptions.IsOnlyDevice only until its nonce is confirmed.
func (s *Sender) Start(ctx context.Context, request PaymentRequest) (Payment, error) {
	started, err := s.startPayment(ctx, request)
	if err != nil {
		return Payment{}, err
	}
	s.signing.waitForSignatures(ctx, started)
	return started.waitUntilStored()
}

func (s *Sender) getTracker(idempotencyKey string) (*tracker, error) {
	if err := s.client.recorder.saveProgress(); err != nil { // another process may have stored a conflict
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found, err := s.payments.findTracker(idempotencyKey)
	if err == nil && (found == nil || found.stored.State == "" && (found.payment.State == stateUnsigned || found.payment.State == stateWithdrawn)) {
		err = fmt.Errorf("%w %q", ErrUnknownPayment, idempotencyKey)
	}
	return found, err
}

// GetPayment returns the current snapshot of a payment, without a request.
func (s *Sender) GetPayment(idempotencyKey string) (Payment, error) {
	found, err := s.getTracker(idempotencyKey)
	if err != nil {
		return Payment{}, err
	}
	return found.waitUntilStored()
}

// ListOpenPayments returns the payments that may still execute, by nonce.
func (s *Sender) ListOpenPayments() (payments []Payment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, nonce := range slices.Sorted(maps.Keys(s.byNonce)) {
		if stored := &s.byNonce[nonce].stored; stored.State.IsOpen() {
			payments = append(payments, *stored)
		}
	}
	return payments
}

// ListResumedPayments returns the payments that an earlier process left open, as they were at OpenSender.
func (s *Sender) ListResumedPayments() []Payment { return slices.Clone(s.resumed) }

// Wait returns when the payment is no longer open, with the errors of Send. If ctx ends first, it returns the
// current snapshot and ctx's error, and the payment stays open.
func (s *Sender) Wait(ctx context.Context, idempotencyKey string) (Payment, error) {
	found, err := s.getTracker(idempotencyKey)
	if err != nil {
		return Payment{}, err
	}
	return found.waitUntilClosed(ctx)
}
