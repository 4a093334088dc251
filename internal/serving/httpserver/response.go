package httpserver

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	contentTypeJSON   = "application/json"
	contentTypeBinary = "application/octet-stream"
	contentTypeEvents = "text/event-stream"
	contentTypeText   = "text/plain"
)

// maxUnreadyCloseRate is the most connections a second that end after a stale or not_ready answer. A layer 4 load balancer moves only
// new connections to a ready node. The limit bounds the handshakes in a halt, when no node is ready.
const maxUnreadyCloseRate = 200

// response is an encoded answer. The zero value means that the handler has written its own.
type response struct {
	status      int
	contentType string
	body        []byte
	// isShared marks a body that is not allocated for this request.
	isShared bool
	// isParked marks a request that the server will receive again.
	isParked bool
	// isUnready marks a stale answer, or the error not_ready.
	isUnready bool
}

// newJSONResponse escapes HTML characters, so that users' text stays text.
func newJSONResponse(status int, value any) (response, error) {
	body, err := json.Marshal(value)
	return response{status: status, contentType: contentTypeJSON, body: body}, err
}

// convertError returns err's *api.Error. Any other error is logged, and its text stays on the node.
func (s *Server) convertError(err error) *api.Error {
	if apiError, ok := errors.AsType[*api.Error](err); ok && apiError.Code.GetHTTPStatus() != 0 {
		return apiError
	}
	s.options.Logger.Error("request failed", "error", err)
	return api.NewError(api.CodeInternal, "the node failed; its log has the cause")
}

// reserveResponseMemory charges a large body until release, so that slow readers hold bounded memory.
func (s *Server) reserveResponseMemory(request *http.Request, bodySize int) (release func(), err error) {
	size := int64(bodySize)
	if size <= smallBodySize {
		return func() {}, nil
	}
	client := identifyClient(request.RemoteAddr)
	if !s.responseMemory.tryAcquire(client, size) {
		return nil, errNoMemory
	}
	return func() { s.responseMemory.release(client, size) }, nil
}

// writeResponse writes answer, or err if it is not nil, and returns the status.
func (s *Server) writeResponse(writer http.ResponseWriter, request *http.Request, answer response, err error) int {
	if err == nil && !answer.isShared {
		var release func()
		if release, err = s.reserveResponseMemory(request, len(answer.body)); err == nil {
			defer release()
		}
	}
	header := writer.Header()
	if err != nil {
		failure := s.convertError(err)
		if failure.IsRetryable() {
			header.Set("Retry-After", strconv.Itoa(int((failure.GetRetryDelay()+time.Second-1)/time.Second)))
		}
		if failure.Code == api.CodeTooLarge || failure.Code == api.CodeRequestTimeout {
			header.Set("Connection", "close") // net/http would otherwise read the rest of the body first
		}
		answer, _ = newJSONResponse(failure.Code.GetHTTPStatus(), failure) // two strings always encode
		answer.isUnready = failure.Code == api.CodeNotReady
	}
	if answer.isUnready && s.unreadyCloses.Allow() {
		header.Set("Connection", "close")
	}
	if answer.status == 0 {
		return http.StatusOK
	}
	header.Set("Content-Type", answer.contentType)
	header.Set("Content-Length", strconv.Itoa(len(answer.body)))
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	writer.WriteHeader(answer.status)
	_, _ = writer.Write(answer.body) // a failure means that the client is gone
	return answer.status
}

// encodeCertificate returns the JSON form of certificate or of another one of its header. It encodes once per block.
func (s *Server) encodeCertificate(certificate *protocol.Certificate) *api.Certificate {
	encoded, exists := s.certificates.Get(certificate.Header)
	if !exists {
		encoded = new(api.NewCertificate(certificate))
		s.certificates.Add(certificate.Header, encoded)
	}
	return encoded
}
