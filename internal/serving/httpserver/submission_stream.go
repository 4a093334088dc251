package httpserver

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
)

const (
	contentTypeJSONLines = "application/x-ndjson"
	// progressInterval is the longest that a pending transfer delays the receipts of the others in its stream.
	progressInterval = 500 * time.Millisecond
)

// groupRefusals returns each distinct error of results with its indexes.
func groupRefusals(results []api.TransactionResult) []api.Refusal {
	refusals, positions := []api.Refusal{}, map[api.Error]int{}
	for index, result := range results {
		if result.Error == nil {
			continue
		}
		position, exists := positions[*result.Error]
		if !exists {
			position, positions[*result.Error] = len(refusals), len(refusals)
			refusals = append(refusals, api.Refusal{Error: *result.Error})
		}
		refusals[position].Indexes = append(refusals[position].Indexes, index)
	}
	return refusals
}

// reservingWriter counts the data of each write as response memory.
type reservingWriter struct {
	server  *Server
	request *http.Request
	writer  http.ResponseWriter
}

func (w reservingWriter) Write(data []byte) (int, error) {
	release, err := w.server.reserveResponseMemory(w.request, len(data))
	if err != nil {
		return 0, err
	}
	defer release()
	return w.writer.Write(data)
}

// streamResults sends the refusals of list at once, and its other results as they become final. So a client resends a
// refused transfer without delay, and needs no second request for the others.
func (s *Server) streamResults(writer http.ResponseWriter, request *http.Request, timeout time.Duration, list *resultList) {
	// An encoder writes each line from a reused buffer.
	encoder := json.NewEncoder(reservingWriter{s, request, writer})
	writeLine := func(value any) bool { return encoder.Encode(value) == nil }
	writer.Header().Set("Content-Type", contentTypeJSONLines)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	controller, deadline, lastNumber := http.NewResponseController(writer), time.Now().Add(timeout), s.computeLastNumber(request)
	if !writeLine(api.Admission{Refusals: groupRefusals(list.Results)}) {
		return
	}
	// pending holds the indexes in list of the transfers that the next line covers.
	var pending []int
	for index := range list.Results {
		if list.Results[index].Error == nil {
			pending = append(pending, index)
		}
	}
	for isLast := false; !isLast && controller.Flush() == nil; {
		// One watch lasts until it has a result. A new one for each interval would cost most when the backlog is longest.
		isComplete := s.watchResults(list, func(watch service.Watch, weight int64) {
			for hasProgress := false; !isLast && !hasProgress; hasProgress = watch.HasProgress() {
				startTime := time.Now()
				wait := min(deadline.Sub(startTime), progressInterval)
				s.waitWithinBlocks(request, wait, lastNumber, weight, watch.Done())
				// A wait that ends early is complete, lacks a waiter or has reached max_blocks, or the server stops.
				isLast = wait < progressInterval || time.Since(startTime) < wait
			}
		})
		if isLast = isLast || isComplete; isLast && timeout > 0 {
			s.refuseDropped(request, list)
		}
		line := api.TransactionList{Results: make([]api.TransactionResult, len(pending)), Certificates: list.Certificates}
		for position, index := range pending {
			line.Results[position] = list.Results[index]
		}
		pending = slices.DeleteFunc(pending, func(index int) bool { return list.Results[index].Status != api.StatusPending })
		if (isLast || len(pending) < len(line.Results)) && !writeLine(line) {
			return
		}
		list.Certificates = []api.Certificate{}
	}
}
