package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestEndpointSecretsReachTheServerButNoError(t *testing.T) {
	requests := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, password, _ := request.BasicAuth()
		requests <- password + " " + request.URL.String()
		writer.WriteHeader(http.StatusBadGateway)
	}))
	host := strings.TrimPrefix(server.URL, "http://")
	endpoint := client.NewEndpoint("http://user:secret@"+host+"/chain/?key=secret", nil)
	_, statusError := endpoint.ListTimings(t.Context(), 7)
	if actual := <-requests; actual != "secret /chain/v1/timings?from=7&key=secret" {
		t.Errorf("the request is %q", actual)
	}
	server.Close()
	_, connectionError := endpoint.GetAccount(t.Context(), protocol.Address{})
	for _, err := range []error{
		statusError, connectionError, endpoint.StreamEvents(t.Context(), "", nil), client.CheckEndpointURL("user:secret@" + host),
		client.CheckEndpointURL("http://user:secret%@" + host), client.CheckEndpointURL("http://user:1/secret@" + host),
	} {
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("error is %v", err)
		}
	}
}

func TestStreamThatBreaksBeforeItsFirstEventResumesWithoutAGap(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.SetHalted(true)
		var last client.Event
		readEvent := func(lastEventID string) error {
			return client.NewEndpoint(f.Producers[0].URL, nil).StreamEvents(f.ctx, lastEventID, func(event client.Event) error { last = event; return io.EOF })
		}
		if err := readEvent(""); !errors.Is(err, io.EOF) || last.ID == "" {
			t.Fatalf("the position is %q: %v", last.ID, err)
		}
		missed := f.AddBlock()
		if err := readEvent(last.ID); !strings.Contains(string(last.Data), missed.Header.Hash().String()) {
			t.Fatalf("the resumed stream starts with %s: %v", last.Data, err)
		}
		if err := readEvent("999999"); client.GetErrorCode(err) != api.CodePruned {
			t.Fatalf("another node's ID gave %v", err)
		}
	})
}

// halfOpenConnection discards writes once isBroken is set, like a connection whose NAT entry is gone.
type halfOpenConnection struct {
	net.Conn
	isBroken atomic.Bool
}

func (c *halfOpenConnection) Write(data []byte) (int, error) {
	if c.isBroken.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestHalfOpenHTTP2ConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	httpClient, connections := client.NewHTTPClient(), make(chan *halfOpenConnection, 4)
	transport := httpClient.Transport.(*http.Transport)
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		inner, err := net.Dial(network, address)
		connection := &halfOpenConnection{Conn: inner}
		connections <- connection
		return connection, err
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	endpoint := client.NewEndpoint(server.URL, httpClient)
	firstError := endpoint.CheckHealth(ctx)
	(<-connections).isBroken.Store(true)
	_ = endpoint.CheckHealth(ctx)
	if err := errors.Join(firstError, endpoint.CheckHealth(ctx)); err != nil || len(connections) != 1 {
		t.Fatalf("%d new connections: %v", len(connections), err)
	}
}
