package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxResponseSize = 256 << 20
	statusTimeout   = 2 * time.Second
	requestTimeout  = 6 * time.Second
	pollInterval    = 250 * time.Millisecond
	retryDelay      = 3 * pollInterval
)

// recorder makes HTTP requests and writes each one into the record. It verifies nothing.
type recorder struct {
	*network
	httpClient *http.Client
	startTime  time.Time
	// readOnlyURL is that of startReadOnlyProxy.
	readOnlyURL string
	// finalNumber is the highest number that any node has claimed.
	finalNumber atomic.Uint64
	// accountReadCount selects the reads with allow_stale.
	accountReadCount atomic.Uint64

	mutex      sync.Mutex // guards the fields below
	record     *Record
	lastStatus []StatusRead
	seenVotes  map[Hash]bool
	hasBlock   map[uint64]bool
}

func newRecorder(n *network, genesisJSON []byte, urls []string) *recorder {
	record := &Record{Version: recordVersion, GenesisJSON: genesisJSON, Blobs: map[Hash][]byte{}, Transfers: map[Hash]SentTransfer{}}
	for _, url := range urls {
		record.Nodes = append(record.Nodes, Node{Name: url, URL: strings.TrimSuffix(url, "/")})
	}
	client := &http.Client{
		Transport:     &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: 30 * time.Second},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &recorder{network: n, httpClient: client, startTime: time.Now(), record: record,
		lastStatus: make([]StatusRead, len(urls)), seenVotes: map[Hash]bool{}, hasBlock: map[uint64]bool{}}
}

func (r *recorder) getElapsedMS() int64 { return time.Since(r.startTime).Milliseconds() }

func (r *recorder) updateRecord(update func(*Record)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(r.record)
}

// request describes one HTTP request. Its URL is the node's, then route, then suffix.
type request struct {
	node          int
	route, suffix string
	// body is sent as JSON in a POST request. A nil body makes a GET request.
	body         any
	timeout      time.Duration
	expectedCode string
}

// sendRequest decodes a 2xx response into result, which is a *[]byte or a JSON target, and reports whether it did.
func (r *recorder) sendRequest(ctx context.Context, spec request, result any) (Call, bool) {
	if spec.timeout == 0 {
		spec.timeout = requestTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, spec.timeout)
	defer cancel()
	method, payload := http.MethodGet, []byte(nil)
	if spec.body != nil {
		method = http.MethodPost
		payload, _ = json.Marshal(spec.body) // Bodies hold only strings and byte slices.
	}
	call := Call{Node: spec.node, Route: method + " " + spec.route, StartMS: r.getElapsedMS(), ExpectedCode: spec.expectedCode}
	response, body, err := r.exchangeHTTP(ctx, method, r.record.Nodes[spec.node].URL+spec.route+spec.suffix, payload)
	call.EndMS = r.getElapsedMS()
	if err == nil {
		call.Status, call.HasRetryAfter = response.StatusCode, response.Header.Get("Retry-After") != ""
		if raw, isRaw := result.(*[]byte); call.Status >= 300 {
			var failure struct{ Code string }
			err = json.Unmarshal(body, &failure)
			call.Code = failure.Code
		} else if isRaw {
			*raw = body
		} else {
			err = json.Unmarshal(body, result)
		}
		if err != nil {
			call.ParseError = err.Error()
		}
	}
	r.updateRecord(func(record *Record) { record.Calls = append(record.Calls, call) })
	return call, err == nil && call.Status < 300
}

// responseHead is a response without its body.
type responseHead struct {
	StatusCode int
	Header     http.Header
}

func (r *recorder) exchangeHTTP(ctx context.Context, method, url string, payload []byte) (responseHead, []byte, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(payload))
	if err != nil {
		return responseHead{}, nil, err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	response, err := r.httpClient.Do(httpRequest)
	if err != nil {
		return responseHead{}, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	return responseHead{response.StatusCode, response.Header}, body, err
}

// addCertificate requires the mutex.
func (r *recorder) addCertificate(call Call, number uint64, encoded []byte) Hash {
	digest := r.record.addBlob(encoded)
	r.record.Certificates = append(r.record.Certificates, CertificateRead{call, number, digest})
	return digest
}

// addCertificates requires the mutex, and returns the digests by number.
func (r *recorder) addCertificates(call Call, entries []certificateBody) map[uint64]Hash {
	digests := map[uint64]Hash{}
	for _, entry := range entries {
		digests[entry.Number] = r.addCertificate(call, entry.Number, entry.Certificate)
	}
	return digests
}

func (r *recorder) addTransfer(t *transfer, kind string) {
	r.updateRecord(func(record *Record) {
		record.Transfers[r.computeTransferID(t)] = SentTransfer{t.encodeSigned(), kind, r.getElapsedMS()}
	})
}

// listNodes returns the indexes of the nodes that have claimed role.
func (r *recorder) listNodes(role string) (indexes []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.record.Nodes {
		if r.record.Nodes[index].Role == role {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// pickNode ignores a node's health on purpose, so that clients also reach nodes that are down or catching up.
func (r *recorder) pickNode(random *rand.Rand, role string) int {
	indexes := r.listNodes(role)
	return indexes[random.IntN(len(indexes))]
}

// pickLedgerNode returns a producer, or in half of the calls a gateway if there is one.
func (r *recorder) pickLedgerNode(random *rand.Rand) int {
	if len(r.listNodes(roleGateway)) > 0 && random.IntN(2) == 0 {
		return r.pickNode(random, roleGateway)
	}
	return r.pickNode(random, roleProducer)
}

func (r *recorder) getLastStatus(node int) Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastStatus[node].Body
}

// areNodesReady reports whether each node's last status was requested at or after sinceMS and is ready.
func (r *recorder) areNodesReady(sinceMS int64, allowUnreachable bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, read := range r.lastStatus {
		if read.StartMS < sinceMS || !read.Body.Ready && (read.Status != 0 || !allowUnreachable) {
			return false
		}
	}
	return true
}

// sleepFor reports whether ctx is still active afterwards.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); {
		if time.Now().After(deadline) || !sleepFor(ctx, 20*time.Millisecond) {
			return false
		}
	}
	return true
}
