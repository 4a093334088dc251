package chaos

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	floodBatchSize = 500
	// floodRequestTimeout is the time after which a request counts as unanswered.
	floodRequestTimeout = 10 * time.Second
)

// answerTally counts the answers to one kind of request, by transfer for submissions. It is safe for concurrent use.
type answerTally struct {
	mutex         sync.Mutex
	acceptedCount int
	refusalCounts map[api.ErrorCode]int
	// failureCount counts what got neither a result nor the code of a refusal.
	failureCount int
	firstFailure error
}

// add counts an answer count times. err is nil for an acceptance.
func (t *answerTally) add(err error, count int) {
	code := client.GetErrorCode(err)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case err == nil:
		t.acceptedCount += count
	case code == "" || code == api.CodeInternal:
		if t.failureCount += count; t.firstFailure == nil {
			t.firstFailure = err
		}
	default:
		if t.refusalCounts == nil {
			t.refusalCounts = map[api.ErrorCode]int{}
		}
		t.refusalCounts[code] += count
	}
}

// expectExplicitAnswers reports the tally, and expects at least minCount answers and no failure.
func (r *Run) expectExplicitAnswers(name string, tally *answerTally, minCount float64) {
	answerCount := tally.acceptedCount
	r.Measure(name+".accepted_count", float64(tally.acceptedCount))
	for _, code := range api.ListErrorCodes() {
		if count := tally.refusalCounts[code]; count > 0 {
			r.Measure(fmt.Sprint(name, ".refused_as_", code, "_count"), float64(count))
			answerCount += count
		}
	}
	if tally.firstFailure != nil {
		r.PrintProgress("%s: first failure: %v", name, tally.firstFailure)
	}
	r.ExpectAtLeast(name+".answer_count", float64(answerCount), minCount)
	r.ExpectCount(name+".unanswered_count", tally.failureCount, 0)
}

// submitBatch sends transfers without waiting for receipts, and returns whether each was accepted.
func (r *Run) submitBatch(ctx context.Context, producer wire.Peer, transfers [][]byte, tally *answerTally) (isAccepted []bool) {
	ctx, cancel := context.WithTimeout(ctx, floodRequestTimeout)
	defer cancel()
	isAccepted = make([]bool, len(transfers))
	list, err := r.GetEndpoint(producer).SubmitTransactions(ctx, transfers, 0)
	if err == nil && len(list.Results) != len(transfers) {
		err = fmt.Errorf("%s gave %d results for %d transfers", r.GetName(producer), len(list.Results), len(transfers))
	}
	if err != nil {
		tally.add(err, len(transfers))
		return isAccepted
	}
	for index, result := range list.Results {
		if isAccepted[index] = result.Error == nil; isAccepted[index] {
			tally.add(nil, 1)
		} else {
			tally.add(result.Error, 1)
		}
	}
	return isAccepted
}

// repeatEverySecond runs count clients for duration, with starts that are spread over one second. A client that is
// late calls act at once, so slow answers do not lower the count of calls, until a second after duration.
func repeatEverySecond(ctx context.Context, count int, duration time.Duration, act func(clientIndex int)) {
	var clients sync.WaitGroup
	startTime := time.Now()
	for index := range count {
		clients.Go(func() {
			firstTime := startTime.Add(time.Second * time.Duration(index) / time.Duration(count))
			for round := 0; round < int(duration/time.Second) && time.Since(startTime) < duration+time.Second; round++ {
				if Sleep(ctx, time.Until(firstTime.Add(time.Duration(round)*time.Second))) != nil {
					return
				}
				act(index)
			}
		})
	}
	clients.Wait()
}

// floodBatch is a group of funded senders that submit together, each its lowest nonce that was not accepted yet.
type floodBatch struct {
	keys      []protocol.PrivateKey
	nonces    []uint64
	transfers [][]byte
}

func (r *Run) encodePayment(key protocol.PrivateKey, nonce uint64) []byte {
	transfer, _ := r.signPayment(key, nonce)
	return protocol.Encode(transfer)
}

// newFloodBatches derives senderCount senders from the account index firstAccount on, and signs their first payments.
func (r *Run) newFloodBatches(firstAccount, senderCount int) []floodBatch {
	batches := make([]floodBatch, senderCount/floodBatchSize)
	var group sync.WaitGroup
	for index := range batches {
		group.Go(func() {
			batch := &batches[index]
			for offset := range floodBatchSize {
				key := protocol.DeriveTestAccountKey(uint64(firstAccount + index*floodBatchSize + offset))
				batch.keys, batch.nonces, batch.transfers = append(batch.keys, key), append(batch.nonces, 0), append(batch.transfers, r.encodePayment(key, 0))
			}
		})
	}
	group.Wait()
	return batches
}

// floodProducers submits every batch once a second, whatever Retry-After says.
func (r *Run) floodProducers(ctx context.Context, batches []floodBatch, duration time.Duration, tally *answerTally) {
	producers := r.ListProducers()
	repeatEverySecond(ctx, len(batches), duration, func(index int) {
		batch := &batches[index]
		for sender, isAccepted := range r.submitBatch(ctx, producers[index%len(producers)], batch.transfers, tally) {
			if isAccepted {
				batch.nonces[sender]++
				batch.transfers[sender] = r.encodePayment(batch.keys[sender], batch.nonces[sender])
			}
		}
	})
}

// pollProducers lets each of clientCount clients read a proven balance once a second, on its own connection.
func (r *Run) pollProducers(ctx context.Context, clientCount int, duration time.Duration, tally *answerTally) {
	producers, endpoints := r.ListProducers(), make([]*client.Endpoint, clientCount)
	for index := range endpoints {
		httpClient := client.NewHTTPClient()
		defer httpClient.CloseIdleConnections()
		endpoints[index] = client.NewEndpoint(r.GetEndpoint(producers[index%len(producers)]).URL, httpClient)
	}
	merchant := getMerchant()
	repeatEverySecond(ctx, clientCount, duration, func(index int) {
		ctx, cancel := context.WithTimeout(ctx, floodRequestTimeout)
		defer cancel()
		_, err := endpoints[index].GetAccount(ctx, merchant)
		tally.add(err, 1)
	})
}
