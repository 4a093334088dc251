package httpserver

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// traceRingSize entries take 5 MB. A reader holds a ring's mutex for traceScanSize of them at a time.
	traceRingSize = 1 << 17
	traceScanSize = 1 << 12
	// maxTraceRequestCount bounds the requests in one answer.
	maxTraceRequestCount = 100
)

// traceRing holds the latest submissions, by the first bytes of their transfer IDs.
type traceRing struct {
	mutex     sync.Mutex
	entries   []traceEntry
	nextIndex int
}

type traceEntry struct {
	idPrefix [8]byte
	api.TraceRequest
}

// addEntry needs the mutex.
func (r *traceRing) addEntry(entry traceEntry) {
	if len(r.entries) < traceRingSize {
		r.entries = append(r.entries, entry)
	} else {
		r.entries[r.nextIndex], r.nextIndex = entry, (r.nextIndex+1)%traceRingSize
	}
}

func (r *traceRing) appendRequests(requests []api.TraceRequest, id protocol.Hash) []api.TraceRequest {
	for start := 0; start < traceRingSize; start += traceScanSize {
		r.mutex.Lock()
		for index := start; index < min(start+traceScanSize, len(r.entries)); index++ {
			if r.entries[index].idPrefix == [8]byte(id[:]) && len(requests) < maxTraceRequestCount {
				requests = append(requests, r.entries[index].TraceRequest)
			}
		}
		r.mutex.Unlock()
	}
	return requests
}

// tracer records the answers to submissions, for /v1/trace and the receipt counter.
type tracer struct {
	options       *Options
	timely, other traceRing
	receiptCounts *prometheus.CounterVec
}

// traceResults records the answers to a request that arrived at startTime. Timely receipts have their own ring, so
// that they do not displace the answers that an operator will ask about.
func (t *tracer) traceResults(startTime time.Time, results ...api.TransactionResult) {
	now, receiptCount := time.Now(), 0
	isLate := now.Sub(startTime) > health.GetMaxLag(t.options.Chain, t.options.Records.GetLatestCertificate().Header.Number)
	t.timely.mutex.Lock()
	t.other.mutex.Lock()
	for _, result := range results {
		ring, answer := &t.other, string(result.Status)
		if result.Error != nil {
			answer = string(result.Error.Code)
		} else if isTerminal(result.Status) {
			if receiptCount++; !isLate {
				ring = &t.timely
			}
		}
		ring.addEntry(traceEntry{[8]byte(result.ID[:]), api.TraceRequest{ReceivedMS: startTime.UnixMilli(), AnsweredMS: now.UnixMilli(), Answer: answer}})
	}
	t.other.mutex.Unlock()
	t.timely.mutex.Unlock()
	t.receiptCounts.WithLabelValues(strconv.FormatBool(isLate)).Add(float64(receiptCount))
}

func (t *tracer) getTrace(_ http.ResponseWriter, request *http.Request) (response, error) {
	id, err := parsePathHash(request, "id")
	if err != nil {
		return response{}, err
	}
	trace := api.Trace{ID: id, Node: t.options.Node.GetStatus().Name, Requests: t.timely.appendRequests(t.other.appendRequests([]api.TraceRequest{}, id), id)}
	slices.SortFunc(trace.Requests, func(a, b api.TraceRequest) int { return cmp.Compare(a.ReceivedMS, b.ReceivedMS) })
	if transaction, err := t.options.Node.GetTransaction(id); err != nil && len(trace.Requests) == 0 {
		return response{}, err
	} else if transaction.Proof != nil {
		trace.Block = new(t.options.Records.GetTimings(&transaction.Certificate.Header))
	}
	return newJSONResponse(http.StatusOK, trace)
}

func (s *Server) getParticipation(http.ResponseWriter, *http.Request) (response, error) {
	return newJSONResponse(http.StatusOK, s.options.Node.GetParticipation())
}
