package proposal

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// HandleBody accepts one body for each request, and one from the leader of each round. round is the current one.
func (s *Candidates) HandleBody(sender wire.Peer, body *wire.ProposalBody, round int32) {
	hash := body.Header.Hash()
	if c := s.findCandidate(hash); c != nil && slices.Contains(c.holders, sender) {
		s.acceptBody(c, sender, body)
		return
	}
	s.offers[sender] = body
	if s.isLeader(sender, round) && round >= s.nextEagerRound {
		s.nextEagerRound = round + 1
		s.requireCandidate(hash, sender)
	}
}

func (s *Candidates) isLeader(producer wire.Peer, round int32) bool {
	return s.Epoch.GetProducerIndex(producer) == s.GetLeaderIndex(round)
}

func (s *Candidates) acceptBody(c *candidate, sender wire.Peer, body *wire.ProposalBody) {
	if c.phase != phaseFetching || !slices.Contains(c.expected, sender) {
		return
	}
	c.expected = slices.DeleteFunc(c.expected, func(peer wire.Peer) bool { return peer == sender })
	if c.header == nil && c.fetchCount == 0 {
		c.StartTime = s.Loop.Now().Add(-min(time.Duration(body.BuildTimeUS)*time.Microsecond, s.Epoch.BlockInterval()))
	}
	s.startValidation(c, sender, body)
}

func (s *Candidates) requestBody(c *candidate, holder wire.Peer) {
	if !slices.Contains(c.expected, holder) {
		c.expected = append(c.expected, holder)
	}
	s.Counters.bodyFetches.Inc()
	s.Network.Send(&wire.ProposalBodyRequest{Height: s.Height, HeaderHash: c.hash}, holder)
}

// waitForPeer returns c to phaseFetching. A large block gets longer to arrive before it is requested again.
func (s *Candidates) waitForPeer(c *candidate) {
	delay := min(fetchInterval<<min(c.fetchCount, 8), maxFetchInterval)
	if c.header != nil {
		delay += time.Duration(min(c.header.TransactionCount, max(s.Epoch.MaxBlockTransactions, protocol.MaxBlockTransactionsLimit))) * TimePerTransfer
	}
	c.phase, c.nextFetch = phaseFetching, s.Uptime+delay
}

// Tick requests overdue bodies: of every block with a quorum, and otherwise of the latest one.
// It also answers the validations that waited for the hosts' clocks.
func (s *Candidates) Tick() {
	for _, c := range slices.Clone(s.candidates) {
		s.reportValidity(c)
	}
	for index, c := range s.candidates {
		if c.phase != phaseFetching || s.Uptime < c.nextFetch || !c.hasQuorum && index < len(s.candidates)-1 {
			continue
		}
		if s.isBodyArriving(c) {
			s.waitForPeer(c)
			continue
		}
		live := slices.DeleteFunc(slices.Clone(c.holders), func(holder wire.Peer) bool { return s.Liveness.GetHeartbeat(holder) == nil })
		// With a quorum, enough holders are asked that one of them is honest.
		for offset := range min(len(live), 1+min(c.fetchCount, s.Epoch.GetFaultLimit())) {
			s.requestBody(c, live[(s.GetOwnIndex()+c.fetchCount*(1+s.Epoch.GetFaultLimit())+offset)%len(live)])
		}
		if c.fetchCount >= rebuildAfterFetches && s.isSealed(c) {
			s.Rebuild(s.sealed, func(block *protocol.Block) {
				if s.IsOpen() && c.phase == phaseFetching {
					s.startValidation(c, localSource, &wire.ProposalBody{Header: block.Header, Descriptors: block.Descriptors, Transfers: block.Transfers})
				}
			})
		}
		c.fetchCount, c.postponedCount = c.fetchCount+1, 0
		s.waitForPeer(c)
	}
}

// isBodyArriving reports whether a holder has sent bytes of a body or of missing transfers since the last call.
// It holds at most maxPostponedCount times between two requests, so that a holder that trickles is replaced.
func (s *Candidates) isBodyArriving(c *candidate) bool {
	previousSize := c.arrivedSize
	c.arrivedSize = 0
	for _, holder := range c.holders {
		c.arrivedSize += wire.GetArrivedSize(s.Network, holder, (*wire.ProposalBody)(nil)) + wire.GetArrivedSize(s.Network, holder, (*wire.MissingTransfers)(nil))
	}
	c.postponedCount++
	return c.arrivedSize != 0 && c.arrivedSize != previousSize && c.postponedCount <= maxPostponedCount
}

// DescribeMissingBody names a block with a quorum that repeated requests have not obtained, or returns "".
func (s *Candidates) DescribeMissingBody() string {
	for _, c := range s.candidates {
		if c.hasQuorum && c.phase == phaseFetching && c.fetchCount > rebuildAfterFetches {
			return fmt.Sprintf("producers agreed on block %s at height %d, but no reachable producer or host supplies its body", c.hash, s.Height)
		}
	}
	return ""
}

// HandleMessage takes a producer's request for a part of a candidate, or its answer to one. It ignores other messages.
func (s *Candidates) HandleMessage(sender wire.Peer, message wire.Message) {
	switch message := message.(type) {
	case *wire.MissingTransfers:
		s.handleMissingTransfers(sender, message)
	case *wire.ProposalPayload:
		s.Accuser.handleProposalPayload(sender, message)
	case *wire.MissingTransfersRequest:
		s.serveMissingTransfers(sender, message)
	case *wire.ProposalPayloadRequest:
		if block := s.GetExecuted(message.HeaderHash); block != nil && message.Bucket < s.Epoch.BucketCount {
			s.Serve(sender, func() (wire.Message, error) {
				return &wire.ProposalPayload{HeaderHash: message.HeaderHash, Bucket: message.Bucket, Payload: block.Buckets[message.Bucket].Payload}, nil
			})
		}
	}
}

// GetExecuted returns the block with hash, which may not be durable yet, or nil.
func (s *Candidates) GetExecuted(hash protocol.Hash) *ledger.Block {
	if c := s.findCandidate(hash); c != nil {
		return c.Block
	}
	return nil
}

// ReadBody answers request from block, or from the store if block is nil. It returns nil if neither has the body.
func (s *Services) ReadBody(request *wire.ProposalBodyRequest, block *ledger.Block) (wire.Message, error) {
	if block != nil {
		return newBodyMessage(block.Body), nil
	}
	isStored := func() bool { return slices.Contains(s.Ledger.Store.ListBodies(request.Height), request.HeaderHash) }
	if !isStored() {
		return nil, nil
	}
	body, err := s.Ledger.Store.GetBody(request.Height, request.HeaderHash)
	if err == nil {
		return newBodyMessage(body), nil
	} else if !isStored() {
		return nil, nil // The height finished meanwhile.
	}
	return nil, err
}
