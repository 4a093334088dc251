package httpserver

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const connectionRefusal = "HTTP/1.1 429 Too Many Requests\r\nContent-Type: application/json\r\nRetry-After: 1\r\nConnection: close\r\n\r\n" +
	`{"code":"overloaded","message":"max_connections, or this client's share of it, is reached"}`

// limitedListener applies allowed_clients and max_connections, and returns a connection only once its first byte has arrived. Until then
// the connection is idle. net/http would start read_timeout_ms at once, and so cut off a request on a connection that
// a client's pool opened in advance.
type limitedListener struct {
	net.Listener
	connections *fairSemaphore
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

func newLimitedListener(listener net.Listener, connections *fairSemaphore, allowedClients []netip.Prefix, isPlaintext bool) *limitedListener {
	l := &limitedListener{Listener: listener, connections: connections, allowedClients: allowedClients, isPlaintext: isPlaintext, ready: make(chan acceptResult)}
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
		if l.connections.tryAcquire(client, 1) {
			go l.waitForData(&limitedConnection{Conn: connection, release: sync.OnceFunc(func() { l.connections.release(client, 1) })})
			continue
		}
		if l.isPlaintext {
			_, _ = io.WriteString(connection, connectionRefusal)
		}
		_ = connection.Close()
	}
}

func (l *limitedListener) isAllowed(remoteAddress net.Addr) bool {
	remote, _ := netip.ParseAddrPort(remoteAddress.String())
	return len(l.allowedClients) == 0 || slices.ContainsFunc(l.allowedClients, func(prefix netip.Prefix) bool { return prefix.Contains(remote.Addr().Unmap()) })
}

func (l *limitedListener) waitForData(connection *limitedConnection) {
	stop := context.AfterFunc(l.ctx, func() { _ = connection.Close() })
	defer stop()
	connection.prefix = make([]byte, 1)
	_ = connection.SetReadDeadline(time.Now().Add(idleTimeout)) // it fails only on a closed connection, as the read then does
	if _, err := io.ReadFull(connection.Conn, connection.prefix); err != nil || !l.deliver(acceptResult{connection: connection}) {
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
}

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.prefix)
	c.prefix = c.prefix[count:]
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
