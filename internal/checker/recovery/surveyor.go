package recovery

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// producerOnlyRequestCount is the count of requests, one each survey.RoundInterval, before pinned hosts get them too.
	producerOnlyRequestCount = 3
	// roundsPerSecond limits the new rounds that a host serves for one coordinator, at twice an honest one's rate.
	roundsPerSecond = 2 * int(time.Second/survey.RoundInterval)
	// minCertificateAge keeps a certificate out of the answers while it is probably on its way to the coordinator.
	minCertificateAge = time.Second
)

// SurveyorOptions are a Surveyor's dependencies besides its Guard's.
type SurveyorOptions struct {
	Lists       survey.Lists
	NewBudget   budget.Factory
	WorkerCount int
	// OnAnswers runs after the guard has received the answers of a result.
	OnAnswers func()
}

// Surveyor is a host's part in surveys: it requests them for its guard and answers them. On a pinned host it also
// holds a coordinator. Its methods run on the loop.
type Surveyor struct {
	guard       *Guard
	coordinator *survey.Coordinator
	onAnswers   func()
	// Queries up to a coordinator's element of highestRoundIDs use oldQueries, so that replays cannot exhaust newQueries.
	highestRoundIDs                 map[wire.Peer]uint64
	newQueries, oldQueries, results *budget.Budget

	nextRequestTime time.Duration
	requestCount    int
}

// NewSurveyor returns the surveyor of guard. Without leaves it sends and accepts nothing.
func NewSurveyor(guard *Guard, options SurveyorOptions) *Surveyor {
	newBudget := func(rate int) *budget.Budget { return options.NewBudget(float64(rate), 2*rate) }
	s := &Surveyor{
		guard: guard, highestRoundIDs: map[wire.Peer]uint64{},
		newQueries: newBudget(roundsPerSecond), oldQueries: newBudget(roundsPerSecond / 2), results: newBudget(roundsPerSecond * survey.MaxResultCount),
		onAnswers: options.OnAnswers, nextRequestTime: guard.Loop.Elapsed() + survey.RoundInterval,
	}
	s.coordinator = survey.NewCoordinator(survey.Options{
		Environment: guard.Environment, Finality: guard.Finality, Lists: options.Lists, Send: s.sendMessage, WorkerCount: options.WorkerCount,
	})
	return s
}

// sendMessage also delivers to this host, because a pinned host takes part in its own rounds.
func (s *Surveyor) sendMessage(message wire.Message, peers ...wire.Peer) {
	g := s.guard
	if g.Network.Send(message, peers...); slices.Contains(peers, g.Self) {
		g.Loop.Post(func() { s.HandleMessage(g.Self, message) })
	}
}

// Tick requests a survey when one is due. The first is due as soon as a producer is connected.
func (s *Surveyor) Tick() {
	g := s.guard
	if g.Overlay == nil || !g.needsSurvey() {
		return
	}
	if g.Loop.Elapsed() < s.nextRequestTime && (s.requestCount > 0 || !slices.ContainsFunc(g.Producers, g.Network.IsConnected)) {
		return
	}
	s.requestSurvey(g.Producers, s.requestCount)
	if s.requestCount >= producerOnlyRequestCount {
		s.requestSurvey(g.Overlay.ListPinnedHosts(), s.requestCount-producerOnlyRequestCount)
	}
	s.nextRequestTime = g.Loop.Elapsed() + survey.RoundInterval
	s.requestCount++
}

// requestSurvey sends the nonce to one of coordinators. Successive attempts rotate through the reachable ones,
// the connected ones first, and from an offset that differs between hosts.
func (s *Surveyor) requestSurvey(coordinators []wire.Peer, attempt int) {
	g := s.guard
	var connected, routed []wire.Peer
	for index := range coordinators {
		if peer := coordinators[(index+int(g.Self))%len(coordinators)]; peer == g.Self || g.Network.IsConnected(peer) {
			connected = append(connected, peer)
		} else if g.IsReachable(peer) {
			routed = append(routed, peer)
		}
	}
	if candidates := slices.Concat(connected, routed); len(candidates) > 0 {
		s.sendMessage(&wire.SurveyRequest{Nonce: g.nonce, DecidedHeight: g.Finality.GetDecidedHeight()}, candidates[attempt%len(candidates)])
	}
}

// HandleMessage reports whether message belongs to a survey, and if so takes it.
func (s *Surveyor) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.SurveyQuery:
		if survey.IsCoordinator(s.guard.Environment, sender) && s.allowQuery(sender, message.RoundID) {
			s.answerQuery(sender, message)
		}
	case *wire.SurveyResult:
		// A result for an earlier start may be from an honest coordinator, which a failed verification would ban.
		if survey.IsCoordinator(s.guard.Environment, sender) && s.guard.phase != phaseRecovered && message.Nonce == s.guard.nonce && s.results.Allow(sender) {
			s.handleResult(sender, message)
		}
	default:
		return s.coordinator.HandleMessage(sender, message)
	}
	return true
}

func (s *Surveyor) allowQuery(coordinator wire.Peer, roundID uint64) bool {
	if roundID <= s.highestRoundIDs[coordinator] {
		return s.oldQueries.Allow(coordinator)
	}
	s.highestRoundIDs[coordinator] = roundID
	return s.newQueries.Allow(coordinator)
}

func (s *Surveyor) answerQuery(coordinator wire.Peer, query *wire.SurveyQuery) {
	g := s.guard
	signed := &wire.SurveyAnswer{RoundID: query.RoundID, Answer: *g.buildClaims()}
	if g.GetTimeSinceHead() >= minCertificateAge {
		signed.Answer.Final, signed.Answer.Void = survey.GetCertificatesAbove(g.Finality, query.DecidedHeight)
	}
	survey.NormalizeAnswer(&signed.Answer, query.SharedLists)
	g.Signer.SignSurvey(query.Root, survey.HashClaims(&signed.Answer, query.SharedLists), func(signature protocol.Signature, hint []byte) {
		signed.Signature, signed.Hint = signature, hint
		s.sendMessage(signed, coordinator)
	})
}

func (s *Surveyor) handleResult(coordinator wire.Peer, result *wire.SurveyResult) {
	g := s.guard
	survey.HandleCertificates(g.Finality, coordinator, result.Final, result.Void)
	g.Verify(coordinator, verification.Key{}, func() error { return survey.VerifyResult(g.Chain, g.Self.HostIndex(g.Chain), g.nonce, result) }, func() {
		for _, group := range result.Groups {
			var signers []wire.Peer
			for _, host := range group.Hosts.Indexes() {
				signers = append(signers, g.Hosts[host])
			}
			g.handleGroup(coordinator, signers, survey.ExpandClaims(&group.Claims, result.SharedLists))
		}
		s.onAnswers()
	})
}
