// Package proposal builds, fetches, executes and stores the proposed blocks of one instance. It publishes a fraud
// proof against a proposer whose block is invalid.
package proposal

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/instance"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxCandidates bounds the executed blocks in memory. An evicted block is loaded from disk if it is needed again.
	maxCandidates = 4
	// fetchInterval is the wait for a body before it is requested. It grows with each request, up to maxFetchInterval.
	fetchInterval    = 150 * time.Millisecond
	maxFetchInterval = time.Second
	// maxPostponedCount is how many further waits a body gets while its bytes arrive.
	maxPostponedCount = 8
	// rebuildAfterFetches is the count of unanswered requests after which a sealed block is also rebuilt from hosts.
	rebuildAfterFetches = 2
	// TimePerTransfer extends timeouts for the time to build, fetch and execute a large block.
	TimePerTransfer = 10 * time.Microsecond
	// localSource is the source of a body that came from the disk or from hosts.
	localSource wire.Peer = -1
)

type phase uint8

const (
	// phaseFetching waits for a body, or for the transfers that its short IDs did not resolve.
	phaseFetching phase = iota
	// phaseExecuting has jobs outstanding that end in another phase.
	phaseExecuting
	phaseValid
	phaseInvalid
)

// candidate is a block of the open height that this producer is fetching, checking or holding.
type candidate struct {
	hash  protocol.Hash
	phase phase
	// header is nil until a body or a seal arrives. Valid.Block is set for phaseValid, and earlier for an own block.
	header *protocol.Header
	Valid

	// isRequested reports that the ordering machine waits for the validity.
	isRequested bool
	// hasQuorum reports a prevote quorum, a decision or a seal. One holder's bad body then says nothing of the block.
	hasQuorum bool
	// holders are asked in turn. expected holds the producers whose next body is accepted.
	holders, expected []wire.Peer
	fetchCount        int
	nextFetch         time.Duration
	// arrivedSize and postponedCount belong to isBodyArriving.
	arrivedSize    uint64
	postponedCount int
	// validation is that of the latest body.
	validation *validation
	accusation *accusation
}

// Valid is a block that is executed and durable.
type Valid struct {
	*ledger.Block
	Parent *protocol.Header
	IsOwn  bool
	// StartTime estimates when the leader started to build the block. It is zero if the leader's body was missed.
	StartTime time.Time
}

// Candidates holds the blocks of one instance. Its methods run on the loop.
type Candidates struct {
	*instance.Instance
	*Services
	Accuser    Accuser
	events     Events
	candidates []*candidate
	// offers holds each producer's latest body that no candidate asked for.
	offers map[wire.Peer]*wire.ProposalBody
	// nextEagerRound is the lowest round whose leader's body may be executed before its signed proposal arrives.
	nextEagerRound int32
	// selections holds each other producer's latest selection. nextSelectionRound is to them what nextEagerRound is to bodies.
	selections         map[wire.Peer]*selection
	ownSelection       *selection
	nextSelectionRound int32
	hasDecision        bool
	// sealed is the header that was passed to RequireSealed, or nil.
	sealed *protocol.SealedHeader
}

// New returns the candidates of an instance.
func New(instance *instance.Instance, services *Services, events Events) *Candidates {
	s := &Candidates{
		Instance: instance, Services: services, events: events,
		offers: map[wire.Peer]*wire.ProposalBody{}, selections: map[wire.Peer]*selection{},
	}
	s.Accuser = Accuser{candidates: s, proposals: make([]ordering.Message, len(instance.Epoch.Producers))}
	return s
}

// LoadStored starts to execute the bodies that were stored before a restart.
func (s *Candidates) LoadStored() {
	for _, hash := range s.Ledger.Store.ListBodies(s.Height) {
		if len(s.candidates) < maxCandidates {
			s.requireCandidate(hash)
		}
	}
}

// GetHeader returns the header with hash, or nil if no body or seal has supplied it.
func (s *Candidates) GetHeader(hash protocol.Hash) *protocol.Header {
	if c := s.findCandidate(hash); c != nil {
		return c.header
	}
	return nil
}

// GetValid returns the block with hash, or nil if it is not executed and durable.
func (s *Candidates) GetValid(hash protocol.Hash) *Valid {
	if c := s.findCandidate(hash); c != nil && c.phase == phaseValid {
		return &c.Valid
	}
	return nil
}

// GetValidatedSealed returns the sealed block if it has passed every check, and otherwise nil. A block that was rebuilt
// from hosts lacks the certificate that it names, so it has not.
func (s *Candidates) GetValidatedSealed() *Valid {
	if s.sealed != nil {
		if block := s.GetValid(s.sealed.Header.Hash()); block != nil && block.Body.Named != nil {
			return block
		}
	}
	return nil
}

// GetSealedHeader returns the instance's sealed header, or nil.
func (s *Candidates) GetSealedHeader() *protocol.SealedHeader { return s.sealed }

// getView returns the state after the parent. It is safe for concurrent use.
func (s *Candidates) getView() state.View { return s.Ledger.GetState().NewView(s.ParentChanges) }

// HasBody reports whether the block with hash is valid or being executed.
func (s *Candidates) HasBody(hash protocol.Hash) bool {
	c := s.findCandidate(hash)
	return c != nil && (c.phase == phaseExecuting || c.phase == phaseValid)
}

// IsExecuting reports whether any block is being executed or stored.
func (s *Candidates) IsExecuting() bool {
	return slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.phase == phaseExecuting })
}

// Release frees the blocks of an instance that has ended, which its timers would keep reachable.
func (s *Candidates) Release() {
	s.candidates, s.ownSelection = nil, nil
	clear(s.offers)
	clear(s.selections)
}

func (s *Candidates) isSealed(c *candidate) bool {
	return s.sealed != nil && s.sealed.Header.Hash() == c.hash
}

func (s *Candidates) findCandidate(hash protocol.Hash) *candidate {
	for _, c := range s.candidates {
		if c.hash == hash {
			return c
		}
	}
	return nil
}

// addCandidate evicts the oldest candidate that nothing waits for, if there are too many.
func (s *Candidates) addCandidate(hash protocol.Hash) *candidate {
	isEvictable := func(c *candidate) bool {
		isNeeded := c.hasQuorum && (c.phase != phaseValid || s.hasDecision)
		return !isNeeded && c.phase != phaseExecuting
	}
	if index := slices.IndexFunc(s.candidates, isEvictable); index >= 0 && len(s.candidates) >= maxCandidates {
		s.candidates = slices.Delete(s.candidates, index, index+1)
	}
	c := &candidate{hash: hash, nextFetch: s.Uptime + fetchInterval}
	s.candidates = append(s.candidates, c)
	return c
}

// requireCandidate starts to obtain and check the block with hash, which holders are believed to have.
func (s *Candidates) requireCandidate(hash protocol.Hash, holders ...wire.Peer) *candidate {
	c := s.findCandidate(hash)
	if c == nil {
		c = s.addCandidate(hash)
		// A stored body comes first, because a peer's bad body would overwrite one that this producer voted for.
		if slices.Contains(s.Ledger.Store.ListBodies(s.Height), hash) {
			s.loadCandidate(c)
		}
	}
	for _, holder := range holders {
		if holder != s.Self && !slices.Contains(c.holders, holder) {
			c.holders, c.expected = append(c.holders, holder), append(c.expected, holder)
			if c.phase == phaseInvalid {
				c.phase = phaseFetching
			}
			if offer := s.offers[holder]; offer != nil && offer.Header.Hash() == hash {
				s.offers[holder] = nil
				s.acceptBody(c, holder, offer)
			}
		}
	}
	return c
}

// RequireDecided starts to obtain the decided block with hash, which a quorum of producers holds.
func (s *Candidates) RequireDecided(hash protocol.Hash) {
	s.hasDecision = true
	c := s.requireCandidate(hash, s.Producers...)
	if c.hasQuorum = true; c.phase == phaseInvalid {
		c.phase = phaseFetching
	}
}

// RequireSealed is RequireDecided for a block that hosts may hold too.
func (s *Candidates) RequireSealed(sealed *protocol.SealedHeader) {
	s.sealed = sealed
	hash := sealed.Header.Hash()
	s.RequireDecided(hash)
	s.findCandidate(hash).header = &sealed.Header
}

func (s *Candidates) loadCandidate(c *candidate) {
	c.phase = phaseExecuting
	s.Loop.Go(func() func() {
		body, err := s.Ledger.Store.GetBody(s.Height, c.hash)
		if err != nil {
			return func() { s.Fail(err) }
		}
		return func() { s.startValidation(c, localSource, newBodyMessage(body)) }
	})
}

// Validate carries out an ordering action. Events.OnValidity answers it, unless the block cannot be obtained.
func (s *Candidates) Validate(request ordering.Validate) {
	holders := make([]wire.Peer, len(request.Holders))
	for index, holder := range request.Holders {
		holders[index] = s.Epoch.ProducerPeers[holder]
	}
	c := s.requireCandidate(request.Value, holders...)
	c.isRequested, c.hasQuorum = true, c.hasQuorum || request.HasQuorum
	if c.phase == phaseInvalid && c.hasQuorum {
		c.phase = phaseFetching
	}
	s.Loop.Post(func() { s.reportValidity(c) })
}

// reportValidity gives no answer while an announced epoch's approval is missing, or the hosts' clocks do not confirm an otherwise acceptable timestamp.
// The earliest timestamp after the parent's is always acceptable, so that a producer with a slow clock keeps voting after a
// leader with a fast one.
func (s *Candidates) reportValidity(c *candidate) {
	if !c.isRequested || c.phase != phaseValid && c.phase != phaseInvalid {
		return
	}
	isValid := c.phase == phaseValid
	if isValid {
		verdict := s.checkAnnouncement(c)
		if isValid = verdict == epochs.Accepted; verdict == epochs.Undecided {
			return
		}
	}
	if isValid && !c.hasQuorum && c.header.TimestampMS > s.Parent.TimestampMS+1 {
		if isValid = s.isTimestampAcceptable(c.header); isValid && !s.Clock.ConfirmTimestamp(c.header.TimestampMS) {
			return
		}
	}
	c.isRequested = false
	s.events.OnValidity(c.hash, isValid)
}

// acceptCandidate runs once block is executed and durable.
func (s *Candidates) acceptCandidate(c *candidate, block *ledger.Block) {
	c.phase, c.Block, c.Parent, c.validation, c.accusation = phaseValid, block, s.Parent, nil, nil
	s.MarkStage(api.StageBuild)
	s.reportValidity(c)
	s.Loop.Go(func() func() {
		block.Receipts.PrepareLookups()
		return nil
	})
	s.events.OnValid(&c.Valid)
}

// isTimestampAcceptable applies half of the hosts' bound to this producer's clock.
func (s *Candidates) isTimestampAcceptable(header *protocol.Header) bool {
	return header.TimestampMS <= uint64(max(s.Loop.Now().Add(s.Epoch.MaxClockDrift()/2).UnixMilli(), 0))
}
