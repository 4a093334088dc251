package testapi

import (
	"net/http"
	"net/http/httptest"

	"github.com/sitarapay/bucketchain/api"
)

// EditResults is EditResponse for a submission, whose answer may be streamed.
func EditResults(edit func(*api.TransactionList)) Behavior {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		EditResponse(edit)(writer, request, http.HandlerFunc(func(lastLine http.ResponseWriter, _ *http.Request) {
			recorder := httptest.NewRecorder()
			if honest.ServeHTTP(recorder, request); recorder.Code == http.StatusOK && request.URL.Query().Has("stream") {
				firstLine, _ := recorder.Body.ReadBytes('\n')
				_, _ = writer.Write(firstLine)
			}
			lastLine.WriteHeader(recorder.Code)
			_, _ = recorder.Body.WriteTo(lastLine)
		}))
	}
}
