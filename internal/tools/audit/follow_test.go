package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

const findingMetric = "bucketchain_audit_finding_timestamp_seconds"

// followRun is one process of the service.
type followRun struct {
	*fixture
	registry *prometheus.Registry
	stop     func()
}

func (f *fixture) startFollow(stateDirectory, snapshotDirectory string) *followRun {
	ctx, cancel := context.WithCancel(f.t.Context())
	var task sync.WaitGroup
	run := &followRun{f, prometheus.NewRegistry(), func() { cancel(); task.Wait() }}
	task.Go(func() {
		if err := Follow(ctx, FollowOptions{f.options, stateDirectory, snapshotDirectory, run.registry, slog.New(slog.DiscardHandler)}); !errors.Is(err, context.Canceled) {
			f.t.Error(err)
		}
	})
	f.t.Cleanup(run.stop)
	return run
}

func (r *followRun) listSamples(prefix string) []string {
	recorder := httptest.NewRecorder()
	promhttp.HandlerFor(r.registry, promhttp.HandlerOpts{}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return slices.DeleteFunc(slices.Collect(strings.Lines(recorder.Body.String())), func(line string) bool { return !strings.HasPrefix(line, prefix) })
}

func (r *followRun) waitForSample(prefix string) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); len(r.listSamples(prefix)) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("no sample starts with %q: %s", prefix, r.listSamples("bucketchain"))
		}
	}
}

// requireFindings waits for the last block, and requires exactly the given pairs of kind and culprit.
func (r *followRun) requireFindings(pairs ...string) {
	r.t.Helper()
	r.waitForSample(fmt.Sprintln("bucketchain_audit_checked_number", r.last.Header.Number))
	for pair := range slices.Chunk(pairs, 2) {
		r.waitForSample(fmt.Sprintf("%s{culprit=%q,kind=%q}", findingMetric, pair[1], pair[0]))
	}
	if samples := r.listSamples(findingMetric); len(samples) != len(pairs)/2 {
		r.t.Fatalf("findings are %s", samples)
	}
}

func (f *fixture) extendBy(count int) {
	for range count {
		f.extend()
	}
}

func (f *fixture) addList(transfers ...protocol.Transfer) {
	requireSuccess(f.t, f.nodes[firstHost].Records.PutInclusionList(network.ConfirmList(network.ProposeList(f.last.Header.Number, 0, transfers...))))
}

func TestFollowNamesEachKindOfMisconductAndRemembersIt(t *testing.T) {
	first, second := network.BuildBlock(network.GenesisBlock, payment), network.BuildEditedBlock(network.GenesisBlock, mintMoney, overdraft)
	addEvidence := func(kind protocol.EvidenceKind) func(*fixture) {
		return func(f *fixture) {
			_, err := f.nodes[firstHost].Records.PutEvidence(&protocol.Evidence{
				Kind: kind, Headers: [2]protocol.SealedHeader{*first.Sealed, *second.Sealed},
				Votes: [2]protocol.Vote{network.Vote(first.Sealed, nil, 0, []uint32{0}), network.Vote(second.Sealed, nil, 0, []uint32{0})},
			})
			requireSuccess(f.t, err)
		}
	}
	for _, test := range []struct {
		kind, culprit string
		misbehave     func(*fixture)
	}{
		{"double_seal", producerQuorum, addEvidence(protocol.EvidenceDoubleSeal)},
		{"double_vote", network.Chain.GetGenesisEpoch().Hosts[0].Name, addEvidence(protocol.EvidenceDoubleVote)},
		{findingInvalidSeal, producerQuorum, func(f *fixture) { f.addFraudProof(firstHost, second) }},
		{findingInvalidProposal, network.Chain.GetGenesisEpoch().Producers[2].Name, func(f *fixture) {
			proof := second.BuildFraudProof(0)
			proof.IsSealed, proof.Proposer = false, network.Propose(2, &second.Header)
			_, err := f.nodes[firstHost].SubmitFraudProof(proof)
			requireSuccess(f.t, err)
		}},
		{findingInvalidFinalBlock, checkerQuorum, func(f *fixture) { f.extendEdited(mintMoney, overdraft) }},
		{findingInvalidSignature, "the endpoints or " + checkerQuorum, func(f *fixture) {
			forged := overdraft
			forged.Signature[0]++
			f.extend(forged)
		}},
		{findingConflict, checkerQuorum, func(f *fixture) { f.nodes[firstHost].Finalize(network.BuildBlock(second)) }},
		{findingMissedDeadline, checkerQuorum, func(f *fixture) {
			f.addList(overdraft)
			f.extendBy(protocol.ListDeadlineOffset)
			f.extend(overdraft)
		}},
	} {
		t.Run(test.kind, func(t *testing.T) {
			t.Parallel()
			f, directory := newFixture(t), t.TempDir()
			f.finalize(first)
			run := f.startFollow(directory, "")
			run.requireFindings()
			test.misbehave(f)
			run.requireFindings(test.kind, test.culprit)
			run.stop()
			f.options.Endpoints = f.options.Endpoints[:firstHost]
			f.startFollow(directory, "").requireFindings(test.kind, test.culprit)
		})
	}
}

func TestFollowCountsEachListedPaymentOnceAcrossARestart(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	later := network.NewTransfer(0, 1, 5, 1)
	f.addList(payment, later)
	f.extend(payment)
	f.addList(payment, overdraft)
	run := f.startFollow(directory, "")
	run.requireFindings()
	run.stop()
	f.extendBy(2)
	f.extend(later, overdraft, network.NewTransfer(3, 1, 5, 0))
	f.extend()
	run = f.startFollow(directory, "")
	run.waitForSample(fmt.Sprintf("bucketchain_audit_listed_payments{sender=%q} 2\n", testchain.GetAddress(0)))
	if run.requireFindings(); len(run.listSamples("bucketchain_audit_listed_payments")) != 1 {
		t.Fatalf("samples are %s", run.listSamples("bucketchain_audit_listed"))
	}
}

func TestFollowWorksBeyondRetention(t *testing.T) {
	f, directory, snapshotDirectory := newFixture(t), t.TempDir(), t.TempDir()
	var firstNumber atomic.Uint64
	f.intercept = func(_ int, writer http.ResponseWriter, request *http.Request) bool {
		var number uint64
		_, err := fmt.Sscanf(request.URL.Path, "/v1/blocks/%d", &number)
		if err != nil || number >= firstNumber.Load() {
			return false
		}
		testapi.Refuse(api.CodePruned)(writer, request, nil)
		return true
	}
	requireReplay := func(directory, snapshotDirectory string, expected int) {
		t.Helper()
		run := f.startFollow(directory, snapshotDirectory)
		run.requireFindings()
		run.waitForSample(fmt.Sprintln("bucketchain_audit_replaying", expected))
		run.stop()
	}
	f.extend(payment)
	requireReplay(directory, "", 1)
	firstNumber.Store(f.extend(network.NewTransfer(0, 2000, 5, 1)).Header.Number)
	requireReplay(directory, "", 1)

	exported := f.extend(network.NewTransfer(2000, 1, 5, 0))
	f.extendBy(int(getListSpan(network.Chain)) + 1)
	firstNumber.Store(exported.Header.Number + 1)
	requireReplay(directory, "", 0)

	accounts, err := state.Build(exported.Header.Number, exported.Accounts.ListLeaves())
	requireSuccess(t, err)
	_, err = genesis.WriteFinalState(snapshotDirectory, network.Chain, accounts.OpenSnapshot(), exported.Certificate)
	requireSuccess(t, err)
	requireReplay(t.TempDir(), snapshotDirectory, 1)
	firstNumber.Store(0)
	requireReplay(directory, "", 1)
}

func TestFollowBlamesOnlyTheEndpointForAnAlteredBlock(t *testing.T) {
	f := newFixture(t)
	serveBlockCopy(f, func(transfer *protocol.Transfer) { transfer.Amount++ })
	slices.Reverse(f.options.Endpoints)
	f.startFollow(t.TempDir(), "").requireFindings(findingInvalidAnswer, f.servers[1].URL)
}

func TestStoreReloadsItsAccountsAndStaysBounded(t *testing.T) {
	directory, l, header := t.TempDir(), newLedger(), &protocol.Header{}
	for range 8 {
		store, err := openFollowStore(directory, network.Chain.ID, slog.New(slog.DiscardHandler))
		requireSuccess(t, err)
		if loaded, err := store.loadLedger(t.Context()); err != nil || loaded.computeRoot() != l.computeRoot() || store.position.Header != *header {
			t.Fatalf("the accounts of number %d differ: %v", header.Number, err)
		}
		for range 25 {
			header.Number++
			keys := accountKeys{sender: trie.Key{byte(header.Number % 7)}, recipient: trie.Key{byte(header.Number % 30)}}
			l.setAccount(keys.sender, trie.Account{Nonce: header.Number, SponsoredCount: header.Number % 3})
			l.setAccount(keys.recipient, trie.Account{Balance: header.Number})
			requireSuccess(t, store.saveBlock(t.Context(), l, header, []accountKeys{keys}))
		}
		size := 0
		requireSuccess(t, store.Scan(makeRecordKey(0), makeRecordKey(1<<60), func(_, record []byte) bool { size += len(record); return true }))
		if requireSuccess(t, store.Close()); size > 3*l.accountCount*leafSize {
			t.Fatalf("%d accounts take %d bytes", l.accountCount, size)
		}
	}
}
