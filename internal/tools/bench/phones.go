package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// phoneGroupWindow is the span of the phones whose transfers are resent together after their timeout.
	phoneGroupWindow = 100 * time.Millisecond
	// suspensionTime is the mean time after which a suspended phone tries to resume: a wallet's longest backoff step.
	suspensionTime = 4 * time.Second
)

// Phone delivers one transfer over its own connections.
type Phone struct {
	HTTPClient *http.Client
	Transfer   protocol.Transfer
	// Verifier is shared by all phones.
	Verifier *client.Verifier
	// DeliveryOptions has every callback, and each is safe for concurrent use.
	client.DeliveryOptions
	base *client.Client
}

// DeliverAsWallet follows the Go client's policy until the transfer has a verified receipt or ctx ends.
func DeliverAsWallet(ctx context.Context, phone *Phone) (*client.Receipt, error) {
	return phone.base.Fork(phone.HTTPClient).Deliver(ctx, &phone.Transfer, phone.DeliveryOptions)
}

// openPhoneClient opens the client of which each phone is a fork. If there is a gateway, it knows no producer.
func (r *runner) openPhoneClient(ctx context.Context) (err error) {
	urls := slices.DeleteFunc(slices.Clone(r.Endpoints), func(url string) bool {
		isSame := func(producer *node) bool { return producer.endpoint.URL == client.NewEndpoint(url, nil).URL }
		return len(r.nodes.listNodes(api.RoleGateway)) > 0 && slices.ContainsFunc(r.nodes.listNodes(api.RoleProducer), isSame)
	})
	r.phoneClient, err = client.Open(ctx, client.Config{
		GenesisHash: r.Chain.ID, Endpoints: urls, PreferredEndpoints: r.PreferredEndpoints,
		Store: &client.MemoryStore{}, HTTPClient: r.httpClient, OnCertificate: r.recorder.recordCertificate,
	})
	return err
}

// sendFromPhones starts a phone for each transfer at its time, and keeps those without a receipt that a later one waits for.
func (b *batch) sendFromPhones(ctx context.Context) {
	// A context for each group keeps the phones from contending for the lock of one parent.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var phones sync.WaitGroup
	var mutex sync.Mutex
	var remaining []openTransfer
	for _, transfer := range b.transfers {
		timing.Sleep(ctx, time.Until(b.recorder.startTime.Add(transfer.offset)))
		phones.Add(1)
		go b.runPhone(ctx, []openTransfer{transfer}, true, func(failed []openTransfer) {
			defer phones.Done()
			mutex.Lock()
			defer mutex.Unlock()
			remaining = append(remaining, failed...)
		})
	}
	phones.Wait()
	b.transfers = slices.DeleteFunc(remaining, func(transfer openTransfer) bool { return !transfer.hasSuccessor })
}

// runPhone delivers the only element of transfers and counts its outcome. onDone receives it if it got no receipt.
// A suspended phone holds no goroutine.
func (r *runner) runPhone(ctx context.Context, transfers []openTransfer, isNew bool, onDone func(failed []openTransfer)) {
	deadline := r.recorder.startTime.Add(transfers[0].offset + r.Timeout)
	if isNew {
		r.recorder.recordSubmissions(transfers)
	}
	switch {
	case ctx.Err() != nil || !time.Now().Before(deadline):
		r.recorder.recordFailures(transfers)
		onDone(transfers)
	case (isNew || r.connections.admitResumption()) && r.attemptDelivery(ctx, deadline, transfers):
		onDone(nil)
	default:
		time.AfterFunc(min(suspensionTime/2+rand.N(suspensionTime), time.Until(deadline)), func() { r.runPhone(ctx, transfers, false, onDone) })
	}
}

// attemptDelivery runs the phone's policy until it has a receipt, is suspended or reaches deadline.
func (r *runner) attemptDelivery(ctx context.Context, deadline time.Time, transfers []openTransfer) (hasReceipt bool) {
	transfer := &transfers[0]
	recordReceipt := func(receipt *client.Receipt) { r.recorder.recordReceipts(transfers, []*client.Receipt{receipt}) }
	phone := &Phone{Verifier: r.verifier, base: r.phoneClient}
	phone.OnList = func(list *protocol.InclusionList) { r.History.RecordList(transfer.id, list) }
	_ = protocol.Decode(transfer.encoded, &phone.Transfer) // the encoding is the generator's own
	ctx, suspend := context.WithDeadline(ctx, deadline)
	defer suspend()
	running := &runningPhone{suspend: suspend}
	index := r.connections.addPhone(running)
	defer r.connections.suspendPhone(index)
	var hasSent atomic.Bool
	phone.HTTPClient = &http.Client{CheckRedirect: r.httpClient.CheckRedirect, Transport: promhttp.RoundTripperFunc(func(request *http.Request) (*http.Response, error) {
		if hasSent.Swap(true) && !r.connections.retries.Allow() {
			suspend()
			return nil, context.Canceled
		}
		if request.URL.Path == "/v1/transactions" {
			return r.connections.sendSubmission(request, running, index)
		}
		return r.connections.sendRequest(request, nil)
	})}
	var firstRefusal sync.Once
	phone.OnSkipped, phone.OnError = recordReceipt, func(err error) {
		r.recorder.recordWrongAnswer(err)
		code := client.GetErrorCode(err)
		if code == api.CodeOverloaded {
			r.connections.markRefused(index)
		}
		if code != "" {
			firstRefusal.Do(func() {
				if !transfer.wasRefused {
					transfer.wasRefused = true
					r.recorder.recordRefusals(transfer.offset)
				}
			})
		}
	}
	receipt, err := r.DeliverTransfer(ctx, phone)
	if err != nil && errors.Is(ctx.Err(), context.Canceled) {
		r.connections.suspensionCount.Add(1)
	}
	if transfer.refusal = cmp.Or(client.GetErrorCode(err), transfer.refusal); err == nil {
		recordReceipt(receipt)
	}
	return err == nil
}
