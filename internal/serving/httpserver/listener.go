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
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
)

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
	net.Listener
	connections  *fairSemaphore
	arrivals     *arrivalQueue
	idle         *idleConnections
	refusalCount prometheus.Counter
	// limitRefusal and delayRefusal are results of encodeRefusal.
	limitRefusal, delayRefusal []byte
	// allowedClients is empty to allow all.
	allowedClients []netip.Prefix
	// isPlaintext allows an HTTP response to a refused connection.
	isPlaintext bool
	ready       chan acceptResult
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
}

type acceptResult struct {
	connection net.Conn
	err        error
}

func (s *Server) newLimitedListener(listener net.Listener) *limitedListener {
	hasCORS := len(s.options.Settings.CORSOrigins) > 0
	l := &limitedListener{
		Listener: listener, connections: s.connections, arrivals: s.arrivals, idle: &s.idle, refusalCount: s.refusedConnections,
		limitRefusal: encodeRefusal(errTooManyConnections, hasCORS), delayRefusal: encodeRefusal(errQueueDelay, hasCORS),
		isPlaintext: s.tlsConfig == nil, ready: make(chan acceptResult),
	}
	l.allowedClients, _ = s.options.Settings.parseAllowedClients() // New has validated them
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.acceptConnections()
	return l
}

func (l *limitedListener) acceptConnections() {
	for l.ctx.Err() == nil {
		connection, err := l.Listener.Accept()
		if err != nil {
			l.deliver(acceptResult{err: err}) // the server delays its next Accept, or closes the listener
			continue
		}
		if !l.isAllowed(connection.RemoteAddr()) {
			_ = connection.Close()
			continue
		}
		client := identifyClient(connection.RemoteAddr().String())
		hasSlot := l.connections.tryAcquire(client, 1)
		for !hasSlot && l.idle.closeOldest() {
			hasSlot = l.connections.tryAcquire(client, 1)
		}
		if !hasSlot {
			readAvailable(connection)
			l.refuseConnection(connection, l.limitRefusal)
			continue
		}
		limited := &limitedConnection{Conn: connection, release: sync.OnceFunc(func() { l.connections.release(client, 1) })}
		if l.arrivals.tryStart() {
			go l.waitForData(limited)
		} else {
			l.arrivals.push(func(isStarted bool) { l.resolveConnection(limited, isStarted) })
		}
	}
}

// resolveConnection serves or refuses a connection that leaves the arrival queue.
func (l *limitedListener) resolveConnection(connection *limitedConnection, isStarted bool) {
	if !isStarted {
		connection.prefix = readAvailable(connection.Conn)
		isStarted = slices.ContainsFunc(probePrefixes, func(prefix string) bool { return bytes.HasPrefix(connection.prefix, []byte(prefix)) })
	}
	switch {
	case isStarted:
		go l.waitForData(connection)
	case len(connection.prefix) == 0: // A client's pool has opened it in advance, and expects no response.
		l.refuseConnection(connection, nil)
	default:
		l.refuseConnection(connection, l.delayRefusal)
	}
}

// refuseConnection only closes a TLS connection, whose handshake would cost more than the request.
func (l *limitedListener) refuseConnection(connection net.Conn, refusal []byte) {
	l.refusalCount.Inc()
	if l.isPlaintext {
		_, _ = connection.Write(refusal) // It fits the empty send buffer.
	}
	_ = connection.Close()
}

// readAvailable returns up to a small request's bytes without waiting. Closing a connection with unread data would reset it.
func readAvailable(connection net.Conn) (data []byte) {
	if socket, ok := connection.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				var buffer [2048]byte
				count, _ := syscall.Read(int(descriptor), buffer[:])
				data = bytes.Clone(buffer[:max(count, 0)])
			})
		}
	}
	return data
}

func (l *limitedListener) isAllowed(remoteAddress net.Addr) bool {
	remote, _ := netip.ParseAddrPort(remoteAddress.String())
	return len(l.allowedClients) == 0 || slices.ContainsFunc(l.allowedClients, func(prefix netip.Prefix) bool { return prefix.Contains(remote.Addr().Unmap()) })
}

func (l *limitedListener) waitForData(connection *limitedConnection) {
	var err error
	if len(connection.prefix) == 0 {
		connection.prefix = readAvailable(connection.Conn)
	}
	if len(connection.prefix) == 0 {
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
	return l.Listener.Close()
}

// limitedConnection returns prefix before the remaining bytes, and frees its slot when it is closed.
type limitedConnection struct {
	net.Conn
	prefix  []byte
	release func()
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

// CloseWrite lets net/http deliver a refusal before it closes a connection that has unread data.
func (c *limitedConnection) CloseWrite() error {
	if connection, ok := c.Conn.(*net.TCPConn); ok {
		return connection.CloseWrite()
	}
	return errors.ErrUnsupported
}
