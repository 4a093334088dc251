package httpserver

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/serving/service/servicetest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

var (
	network   = testchain.New(testchain.NewOptions())
	payment   = network.NewTransfer(0, 1, 5, 0)
	paymentID = payment.ComputeID(network.Chain.ID)
)

// requireValue panics on an error, which fails the test.
func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

// observedProducer signals each look-up, so that a test knows that a request has read the state that it will wait on.
type observedProducer struct {
	service.Producer
	lookups chan struct{}
}

func (p observedProducer) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	transaction, err := p.Producer.GetTransaction(id)
	select {
	case p.lookups <- struct{}{}:
	default:
	}
	return transaction, err
}

type fixture struct {
	*client.Endpoint
	t       testing.TB
	node    *servicetest.Node
	server  *Server
	address string
	lookups chan struct{}
	// stop shuts the server down and returns the result of Serve.
	stop func() error
}

func newFixture(t testing.TB, role api.Role, edits ...func(*Options)) *fixture {
	retention := records.NewDefaultRetention()
	retention.CertificateCount, retention.VoteHeightCount = 3, 3
	f := &fixture{t: t, node: servicetest.NewNode(network, role, retention), lookups: make(chan struct{}, 1024)}
	options := Options{Chain: network.Chain, Genesis: network.Genesis.Light(), Records: f.node.Records, Settings: NewDefaultSettings()}
	if options.Node = (servicetest.Checker{Node: f.node}); role == api.RoleProducer {
		options.Node = observedProducer{servicetest.Producer{Node: f.node}, f.lookups}
	}
	for _, edit := range edits {
		edit(&options)
	}
	f.server = requireValue(New(options))
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	ctx, cancel := context.WithCancel(context.Background())
	result, httpClient := make(chan error, 1), client.NewHTTPClient()
	go func() { result <- f.server.Serve(ctx, listener) }()
	f.stop = sync.OnceValue(func() error { cancel(); return <-result })
	t.Cleanup(func() { httpClient.CloseIdleConnections(); requireSuccess(f.stop()) })
	f.address = listener.Addr().String()
	f.Endpoint = client.NewEndpoint("http://"+f.address, httpClient)
	return f
}

type answer struct {
	status int
	header http.Header
	body   string
	code   api.ErrorCode
}

// send makes a request such as "GET /v1/status". headers holds names and values.
func (f *fixture) send(line, body string, headers ...string) answer {
	method, path, _ := strings.Cut(line, " ")
	request := requireValue(http.NewRequest(method, f.URL+path, strings.NewReader(body)))
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	requireSuccess(err)
	defer response.Body.Close()
	return readAnswer(response)
}

func readAnswer(response *http.Response) answer {
	body := requireValue(io.ReadAll(response.Body))
	var failure api.Error
	_ = json.Unmarshal(body, &failure) // a success has no code
	return answer{response.StatusCode, response.Header, string(body), failure.Code}
}

func (f *fixture) requireFailure(received answer, expected api.ErrorCode) {
	f.t.Helper()
	hasRetryAfter := received.header.Get("Retry-After") != ""
	if received.code != expected || received.status != expected.GetHTTPStatus() || hasRetryAfter != (&api.Error{Code: expected}).IsRetryable() {
		f.t.Errorf("answer is %d %.200s with Retry-After %t, expected %s", received.status, received.body, hasRetryAfter, expected)
	}
}

func encodeJSON(value any) string { return string(requireValue(json.Marshal(value))) }

func encodeSubmission(transfers ...protocol.Transfer) string {
	var request api.SubmitRequest
	for index := range transfers {
		request.Transactions = append(request.Transactions, protocol.Encode(&transfers[index]))
	}
	return encodeJSON(request)
}

func runAsync[T any](call func() T) <-chan T {
	result := make(chan T, 1)
	go func() { result <- call() }()
	return result
}

func buildFraudProof(height uint64) *protocol.FraudProof {
	return network.BuildEditedBlock(network.GenesisBlock, testchain.Edits{
		PayloadBytes: func(int, []byte) []byte { return []byte{1} },
		Header:       func(header *protocol.Header) { header.Height = height },
	}).BuildFraudProof(0)
}

// extendChain finalizes count empty blocks after the genesis block.
func (f *fixture) extendChain(count int) {
	block := network.GenesisBlock
	for range count {
		block = network.BuildBlock(block)
		f.node.Finalize(block)
	}
}
