package httpserver

import (
	"bytes"
	"container/list"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/api"
)

// refusalRatePerCore refusals a second take about a third of a core. Further connections stay in the kernel, which drops
// them, because their refusals would take the time of the requests that can be served (journal/refusal-rate.md).
const refusalRatePerCore = 10_000

var (
	errTooManyConnections = api.NewError(api.CodeOverloaded, "max_connections, or this client's share of it, is reached")
	// probePrefixes start the requests that are served whatever the queueing delay, so that overload does not look like a failure.
	probePrefixes = []string{"GET /healthz", "GET /readyz", "GET /metrics", "GET /v1/status"}
)

// encodeRefusal returns a whole HTTP/1.1 response. The request's origin is not parsed, and a refusal holds nothing private,
// so with hasCORS every origin may read it.
func encodeRefusal(refusal *api.Error, hasCORS bool) []byte {
	corsHeaders := ""
	if hasCORS {
		corsHeaders = "Access-Control-Allow-Origin: *\r\nAccess-Control-Expose-Headers: Retry-After\r\n"
	}
	body, _ := json.Marshal(refusal) // Strings and integers always encode.
	return fmt.Appendf(nil, "HTTP/1.1 429 Too Many Requests\r\nContent-Type: application/json\r\nContent-Length: %d\r\nRetry-After: %d\r\n%sConnection: close\r\n\r\n%s",
		len(body), refusal.GetRetryDelay()/time.Second, corsHeaders, body)
}

// limitedListener applies allowed_clients, max_connections and the arrival queue, and returns a connection only once its
// first byte has arrived. Until then the connection is idle. net/http would start read_timeout_ms at once, and so cut off a request on a connection that
// a client's pool opened in advance.
type limitedListener struct {
	*socketListener
	connections    *fairSemaphore
	maxConnections int
	arrivals       *arrivalQueue
	idle           *idleConnections
	refusalCount   prometheus.Counter
	// refusals limits the accepted connections that cause a refusal.
	refusals *rate.Limiter
	// responses holds the results of encodeRefusal. It is empty with TLS, whose handshake would cost more than the request.
	responses map[*api.Error][]byte
	// allowedClients is empty to allow all.
	allowedClients []netip.Prefix
	// isYielding gives a host's votes priority over its clients. Go schedules in round-robin order, so a bucket's
	// verification would get one time slice for every few hundred requests. With a yield before each connection and each
	// list request, it gets one for each, and the others wait in the kernel or for a worker (journal/inclusion-lists.md).
	isYielding bool
	ready      chan acceptResult
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
}

type acceptResult struct {
	connection net.Conn
	err        error
}

// newRefusalLimiter allows refusalRatePerCore, with a burst of 100 ms.
func newRefusalLimiter() *rate.Limiter {
	refusalRate := refusalRatePerCore * min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	return rate.NewLimiter(rate.Limit(refusalRate), refusalRate/10)
}

func (s *Server) newLimitedListener(listener *socketListener) *limitedListener {
	l := &limitedListener{
		socketListener: listener, connections: s.connections, arrivals: s.arrivals, idle: &s.idle, refusalCount: s.refusedConnections, refusals: s.refusals,
		responses: map[*api.Error][]byte{}, maxConnections: s.options.Settings.MaxConnections, isYielding: s.checker != nil, ready: make(chan acceptResult),
	}
	if s.tlsConfig == nil {
		for _, refusal := range slices.Concat(queueRefusals, []*api.Error{errTooManyConnections}) {
			l.responses[refusal] = encodeRefusal(refusal, len(s.options.Settings.CORSOrigins) > 0)
		}
	}
	l.allowedClients, _ = s.options.Settings.parseAllowedClients() // New has validated them
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.acceptConnections()
	return l
}

func (l *limitedListener) acceptConnections() {
	for l.ctx.Err() == nil {
		if l.isYielding {
			runtime.Gosched()
		}
		accepted, err := l.acceptSocket()
		if err != nil {
			l.deliver(acceptResult{err: err}) // the server delays its next Accept, or closes the listener
			continue
		}
		if !l.isAllowed(accepted.remoteAddress.Addr()) {
			accepted.closeAfter(nil)
			continue
		}
		client := getClientPrefix(accepted.remoteAddress.Addr())
		hasSlot := l.connections.tryAcquire(client, 1)
		for !hasSlot && l.idle.closeOldest(l.maxConnections) {
			hasSlot = l.connections.tryAcquire(client, 1)
		}
		causesRefusal := !hasSlot
		switch {
		case !hasSlot:
			accepted.readAvailable()
			l.refuseConnection(accepted, errTooManyConnections)
		case l.arrivals.tryStart():
			go l.waitForData(accepted, client, nil, false)
		default:
			causesRefusal = l.arrivals.push(func(refusal *api.Error) { l.resolveConnection(accepted, client, refusal) })
		}
		if causesRefusal {
			_ = l.refusals.Wait(l.ctx) // It fails only after Close.
		}
	}
}

// resolveConnection serves or refuses a connection that leaves the arrival queue. Only a whole request can be refused
// here: the close would reset a client that is still sending, and one that has sent nothing expects no response.
func (l *limitedListener) resolveConnection(accepted *socket, client netip.Prefix, refusal *api.Error) {
	if refusal == nil {
		go l.waitForData(accepted, client, nil, false)
		return
	}
	prefix, isTLS := accepted.readAvailable(), len(l.responses) == 0
	isProbe := slices.ContainsFunc(probePrefixes, func(probe string) bool { return bytes.HasPrefix(prefix, []byte(probe)) })
	if isProbe || !isWholeRequest(prefix) && (!isTLS || len(prefix) == 0) {
		go l.waitForData(accepted, client, prefix, true)
		return
	}
	l.connections.release(client, 1)
	l.refuseConnection(accepted, refusal)
}

// isWholeRequest recognizes the end of a GET, and of a JSON body.
func isWholeRequest(data []byte) bool {
	if bytes.HasPrefix(data, []byte("GET ")) {
		return bytes.HasSuffix(data, []byte("\r\n\r\n"))
	}
	return bytes.HasSuffix(bytes.TrimSpace(data), []byte("}"))
}

func (l *limitedListener) refuseConnection(accepted *socket, refusal *api.Error) {
	l.refusalCount.Inc()
	accepted.closeAfter(l.responses[refusal])
}

func (l *limitedListener) isAllowed(remote netip.Addr) bool {
	return len(l.allowedClients) == 0 || slices.ContainsFunc(l.allowedClients, func(prefix netip.Prefix) bool { return prefix.Contains(remote) })
}

// waitForData takes over the slot that client holds for accepted. prefix holds the bytes that were read.
func (l *limitedListener) waitForData(accepted *socket, client netip.Prefix, prefix []byte, needsTurn bool) {
	if len(prefix) == 0 {
		prefix = accepted.readAvailable()
	}
	connection := &limitedConnection{Conn: accepted.open(), prefix: prefix, needsTurn: needsTurn || len(prefix) == 0, release: sync.OnceFunc(func() { l.connections.release(client, 1) })}
	var err error
	if len(prefix) == 0 {
		stop := context.AfterFunc(l.ctx, func() { _ = connection.Close() })
		defer stop()
		connection.prefix = make([]byte, 1)
		_ = connection.SetReadDeadline(time.Now().Add(idleTimeout)) // it fails only on a closed connection, as the read then does
		l.idle.setIdle(connection, true)
		_, err = io.ReadFull(connection.Conn, connection.prefix)
		l.idle.setIdle(connection, false)
	}
	if err != nil || !l.deliver(acceptResult{connection: connection}) {
		_ = connection.Close()
	}
}

// deliver reports whether Accept has returned result.
func (l *limitedListener) deliver(result acceptResult) bool {
	select {
	case l.ready <- result:
		return true
	case <-l.ctx.Done():
		return false
	}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.ready:
		return result.connection, result.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.socketListener.Close()
}

// limitedConnection returns prefix before the remaining bytes, and frees its slot when it is closed.
type limitedConnection struct {
	net.Conn
	prefix  []byte
	release func()
	// needsTurn marks a connection whose first request the arrival queue has not started, because it expired or came later.
	needsTurn bool
	// idleElement and idleTime belong to idleConnections.
	idleElement *list.Element
	idleTime    time.Time
}

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.prefix)
	if c.prefix = c.prefix[count:]; len(c.prefix) == 0 {
		c.prefix = nil
	}
	return count, nil
}

func (c *limitedConnection) Close() error {
	c.release()
	return c.Conn.Close()
}

func (c *limitedConnection) CloseWrite() error {
	if connection, ok := c.Conn.(*socketConnection); ok {
		return connection.CloseWrite()
	}
	return errors.ErrUnsupported
}
