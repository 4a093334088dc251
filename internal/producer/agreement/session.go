// Package agreement takes one instance from its start to its sealed header. It runs the ordering machine with
// signatures, timers and the write-ahead log, and connects it to the instance's candidates and sealer.
package agreement

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/admission"
	"github.com/sitarapay/bucketchain/internal/producer/instance"
	"github.com/sitarapay/bucketchain/internal/producer/lists"
	"github.com/sitarapay/bucketchain/internal/producer/liveness"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/producer/sealing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// resendInterval is the time between resends of an overdue instance's messages.
	resendInterval = 250 * time.Millisecond
	// signaturesPerProducer, times the producer count, bounds one peer's ordering signatures that are verified per tick.
	signaturesPerProducer = 16
)

// Options holds what the Session of every instance shares.
type Options struct {
	NodeKey   protocol.PrivateKey
	Log       *Log
	Liveness  *liveness.Table
	Admission *admission.Controller
	Lists     *lists.Store
	Proposals *proposal.Services
	Sealing   *sealing.Options
	// ProposeTimeout is the wait for a small block after it is due.
	ProposeTimeout time.Duration
	// OnValid runs for each block that is executed and durable, and OnSeal for a seal that this producer combined.
	OnValid func(*proposal.Valid)
	OnSeal  func(*protocol.SealedHeader)
	// OnLead runs while this producer leads a round, with the certificate that its header will name.
	OnLead func(*protocol.Certificate)
}

// Session orders and seals one instance. Its methods run on the loop, while the instance is open.
type Session struct {
	*instance.Instance
	Blocks *proposal.Candidates
	// DueUptime is when the instance's block is due.
	DueUptime time.Duration

	options *Options
	machine *ordering.Machine
	sealer  *sealing.Sealer
	// dueTime is a value of Loop.Elapsed.
	dueTime time.Duration
	// buildRound is the round whose Build action waits for the due time or for lists, or ordering.NoRound.
	buildRound int32
	decision   *ordering.Decide
	// isSharing is set once this producer has started to sign its seal share.
	isSharing bool
	// seal is the combined seal of sealedHash, or nil. isSealed is set by SetSealed.
	seal       *protocol.Signature
	sealedHash protocol.Hash
	isSealed   bool

	// signatureCounts holds the count of each producer's signatures that were verified since the last tick.
	signatureCounts []int
	nextResend      time.Duration
}

// NewSession returns the session of an instance. Start must follow.
func NewSession(instance *instance.Instance, options *Options) *Session {
	s := &Session{Instance: instance, options: options, buildRound: ordering.NoRound, signatureCounts: make([]int, len(instance.Chain.Producers))}
	s.Blocks = proposal.New(instance, options.Proposals, proposal.Events{
		OnHeader:   s.completeSeal,
		OnValid:    options.OnValid,
		OnValidity: func(hash protocol.Hash, isValid bool) { s.executeActions(s.machine.SetValidity(hash, isValid)) },
	})
	s.sealer = sealing.New(instance, options.Sealing, func(hash protocol.Hash, seal protocol.Signature) {
		s.seal, s.sealedHash = &seal, hash
		s.Blocks.RequireDecided(hash)
		s.completeSeal()
	})
	return s
}

// Start resumes from the log, with the block due after dueDelay. Without isVoting, the session follows the others and
// signs nothing until Activate.
func (s *Session) Start(dueDelay time.Duration, isVoting bool) {
	s.DueUptime, s.dueTime, s.nextResend = s.Uptime+dueDelay, s.Loop.Elapsed()+dueDelay, s.Uptime+dueDelay+resendInterval
	s.Loop.After(dueDelay, s.BuildIfReady)
	var restored []ordering.Message
	if log := s.options.Log; log.lastHeight == s.Height {
		restored = decodeOrderingMessages(log.restored)
	}
	var actions []ordering.Action
	s.machine, actions = ordering.Start(ordering.Config{Height: s.Height, ProducerCount: len(s.Chain.Producers), Self: int(s.Self), Passive: !isVoting}, restored)
	s.executeActions(actions)
	s.Blocks.LoadStored()
}

// Activate starts to vote in the middle of the instance.
func (s *Session) Activate() {
	s.executeActions(s.machine.Activate())
	s.releaseSealShare()
}

// GetRound returns the current round.
func (s *Session) GetRound() int32 { return s.machine.Round() }

// GetLeader returns the leader of the current round.
func (s *Session) GetLeader() wire.Peer { return wire.Peer(s.machine.Leader()) }

// SetSealed takes the instance's first verified seal, from any source.
func (s *Session) SetSealed(sealed *protocol.SealedHeader) {
	s.isSealed = true
	s.MarkStage(api.StageSeal)
	s.sealer.Stop()
	s.Blocks.RequireSealed(sealed)
}

// IsSealed reports whether SetSealed was called.
func (s *Session) IsSealed() bool { return s.isSealed }

// HandleMessage takes another producer's message for this instance.
func (s *Session) HandleMessage(sender wire.Peer, message wire.Message) {
	switch message := message.(type) {
	case *wire.Ordering:
		s.handleOrdering(sender, message)
	case *wire.SealShare:
		s.sealer.HandleShare(sender, message)
	case *wire.ProposalBody:
		s.Blocks.HandleBody(sender, message, s.GetRound())
	default:
		s.Blocks.HandleMessage(sender, message)
	}
}

// Tick repeats what is overdue.
func (s *Session) Tick() {
	clear(s.signatureCounts)
	s.SuspectLeader()
	if !s.isSealed && s.IsTimerDue(&s.nextResend, resendInterval) {
		s.Resend(s.Producers...)
		s.options.Lists.RequestMissing(s.Parent.ListSet)
	}
	s.Blocks.Tick()
}

// Resend repeats the durable messages that producers may lack.
func (s *Session) Resend(producers ...wire.Peer) {
	if messages := s.machine.GetResends(); len(messages) > 0 {
		s.Network.Send(&wire.Ordering{Height: s.Height, Messages: encodeOrderingMessages(messages...)}, producers...)
	}
	s.sealer.Resend(producers...)
}

// handleOrdering passes the authentic messages to the machine.
func (s *Session) handleOrdering(sender wire.Peer, received *wire.Ordering) {
	messages := decodeOrderingMessages(received.Messages)
	// A conflicting vote becomes useful only after the other votes for its value, hence the second pass.
	for range min(2, len(messages)) {
		var verified, deferred []ordering.Message
		for _, message := range messages {
			if !s.machine.IsUseful(message) {
				deferred = append(deferred, message)
			} else if s.signatureCounts[sender]++; s.signatureCounts[sender] > signaturesPerProducer*len(s.Chain.Producers) {
				break
			} else if isAuthentic(s.Chain, s.ID, &encodeOrderingMessages(message)[0]) {
				verified = append(verified, message)
			} else {
				s.ReportInvalidMessage(sender, fmt.Errorf("%w: ordering signature of producer %d", protocol.ErrInvalid, message.Signer))
			}
		}
		if len(verified) == 0 {
			return
		}
		s.executeActions(s.machine.Receive(verified...))
		s.Blocks.RecordProposals(verified)
		messages = deferred
	}
}

// executeActions carries out the machine's actions. The instance stays open meanwhile.
func (s *Session) executeActions(actions []ordering.Action) {
	for _, action := range actions {
		switch action := action.(type) {
		case ordering.Send:
			s.signAndSend(action)
		case ordering.Build:
			s.buildRound = action.Round
			s.options.Lists.RequestMissing(s.Parent.ListSet)
			s.Loop.Post(s.BuildIfReady)
		case ordering.Validate:
			s.Blocks.Validate(action)
		case ordering.StartTimeout:
			s.startTimeout(action)
		case ordering.Decide:
			s.decision = &action
			s.Logger.Debug("header is decided", "height", s.Height, "round", action.Round)
			s.MarkStage(api.StageOrdering)
			s.Blocks.RequireDecided(action.Value)
			s.releaseSealShare()
		}
	}
}

// signAndSend keeps the order that ordering.Send demands: disk, network, own machine.
func (s *Session) signAndSend(send ordering.Send) {
	outgoing := &wire.Ordering{Height: s.Height, Messages: encodeOrderingMessages(append(slices.Clone(send.Justification), send.Message)...)}
	own := outgoing.Messages[len(outgoing.Messages)-1:]
	own[0].Signature = s.options.NodeKey.Sign(BuildOrderingMessage(s.Chain, s.ID, &own[0]))
	s.options.Log.append(outgoing, s.Loop.Guard(func() {
		s.Network.Send(outgoing, s.Producers...)
		s.executeActions(s.machine.Receive(decodeOrderingMessages(own)...))
	}))
}

// BuildIfReady answers the pending Build action once the block is due and the parent's lists are known.
func (s *Session) BuildIfReady() {
	round := s.buildRound
	if round != s.GetRound() || s.decision != nil || s.isSealed {
		return
	}
	s.options.OnLead(s.Parent)
	lists, missing := s.options.Lists.FindLists(s.Parent.ListSet)
	if s.Loop.Elapsed() < s.dueTime || len(missing) > 0 {
		return
	}
	s.buildRound = ordering.NoRound
	s.Blocks.Build(lists, s.options.Admission.GetBlockLimit(), func() bool { return round == s.GetRound() }, func(hash protocol.Hash) {
		s.executeActions(s.machine.ProposeValue(round, hash))
	})
}

// releaseSealShare sends this producer's share once the decision is durable. A restart then decides the same header,
// so no producer signs two shares at a height. A share from before the decision could be combined across rounds.
func (s *Session) releaseSealShare() {
	if s.decision != nil && !s.machine.IsPassive() && !s.isSharing {
		s.isSharing = true
		commit := &wire.Ordering{Height: s.Height, Messages: encodeOrderingMessages(s.decision.Commit...)}
		s.options.Log.append(commit, s.Loop.Guard(s.sealer.PrepareShare(s.decision.Value)))
	}
}

// completeSeal joins the combined seal with its header, whichever arrives last.
func (s *Session) completeSeal() {
	if header := s.Blocks.GetHeader(s.sealedHash); s.seal != nil && header != nil {
		s.options.OnSeal(&protocol.SealedHeader{Header: *header, Seal: *s.seal})
	}
}
