package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sitarapay/bucketchain/api"
)

const (
	// departureCheckInterval is the longest time for which a parked request outlives its client's connection.
	departureCheckInterval = time.Second
	// refusalWriteTimeout bounds how long a client that does not read delays a shutdown.
	refusalWriteTimeout = time.Second
)

// parkingListener holds the connections of waiting requests, and returns each to the server when its wait ends.
//
// A request that waits within net/http holds its buffers and two goroutines, whose stacks every garbage collection scans.
// A parked one holds only the connection and its own bytes, which the server reads again (journal/gateways.md).
type parkingListener struct {
	net.Listener
	resumed  chan net.Conn
	stopping <-chan struct{}
	// unanswered counts the parked requests that are neither returned to the server nor refused.
	unanswered sync.WaitGroup

	mutex sync.Mutex
	// parked is nil unless the server is serving.
	parked map[*parkedRequest]struct{}
}

type parkedRequest struct {
	descriptor int32
	// endWait resumes the request with a timeout of 0.
	endWait context.CancelFunc
}

// start begins to accept parked requests, until stopping is closed.
func (l *parkingListener) start(listener net.Listener, stopping <-chan struct{}) {
	l.Listener, l.resumed, l.stopping, l.parked = listener, make(chan net.Conn), stopping, map[*parkedRequest]struct{}{}
	go l.pollDisconnects()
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
// request, with the remaining timeout, once changed ends or at deadline. onEnd runs when the wait ends.
func (l *parkingListener) parkRequest(changed context.Context, writer http.ResponseWriter, request *http.Request, deadline time.Time, onEnd func()) bool {
	if l.Listener == nil || request.ContentLength != 0 {
		return false
	}
	allowedOrigin := writer.Header().Get("Access-Control-Allow-Origin")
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

	target := request.Method + " " + request.URL.EscapedPath() + "?timeout="
	waiting, endWait := context.WithDeadline(changed, deadline)
	entry := &parkedRequest{descriptor: getDescriptor(connection), endWait: endWait}
	l.addRequest(entry)
	l.unanswered.Add(1)
	context.AfterFunc(waiting, func() {
		defer l.unanswered.Done()
		var timeout time.Duration
		if changed.Err() != nil {
			timeout = max(time.Until(deadline), 0)
		}
		l.removeRequest(entry)
		onEnd()
		connection.prefix = slices.Concat([]byte(target+strconv.FormatInt(timeout.Milliseconds(), 10)+"ms"), connection.prefix)
		if !l.resumeRequest(connection) {
			refuseParkedRequest(connection, allowedOrigin)
		}
	})
	return true
}

// resumeRequest returns connection to the server, unless that is stopping and would close it without an answer.
func (l *parkingListener) resumeRequest(connection net.Conn) bool {
	select {
	case <-l.stopping:
		return false
	default:
	}
	select {
	case l.resumed <- connection:
		return true
	case <-l.stopping:
		return false
	}
}

// refuseParkedRequest answers not_ready and closes connection. A client that has left gets nothing.
func refuseParkedRequest(connection net.Conn, allowedOrigin string) {
	defer connection.Close()
	body, _ := json.Marshal(api.NewError(api.CodeNotReady, "the node is stopping")) // Two strings always encode.
	answer := http.Response{
		StatusCode: http.StatusServiceUnavailable, ProtoMajor: 1, ProtoMinor: 1, Close: true, ContentLength: int64(len(body)),
		Header: http.Header{"Content-Type": {"application/json"}, "Retry-After": {"1"}}, Body: io.NopCloser(bytes.NewReader(body)),
	}
	if allowedOrigin != "" {
		answer.Header.Set("Access-Control-Allow-Origin", allowedOrigin)
	}
	_ = connection.SetWriteDeadline(time.Now().Add(refusalWriteTimeout))
	writer := bufio.NewWriter(connection)
	_, _ = answer.Write(writer), writer.Flush()
}

func deleteTimeout(query url.Values) string {
	query.Del("timeout")
	return query.Encode()
}

// getDescriptor returns the file descriptor under connection, or -1, which poll ignores.
func getDescriptor(connection net.Conn) int32 {
	descriptor := int32(-1)
	switch connection := connection.(type) {
	case *resumedConnection:
		return getDescriptor(connection.Conn)
	case *limitedConnection:
		return getDescriptor(connection.Conn)
	case *tls.Conn:
		return getDescriptor(connection.NetConn())
	case syscall.Conn:
		if raw, err := connection.SyscallConn(); err == nil {
			_ = raw.Control(func(value uintptr) { descriptor = int32(value) }) // It fails only on a closed connection.
		}
	}
	return descriptor
}

func (l *parkingListener) addRequest(request *parkedRequest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.parked == nil {
		request.endWait()
		return
	}
	l.parked[request] = struct{}{}
}

func (l *parkingListener) removeRequest(request *parkedRequest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.parked, request)
}

// pollDisconnects ends the wait of each connection that is readable, because its client has left or has sent a further
// request, and of every connection when the server stops. A descriptor that was reused meanwhile belongs to a finished wait.
func (l *parkingListener) pollDisconnects() {
	ticker := time.NewTicker(departureCheckInterval)
	defer ticker.Stop()
	var requests []*parkedRequest
	var descriptors []unix.PollFd
	for {
		select {
		case <-ticker.C:
		case <-l.stopping:
			l.endAllWaits()
			return
		}
		clear(requests)
		requests, descriptors = requests[:0], descriptors[:0]
		l.mutex.Lock()
		for request := range l.parked {
			requests = append(requests, request)
		}
		l.mutex.Unlock()
		for _, request := range requests {
			descriptors = append(descriptors, unix.PollFd{Fd: request.descriptor, Events: unix.POLLIN})
		}
		_, _ = unix.Poll(descriptors, 0) // After a failure, the next check finds the same connections.
		for index, request := range requests {
			if descriptors[index].Revents != 0 {
				request.endWait()
			}
		}
	}
}

func (l *parkingListener) endAllWaits() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for request := range l.parked {
		request.endWait()
	}
	l.parked = nil
}
