package httpserver

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// waitForSignal reports whether signal is closed before timeout elapses, the client leaves or the server stops.
// It fails if it has to wait and weight more waiters are too many.
func (s *Server) waitForSignal(request *http.Request, timeout time.Duration, weight int64, signal <-chan struct{}) (bool, error) {
	select {
	case <-signal:
		return true, nil
	default:
	}
	if timeout <= 0 {
		return false, nil
	}
	client := identifyClient(request.RemoteAddr)
	if !s.waiters.tryAcquire(client, weight) {
		return false, errTooManyWaiters
	}
	defer s.waiters.release(client, weight)
	return s.blockRequest(request, timeout, signal), nil
}

// parseMaxBlocks returns the count of final blocks that ends a submission's wait.
func parseMaxBlocks(request *http.Request) (uint64, error) {
	count, err := parseQueryUint(request, "max_blocks", math.MaxUint32)
	return min(count, math.MaxUint32), err
}

func (s *Server) getFinalNumber() uint64 {
	return s.options.Records.GetLatestCertificate().Header.Number
}

// computeLastNumber returns the block that ends a wait which starts now, by max_blocks.
func (s *Server) computeLastNumber(request *http.Request) uint64 {
	blockCount, _ := parseMaxBlocks(request) // waitForResumption has validated it
	return s.getFinalNumber() + blockCount
}

// waitWithinBlocks is waitForSignal that also ends once block lastNumber is final. A client can then choose
// a timeout that outlasts a stall, and still learn soon that blocks pass its transfer by.
func (s *Server) waitWithinBlocks(request *http.Request, timeout time.Duration, lastNumber uint64, weight int64, signal <-chan struct{}) {
	deadline, interval := time.Now().Add(timeout), s.options.Chain.GetEpoch(s.getFinalNumber()+1).BlockInterval()
	for number := s.getFinalNumber(); number < lastNumber && time.Now().Before(deadline); number = s.getFinalNumber() {
		step := time.Duration(min(lastNumber-number, uint64(timeout/interval)+1)) * interval
		if isSignalled, err := s.waitForSignal(request, min(step, time.Until(deadline)), weight, signal); isSignalled || err != nil || s.isAbandoned(request) {
			return
		}
	}
}

// isAbandoned reports whether the client has left or the server stops.
func (s *Server) isAbandoned(request *http.Request) bool {
	select {
	case <-s.stopping:
		return true
	default:
		return request.Context().Err() != nil
	}
}

// blockRequest is waitForSignal without a limit.
func (s *Server) blockRequest(request *http.Request, timeout time.Duration, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-time.After(timeout):
	case <-request.Context().Done():
	case <-s.stopping:
	}
	return false
}

// waitForHost calls isDone now and after each change of the host, until it reports true or the wait ends.
func (s *Server) waitForHost(request *http.Request, timeout time.Duration, isDone func() bool) error {
	for deadline := time.Now().Add(timeout); ; {
		changed := s.checker.WatchChanges()
		if isDone() {
			return nil
		}
		if hasChanged, err := s.waitForSignal(request, time.Until(deadline), 1, changed); !hasChanged {
			return err
		}
	}
}

func isTerminal(status api.TransactionStatus) bool {
	return status == api.StatusExecuted || status == api.StatusFailed
}

// isConclusive reports whether waiting cannot change the result of a lookup. An unknown transfer may be on its way from
// another node, and a skipped one may still execute.
func isConclusive(transaction service.Transaction, err error) bool {
	apiError, isAPIError := errors.AsType[*api.Error](err)
	return isTerminal(transaction.Status) || err != nil && (!isAPIError || apiError.Code != api.CodeNotFound)
}

// waitForResults gives the pending results of list their receipts, and reports whether none stays pending.
// The transfers are accepted, so a failed lookup or a lack of waiters is no failure.
func (s *Server) waitForResults(request *http.Request, timeout time.Duration, lastNumber uint64, list *resultList) (isComplete bool) {
	return s.watchResults(list, func(watch service.Watch, weight int64) {
		s.waitWithinBlocks(request, timeout, lastNumber, weight, watch.Done())
	})
}

// watchResults is waitForResults with the caller's wait. It costs a lookup and a registration for each pending result.
func (s *Server) watchResults(list *resultList, wait func(watch service.Watch, weight int64)) (isComplete bool) {
	ids, indexes := make([]protocol.Hash, 0, len(list.Results)), make([]int, 0, len(list.Results))
	for index, result := range list.Results {
		if result.Status == api.StatusPending {
			ids, indexes = append(ids, result.ID), append(indexes, index)
		}
	}
	// A skipped result of an inclusion list is not the answer to a submission that the mempool has accepted.
	watch := s.producer.WatchTransactions(ids, false)
	// These lookups need no worker: they reach the disk only for a final transfer, as its admission already did.
	for position, id := range ids {
		if transaction, _ := s.producer.GetTransaction(id); isTerminal(transaction.Status) {
			watch.SetResult(position, transaction)
		}
	}
	wait(watch, int64(len(ids)+transfersPerWaiter-1)/transfersPerWaiter)
	isComplete = true
	for position, transaction := range watch.Stop() {
		if transaction.Proof == nil {
			isComplete = false
		} else {
			list.setResult(indexes[position], transaction)
		}
	}
	return isComplete
}

// waitForProducerTransaction returns the first conclusive result, a skip during the wait, or the result after it.
func (s *Server) waitForProducerTransaction(request *http.Request, timeout time.Duration, id protocol.Hash) (transaction service.Transaction, err error) {
	lookUp := func() (err error) {
		transaction, err = s.producer.GetTransaction(id)
		return err
	}
	if timeout > 0 {
		watch := s.producer.WatchTransactions([]protocol.Hash{id}, true)
		if err = s.lookups.run(request.Context(), lookUp); isConclusive(transaction, err) {
			watch.Stop()
			return transaction, err
		}
		_, err = s.waitForSignal(request, timeout, 1, watch.Done())
		if transaction = watch.Stop()[0]; isTerminal(transaction.Status) || err != nil {
			return transaction, err
		}
	}
	// Only a lookup shows whether a skipped transfer has executed earlier.
	awaited := transaction
	if err = s.lookups.run(request.Context(), lookUp); awaited.Proof != nil && !isConclusive(transaction, err) {
		return awaited, nil
	}
	return transaction, err
}

// waitForHostTransaction is waitForProducerTransaction on a host, whose lookups do no I/O.
func (s *Server) waitForHostTransaction(request *http.Request, timeout time.Duration, id protocol.Hash) (transaction service.Transaction, err error) {
	wasUnskipped := false
	waitErr := s.waitForHost(request, timeout, func() bool {
		transaction, err = s.checker.GetTransaction(id)
		isSkipped := transaction.Status == api.StatusSkipped
		wasUnskipped = wasUnskipped || !isSkipped
		return isConclusive(transaction, err) || isSkipped && wasUnskipped
	})
	return transaction, cmp.Or(waitErr, err)
}
