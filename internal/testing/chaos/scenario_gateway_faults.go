package chaos

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/serving/httpserver"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	gatewayFaultDuration = 3 * time.Second
	floodingGatewayCount = 32
)

func init() {
	registerScenario(&Scenario{
		Name: "gateway-faults", Summary: "a gateway forges proofs, omits payments, lags, floods the producers, and is killed",
		KeepsLoadOutcomes: true, EditDefaults: useGateways(2), Execute: executeGatewayFaults,
		Evaluate: func(r *Run, result *Result) {
			r.expectAllNotifications(result)
			r.ExpectAtMost("notification_max_ms", result.Bench.NotificationMS.Max, 10_000)
		},
	})
}

// pageEdit turns a page of a subscription into a false one. old is the answer from before the payments.
type pageEdit func(page, old *api.TransactionList)

func executeGatewayFaults(ctx context.Context, r *Run) error {
	edits := map[string]pageEdit{
		"forged_payment": func(page, _ *api.TransactionList) { page.Results[0].Proof[70]++ }, // a byte of the amount
		"omitted":        func(page, _ *api.TransactionList) { page.Results = page.Results[1:] },
		"old_balance":    func(page, old *api.TransactionList) { page.Results, page.AccountProof = nil, old.AccountProof },
		"repeated":       func(page, _ *api.TransactionList) { page.Results = append(page.Results, page.Results[0]) },
		"lagging":        func(page, old *api.TransactionList) { *page = *old },
	}
	names, healthyTime := slices.Sorted(maps.Keys(edits)), time.Now()
	if err := runForEach(names, func(name string) error {
		return watchThroughForgingProxy(ctx, r, name, uint64(1+slices.Index(names, name)), edits[name])
	}); err != nil {
		return err
	}
	floodTime, firstNumber := time.Now(), r.Observer.GetLatestNumber()
	floodAsGateways(ctx, r)
	r.ExpectWithin("flood.max_block_gap", r.Observer.ComputeMaxGap(firstNumber), r.Chain.GetGenesisEpoch().BlockInterval()+time.Second)
	killTime := time.Now()
	r.load.deferCheck(func() {
		healthyMS := r.load.computeP99MS(r.load.listOutcomes(healthyTime, floodTime))
		r.Measure("healthy.receipt_p99_ms", healthyMS)
		r.ExpectAtMost("flood.receipt_p99_ms", r.load.computeP99MS(r.load.listOutcomes(floodTime, killTime)), 2*healthyMS+100)
	})
	kill := r.newKillFault(r.getGateway(1))
	return chainSteps(kill.inject, newSleepStep(gatewayFaultDuration), kill.heal, func(ctx context.Context) error { return r.waitForGateway(ctx, 1) })(ctx)
}

// startForgingProxy returns a proxy of the first gateway that applies edit to each page with a payment.
func startForgingProxy(r *Run, edit pageEdit, editCount *atomic.Int64) *httptest.Server {
	target, _ := url.Parse(r.gatewayURLs[0])
	var old atomic.Pointer[api.TransactionList]
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		var page api.TransactionList
		body, err := io.ReadAll(response.Body)
		if json.Unmarshal(body, &page) == nil && page.AccountProof != nil && !old.CompareAndSwap(nil, &page) && len(page.Results) > 0 {
			editCount.Add(1)
			edit(&page, old.Load())
			body, err = json.Marshal(page)
		}
		response.Header.Del("Content-Length")
		response.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	return httptest.NewServer(proxy)
}

// watchThroughForgingProxy pays a new address. A phone that knows only the proxy must not pass the payment's block, and phones that
// also know an honest gateway must each count the payment once.
func watchThroughForgingProxy(ctx context.Context, r *Run, name string, payerIndex uint64, edit pageEdit) error {
	const amount, phoneCount = 7, 8
	var editCount, totalCredit atomic.Int64
	var isolatedNumber atomic.Uint64
	var watches sync.WaitGroup
	proxy := startForgingProxy(r, edit, &editCount)
	ctx, cancel := context.WithCancel(ctx)
	defer func() { cancel(); watches.Wait(); proxy.Close() }()
	isolated, isolatedErr := r.openClient(ctx, proxy.URL)
	connected, connectedErr := r.openClient(ctx, proxy.URL, r.gatewayURLs[1])
	payer, err := r.openWallet(ctx, protocol.DeriveTestAccountKey(payerIndex), false)
	if err := errors.Join(isolatedErr, connectedErr, err); err != nil {
		return err
	}
	start := client.Checkpoint{ChainID: r.Chain.ID, Address: protocol.DeriveTestAccountKey(r.Chain.AccountCount + payerIndex).PublicKey().Address()}
	startWatch := func(phone *client.Client, onUpdate func(*client.Statement)) {
		options := client.WatchOptions{Start: &start, OnUpdate: func(statement *client.Statement) error { onUpdate(statement); return nil }}
		watches.Go(func() { _ = phone.WatchPayments(ctx, start.Address, options) })
	}
	startWatch(isolated, func(statement *client.Statement) { isolatedNumber.Store(statement.End.Number) })
	for range phoneCount {
		startWatch(connected.Fork(nil), func(statement *client.Statement) {
			for _, entry := range statement.ListIncoming() {
				totalCredit.Add(int64(entry.Credit))
			}
		})
	}
	if err := WaitUntil(ctx, "the first page of the proxy", func() bool { return isolatedNumber.Load() > 0 }); err != nil {
		return err
	}
	payment, err := payer.sendPayment(ctx, start.Address, amount)
	if err := cmp.Or(err, Sleep(ctx, gatewayFaultDuration)); err != nil || payment.Receipt == nil {
		return cmp.Or(err, fmt.Errorf("the payment is %s", payment.State))
	}
	r.ExpectAtLeast(name+".false_page_count", float64(editCount.Load()), 1)
	r.ExpectAtMost(name+".checkpoint_of_the_deceived_phone", float64(isolatedNumber.Load()), float64(payment.Receipt.Certificate.Header.Number-1))
	r.ExpectCount(name+".credit_of_the_other_phones", int(totalCredit.Load()), amount*phoneCount)
	return nil
}

// floodAsGateways takes each producer's free feeds without reading them, and requests old blocks and snapshots without a pause.
func floodAsGateways(ctx context.Context, r *Run) {
	ctx, cancel := context.WithTimeout(ctx, 2*gatewayFaultDuration)
	defer cancel()
	var flooders sync.WaitGroup
	var receivedSize atomic.Int64
	requests := [][]byte{wire.Encode(&wire.BlocksRequest{FirstNumber: 1, Count: math.MaxUint32}), wire.Encode(&wire.SnapshotRequest{})}
	for _, producer := range r.ListProducers() {
		for index := range floodingGatewayCount {
			flooders.Go(func() {
				if stream, err := r.GetEndpoint(producer).OpenRoute(ctx, http.MethodGet, feed.StreamPath, nil); err == nil {
					defer stream.Close()
				}
				for ctx.Err() == nil {
					if body, err := r.GetEndpoint(producer).OpenRoute(ctx, http.MethodPost, feed.RequestPath, bytes.NewReader(requests[index%len(requests)])); err == nil {
						size, _ := io.Copy(io.Discard, body)
						receivedSize.Add(size)
						body.Close()
					}
				}
			})
		}
	}
	flooders.Wait()
	rate := float64(receivedSize.Load()) / (1 << 20) / (2 * gatewayFaultDuration).Seconds() / float64(len(r.ListProducers()))
	r.addExpectation("flood.mib_per_second_from_each_producer", rate, new(1.0), new(1.1*float64(httpserver.NewDefaultSettings().GatewayMiBPerSecond)))
}
