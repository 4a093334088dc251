package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/checker/recovery"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// surveyFixture makes every host a leaf, and stalls finality.
type surveyFixture struct {
	*fixture
	surveyor *recovery.Surveyor
}

func newSurveyFixture(t *testing.T) *surveyFixture { return attachSurveyor(newFixture(t)) }

func attachSurveyor(f *fixture) *surveyFixture {
	g := f.guard
	f.timeSinceHead, g.Overlay = time.Minute, membership.NewChainDirectory(g.Chain).NewOverlay(func(peer wire.Peer) bool { return positions.IsProducer(g.Chain, peer) }, nil)
	return &surveyFixture{f, recovery.NewSurveyor(g, recovery.SurveyorOptions{NewBudget: budget.NewFactory(g.Loop, g.NewCounter("refused", "")), OnAnswers: g.Advance})}
}

// receiveGroup has the host request a survey, and delivers a valid result with one group.
func (f *surveyFixture) receiveGroup(hosts []wire.Peer, claims wire.RecoveryAnswer, sharedLists ...wire.ListReference) {
	f.surveyor.Tick()
	f.deliverGroup(f.coordinator, hosts, claims, sharedLists...)
}

func (f *surveyFixture) deliverGroup(coordinator wire.Peer, hosts []wire.Peer, claims wire.RecoveryAnswer, sharedLists ...wire.ListReference) {
	f.surveyor.HandleMessage(coordinator, f.buildResult(hosts, claims, sharedLists...))
	f.scheduler.RunFor(time.Second)
}

func (f *surveyFixture) buildResult(hosts []wire.Peer, claims wire.RecoveryAnswer, sharedLists ...wire.ListReference) *wire.SurveyResult {
	chain := f.guard.Chain
	group := wire.SurveyGroup{Claims: claims, Hosts: protocol.NewBitmap(len(chain.GetGenesisEpoch().Hosts))}
	var checkers []uint32
	for _, peer := range hosts {
		group.Hosts.Set(uint32(positions.GetHostIndex(chain, peer)))
		checkers = chain.GetGenesisEpoch().AppendCheckers(checkers, positions.GetHostIndex(chain, peer))
	}
	message := chain.BuildSurveyMessage(protocol.HashSurveyNonce(0, f.nonce), survey.HashClaims(&claims, sharedLists))
	group.Signature = f.testChain.SignQuorum(message, checkers).Signature
	return &wire.SurveyResult{Nonce: f.nonce, NonceCount: 1, SharedLists: sharedLists, Groups: []wire.SurveyGroup{group}}
}

func TestHostCountsOnceAcrossDirectAnswersAndReplayedResults(t *testing.T) {
	f := newSurveyFixture(t)
	f.receiveAnswers(f.hosts[:2])
	for range 3 {
		f.receiveGroup(f.hosts[:5], wire.RecoveryAnswer{IsRecovering: true})
	}
	if !f.guard.IsRecovering() {
		t.Fatal("the record is trusted with 60% of the stake")
	}
	if f.receiveGroup(f.hosts[5:6], wire.RecoveryAnswer{}); f.guard.IsRecovering() {
		t.Fatal("the record is not trusted with 70% of the stake")
	}
}

func TestHostVerifiesOnlyTheResultsThatItRequested(t *testing.T) {
	f, claims := newSurveyFixture(t), wire.RecoveryAnswer{IsRecovering: true}
	f.surveyor.Tick()
	f.deliverGroup(f.hosts[0], f.hosts, claims)
	for range survey.MaxResultCount {
		f.deliverGroup(f.coordinator, f.hosts[:1], claims)
	}
	if f.deliverGroup(f.coordinator, f.hosts, claims); !f.guard.IsRecovering() {
		t.Fatal("a result without a request was accepted")
	}
	if f.receiveGroup(f.hosts, claims); f.guard.IsRecovering() {
		t.Fatal("the result of the second request was dropped")
	}
}

func TestAnswerWithAnUnknownListIsFetchedAndReplacesNoUsableAnswer(t *testing.T) {
	f, claims := newSurveyFixture(t), wire.RecoveryAnswer{IsRecovering: true}
	f.receiveGroup(f.hosts[:5], claims)
	f.receiveGroup(f.hosts[:6], claims, wire.ListReference{Slot: f.number})
	if !f.guard.IsRecovering() || len(f.listSources) != 2 || !slices.Contains(f.hosts[:6], f.listSources[0]) || f.listSources[1] != f.coordinator {
		t.Fatalf("IsRecovering is %t, and the list was requested from %v", f.guard.IsRecovering(), f.listSources)
	}
	if f.receiveGroup(f.hosts[5:6], claims); f.guard.IsRecovering() {
		t.Fatal("the record is not trusted with 70% of the stake")
	}
}

func TestHeaderInASurveyGroupRestrictsSigningAndIsAttributedToASigner(t *testing.T) {
	f, known, other := newSurveyFixture(t), protocol.Header{Height: 6}, protocol.Header{Height: 6, TimestampMS: 1}
	f.receiveGroup(f.hosts[:5], wire.RecoveryAnswer{})
	f.receiveGroup(f.hosts[5:6], wire.RecoveryAnswer{Headers: []protocol.SealedHeader{{Header: known}}})
	if !f.guard.MaySign(&known) || f.guard.MaySign(&other) || f.headerSender != f.hosts[5] {
		t.Fatalf("MaySign is %t for the header from peer %d and %t for another", f.guard.MaySign(&known), f.headerSender, f.guard.MaySign(&other))
	}
}

// An invalid signature shows whether a group is verified, because that bans the coordinator.
func TestHostVerifiesOnlyGroupsThatCanImproveAnAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		known, next wire.RecoveryAnswer
		hostCount   int
		isVerified  bool
	}{
		"complete answers": {hostCount: 3},
		"still recovering": {known: wire.RecoveryAnswer{IsRecovering: true}, next: wire.RecoveryAnswer{IsRecovering: true, SignedHeight: 1}, hostCount: 3},
		"lower rank":       {known: wire.RecoveryAnswer{IsRecovering: true}, next: wire.RecoveryAnswer{DecidedHeight: 9}, hostCount: 3},
		"recovered since":  {known: wire.RecoveryAnswer{IsRecovering: true}, hostCount: 3, isVerified: true},
		"one further host": {hostCount: 4, isVerified: true},
		"unproven so far":  {known: wire.RecoveryAnswer{DecidedHeight: 9}, hostCount: 3, isVerified: true},
	} {
		f := newSurveyFixture(t)
		f.receiveGroup(f.hosts[:3], test.known)
		f.surveyor.Tick()
		result := f.buildResult(f.hosts[:test.hostCount], test.next)
		result.Groups[0].Signature = protocol.Signature{}
		f.surveyor.HandleMessage(f.coordinator, result)
		if f.scheduler.RunFor(500 * time.Millisecond); f.guard.Verifications.IsBanned(f.coordinator) != test.isVerified {
			t.Errorf("%s: the coordinator's ban is %t, expected %t", name, !test.isVerified, test.isVerified)
		}
	}
}

func TestWaitingResultIsNotVerifiedOnceAnEarlierOneHasItsAnswers(t *testing.T) {
	f := newSurveyFixture(t)
	f.surveyor.Tick()
	valid, invalid := f.buildResult(f.hosts, wire.RecoveryAnswer{IsRecovering: true}), f.buildResult(f.hosts, wire.RecoveryAnswer{IsRecovering: true})
	invalid.Groups[0].Signature = protocol.Signature{}
	f.surveyor.HandleMessage(f.coordinator, valid)
	f.surveyor.HandleMessage(f.coordinator, invalid)
	if f.scheduler.RunFor(500 * time.Millisecond); f.guard.IsRecovering() || f.guard.Verifications.IsBanned(f.coordinator) {
		t.Fatalf("IsRecovering is %t, and the coordinator's ban is %t", f.guard.IsRecovering(), f.guard.Verifications.IsBanned(f.coordinator))
	}
}

func TestResultThatIsVerifiedAcrossAChangeOfThePoolDoesNotCount(t *testing.T) {
	for number, expected := range map[uint64]bool{5: false, 6: true} {
		f := attachSurveyor(newFixtureWithBoundary(t, 7))
		f.surveyor.Tick()
		result := f.buildResult(f.hosts, wire.RecoveryAnswer{IsRecovering: true})
		result.PoolNumber = f.guard.GetCurrentEpoch().PoolNumber
		f.surveyor.HandleMessage(f.coordinator, result)
		f.advanceToNumber(number)
		if f.scheduler.RunFor(time.Second); f.guard.IsRecovering() != expected {
			t.Errorf("IsRecovering is %t at number %d, expected %t", !expected, number, expected)
		}
	}
}

// The fixture's table never has a header, so answers that name one cannot show that the host may sign another.
func TestSurveyRequestClaimsAQuorumOnlyOfAnswersWithoutUnknownHeaders(t *testing.T) {
	f := newSurveyFixture(t)
	for _, step := range []struct {
		hosts     []wire.Peer
		headers   []protocol.SealedHeader
		hasQuorum bool
	}{{f.hosts[:5], nil, false}, {f.hosts[5:6], []protocol.SealedHeader{{Header: protocol.Header{Height: 6}}}, false}, {f.hosts[6:7], nil, true}} {
		f.receiveAnswers(step.hosts, step.headers...)
		f.scheduler.RunFor(time.Second)
		f.request = nil
		if f.surveyor.Tick(); f.request == nil || f.request.HasQuorum != step.hasQuorum {
			t.Fatalf("after the answers of %v the request is %+v, expected HasQuorum=%t", step.hosts, f.request, step.hasQuorum)
		}
	}
}
