package main

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Kinds of sent transfers.
const (
	kindDirect        = "direct"
	kindListed        = "listed"
	kindCensored      = "censored"
	kindConflicting   = "conflicting"
	kindOverdraft     = "overdraft"
	kindInvalid       = "invalid"
	kindExpired       = "expired"
	kindUnknownSender = "unknown_sender"
	kindUsedNonce     = "used_nonce"
)

// wallet is one client. It owns one account and has one operation in progress at a time.
type wallet struct {
	*recorder
	options  *options
	random   *rand.Rand
	key      ed25519.PrivateKey
	nonce    uint64
	hasNonce bool
}

func isSettled(state string) bool { return state == "executed" || state == "failed" }

// collectSettledIDs returns the transfers that some node reported as executed or failed.
func collectSettledIDs(record *Record) map[Hash]bool {
	ids := map[Hash]bool{}
	for _, outcome := range record.Outcomes {
		if isSettled(outcome.State) {
			ids[outcome.ID] = true
		}
	}
	return ids
}

func (r *recorder) createWallet(o *options, index uint64) *wallet {
	return &wallet{recorder: r, options: o, random: rand.New(rand.NewPCG(o.seed, index)), key: deriveAccountKey(index)}
}

// runWallets starts operations at options.rate until loadContext ends, and retries them until they settle or ctx ends.
func (r *recorder) runWallets(ctx, loadContext context.Context, o *options) {
	idle := make(chan *wallet, o.accountCount)
	for index := o.firstAccount; index < o.firstAccount+o.accountCount; index++ {
		idle <- r.createWallet(o, index)
	}
	var group sync.WaitGroup
	ticker := time.NewTicker(time.Second / time.Duration(o.rate))
	defer ticker.Stop()
	for ; loadContext.Err() == nil; <-ticker.C {
		select {
		case w := <-idle:
			group.Go(func() { w.runOperation(ctx); idle <- w })
		default:
		}
	}
	group.Wait()
}

func (w *wallet) getAddress() Hash { return computeAddress(getPublicKey(w.key)) }

func (w *wallet) createTransfer(kind string, nonce uint64) *transfer {
	// The memo makes every ID unique, also among runs with one seed.
	t := &transfer{amount: 1 + w.random.Uint64N(1000), fee: w.MinFee + w.random.Uint64N(3), nonce: nonce,
		expiry: w.finalNumber.Load() + 100_000, memo: encodeU64(rand.Uint64())}
	switch w.random.IntN(20) {
	case 0:
		t.recipient = w.getAddress()
	case 1:
		t.recipient = hashTagged(tagAddress, t.memo)
	case 2, 3:
		t.recipient = deriveAddress(w.options.firstAccount + w.random.Uint64N(min(w.options.accountCount, subscribedAccountCount)))
	default:
		t.recipient = deriveAddress(w.options.firstAccount + w.random.Uint64N(w.options.accountCount))
	}
	key := w.key
	switch kind {
	case kindOverdraft:
		t.amount = w.Spec.TotalSupply + 1
	case kindExpired:
		t.expiry = max(w.finalNumber.Load(), 1) - 1
	case kindUnknownSender:
		key, t.nonce = deriveAccountKey(1<<63|w.random.Uint64()), 0
	case kindInvalid:
		t.amount *= w.random.Uint64N(2)
	}
	w.signTransfer(t, key)
	if kind == kindInvalid && t.amount != 0 {
		t.signature[w.random.IntN(len(t.signature))] ^= 1
	}
	w.addTransfer(t, kind)
	return t
}

// readNonce may get a stale nonce, which is harmless: its transfer is refused, and the wallet reads again.
func (w *wallet) readNonce(ctx context.Context) bool {
	w.nonce, w.hasNonce = w.fetchAccount(ctx, w.pickLedgerNode(w.random), w.getAddress())
	return w.hasNonce
}

func (w *wallet) runOperation(ctx context.Context) {
	if !w.hasNonce && !w.readNonce(ctx) {
		return
	}
	switch choice := w.random.IntN(100); {
	case choice < 60:
		w.payDirectly(ctx, w.createTransfer(kindDirect, w.nonce))
	case choice < 66: // Consecutive nonces, in descending order.
		w.payDirectly(ctx, w.createTransfer(kindDirect, w.nonce+2), w.createTransfer(kindDirect, w.nonce+1), w.createTransfer(kindDirect, w.nonce))
	case choice < 72:
		w.payDirectly(ctx, w.createTransfer(kindOverdraft, w.nonce))
	case choice < 82:
		w.payTwice(ctx)
	case choice < 89:
		w.payThroughList(ctx, w.createTransfer(kindListed, w.nonce))
	case choice < 90:
		w.payThroughList(ctx, w.createTransfer(kindOverdraft, w.nonce))
	default:
		kinds := []string{kindInvalid, kindExpired, kindUnknownSender, kindUsedNonce}
		kind, nonce := kinds[w.random.IntN(len(kinds))], w.nonce
		if kind == kindUsedNonce && nonce == 0 {
			return
		} else if kind == kindUsedNonce {
			nonce--
		}
		if t := w.createTransfer(kind, nonce); w.random.IntN(5) == 0 {
			w.requestList(ctx, w.pickNode(w.random, roleChecker), t)
		} else {
			w.submitTransfers(ctx, w.pickLedgerNode(w.random), "", t)
		}
	}
}

// payDirectly resends the same bytes to random producers and gateways until each transfer has a receipt or its nonce is used.
func (w *wallet) payDirectly(ctx context.Context, transfers ...*transfer) {
	first, node := transfers[0], 0
	w.nonce += uint64(len(transfers))
	for {
		node = w.pickLedgerNode(w.random)
		query := []string{waitQuery, waitQuery, waitQuery, ""}[w.random.IntN(4)]
		for _, outcome := range w.submitTransfers(ctx, node, query, transfers...) {
			if outcome.RefusalCode == "nonce_used" {
				w.hasNonce = false
			} else if !isSettled(outcome.State) {
				continue
			}
			transfers = slices.DeleteFunc(transfers, func(t *transfer) bool { return w.computeTransferID(t) == outcome.ID })
		}
		if len(transfers) == 0 {
			break
		}
		if !sleepFor(ctx, retryDelay) {
			return
		}
	}
	switch other := w.pickLedgerNode(w.random); w.random.IntN(8) {
	case 0:
		w.submitTransfers(ctx, other, "", first)
	case 1:
		w.fetchOutcome(ctx, other, "", w.computeTransferID(first))
	case 2:
		w.fetchAccount(ctx, node, w.getAddress())
	case 3:
		w.fetchAccount(ctx, other, first.recipient)
	}
}

// payTwice races two transfers with one nonce, through two producers or through a producer and a host.
func (w *wallet) payTwice(ctx context.Context) {
	first, second := w.createTransfer(kindConflicting, w.nonce), w.createTransfer(kindConflicting, w.nonce)
	var group sync.WaitGroup
	if w.random.IntN(5) == 0 {
		host := w.pickNode(w.random, roleChecker)
		group.Go(func() { w.requestList(ctx, host, second) })
	} else {
		producer := w.pickLedgerNode(w.random)
		group.Go(func() { w.submitTransfers(ctx, producer, waitQuery, second) })
	}
	w.payDirectly(ctx, first)
	group.Wait()
}

// payThroughList never submits t to a producer.
func (w *wallet) payThroughList(ctx context.Context, t *transfer) {
	id := w.computeTransferID(t)
	w.nonce++
	for {
		host := w.pickNode(w.random, roleChecker)
		isListed := w.requestList(ctx, host, t)
		outcome := w.fetchOutcome(ctx, host, map[bool]string{true: waitQuery}[isListed], id)
		if isSettled(outcome.State) {
			w.fetchAccount(ctx, host, w.getAddress())
			return
		}
		producer := w.pickLedgerNode(w.random)
		if nonce, _ := w.fetchAccount(ctx, producer, w.getAddress()); nonce > t.nonce {
			w.fetchOutcome(ctx, producer, "", id)
			w.nonce = nonce
			return
		}
		if !sleepFor(ctx, retryDelay) {
			return
		}
	}
}
