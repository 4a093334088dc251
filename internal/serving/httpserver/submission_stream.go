package httpserver

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

const contentTypeJSONLines = "application/x-ndjson"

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

// streamResults sends the refusals of list at once, and its other results after the wait. So a client resends a
// refused transfer without delay, and needs no second request for the others.
func (s *Server) streamResults(writer http.ResponseWriter, request *http.Request, timeout time.Duration, list *resultList) {
	writeLine := func(value any) bool {
		line, _ := json.Marshal(value) // the API's types always encode
		release, err := s.reserveResponseMemory(request, len(line))
		if err != nil {
			return false
		}
		defer release()
		_, err = writer.Write(append(line, '\n'))
		return err == nil
	}
	writer.Header().Set("Content-Type", contentTypeJSONLines)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	if writeLine(api.Admission{Refusals: groupRefusals(list.Results)}) && http.NewResponseController(writer).Flush() == nil {
		s.waitForAdmitted(request, timeout, list)
		admitted := slices.DeleteFunc(slices.Clone(list.Results), func(result api.TransactionResult) bool {
			return result.Error != nil && result.Error != errDropped
		})
		writeLine(api.TransactionList{Results: admitted, Certificates: list.Certificates})
	}
}
