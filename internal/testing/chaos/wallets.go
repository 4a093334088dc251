package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

// walletBalance is what fundAddresses pays to each key.
const walletBalance = 1_000_000

// wallet is a phone: its own Go client, with one key. What it verifies goes into the history.
type wallet struct {
	*client.Sender

	mutex    sync.Mutex
	payments map[string]*paymentTrace
}

// paymentTrace is a payment with the times at which its wallet learned of each step.
type paymentTrace struct {
	client.Payment
	startTime, listTime, endTime time.Time
	// firstList is nil if the payment needed no list.
	firstList *protocol.InclusionList
}

// openWallet returns a wallet that knows the producers and hosts, or every node if there are none.
// It tracks its payments until ctx ends. isKeyUnused is client.SenderOptions.IsKeyUnused.
func (r *Run) openWallet(ctx context.Context, key protocol.PrivateKey, isKeyUnused bool, hosts ...wire.Peer) (*wallet, error) {
	configuration := client.Config{GenesisHash: r.Chain.ID, Store: &client.MemoryStore{}, OnCertificate: r.History.RecordCertificate}
	for _, peer := range r.ListNodes(func(peer wire.Peer) bool {
		return positions.IsProducer(r.Chain, peer) || len(hosts) == 0 || slices.Contains(hosts, peer)
	}) {
		configuration.Endpoints = append(configuration.Endpoints, r.GetEndpoint(peer).URL)
	}
	opened, err := client.Open(ctx, configuration)
	if err != nil {
		return nil, err
	}
	w, recordPayment := &wallet{payments: map[string]*paymentTrace{}}, r.History.RecordPayments()
	w.Sender, err = opened.OpenSender(ctx, key, client.SenderOptions{IsKeyUnused: isKeyUnused, OnUpdate: func(payment client.Payment) {
		recordPayment(payment)
		w.tracePayment(payment)
	}})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, w.Close)
	return w, nil
}

func (w *wallet) tracePayment(payment client.Payment) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	trace := w.payments[payment.IdempotencyKey]
	if trace == nil {
		return
	}
	if trace.Payment = payment; payment.List != nil && trace.firstList == nil {
		trace.firstList, trace.listTime = payment.List, time.Now()
	}
	if !payment.State.IsOpen() {
		trace.endTime = time.Now()
	}
}

// startPayment returns a function that gives the payment's current trace.
func (w *wallet) startPayment(ctx context.Context, recipient protocol.Address, amount uint64) (getTrace func() paymentTrace, err error) {
	w.mutex.Lock()
	key, trace := rand.Text(), &paymentTrace{startTime: time.Now()}
	w.payments[key] = trace
	w.mutex.Unlock()
	// Producers that rush blocks would otherwise pass the default expiry within seconds.
	_, err = w.Start(ctx, client.PaymentRequest{IdempotencyKey: key, IsNewKey: true, Recipient: recipient, Amount: amount, ExpiryBlocks: 1 << 20})
	return func() paymentTrace {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return *trace
	}, err
}

// sendPayment returns once the payment has ended, in whatever state.
func (w *wallet) sendPayment(ctx context.Context, recipient protocol.Address, amount uint64) (paymentTrace, error) {
	getTrace, err := w.startPayment(ctx, recipient, amount)
	if err == nil {
		err = WaitUntil(ctx, "a payment to end", func() bool { return !getTrace().endTime.IsZero() })
	}
	trace := getTrace()
	if err != nil {
		return trace, fmt.Errorf("transfer %s is %s: %w", trace.ID, trace.State, errors.Join(err, trace.LastError))
	}
	return trace, nil
}

// getMerchant returns the recipient of the scenarios' payments.
func getMerchant() protocol.Address {
	return protocol.DeriveTestAccountKey(reservedAccountCount - 1).PublicKey().Address()
}

// fundAddresses pays walletBalance to each address from a reserved account.
func (r *Run) fundAddresses(ctx context.Context, addresses ...protocol.Address) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	treasury, err := r.openWallet(ctx, protocol.DeriveTestAccountKey(0), false)
	if err != nil {
		return err
	}
	return runForEach(addresses, func(address protocol.Address) error {
		trace, err := treasury.sendPayment(ctx, address, walletBalance)
		if err == nil && trace.State != client.StateFinal {
			return fmt.Errorf("the payment that funds %s is %s", address, trace.State)
		}
		return err
	})
}

// fundCensoredKeys returns a Prepare function that funds the first count censored keys.
func fundCensoredKeys(count int) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		addresses := make([]protocol.Address, count)
		for index := range addresses {
			addresses[index] = byzantine.DeriveCensoredKey(index).PublicKey().Address()
		}
		return r.fundAddresses(ctx, addresses...)
	}
}

// openCensoredWallets opens the wallets of the first count censored keys, which have never sent a transfer.
func (r *Run) openCensoredWallets(ctx context.Context, count int, hosts ...wire.Peer) (wallets []*wallet, err error) {
	wallets = make([]*wallet, count)
	for index := 0; index < count && err == nil; index++ {
		wallets[index], err = r.openWallet(ctx, byzantine.DeriveCensoredKey(index), true, hosts...)
	}
	return wallets, err
}

// sendFromEach pays the merchant from each wallet, with starts that are spread over one block interval, and at least 1 s.
func (r *Run) sendFromEach(ctx context.Context, wallets []*wallet) ([]paymentTrace, error) {
	traces := make([]paymentTrace, len(wallets))
	return traces, runForEach(wallets, func(w *wallet) (err error) {
		index := slices.Index(wallets, w)
		if err = Sleep(ctx, max(r.Chain.GetGenesisEpoch().BlockInterval(), time.Second)*time.Duration(index)/time.Duration(len(wallets))); err == nil {
			traces[index], err = w.sendPayment(ctx, getMerchant(), 1)
		}
		return err
	})
}

// expectListedPayments expects that each payment got a list and executed by that list's deadline.
// It returns the longest time to a list.
func (r *Run) expectListedPayments(prefix string, traces ...paymentTrace) (listDelay time.Duration) {
	var executedCount int
	var blockCount uint64
	var receiptDelay time.Duration
	for _, trace := range traces {
		if trace.State == client.StateFinal && trace.firstList != nil {
			executedCount++
			listDelay, receiptDelay = max(listDelay, trace.listTime.Sub(trace.startTime)), max(receiptDelay, trace.endTime.Sub(trace.startTime))
			blockCount = max(blockCount, max(trace.Receipt.Certificate.Header.Number, trace.firstList.Anchor)-trace.firstList.Anchor)
		}
	}
	r.ExpectCount(prefix+".listed_and_executed_count", executedCount, len(traces))
	r.ExpectAtMost(prefix+".blocks_from_anchor_to_receipt", float64(blockCount), protocol.ListDeadlineOffset)
	r.Measure(prefix+".send_to_receipt_ms", bench.ConvertToMS(receiptDelay))
	return listDelay
}

// recordSubmission writes a transfer that the scenario sends without a wallet to the history.
func (r *Run) recordSubmission(transfer *protocol.Transfer) {
	now := time.Now().UnixMicro()
	r.History.Write(history.Record{Submission: &history.Submission{Transfer: protocol.Encode(transfer), ScheduledUS: now, TimeUS: now}})
}
