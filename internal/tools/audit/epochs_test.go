package audit

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

func newEpochHistory() *testchain.History {
	options := testchain.NewOptions()
	options.EpochDuration, options.BlockIntervalMS = 4*time.Second, 250
	return testchain.NewHistory(options)
}

// newEpochFixture returns nodes in epoch 2, and an audit that knows epoch 1. failsDownload selects the epoch requests that break off.
func newEpochFixture(t *testing.T, failsDownload func(node int) bool) *fixture {
	history := newEpochHistory()
	history.AnnounceEpoch(history.NewUpdate())
	history.ReachLatestEpoch()
	f := newFixtureOf(t, history.Network)
	for _, block := range history.Blocks[1:] {
		f.finalize(block)
	}
	f.options.Chain = history.First.Chain
	f.intercept = func(node int, writer http.ResponseWriter, request *http.Request) bool {
		var answer []byte
		switch request.URL.Path {
		case "/v1/epochs":
			page := api.EpochPage{Epochs: []api.Epoch{}}
			firstIndex, _ := strconv.Atoi(request.URL.Query().Get("from"))
			for _, proof := range history.Proofs[firstIndex:] {
				page.Epochs = append(page.Epochs, api.NewEpoch(proof))
			}
			if answer, _ = json.Marshal(page); failsDownload(node) {
				answer = answer[:len(answer)/2]
			}
		case "/v1/epochs/2/state":
			answer = protocol.Encode(history.States[2])
		default:
			return false
		}
		_, _ = writer.Write(answer)
		return true
	}
	return f
}

func TestFailedEpochDownloadIsMissingData(t *testing.T) {
	newEpochFixture(t, func(int) bool { return true }).requireIncomplete()
	newEpochFixture(t, func(node int) bool { return node != 1 }).requireViolations()
}

func TestCertificateOfAnEpochThatItsNodeCannotProveIsAViolation(t *testing.T) {
	f := newEpochFixture(t, func(int) bool { return false })
	forged := *f.last.Certificate
	forged.Header.Number += 1000
	forged.Header.RegistryHash[0]++
	serveEpochs := f.intercept
	f.intercept = func(node int, writer http.ResponseWriter, request *http.Request) bool {
		if node == firstHost && request.URL.Path == "/v1/certificates/latest" {
			return json.NewEncoder(writer).Encode(api.Certificate{Certificate: protocol.Encode(&forged)}) == nil
		}
		return serveEpochs(node, writer, request)
	}
	f.requireViolations(PromiseQuorums)
}

func TestFollowDoesNotBlameAnEndpointForAFailedEpochDownload(t *testing.T) {
	var requestCount atomic.Int64
	f := newEpochFixture(t, func(int) bool { return requestCount.Add(1) == 1 })
	proof := f.network.BuildEditedBlock(f.last, mintMoney).BuildFraudProof(0)
	_, err := f.nodes[0].SubmitFraudProof(proof)
	requireSuccess(t, err)
	f.options.Endpoints = f.options.Endpoints[:1]
	f.startFollow(t.TempDir(), "").requireFindings(findingInvalidSeal, producerQuorum)
}

// newMigratedFixture returns nodes that have migrated after number 1, and an audit with the earlier genesis file.
func newMigratedFixture(t *testing.T) (f *fixture, old *testchain.Network, last *testchain.Block) {
	old = testchain.New(testchain.NewOptions())
	last = old.BuildBlock(old.GenesisBlock, old.NewTransfer(0, 1, 5, 0))
	f = newFixtureOf(t, old.Migrate(last, time.Hour))
	for _, node := range f.nodes {
		node.Finalize(last)
	}
	f.last, f.options.Chain = last, old.Chain
	first := f.extend()
	for _, node := range f.nodes {
		node.Records.Epochs.NoteFirstProof(first.Certificate)
	}
	return f, old, last
}

func TestAuditFollowsAMigrationThatItsGenesisFileLacks(t *testing.T) {
	f, old, last := newMigratedFixture(t)
	f.extend(f.network.NewDeposit(2, testchain.BondAmount, 0))
	f.requireViolations()

	// Node 0 serves what it stored before the migration.
	superseded := old.BuildEditedBlock(last, mintMoney)
	f.addVote(0, superseded, old.Vote(superseded.Sealed, nil, 0, []uint32{0, 1, 2}))
	f.intercept = func(node int, writer http.ResponseWriter, request *http.Request) bool {
		page := api.FraudProofPage{FraudProofs: []api.FraudProof{{Proof: protocol.Encode(superseded.BuildFraudProof(0))}}}
		return node == 0 && request.URL.Path == "/v1/fraud-proofs" && json.NewEncoder(writer).Encode(page) == nil
	}
	f.requireViolations()
}

func TestFollowTakesASnapshotFromAfterAMigrationThatItsGenesisFileLacks(t *testing.T) {
	f, _, _ := newMigratedFixture(t)
	exported, directory := f.extend(), t.TempDir()
	accounts, err := state.Build(exported.Header.Number, exported.Accounts.ListLeaves())
	requireSuccess(t, err)
	_, err = genesis.WriteFinalState(directory, f.network.Chain, accounts.OpenSnapshot(), exported.Certificate)
	requireSuccess(t, err)
	f.extend()
	f.startFollow(t.TempDir(), directory).requireFindings()
}

func TestListsKeepTheLengthLimitOfTheirEpoch(t *testing.T) {
	history := newEpochHistory()
	previous, update := history.Chain.GetLatestEpoch(), history.NewUpdate()
	configuration := *previous.Configuration
	configuration.Sequence, configuration.Parameters.MaxListTransactions = 1, 1
	update.Configuration = history.SignConfiguration(&configuration)
	history.AnnounceEpoch(update)
	firstNumber := history.Chain.GetLatestEpoch().FirstNumber
	for number, lengthLimit := range map[uint64]int{firstNumber + protocol.ListDeadlineOffset - 1: previous.GetListLengthLimit(), firstNumber + 100: 1} {
		if actual, expected := getMaxListedCount(history.Chain, number), previous.GetListSetLimit()*lengthLimit; actual != expected {
			t.Errorf("number %d may have %d listed transfers, expected %d", number, actual, expected)
		}
	}
}

func TestParticipationKeepsTheCurrentProducersWhileOthersAreAnnounced(t *testing.T) {
	f, view := newFixture(t), api.Participation{}
	next := *network.Chain.GetGenesisEpoch()
	for _, producer := range next.Producers {
		view.Producers = append(view.Producers, api.ProducerParticipation{Name: producer.Name, Claim: &api.ProducerClaim{}})
	}
	view.Producers[1].Claim.IsSuspected = true
	next.FirstNumber, next.Producers = 1000, slices.Concat(next.Producers[:1], next.Producers[2:], []protocol.Producer{{Name: "successor"}})
	var err error
	f.options.Chain, err = network.Chain.WithEpoch(next)
	requireSuccess(t, err)
	f.intercept = func(node int, writer http.ResponseWriter, request *http.Request) bool {
		served := api.Participation{Producers: slices.Clone(view.Producers)}
		if node == 0 {
			served.Producers[1].Name = "free text"
		}
		return request.URL.Path == "/v1/participation" && json.NewEncoder(writer).Encode(served) == nil
	}
	run := f.startFollow(t.TempDir(), "")
	const metric = "bucketchain_participation_producer_claimed_suspected"
	run.waitForSample(metric)
	if samples := run.listSamples(metric); !slices.Contains(samples, fmt.Sprintf("%s{producer=%q} 1\n", metric, view.Producers[1].Name)) {
		t.Errorf("the samples are %q, expected %s as suspected", samples, view.Producers[1].Name)
	}
}
