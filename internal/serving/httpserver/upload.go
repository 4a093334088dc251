package httpserver

import (
	"io"
	"net/http"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

// pacedBody moves the request's deadlines while its bytes arrive, so that a slow uplink can send a large batch.
// A read may take readTimeout, and the whole body readTimeout more than api.ComputeUploadTimeout.
type pacedBody struct {
	io.ReadCloser
	controller  *http.ResponseController
	readTimeout time.Duration
	startTime   time.Time
	size        int
	hasEnded    bool
}

func (b *pacedBody) Read(buffer []byte) (int, error) {
	// After the body, net/http reads without a deadline to notice a closed connection.
	if extension := min(time.Since(b.startTime), api.ComputeUploadTimeout(b.size)); b.size > 0 && !b.hasEnded {
		deadline := b.startTime.Add(b.readTimeout + extension)
		// These fail only on a closed connection, as the read then does.
		_ = b.controller.SetReadDeadline(deadline)
		_ = b.controller.SetWriteDeadline(deadline.Add(maxWaitTimeout + writeTimeout))
	}
	count, err := b.ReadCloser.Read(buffer)
	b.size, b.hasEnded = b.size+count, err != nil
	return count, err
}

// paceBody leaves a small body with the deadline of its request.
func (s *Server) paceBody(writer http.ResponseWriter, request *http.Request) {
	if request.ContentLength < 0 || request.ContentLength > api.MinUploadRate {
		readTimeout := time.Duration(s.options.Settings.ReadTimeoutMS) * time.Millisecond
		request.Body = &pacedBody{ReadCloser: request.Body, controller: http.NewResponseController(writer), readTimeout: readTimeout, startTime: time.Now()}
	}
}
