package recovery

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// requestsPerTier is the count of seconds with a request after which the next tier of coordinators gets them too.
	requestsPerTier = 2
	// producerConnectTimeout is the longest that the first request waits for a connection to a producer.
	producerConnectTimeout = time.Second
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

// Surveyor is a host's part in surveys: it requests them for its guard and answers them. On a mesh host it also
// holds a coordinator. Its methods run on the loop.
type Surveyor struct {
	guard       *Guard
	schedule    *survey.Schedule
	coordinator *survey.Coordinator
	queries     *queryLimiter
	onAnswers   func()
	// resultCredits holds the count of results that this host will still verify for each coordinator. Only its requests add to it.
	resultCredits map[wire.Peer]int
	// waitingResults is in order of arrival. isVerifying is set while an earlier result is being verified.
	waitingResults []waitingResult
	isVerifying    bool

	connectDeadline       time.Duration
	lastRequestUnixSecond uint64
	// requestCount is the count of seconds with a request.
	requestCount int
}

// NewSurveyor returns the surveyor of guard. Without leaves it sends and accepts nothing.
func NewSurveyor(guard *Guard, options SurveyorOptions) *Surveyor {
	schedule := survey.NewSchedule(guard.Environment)
	s := &Surveyor{
		guard: guard, schedule: schedule, queries: newQueryLimiter(schedule, options.NewBudget), onAnswers: options.OnAnswers,
		resultCredits: map[wire.Peer]int{}, connectDeadline: guard.Loop.Elapsed() + producerConnectTimeout,
	}
	s.coordinator = survey.NewCoordinator(survey.Options{
		Environment: guard.Environment, Finality: guard.Finality, Lists: options.Lists, WorkerCount: options.WorkerCount,
	})
	guard.AddHandler(s.HandleMessage) // A mesh host takes part in its own rounds.
	return s
}

// Tick requests a survey as soon as the guard needs one, and then once in each second of Schedule.IsRetrySecond.
func (s *Surveyor) Tick() {
	g := s.guard
	unixSecond := survey.GetUnixSecond(g.Loop.Now())
	if !g.Overlay.HasLeaves() || unixSecond == s.lastRequestUnixSecond || s.requestCount > 0 && !s.schedule.IsRetrySecond(unixSecond) || !g.needsSurvey() {
		return
	}
	if g.Loop.Elapsed() < s.connectDeadline && !slices.ContainsFunc(g.Producers, g.Network.IsConnected) {
		return
	}
	request := g.buildSurveyRequest()
	for tier := range min(1+s.requestCount/requestsPerTier, survey.TierCount) {
		// A request that misses its second waits for that coordinator's next one. Later tiers can be larger, so they get it earlier.
		if coordinators := s.schedule.ListCoordinators(unixSecond + 1 + uint64(tier)); tier < len(coordinators) {
			s.resultCredits[coordinators[tier]] += survey.MaxResultCount
			g.SendOrDeliver(request, coordinators[tier])
		}
	}
	s.lastRequestUnixSecond = unixSecond
	s.requestCount++
}

// HandleMessage reports whether message belongs to a survey, and if so takes it.
func (s *Surveyor) HandleMessage(sender wire.Peer, message wire.Message) bool {
	g := s.guard
	switch message := message.(type) {
	case *wire.SurveyQuery:
		if s.schedule != nil && !g.Overlay.IsLeaf(sender) && s.queries.allowQuery(sender, message.UnixSecond, survey.GetUnixSecond(g.Loop.Now())) {
			s.answerQuery(sender, message)
		}
	case *wire.SurveyResult:
		// A result for an earlier start may be from an honest coordinator, which a failed verification would ban.
		if g.phase != phaseRecovered && message.Nonce == g.nonce && s.resultCredits[sender] > 0 {
			s.resultCredits[sender]--
			s.handleResult(sender, message)
		}
	default:
		return s.coordinator.HandleMessage(sender, message)
	}
	return true
}

func (s *Surveyor) answerQuery(coordinator wire.Peer, query *wire.SurveyQuery) {
	g := s.guard
	epoch := g.GetCurrentEpoch()
	if query.PoolNumber != epoch.PoolNumber {
		return
	}
	signed := &wire.SurveyAnswer{RoundID: query.RoundID, Answer: *g.buildClaims()}
	signed.Answer.HasLimits = g.Signer.HasLimits()
	if g.GetTimeSinceHead() >= minCertificateAge {
		signed.Answer.Final, signed.Answer.Void = survey.GetCertificatesAbove(g.Finality, query.DecidedHeight)
	}
	survey.NormalizeAnswer(&signed.Answer, query.SharedLists)
	claimsHash, route := survey.HashClaims(&signed.Answer, query.SharedLists), query.Route
	if signed.Answer.Final != nil || signed.Answer.Void != nil { // Certificates are not signed, so a sum cannot carry them.
		route = wire.DirectRoute
	}
	g.Signer.SignSurvey(epoch.Epoch, query.Root, claimsHash, func(signature protocol.Signature, hint []byte) {
		signed.Signature, signed.Hint = signature, hint
		g.SendSignature(&pool.SignedAnswer{
			Epoch: epoch, Direct: signed, Subject: query.Root, Message: g.Chain.BuildSurveyMessage(query.Root, claimsHash),
			Details: wire.Encode(survey.ExtractClaims(&signed.Answer)), Signature: signature,
		}, coordinator, route)
	})
}
