package testapi

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/httpserver"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// Behavior answers a request in place of the honest handler, which it may call.
type Behavior func(writer http.ResponseWriter, request *http.Request, honest http.Handler)

// Server is one node's HTTP API.
type Server struct {
	*httptest.Server
	behavior atomic.Pointer[Behavior]
}

func (n *Network) startServer(t testing.TB, node service.Node) *Server {
	honest, err := httpserver.New(httpserver.Options{Chain: n.Chain, Genesis: n.Genesis.Light(), Node: node, Records: n.node.Records, Settings: httpserver.NewDefaultSettings()})
	if err != nil {
		t.Fatal(err)
	}
	server := &Server{}
	server.Server = virtualnet.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if behavior := server.behavior.Load(); behavior != nil && *behavior != nil {
			(*behavior)(writer, request, honest)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}))
	return server
}

// SetBehavior applies behavior to later requests of servers. nil restores the honest handler.
func SetBehavior(behavior Behavior, servers ...*Server) {
	for _, server := range servers {
		server.behavior.Store(&behavior)
	}
}

// RestrictToPaths applies behavior only to the paths that start with one of prefixes.
func RestrictToPaths(behavior Behavior, prefixes ...string) Behavior {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		for _, prefix := range prefixes {
			if strings.HasPrefix(request.URL.Path, prefix) {
				behavior(writer, request, honest)
				return
			}
		}
		honest.ServeHTTP(writer, request)
	}
}

// Hang never answers, like a paused process.
func Hang(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, request.Body) // net/http notices a closed connection only after the body is read
	<-request.Context().Done()
}

// Refuse answers with an error.
func Refuse(code api.ErrorCode) Behavior {
	return func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writer.WriteHeader(code.GetHTTPStatus())
		_ = json.NewEncoder(writer).Encode(api.NewError(code, "refused"))
	}
}

// EditResponse passes each successful JSON response through edit.
func EditResponse[T any](edit func(*T)) Behavior {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, request)
		body := recorder.Body
		if value := new(T); recorder.Code/100 == 2 && json.Unmarshal(body.Bytes(), value) == nil {
			edit(value)
			body = &bytes.Buffer{}
			_ = json.NewEncoder(body).Encode(value)
		}
		writer.WriteHeader(recorder.Code)
		_, _ = body.WriteTo(writer)
	}
}
