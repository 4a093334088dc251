package survey_test

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// The hosts below dishonestCount are dishonest where a test says so, and answer first.
const hostCount, dishonestCount, requester, nonce = 60, 18, 59, 7

// fixture runs the coordinator of producer 0 at the genesis, and implements its dependencies and the hosts.
type fixture struct {
	survey.Finality
	*testchain.Network
	t           testing.TB
	scheduler   *looptest.Scheduler
	coordinator *survey.Coordinator
	queries     []*wire.SurveyQuery
	// results holds those of requester.
	results []*wire.SurveyResult
	// A list of hostLists is known once the coordinator has requested it.
	hostLists      map[protocol.Hash]*protocol.CertifiedList
	requestedLists protocol.ListSet
	// isFinalityLive gives the head finalNumber and the current time.
	isFinalityLive bool
	finalNumber    uint64
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return buildFixture(t)
}

func buildFixture(t testing.TB) *fixture {
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount = hostCount, 2*hostCount
	f := &fixture{Network: testchain.New(options), t: t, scheduler: looptest.NewScheduler(1), hostLists: map[protocol.Hash]*protocol.CertifiedList{}}
	e := environment.New(f.scheduler.NewLoop(), environment.Options{
		Chain: f.Chain, Network: f, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 1)),
		Overlay: membership.NewChainDirectory(f.Chain).NewOverlay(func(peer wire.Peer) bool { return positions.IsProducer(f.Chain, peer) }, nil),
	})
	f.coordinator = survey.NewCoordinator(survey.Options{Environment: e, Finality: f, Lists: f, WorkerCount: 2})
	return f
}

func (f *fixture) GetHead() *protocol.Certificate {
	if !f.isFinalityLive {
		return &protocol.Certificate{}
	}
	return &protocol.Certificate{Header: protocol.Header{Number: f.finalNumber, TimestampMS: uint64(f.coordinator.Loop.Now().UnixMilli())}}
}

func (*fixture) GetVoid() *protocol.VoidCertificate { return nil }
func (*fixture) GetDecidedHeight() uint64           { return 0 }

func (f *fixture) GetCertifiedList(hash protocol.Hash) *protocol.CertifiedList {
	if !slices.Contains(f.requestedLists, hash) {
		return nil
	}
	return f.hostLists[hash]
}

func (f *fixture) RequestUnknownLists(set protocol.ListSet, _ ...wire.Peer) {
	f.requestedLists = append(f.requestedLists, set...)
}

func (*fixture) IsConnected(wire.Peer) bool { return false }

func (f *fixture) Send(message wire.Message, peers ...wire.Peer) {
	if query, isQuery := message.(*wire.SurveyQuery); isQuery {
		f.queries = append(f.queries, query)
	} else if len(peers) > 0 && positions.GetHostIndex(f.Chain, peers[0]) == requester {
		decoded, err := wire.Decode(wire.Encode(message))
		if err != nil {
			f.t.Fatal(err)
		}
		f.results = append(f.results, decoded.(*wire.SurveyResult))
	}
}

func (f *fixture) deliverMessage(host int, message wire.Message) {
	f.coordinator.HandleMessage(positions.GetHostPeer(f.Chain, host), message)
}

func (f *fixture) signAnswer(host int, answer wire.RecoveryAnswer) *wire.SurveyAnswer {
	query := f.queries[len(f.queries)-1]
	survey.NormalizeAnswer(&answer, query.SharedLists)
	message := f.Chain.BuildSurveyMessage(query.Root, survey.HashClaims(&answer, query.SharedLists))
	return &wire.SurveyAnswer{RoundID: query.RoundID, Answer: answer, Signature: f.HostKeys[host].Sign(message, f.Chain.GetGenesisEpoch().AppendCheckers(nil, host))}
}

func (f *fixture) waitForQueries(count int) {
	f.t.Helper()
	if !f.scheduler.RunUntil(time.Minute, func() bool { return len(f.queries) >= count }) {
		f.t.Fatalf("%d rounds started, expected %d", len(f.queries), count)
	}
}

// runRound has every host send its answer twice. It returns the verified result and its hosts in ascending order.
func (f *fixture) runRound(buildAnswer func(host int) *wire.SurveyAnswer) (result *wire.SurveyResult, hosts []uint32) {
	f.t.Helper()
	f.results = nil
	queryCount := len(f.queries)
	f.deliverMessage(requester, &wire.SurveyRequest{Nonce: nonce})
	f.waitForQueries(queryCount + 1)
	for host := range hostCount {
		answer := buildAnswer(host)
		f.deliverMessage(host, answer)
		f.deliverMessage(host, answer)
	}
	if f.scheduler.RunFor(10 * time.Second); len(f.results) != 1 {
		f.t.Fatalf("round has %d results, expected 1", len(f.results))
	}
	if err := survey.VerifyResult(f.Chain, f.Chain.GetGenesisEpoch(), requester, nonce, f.results[0]); err != nil {
		f.t.Fatal(err)
	}
	for _, group := range f.results[0].Groups {
		hosts = append(hosts, group.Hosts.Indexes()...)
	}
	slices.Sort(hosts)
	return f.results[0], hosts
}

func countHonestHosts(hosts []uint32) int {
	index, _ := slices.BinarySearch(hosts, dishonestCount)
	return len(hosts) - index
}

func TestRequestsAreBatchedUntilTheNextScheduledSecond(t *testing.T) {
	f := newFixture(t)
	for host := range hostCount {
		f.deliverMessage(host, &wire.SurveyRequest{Nonce: nonce - 1})
		f.deliverMessage(host, &wire.SurveyRequest{Nonce: nonce})
	}
	f.waitForQueries(2)
	if distance := f.queries[1].UnixSecond - f.queries[0].UnixSecond; distance != uint64(len(f.Chain.GetGenesisEpoch().Producers)) {
		t.Fatalf("the rounds of one of %d producers are %d epochs apart", len(f.Chain.GetGenesisEpoch().Producers), distance)
	}
	// The answers arrive 0, 2, 4 and 6 s after the second round's start, and it ends after 5 s.
	for host := range 4 {
		f.deliverMessage(host, f.signAnswer(host, wire.RecoveryAnswer{}))
		f.scheduler.RunFor(2 * time.Second)
	}
	if len(f.queries) != 2 || len(f.results) != 2 {
		t.Fatalf("%d rounds gave %d results, expected 2 and 2", len(f.queries), len(f.results))
	}
	for index, expected := range [][]uint32{{0}, {1, 2}} {
		result := f.results[index]
		if err := survey.VerifyResult(f.Chain, f.Chain.GetGenesisEpoch(), requester, nonce, result); err != nil || result.NonceCount != hostCount || !slices.Equal(result.Groups[0].Hosts.Indexes(), expected) {
			t.Errorf("result %d has %d nonces, hosts %v and the error %v", index, result.NonceCount, result.Groups[0].Hosts.Indexes(), err)
		}
	}
}

func TestDishonestAnswersDoNotDisplaceHonestOnes(t *testing.T) {
	f := newFixture(t)
	for index, forgeAnswer := range []func(host int) *wire.SurveyAnswer{
		func(host int) *wire.SurveyAnswer {
			return f.signAnswer(host, wire.RecoveryAnswer{SignedHeight: uint64(100 + host)})
		},
		func(host int) *wire.SurveyAnswer {
			return f.signAnswer(host, wire.RecoveryAnswer{SignedHeight: uint64(host), Confirmed: make([]wire.ListReference, wire.MaxAnswerListCount+host%2)})
		},
		func(int) *wire.SurveyAnswer { return f.signAnswer(requester, wire.RecoveryAnswer{}) },
	} {
		result, hosts := f.runRound(func(host int) *wire.SurveyAnswer {
			if host < dishonestCount {
				return forgeAnswer(host)
			}
			return f.signAnswer(host, wire.RecoveryAnswer{SignedHeight: uint64(host % 2)})
		})
		if size := len(wire.Encode(result)); countHonestHosts(hosts) != hostCount-dishonestCount || size > 70<<10 {
			t.Errorf("forgery %d: result of %d bytes has the hosts %v", index, size, hosts)
		}
	}
}

func TestDistinctAnswersAllReachTheRequesterOverSeveralRounds(t *testing.T) {
	f, seenHosts := newFixture(t), protocol.NewBitmap(hostCount)
	for len(seenHosts.Indexes()) < hostCount {
		_, hosts := f.runRound(func(host int) *wire.SurveyAnswer {
			return f.signAnswer(host, wire.RecoveryAnswer{SignedHeight: uint64(host)})
		})
		for _, host := range hosts {
			seenHosts.Set(host)
		}
		if len(f.queries) > 50 {
			t.Fatalf("50 rounds had only the hosts %v", seenHosts.Indexes())
		}
	}
}

func TestSharedListsMergeAnswersThatDifferInConfirmedLists(t *testing.T) {
	f := newFixture(t)
	var references []wire.ListReference
	for slot := range uint64(6) {
		list := &protocol.CertifiedList{Proposal: protocol.ListProposal{Slot: slot}}
		f.hostLists[list.Proposal.Hash()], references = list, append(references, wire.ListReference{Slot: slot, Hash: list.Proposal.Hash()})
	}
	buildAnswer := func(host int) *wire.SurveyAnswer {
		confirmed := slices.DeleteFunc(slices.Clone(references), func(list wire.ListReference) bool { return host>>list.Slot&1 == 0 })
		if host < dishonestCount {
			confirmed = []wire.ListReference{{Slot: 1}, {Slot: 1, Hash: references[0].Hash}}
		}
		return f.signAnswer(host, wire.RecoveryAnswer{Confirmed: confirmed})
	}
	f.runRound(buildAnswer)
	if result, hosts := f.runRound(buildAnswer); len(result.Groups) != 2 || len(hosts) != hostCount || !slices.Equal(result.SharedLists, references) {
		t.Fatalf("second result has %d groups, %d hosts and the shared lists %v", len(result.Groups), len(hosts), result.SharedLists)
	}
}

func TestResultOfADishonestCoordinatorIsRejected(t *testing.T) {
	f := newFixture(t)
	valid, _ := f.runRound(func(host int) *wire.SurveyAnswer {
		return f.signAnswer(host, wire.RecoveryAnswer{IsRecovering: true, SignedHeight: uint64(1 + host%2), Confirmed: []wire.ListReference{{Slot: 1}}})
	})
	if survey.VerifyResult(f.Chain, f.Chain.GetGenesisEpoch(), requester, nonce+1, valid) == nil || survey.VerifyResult(f.Chain, f.Chain.GetGenesisEpoch(), requester-1, nonce, valid) == nil {
		t.Error("a root without the requester's nonce is accepted")
	}
	for name, forgeResult := range map[string]func(*wire.SurveyResult){
		"lower height":       func(r *wire.SurveyResult) { r.Groups[0].Claims.SignedHeight = 0 },
		"not recovering":     func(r *wire.SurveyResult) { r.Groups[1].Claims.IsRecovering = false },
		"omitted list":       func(r *wire.SurveyResult) { r.Groups[0].Claims.Confirmed = nil },
		"other shared lists": func(r *wire.SurveyResult) { r.SharedLists = make([]wire.ListReference, 1) },
		"overlapping groups": func(r *wire.SurveyResult) { r.Groups[1] = r.Groups[0] },
		"added host": func(r *wire.SurveyResult) {
			r.Groups[0].Hosts.Set(r.Groups[1].Hosts.Indexes()[0])
			r.Groups = r.Groups[:1]
		},
		"host out of range": func(r *wire.SurveyResult) { r.Groups[0].Hosts.Set(hostCount) },
		"no host":           func(r *wire.SurveyResult) { clear(r.Groups[0].Hosts) },
		"long bitmap":       func(r *wire.SurveyResult) { r.Groups[0].Hosts = append(r.Groups[0].Hosts, 0) },
		"long path":         func(r *wire.SurveyResult) { r.Path = make([]protocol.Hash, 1) },
	} {
		copied, _ := wire.Decode(wire.Encode(valid))
		forged := copied.(*wire.SurveyResult)
		forgeResult(forged)
		if err := survey.VerifyResult(f.Chain, f.Chain.GetGenesisEpoch(), requester, nonce, forged); !errors.Is(err, protocol.ErrInvalid) {
			t.Errorf("%s: error is %v, expected ErrInvalid", name, err)
		}
	}
}

// Recovery needs only one honest mesh host, although the others may sum nothing.
func TestMeshHostTakesDirectAnswersForARepeatedRequestInALargePool(t *testing.T) {
	const meshHostCount = 3
	f := newFixture(t)
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount = 600, 600
	f.Network = testchain.New(options)
	directory := membership.NewChainDirectory(f.Chain)
	epoch := directory.GetGenesisEpoch()
	overlay := directory.NewOverlay(func(peer wire.Peer) bool { return epoch.GetHostIndex(peer) < meshHostCount }, epoch.HostPeers[:1])
	for _, self := range epoch.HostPeers[:meshHostCount] {
		e := environment.New(f.scheduler.NewLoop(), environment.Options{
			Chain: f.Chain, Self: self, Network: f, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 1)), Overlay: overlay,
		})
		f.coordinator, f.queries = survey.NewCoordinator(survey.Options{Environment: e, Finality: f, Lists: f, WorkerCount: 2}), nil
		for count := range 2 {
			f.deliverMessage(requester, &wire.SurveyRequest{Nonce: nonce})
			f.waitForQueries(count + 1)
		}
		if first, second := f.queries[0].Route, f.queries[1].Route; first == wire.DirectRoute || second != wire.DirectRoute {
			t.Errorf("node %d uses the routes %d and %d, expected sums and then direct answers", self, first, second)
		}
	}
}
