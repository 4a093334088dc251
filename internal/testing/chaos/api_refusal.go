package chaos

import (
	"context"
	"io"
	"net/http"
	"slices"
)

// apiRefusal makes a producer take transfers and claim to be ready, but serve nothing.
type apiRefusal struct {
	// serving is cancelled when the refusal starts, which also ends the open feeds.
	serving context.Context
	start   context.CancelFunc
	// isSilent leaves requests unanswered, in place of an error.
	isSilent bool
}

func newAPIRefusal(isSilent bool) *apiRefusal {
	serving, start := context.WithCancel(context.Background())
	return &apiRefusal{serving, start, isSilent}
}

func (a *apiRefusal) wrapAPI(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case a.serving.Err() == nil:
			ctx, cancel := context.WithCancel(request.Context())
			defer context.AfterFunc(a.serving, cancel)()
			next.ServeHTTP(writer, request.WithContext(ctx))
		case slices.Contains([]string{"/v1/status", "/v1/transactions", "/metrics"}, request.RequestURI):
			next.ServeHTTP(writer, request)
		case a.isSilent:
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
		default:
			writer.WriteHeader(http.StatusForbidden)
		}
	})
}
