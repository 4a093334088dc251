package audit

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/serving/httpserver"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/serving/service/servicetest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

var network = testchain.New(testchain.NewOptions())

// fixture is two producers and two hosts behind real HTTP servers, with a client history.
type fixture struct {
	t       *testing.T
	network *testchain.Network
	nodes   []*servicetest.Node
	servers []*httptest.Server
	// intercept answers a request in place of a node's server if it returns true.
	intercept func(node int, writer http.ResponseWriter, request *http.Request) bool
	last      *testchain.Block
	history   []history.Record
	options   Options
}

const firstHost = 2

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFixture(t *testing.T) *fixture { return newFixtureOf(t, network) }

func newFixtureOf(t *testing.T, network *testchain.Network) *fixture {
	f := &fixture{t: t, network: network, last: network.GenesisBlock, options: Options{Chain: network.Chain, RetryTimeout: time.Nanosecond}}
	for index, role := range []api.Role{api.RoleProducer, api.RoleProducer, api.RoleChecker, api.RoleChecker} {
		node := servicetest.NewNode(network, role, records.NewArchiveRetention())
		var served service.Node = servicetest.Producer{Node: node}
		if role == api.RoleChecker {
			served = servicetest.Checker{Node: node}
		}
		handler, err := httpserver.New(httpserver.Options{Chain: network.Chain, Node: served, Records: node.Records, Settings: httpserver.NewDefaultSettings()})
		requireSuccess(t, err)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if f.intercept == nil || !f.intercept(index, writer, request) {
				handler.ServeHTTP(writer, request)
			}
		}))
		t.Cleanup(server.Close)
		f.nodes, f.servers, f.options.Endpoints = append(f.nodes, node), append(f.servers, server), append(f.options.Endpoints, server.URL)
	}
	return f
}

// finalize makes block final on every node.
func (f *fixture) finalize(block *testchain.Block) *testchain.Block {
	for index, node := range f.nodes {
		node.Finalize(block)
		f.addVote(index, block, f.network.Vote(block.Sealed, nil, 0, []uint32{0, 1, 2}))
	}
	f.last = block
	return block
}

func (f *fixture) extend(transfers ...protocol.Transfer) *testchain.Block {
	return f.finalize(f.network.BuildBlock(f.last, transfers...))
}

func (f *fixture) extendEdited(edits testchain.Edits, transfers ...protocol.Transfer) *testchain.Block {
	return f.finalize(f.network.BuildEditedBlock(f.last, edits, transfers...))
}

func (f *fixture) addVote(node int, block *testchain.Block, vote protocol.Vote) {
	requireSuccess(f.t, f.nodes[node].Records.PutVotes(block.Sealed, nil, []protocol.Vote{vote}))
}

func (f *fixture) addFraudProof(node int, block *testchain.Block) {
	_, err := f.nodes[node].SubmitFraudProof(block.BuildFraudProof(0))
	requireSuccess(f.t, err)
}

// recordOutcome adds a transfer's submission and outcome to the history. block is nil for an outcome without one.
func (f *fixture) recordOutcome(transfer protocol.Transfer, status history.Status, block *testchain.Block) *history.Outcome {
	outcome := &history.Outcome{ID: transfer.ComputeID(f.network.Chain.ID), Status: status}
	if block != nil {
		outcome.Number, outcome.HeaderHash = block.Header.Number, block.Header.Hash()
	}
	f.history = append(f.history, history.Record{Submission: &history.Submission{Transfer: protocol.Encode(&transfer)}}, history.Record{Outcome: outcome})
	return outcome
}

func (f *fixture) recordBalance(account uint64, block *testchain.Block) *history.Balance {
	address := testchain.GetAddress(account)
	state, exists := block.Accounts[address.TrieKey()]
	balance := &history.Balance{Address: address, Exists: exists, Balance: state.Balance, Nonce: state.Nonce, Number: block.Header.Number, HeaderHash: block.Header.Hash()}
	f.history = append(f.history, history.Record{Balance: balance})
	return balance
}

func (f *fixture) recordCertificate(certificate *protocol.Certificate) {
	f.history = append(f.history, history.Record{Certificate: &history.Certificate{Certificate: protocol.Encode(certificate)}})
}

func (f *fixture) recordList(transfer protocol.Transfer, list *protocol.InclusionList) {
	f.history = append(f.history, history.Record{List: &history.List{ID: transfer.ComputeID(f.network.Chain.ID), List: protocol.Encode(list)}})
}

func (f *fixture) runAudit() (*Report, error) {
	path := filepath.Join(f.t.TempDir(), "history.jsonl")
	writer, err := history.Create(path, f.network.Chain.ID)
	requireSuccess(f.t, err)
	writer.Write(f.history...)
	requireSuccess(f.t, writer.Close())
	f.options.HistoryPaths = []string{path}
	return Run(f.t.Context(), f.options)
}

// requireViolations runs the audit and requires that exactly the named promises are violated.
func (f *fixture) requireViolations(expected ...string) *Report {
	f.t.Helper()
	report, err := f.runAudit()
	requireSuccess(f.t, err)
	for _, promise := range report.Promises {
		if isExpected := slices.Contains(expected, promise.Name); isExpected != (promise.ViolationCount > 0) {
			f.t.Errorf("%s has the violations %q, expected some: %t", promise.Name, promise.Violations, isExpected)
		}
	}
	return report
}

func newTransfer(sender, amount, nonce uint64, edit func(*protocol.Transfer)) protocol.Transfer {
	transfer := network.NewTransfer(sender, 100, amount, nonce)
	edit(&transfer)
	transfer.Sign(network.Chain.ID, protocol.DeriveTestAccountKey(sender))
	return transfer
}

var (
	payment   = newTransfer(0, 5, 0, func(transfer *protocol.Transfer) { transfer.Fee = 3 })
	overdraft = newTransfer(1, 2*protocol.TestAccountBalance, 0, func(transfer *protocol.Transfer) { transfer.Fee = 7 })
	expiring  = newTransfer(2, 5, 0, func(transfer *protocol.Transfer) { transfer.Expiry = 1 })

	mintMoney = testchain.Edits{Accounts: func(_ int, accounts testchain.Accounts) {
		key := testchain.GetAddress(9).TrieKey()
		account := accounts[key]
		account.Balance++
		accounts[key] = account
	}}
	skipHeight = testchain.Edits{Header: func(header *protocol.Header) { header.Height++ }}
)
