package httpserver

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// parkingListener returns the connections of parked requests to the server.
//
// A request that waits within net/http holds its buffers and grown stacks, 60 KB with TLS. A parked one holds only the
// connection and its own bytes, which the server reads again when the wait ends.
type parkingListener struct {
	net.Listener
	resumed  chan net.Conn
	stopping <-chan struct{}
}

func (l *parkingListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.resumed:
		return connection, nil
	case <-l.stopping:
		return nil, net.ErrClosed
	}
}

func (l *parkingListener) Close() error { return nil }

// resumedConnection keeps a connection that is parked repeatedly from gaining a wrapper each time.
type resumedConnection struct{ limitedConnection }

// parkRequest takes the connection of an HTTP/1 request without a body, and reports whether it did. It repeats the
// request, with the remaining timeout, once signal is closed or at deadline. onEnd runs when the wait ends.
func (l *parkingListener) parkRequest(writer http.ResponseWriter, request *http.Request, deadline time.Time, signal <-chan struct{}, onEnd func()) bool {
	if l.Listener == nil || request.ContentLength != 0 {
		return false
	}
	hijacked, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return false
	}
	connection, wasParked := hijacked.(*resumedConnection)
	if !wasParked {
		connection = &resumedConnection{limitedConnection{Conn: hijacked, release: func() {}}}
	}
	var suffix bytes.Buffer
	fmt.Fprintf(&suffix, "&%s %s\r\nHost: %s\r\n", deleteTimeout(request.URL.Query()), request.Proto, request.Host)
	_ = request.Header.Write(&suffix) // A buffer cannot fail.
	unread, _ := buffers.Peek(buffers.Reader.Buffered())
	connection.prefix = slices.Concat(suffix.Bytes(), []byte("\r\n"), unread, connection.prefix)
	go l.resumeRequest(connection, request.Method+" "+request.URL.EscapedPath(), deadline, signal, onEnd)
	return true
}

func deleteTimeout(query url.Values) string {
	query.Del("timeout")
	return query.Encode()
}

func (l *parkingListener) resumeRequest(connection *resumedConnection, target string, deadline time.Time, signal <-chan struct{}, onEnd func()) {
	// The read ends at the deadline, when the client leaves, or with the first byte of a pipelined request.
	input, readEnded := make([]byte, 1), make(chan struct{})
	_ = connection.SetReadDeadline(deadline)
	go func() {
		count, _ := connection.Conn.Read(input)
		input = input[:count]
		close(readEnded)
	}()
	var timeout time.Duration
	select {
	case <-signal:
		timeout = max(time.Until(deadline), 0)
	case <-readEnded:
	case <-l.stopping:
	}
	_ = connection.SetReadDeadline(time.Now())
	<-readEnded
	onEnd()
	connection.prefix = slices.Concat([]byte(target+"?timeout="+strconv.FormatInt(timeout.Milliseconds(), 10)+"ms"), connection.prefix, input)
	select {
	case l.resumed <- connection:
	case <-l.stopping:
		_ = connection.Close()
	}
}
