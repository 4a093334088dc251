package main

import (
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
)

// startReadOnlyProxy returns a loopback server that forwards each read to a random producer, and refuses every submission.
func (r *recorder) startReadOnlyProxy() *httptest.Server {
	producers, routes := r.listNodes(roleProducer), http.NewServeMux()
	routes.Handle("GET /", &httputil.ReverseProxy{ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(request *httputil.ProxyRequest) {
		target, _ := url.Parse(r.record.Nodes[producers[rand.IntN(len(producers))]].URL) // the producer has answered at this URL
		request.SetURL(target)
	}})
	routes.HandleFunc("POST /", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"code":"overloaded"}`, http.StatusTooManyRequests)
	})
	return httptest.NewServer(routes)
}
