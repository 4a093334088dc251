package testapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"

	"github.com/sitarapay/bucketchain/api"
)

// EditResults is EditResponse for a submission, whose answer may be streamed.
func EditResults(edit func(*api.TransactionList)) Behavior {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if !request.URL.Query().Has("stream") {
			EditResponse(edit)(writer, request, honest)
			return
		}
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, request)
		writer.WriteHeader(recorder.Code)
		for line := range bytes.Lines(recorder.Body.Bytes()) {
			if list := new(api.TransactionList); json.Unmarshal(line, list) == nil && list.Results != nil {
				edit(list)
				_ = json.NewEncoder(writer).Encode(list)
			} else {
				_, _ = writer.Write(line)
			}
		}
	}
}
