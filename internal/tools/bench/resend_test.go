package bench

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/serving/httpserver"
	"github.com/sitarapay/bucketchain/internal/serving/service/servicetest"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestResendQueueYieldsStaleSendersLastAndEachInNonceOrder(t *testing.T) {
	var queue resendQueue
	// A transfer's offset is 10 times its sender plus its sequence.
	for _, offset := range []uint64{12, 31, 1, 10, 20, 0, 30, 11, 40} {
		transfer := signedTransfer{offset: time.Duration(offset), sender: offset / 10, sequence: offset % 10, hasSuccessor: offset != 1}
		queue.addTransfer(&queuedTransfer{openTransfer: openTransfer{signedTransfer: transfer, isBlocked: offset == 40}})
	}
	if expired := queue.markExpired(10); len(expired) != 3 {
		t.Fatalf("%d transfers expired, expected 3", len(expired))
	}
	for index, expected := range [][]time.Duration{{20, 30, 31, 10}, {11, 12, 0, 40}, nil} {
		var offsets []time.Duration
		for _, transfer := range queue.takeTransfers(4, 15) {
			offsets = append(offsets, transfer.offset)
		}
		if !slices.Equal(offsets, expected) || queue.isRunning != (expected != nil) {
			t.Errorf("request %d has %d with isRunning %t, expected %d", index, offsets, queue.isRunning, expected)
		}
	}
}

// handlerTransport serves requests without a socket, which would stop the clock of synctest.
type handlerTransport http.HandlerFunc

func (handle handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	handle(response, request)
	return response.Result(), nil
}

// newOverloadedProducer refuses the first refusalCount requests, and answers later ones with receipts from block,
// which is final after finalityDelay.
func newOverloadedProducer(t *testing.T, network *testchain.Network, block *testchain.Block, refusalCount int64, finalityDelay time.Duration) handlerTransport {
	producer := servicetest.Producer{Node: servicetest.NewNode(network, api.RoleProducer, records.NewArchiveRetention())}
	time.AfterFunc(finalityDelay, func() { producer.Finalize(block) })
	honest, err := httpserver.New(httpserver.Options{
		Chain: network.Chain, Genesis: network.Genesis.Light(), Node: producer, Records: producer.Records, Settings: httpserver.NewDefaultSettings(),
	})
	if err != nil {
		t.Fatal(err)
	}
	var requestCount atomic.Int64
	return func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= refusalCount {
			testapi.Refuse(api.CodeOverloaded)(writer, request, honest)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}
}

// newStartedRunner returns a runner with three healthy producers behind transport.
func newStartedRunner(t *testing.T, options Options, transport http.RoundTripper) *runner {
	r := &runner{
		Options: options, nodes: nodeSet{byRole: map[api.Role][]*node{}}, backgroundContext: t.Context(),
		connections: newConnectionBudget(maxConnectionCount, options.MaxRetryRate), requestSlots: semaphore.NewWeighted(maxConnectionCount),
	}
	r.answerTimer, r.receiptTimer = client.NewHedgeTimers(r.Chain, 0)
	r.recorder = &recorder{options: &r.Options, startTime: time.Now()}
	r.verifier = client.NewVerifier(r.Chain, r.recorder.recordCertificate)
	for range 3 {
		endpoint := client.NewEndpoint("http://producer.invalid", &http.Client{Transport: transport})
		r.nodes.byRole[api.RoleProducer] = append(r.nodes.byRole[api.RoleProducer], &node{endpoint: endpoint, role: api.RoleProducer, isHealthy: true})
	}
	r.recorder.startRun()
	return r
}

const skewedTransferCount = 200

// countRequests runs skewedTransferCount transfers against newOverloadedProducer, and returns the count of all requests.
// On a real clock, that count also grows with the machine's load.
func countRequests(t *testing.T, refusalCount int64, finalityDelay time.Duration) (requestCount int) {
	network := testchain.New(testapi.NewOptions())
	options := Options{Load: NewDefaultLoad(), Chain: network.Chain}
	// The skew gives the first sender most transfers.
	options.Rate, options.Duration, options.Seed, options.SenderSkew = 500, 400*time.Millisecond, 1, 3
	traffic, err := newPlan(&options.Load, network.Chain.AccountCount)
	if err != nil {
		t.Fatal(err)
	}
	var signed []signedTransfer
	for chunk := range startSigning(t.Context(), network.Chain, 0, traffic, nonceTable{}, 0, skewedTransferCount) {
		signed = append(signed, chunk...)
	}
	transfers := make([]protocol.Transfer, len(signed))
	for index := range signed {
		if err := protocol.Decode(signed[index].encoded, &transfers[index]); err != nil {
			t.Fatal(err)
		}
	}
	block := network.BuildBlock(network.GenesisBlock, transfers...)
	synctest.Test(t, func(t *testing.T) {
		r := newStartedRunner(t, options, newOverloadedProducer(t, network, block, refusalCount, finalityDelay))
		chunks := make(chan []signedTransfer, 1)
		chunks <- signed
		close(chunks)
		r.dispatchTransfers(t.Context(), chunks)
		r.background.Wait()
		counts, _ := r.recorder.getCounts()
		if requestCount = int(r.connections.requestCount.Load()); int(counts.Executed) != skewedTransferCount {
			t.Errorf("%d transfers executed, expected %d", counts.Executed, skewedTransferCount)
		}
	})
	return requestCount
}

func TestRefusedTransfersAreResentTogether(t *testing.T) {
	t.Parallel()
	const usedQueueCount = 8 // The load's senders share this many resend queues, and each needs one request.
	if count := countRequests(t, skewedTransferCount, 0); count > skewedTransferCount+usedQueueCount {
		t.Errorf("the load took %d requests, expected at most %d", count, skewedTransferCount+usedQueueCount)
	}
}

func TestLateReceiptsCauseFewPolls(t *testing.T) {
	t.Parallel()
	const delaySeconds = 5
	for refusalCount, maxCount := range map[int64]int{0: delaySeconds * skewedTransferCount, skewedTransferCount: 2*skewedTransferCount - 1} {
		if count := countRequests(t, refusalCount, delaySeconds*time.Second); count > maxCount {
			t.Errorf("the load took %d requests with %d refusals, expected at most %d", count, refusalCount, maxCount)
		}
	}
}
