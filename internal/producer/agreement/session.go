// Package agreement takes one instance from its start to its sealed header. It runs the ordering machine with
// signatures, timers and the write-ahead log, and connects it to the instance's candidates and sealer.
package agreement

import (
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/monitoring/participation"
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
	Recorder  *participation.Recorder
	Admission *admission.Controller
	Lists     *lists.Store
	Proposals *proposal.Services
	Sealing   *sealing.Options
	// GetCertificate returns this producer's certificate of a recent number, or nil.
	GetCertificate func(number uint64) *protocol.Certificate
	// ProposeTimeout is the longest wait for a small block after it is due.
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
	// dueTime and waitStartTime are values of Loop.Elapsed. The current round's proposal is awaited since the latter.
	dueTime, waitStartTime time.Duration
	lateProposalCount      int
	// timedOutLeaders has a bit for each producer whose proposal was awaited in vain.
	timedOutLeaders uint64
	// nominations holds each producer's latest wire.Ordering.NextLeader.
	nominations []uint8
	// buildRound is the round whose Build action waits for the due time or for lists, or ordering.NoRound.
	buildRound int32
	// isAwaitingClocks reports that the last attempt to build lacked a timestamp.
	isAwaitingClocks bool
	decision         *ordering.Decide
	outbox           outbox
	// seal is the combined seal of sealedHash, or nil. isSealed is set by SetSealed.
	seal       *protocol.Signature
	sealedHash protocol.Hash
	isSealed   bool

	// signatureCounts holds the count of each producer's signatures that were verified since the last tick.
	signatureCounts map[wire.Peer]int
	nextResend      time.Duration
}

// NewSession resumes an instance from the log, with the block due after dueDelay. The session follows the others and
// signs nothing until Activate. No callback of options runs within the call.
func NewSession(instance *instance.Instance, options *Options, dueDelay time.Duration) *Session {
	s := &Session{Instance: instance, options: options, buildRound: ordering.NoRound, signatureCounts: map[wire.Peer]int{}}
	s.Schedule, s.nominations = options.Liveness.GetSchedule(s.Epoch, s.Height), make([]uint8, len(s.Epoch.Producers))
	s.Blocks = proposal.New(instance, options.Proposals, proposal.Events{
		OnHeader:   s.completeSeal,
		OnValid:    options.OnValid,
		OnValidity: s.handleValidity,
	})
	s.sealer = sealing.New(instance, options.Sealing, func(hash protocol.Hash, seal protocol.Signature) {
		s.seal, s.sealedHash = &seal, hash
		s.Blocks.RequireDecided(hash)
		s.completeSeal()
	})
	s.DueUptime, s.dueTime, s.nextResend = s.Uptime+dueDelay, s.Loop.Elapsed()+dueDelay, s.Uptime+dueDelay+resendInterval
	s.Loop.After(dueDelay, func() {
		s.reserveIfDue()
		s.BuildIfReady()
	})
	config := ordering.Config{Schedule: s.Schedule, ProducerCount: len(s.Epoch.Producers), Self: max(s.GetOwnIndex(), 0), Passive: true}
	if !s.IsOpen() { // Its epoch is unknown, so the signers in the log are too.
		s.machine, _ = ordering.Start(config, nil)
		return s
	}
	machine, actions := ordering.Start(config, dropSupersededReservation(options.Log.listMessages(s.ID), config.Self))
	s.machine = machine
	s.executeActions(actions)
	s.Blocks.LoadStored()
	return s
}

// Close ends the instance.
func (s *Session) Close() {
	s.Loop.Close()
	s.Blocks.Release()
}

func (s *Session) newOrdering(messages ...ordering.Message) *wire.Ordering {
	return &wire.Ordering{Height: s.Height, ParentHash: s.ID.ParentHash, Messages: encodeOrderingMessages(messages...), NextLeader: s.getLeadersNomination()}
}

// CanVote reports whether this node is a producer of the instance's epoch, and has its seal share. Otherwise it must not call Activate.
func (s *Session) CanVote() bool { return s.options.Sealing.Keys.FindShare(s.Epoch) != nil }

// IsVoting reports whether Activate was called.
func (s *Session) IsVoting() bool { return !s.machine.IsPassive() }

// Activate starts to vote.
func (s *Session) Activate() {
	s.executeActions(s.machine.Activate())
	s.reserveIfDue()
	s.releaseSealShare()
}

// GetRound returns the current round.
func (s *Session) GetRound() int32 { return s.machine.Round() }

// GetLeader returns the leader of the current round.
func (s *Session) GetLeader() wire.Peer { return s.Epoch.ProducerPeers[s.machine.Leader()] }

// SetSealed takes the instance's first verified seal, from any source.
func (s *Session) SetSealed(sealed *protocol.SealedHeader) {
	s.isSealed = true
	s.MarkStage(api.StageSeal)
	s.sealer.Stop()
	s.Blocks.RequireSealed(sealed)
	lastRound := s.GetRound()
	if s.decision != nil {
		lastRound = s.decision.Round
	}
	if lastRound == 0 {
		s.options.Liveness.ObserveSeal(s.Epoch.ProducerPeers[s.GetLeaderIndex(0)], max(s.Loop.Elapsed()-s.dueTime, 0))
	}
	for _, index := range liveness.ListSkippedProducers(s.Epoch, s.Height, s.Schedule) {
		s.options.Recorder.RecordTurn(s.Epoch.ProducerPeers[index], true)
	}
	for round := range lastRound + 1 {
		s.options.Recorder.RecordTurn(s.Epoch.ProducerPeers[s.GetLeaderIndex(round)], round < lastRound)
	}
}

// IsSealed reports whether SetSealed was called.
func (s *Session) IsSealed() bool { return s.isSealed }

// HasReleasedShare reports whether the instance is open, and a seal may contain this producer's share.
func (s *Session) HasReleasedShare() bool { return s.IsOpen() && s.sealer.HasReleasedShare() }

// HandleMessage takes another producer's message for this instance.
func (s *Session) HandleMessage(sender wire.Peer, message wire.Message) {
	if !s.IsAmongProducers(sender) {
		return
	}
	switch message := message.(type) {
	case *wire.Ordering:
		s.setNomination(sender, message.NextLeader)
		s.handleOrdering(sender, message)
	case *wire.SealShare:
		s.sealer.HandleShare(sender, message)
	case *wire.ProposalSelection:
		s.Blocks.HandleSelection(sender, message, s.GetRound())
	case *wire.ProposalBody:
		s.Blocks.HandleBody(sender, message, s.GetRound())
	}
}

// Tick repeats what is overdue.
func (s *Session) Tick() {
	clear(s.signatureCounts)
	s.SuspectLeader()
	if !s.isSealed && s.IsTimerDue(&s.nextResend, resendInterval) {
		s.Resend(s.Producers...)
		s.requestInputs()
	}
	if s.isAwaitingClocks {
		s.BuildIfReady()
	}
	s.Blocks.Tick()
}

// Resend repeats the durable messages that producers may lack.
func (s *Session) Resend(producers ...wire.Peer) {
	if messages := s.machine.GetResends(); len(messages) > 0 && s.outbox.isOpen {
		s.Network.Send(s.newOrdering(messages...), producers...)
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
			} else if s.signatureCounts[sender]++; s.signatureCounts[sender] > signaturesPerProducer*len(s.Epoch.Producers) {
				break
			} else if isAuthentic(s.Chain, s.Epoch.Epoch, s.ID, &encodeOrderingMessages(message)[0]) {
				verified = append(verified, message)
			} else {
				s.ReportInvalidMessage(sender, fmt.Errorf("%w: ordering signature of producer %d", protocol.ErrInvalid, message.Signer))
			}
		}
		if len(verified) == 0 {
			return
		}
		s.executeActions(s.machine.Receive(verified...))
		s.Blocks.Accuser.RecordProposals(verified)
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
			s.requestInputs()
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

// completeSeal joins the combined seal with its header, whichever arrives last.
func (s *Session) completeSeal() {
	if header := s.Blocks.GetHeader(s.sealedHash); s.seal != nil && header != nil {
		s.options.OnSeal(&protocol.SealedHeader{Header: *header, Seal: *s.seal})
	}
}
