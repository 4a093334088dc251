// Package virtualnet runs tests of HTTP clients and servers in virtual time. Sockets would stop the clock of
// testing/synctest, so their connections are in memory.
package virtualnet

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// virtualPort is that of each in-memory listener, which has its own loopback address. No socket can have it.
const virtualPort = "0"

var (
	// startTime follows the genesis of a testchain.
	startTime = time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)
	// virtualTests holds the running tests of Run, and listeners the open *listener of each address.
	virtualTests, listeners sync.Map
	listenerCount           atomic.Uint64
)

// Run runs test in parallel with others, in a synctest bubble. test must not call t.Run or t.Parallel.
// Time stands still while a goroutine waits for a mutex, so its holder must not wait for a timer.
func Run(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(startTime))
		virtualTests.Store(t, nil)
		t.Cleanup(func() { virtualTests.Delete(t) })
		test(t)
	})
}

// RunSubtest is Run in a subtest of t.
func RunSubtest(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { Run(t, test) })
}

// listen returns an in-memory listener in a test of Run, and otherwise one on loopback.
func listen(t testing.TB) net.Listener {
	if _, isVirtual := virtualTests.Load(t); !isVirtual {
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		return socket
	}
	index := listenerCount.Add(1)
	host := net.IPv4(127, byte(index>>16), byte(index>>8), byte(index))
	l := &listener{address: net.JoinHostPort(host.String(), virtualPort), connections: make(chan net.Conn)}
	l.lifetime, l.cancel = context.WithCancel(context.Background())
	l.transport = &http.Transport{DialContext: Dial, MaxIdleConnsPerHost: 1024, DisableCompression: true}
	listeners.Store(l.address, l)
	return l
}

// StartServer serves handler on a listener that is in memory in a test of Run, until the test ends.
func StartServer(t testing.TB, handler http.Handler) *httptest.Server {
	server := &httptest.Server{Listener: listen(t), Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server
}

// Dial connects to an in-memory listener.
func Dial(ctx context.Context, _, address string) (net.Conn, error) {
	l, err := findListener(address)
	if err != nil {
		return nil, err
	}
	local, remote := net.Pipe()
	select {
	case l.connections <- remote:
		return local, nil
	case <-l.lifetime.Done():
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Transport reaches the servers of StartServer. Each in-memory one has its own idle connections, because no channel may cross bubbles.
type Transport struct {
	// Sockets serves every other address. Default: http.DefaultTransport.
	Sockets http.RoundTripper
}

// RoundTrip implements http.RoundTripper.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Port() != virtualPort {
		return cmp.Or(t.Sockets, http.DefaultTransport).RoundTrip(request)
	}
	l, err := findListener(request.URL.Host)
	if err != nil {
		return nil, err
	}
	return l.transport.RoundTrip(request)
}

// listener is also its own net.Addr.
type listener struct {
	address     string
	connections chan net.Conn
	transport   *http.Transport
	lifetime    context.Context
	cancel      func()
}

func findListener(address string) (*listener, error) {
	found, isOpen := listeners.Load(address)
	if !isOpen {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	return found.(*listener), nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	listeners.Delete(l.address)
	l.cancel()
	return nil
}

func (l *listener) Addr() net.Addr  { return l }
func (l *listener) Network() string { return "tcp" }
func (l *listener) String() string  { return l.address }
