package httpserver

import (
	"bufio"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// openConnection sends text on a new connection that stays open until the test ends.
func (f *fixture) openConnection(text string) net.Conn {
	connection := requireValue(net.Dial("tcp", f.address))
	f.t.Cleanup(func() { connection.Close() })
	requireValue(io.WriteString(connection, text))
	return connection
}

func (f *fixture) sendRaw(text string) answer {
	response, err := http.ReadResponse(bufio.NewReader(f.openConnection(text)), nil)
	requireSuccess(err)
	defer response.Body.Close()
	return readAnswer(response)
}

func TestOversizedAndSlowRequestsAreRefused(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	const start = "POST /v1/transactions HTTP/1.1\r\nHost: node\r\n"
	f.requireFailure(f.sendRaw(fmt.Sprintf(start+"Content-Length: %d\r\n\r\n", maxSubmitBodySize+1)), api.CodeTooLarge)
	chunk := strings.Repeat(" ", maxSubmitBodySize+1)
	f.requireFailure(f.sendRaw(fmt.Sprintf(start+"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(chunk), chunk)), api.CodeTooLarge)
	if received := f.sendRaw(start + "Padding: " + strings.Repeat("a", 2*maxHeaderSize) + "\r\n\r\n"); received.status != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("status for a large header is %d", received.status)
	}
	f = newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.ReadTimeoutMS = 300 })
	slowHeader := f.openConnection(start)
	f.requireFailure(f.sendRaw(start+"Content-Length: 10\r\n\r\n{"), api.CodeRequestTimeout)
	if received := requireValue(io.ReadAll(slowHeader)); len(received) > 0 {
		t.Errorf("an incomplete header is answered with %q", received)
	}
	// A wait may outlast the read timeout.
	f.requireFailure(f.send("GET /v1/transactions/"+paymentID.String()+"?wait=final&timeout=400ms", ""), api.CodeNotFound)
}

func TestLargeBodiesAreRefusedWhileTheirMemoryIsInUse(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	body := strings.Repeat(" ", 2*smallBodySize) + encodeSubmission(payment)
	if f.send("POST /v1/transactions", body).status != http.StatusAccepted || !f.server.requestMemory.tryAcquire(identifyClient("192.0.2.1:1"), requestMemorySize) {
		t.Fatal("a large body is refused, or its memory is not released")
	}
	f.requireFailure(f.send("POST /v1/transactions", body), api.CodeOverloaded)
	if received := f.send("POST /v1/transactions", encodeSubmission(payment)); received.status != http.StatusAccepted {
		t.Errorf("status for a small body is %d", received.status)
	}
}

func TestConnectionsBeyondTheLimitAreRefused(t *testing.T) {
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.MaxConnections = 1 })
	first := f.openConnection("GET /v1/transactions/" + paymentID.String() + "?wait=final&timeout=30s HTTP/1.1\r\nHost: node\r\n\r\n")
	<-f.lookups
	f.requireFailure(f.sendRaw(""), api.CodeOverloaded)
	first.Close()
	for f.server.connections.getUsed() > 0 {
		runtime.Gosched()
	}
	requireSuccess(f.CheckHealth(t.Context()))
}

func TestWaitersAndStreamsAreBoundedAndReleasedByShutdown(t *testing.T) {
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.MaxWaiters, options.Settings.MaxEventStreams = 1, 1 })
	f.send("POST /v1/transactions", encodeSubmission(payment))
	answers := make(chan answer, 2)
	for _, line := range []string{"GET /v1/transactions/" + paymentID.String() + "?wait=final&timeout=30s", "GET /v1/events"} {
		for range 2 {
			go func() { answers <- f.send(line, "") }()
		}
		f.requireFailure(<-answers, api.CodeOverloaded)
	}
	if received := f.send("POST /v1/transactions?wait=final&timeout=30s", encodeSubmission(payment)); received.status != http.StatusAccepted {
		t.Errorf("status of an accepted transfer that cannot wait is %d", received.status)
	}
	requireSuccess(f.stop())
	for range 2 {
		if received := <-answers; received.status != http.StatusOK {
			t.Errorf("answer at shutdown is %d %s", received.status, received.body)
		}
	}
}

func TestOnlyConfiguredOriginsAreAllowed(t *testing.T) {
	const origin = "https://wallet.example"
	closed := newFixture(t, api.RoleProducer)
	open := newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.CORSOrigins = []string{origin} })
	for expected, received := range map[*string]answer{
		new(""):     closed.send("GET /v1/status", "", "Origin", origin),
		new(""):     open.send("GET /v1/status", "", "Origin", "https://other.example"),
		new(origin): open.send("GET /v1/unknown", "", "Origin", origin),
		new(origin): open.send("OPTIONS /v1/transactions", "", "Origin", origin, "Access-Control-Request-Method", "POST", "Access-Control-Request-Headers", "content-type"),
	} {
		if allowed := received.header.Get("Access-Control-Allow-Origin"); allowed != *expected {
			t.Errorf("answer %d allows the origin %q, expected %q", received.status, allowed, *expected)
		}
	}
}

func TestOriginsMatchAsTypedOrAreRefusedAtStart(t *testing.T) {
	const origin = "https://wallet.example"
	for _, typed := range []string{origin + "/", " HTTPS://Wallet.Example:443/ ", "https://*.example/"} {
		f := newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.CORSOrigins = []string{typed} })
		if allowed := f.send("GET /v1/status", "", "Origin", origin).header.Get("Access-Control-Allow-Origin"); allowed != origin {
			t.Errorf("cors_origins %q allows %q, expected %q", typed, allowed, origin)
		}
	}
	for _, typed := range []string{"wallet.example", origin + "/app", ""} {
		settings := NewDefaultSettings()
		if settings.CORSOrigins = []string{typed}; settings.Validate() == nil {
			t.Errorf("cors_origins %q is accepted, but matches no origin", typed)
		}
	}
}

// blockCountingProducer counts the calls of GetBlock.
type blockCountingProducer struct {
	service.Producer
	readCount *atomic.Int64
}

func (p blockCountingProducer) GetBlock(number uint64) (*protocol.Block, error) {
	p.readCount.Add(1)
	return p.Producer.GetBlock(number)
}

func TestResponseIsNotBuiltWithoutMemoryForIt(t *testing.T) {
	var readCount atomic.Int64
	f := newFixture(t, api.RoleProducer, func(options *Options) {
		options.Node = blockCountingProducer{options.Node.(service.Producer), &readCount}
	})
	if f.send("GET /v1/blocks/0", "").status != http.StatusOK || !f.server.responseMemory.tryAcquire(identifyClient("192.0.2.1:1"), responseMemorySize) {
		t.Fatal("a block is refused, or its memory is not released")
	}
	if f.requireFailure(f.send("GET /v1/blocks/0", ""), api.CodeOverloaded); readCount.Load() != 1 {
		t.Errorf("the block was read %d times, expected once", readCount.Load())
	}
}

func TestConfiguredCertificateEnablesHTTPS(t *testing.T) {
	source := httptest.NewTLSServer(nil) // supplies a certificate for 127.0.0.1 and a client that trusts it
	defer source.Close()
	writePEM := func(kind string, data []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		requireSuccess(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data}), 0o600))
		return path
	}
	certificate := source.TLS.Certificates[0]
	f := newFixture(t, api.RoleChecker, func(options *Options) {
		options.Settings.TLSCertificateFile = writePEM("CERTIFICATE", certificate.Certificate[0])
		options.Settings.TLSKeyFile = writePEM("PRIVATE KEY", requireValue(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)))
	})
	requireSuccess(client.NewEndpoint("https://"+f.address, source.Client()).CheckHealth(t.Context()))
	if f.CheckHealth(t.Context()) == nil {
		t.Error("plain HTTP is served too")
	}
}

func TestDefaultAddressIsLoopbackAndBadSettingsAreNamed(t *testing.T) {
	settings := NewDefaultSettings()
	if host, _, _ := net.SplitHostPort(settings.Address); !net.ParseIP(host).IsLoopback() {
		t.Errorf("default address is %s", settings.Address)
	}
	settings.MaxWaiters = 0
	if _, err := New(Options{Settings: settings}); err == nil || !strings.Contains(err.Error(), "max_waiters") {
		t.Errorf("error is %v", err)
	}
}
