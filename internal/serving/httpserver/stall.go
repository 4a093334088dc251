package httpserver

import (
	"bytes"
	"cmp"
	"container/list"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

const (
	stallPollInterval = 25 * time.Millisecond
	// resumptionBlockCount blocks end a stall on a node that stays unready for another reason.
	resumptionBlockCount = 4
)

var errStalled = api.NewError(api.CodeNotReady, "finality is stalled, and this request cannot wait for it")

// stallQueue holds submissions during a stall, unparsed. It then releases them, oldest first, into the CPU time that
// new arrivals leave. It is safe for concurrent use, and runs a goroutine only while it is not empty.
type stallQueue struct {
	getStatus func() api.Status
	arrivals  *arrivalQueue

	mutex sync.Mutex
	// signals holds a chan struct{} for each submission.
	signals   list.List
	isPolling bool
}

// join returns a channel that is closed at the release, and a function that the caller must call after its wait.
// It returns nil if there is neither a stall nor a backlog of one.
func (q *stallQueue) join() (released <-chan struct{}, leave func()) {
	status := q.getStatus()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isPolling {
		if q.isPolling = status.Stalled; !status.Stalled {
			return nil, nil
		}
		go q.pollStatus(status.FinalNumber)
	}
	signal := make(chan struct{})
	element := q.signals.PushBack(signal)
	return signal, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.signals.Remove(element)
	}
}

// pollStatus waits for readiness, because the first blocks after a stall are old, and producers still refuse transfers then.
func (q *stallQueue) pollStatus(stalledNumber uint64) {
	for {
		status := q.getStatus()
		if status.Stalled {
			stalledNumber = status.FinalNumber
		}
		hasResumed := !status.Stalled && (status.Ready || status.FinalNumber >= stalledNumber+resumptionBlockCount)
		switch {
		case !q.releaseSubmissions(hasResumed):
			return
		case hasResumed:
			time.Sleep(queuePollInterval)
		default:
			time.Sleep(stallPollInterval)
		}
	}
}

// releaseSubmissions reports whether any remain.
func (q *stallQueue) releaseSubmissions(hasResumed bool) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for hasResumed && q.signals.Len() > 0 && q.arrivals.tryStart() {
		close(q.signals.Remove(q.signals.Front()).(chan struct{}))
	}
	q.isPolling = q.signals.Len() > 0
	return q.isPolling
}

// waitForResumption holds a submission with stall=wait until the stall has ended, timeout has elapsed or the server stops.
// Nothing is admitted during that wait.
func (s *Server) waitForResumption(request *http.Request) error {
	mayWait, flagErr := parseQueryFlag(request, "stall", "wait")
	_, blocksErr := parseMaxBlocks(request)
	if err := cmp.Or(flagErr, blocksErr); err != nil || !mayWait {
		return err
	}
	timeout, err := parseTimeout(request)
	if err != nil {
		return err
	}
	released, leave := s.stalled.join()
	if released == nil {
		return nil
	}
	defer leave()
	// Reading the body acknowledges the request, and lets net/http notice a disconnect.
	return withBody(request, maxSubmitBodySize, s.requestMemory, func(data []byte) error {
		request.Body = io.NopCloser(bytes.NewReader(data))
		if _, err := s.waitForSignal(request, timeout, 1, released); err != nil || request.Context().Err() != nil {
			return errStalled
		}
		return nil
	})
}
