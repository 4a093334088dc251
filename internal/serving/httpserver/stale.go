package httpserver

import (
	"errors"
	"net/http"
	"time"

	"github.com/sitarapay/bucketchain/internal/serving/service"
)

// acceptStaleRead takes the error of a read. It drops a *service.StaleError if the request has allow_stale=true.
func acceptStaleRead(request *http.Request, readErr error) (isStale bool, _ error) {
	allowsStale, err := parseQueryFlag(request, "allow_stale", "true")
	if err != nil || allowsStale && service.IsStale(readErr) {
		return true, err
	}
	return false, readErr
}

// callWithHeadWait repeats a handler that fails on a stale head, each time that the next head arrives within the wait
// of the first failure. The wait holds no worker.
func (s *Server) callWithHeadWait(route *route, writer http.ResponseWriter, request *http.Request) (response, error) {
	for deadline := (time.Time{}); ; {
		answer, err := s.callHandler(route, writer, request)
		stale, isStale := errors.AsType[*service.StaleError](err)
		if !isStale {
			return answer, err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(stale.WaitTimeout)
		}
		if hasHead, _ := s.waitForSignal(request, time.Until(deadline), 1, stale.NextHead); !hasHead || time.Now().After(deadline) {
			return answer, err
		}
	}
}
