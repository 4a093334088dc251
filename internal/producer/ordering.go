package producer

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// resendInterval is the time between resends of an overdue height's messages.
	resendInterval = 250 * time.Millisecond
	// maxTimeoutExtension bounds how long a timeout waits for this producer's own execution of a block.
	maxTimeoutExtension = 2 * time.Second
	// signaturesPerProducer, times the producer count, bounds one peer's ordering signatures that are verified per tick.
	signaturesPerProducer = 16
)

// BuildOrderingMessage returns the bytes that the signer of message signs with its node key.
func BuildOrderingMessage(chain *protocol.Chain, height uint64, message *wire.OrderingMessage) []byte {
	if ordering.Step(message.Step) == ordering.Propose {
		return chain.BuildProposalMessage(height, uint32(message.Round), message.ValidRound, message.HeaderHash)
	}
	position := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, height), uint32(message.Round))
	return protocol.BuildMessage("ordering vote", chain.ID, position, []byte{message.Step}, message.HeaderHash[:])
}

func encodeOrderingMessages(messages ...ordering.Message) []wire.OrderingMessage {
	encoded := make([]wire.OrderingMessage, len(messages))
	for index, message := range messages {
		encoded[index] = wire.OrderingMessage{
			Step: uint8(message.Step), Round: message.Round, Signer: uint32(message.Signer), HeaderHash: message.Value, ValidRound: message.ValidRound,
		}
		copy(encoded[index].Signature[:], message.Signature)
	}
	return encoded
}

func decodeOrderingMessages(encoded []wire.OrderingMessage) []ordering.Message {
	messages := make([]ordering.Message, len(encoded))
	for index, message := range encoded {
		messages[index] = ordering.Message{
			Step: ordering.Step(message.Step), Round: message.Round, Signer: int(message.Signer), Value: message.HeaderHash,
			ValidRound: message.ValidRound, Signature: message.Signature[:],
		}
	}
	return messages
}

// handleOrdering passes the authentic messages of the open height to its machine.
func (p *Producer) handleOrdering(sender wire.Peer, received *wire.Ordering) {
	h, peer := p.height, &p.peers[sender]
	if peer.signatureUptime != p.uptime {
		peer.signatureUptime, peer.signatureCount = p.uptime, 0
	}
	messages := decodeOrderingMessages(received.Messages)
	// A conflicting vote becomes useful only after the other votes for its value, hence the second pass.
	for range min(2, len(messages)) {
		var verified, deferred []ordering.Message
		for _, message := range messages {
			if !h.machine.IsUseful(message) {
				deferred = append(deferred, message)
			} else if peer.signatureCount++; peer.signatureCount <= signaturesPerProducer*len(p.peers) && p.isAuthentic(sender, message) {
				verified = append(verified, message)
			}
		}
		if len(verified) == 0 {
			return
		}
		p.perform(h.machine.Receive(verified...))
		p.recordProposals(verified)
		messages = deferred
	}
}

func (p *Producer) isAuthentic(sender wire.Peer, message ordering.Message) bool {
	encoded := &encodeOrderingMessages(message)[0]
	isAuthentic := p.chain.Producers[message.Signer].NodeKey.Verify(BuildOrderingMessage(p.chain, p.height.index, encoded), encoded.Signature)
	if !isAuthentic {
		p.reportInvalidMessage(sender, fmt.Errorf("%w: ordering signature of producer %d", protocol.ErrInvalid, message.Signer))
	}
	return isAuthentic
}

// perform carries out the actions of the open height's machine. The height stays open meanwhile.
func (p *Producer) perform(actions []ordering.Action) {
	h := p.height
	for _, action := range actions {
		switch action := action.(type) {
		case ordering.Send:
			p.signAndSend(action)
		case ordering.Build:
			h.buildRound = action.Round
			h.loop.Post(p.buildIfReady)
		case ordering.Validate:
			p.validateProposal(action)
		case ordering.StartTimeout:
			p.startTimeout(action)
		case ordering.Decide:
			h.decision = &action
			p.logger.Debug("header is decided", "height", h.index, "round", action.Round)
			p.markStage(api.StageOrdering)
			p.requireDecidedCandidate(action.Value)
			p.releaseSealShare()
		}
	}
}

// signAndSend keeps the order that ordering.Send demands: disk, network, own machine.
func (p *Producer) signAndSend(send ordering.Send) {
	h := p.height
	outgoing := &wire.Ordering{Height: h.index, Messages: encodeOrderingMessages(append(slices.Clone(send.Justification), send.Message)...)}
	own := outgoing.Messages[len(outgoing.Messages)-1:]
	own[0].Signature = p.options.NodeKey.Sign(BuildOrderingMessage(p.chain, h.index, &own[0]))
	p.log.append(outgoing, h.loop.guard(func() {
		p.network.Send(outgoing, p.others...)
		p.perform(h.machine.Receive(decodeOrderingMessages(own)...))
	}))
}

func (p *Producer) startTimeout(timeout ordering.StartTimeout) {
	h, delay := p.height, p.getTimeout(timeout)
	if timeout.Kind == ordering.ProposeTimeout {
		if !h.isDue {
			delay += clampDuration(h.dueTime.Sub(p.loop.Now()), 0, p.chain.BlockInterval())
		}
		h.loop.Post(p.suspectLeader)
	}
	h.loop.After(delay, func() {
		// The block's size is known only now that it is due.
		allowance := time.Duration(p.estimateBlockSize()) * proposeTimePerTransfer
		if timeout.Kind != ordering.ProposeTimeout {
			allowance /= shortTimeoutDivisor
		}
		h.loop.After(allowance, func() { p.expireTimeout(timeout, 0) })
	})
}

// expireTimeout defers a nil vote while this producer is itself the cause of the delay.
func (p *Producer) expireTimeout(timeout ordering.StartTimeout, extension time.Duration) {
	h := p.height
	if timeout.Round != h.machine.Round() || h.decision != nil {
		return
	}
	isExecuting := slices.ContainsFunc(h.candidates, func(c *candidate) bool { return c.phase == phaseExecuting })
	if isExecuting && extension < maxTimeoutExtension && (timeout.Kind == ordering.ProposeTimeout || timeout.Kind == ordering.PrevoteTimeout) {
		h.loop.After(tickInterval, func() { p.expireTimeout(timeout, extension+tickInterval) })
		return
	}
	leader, actions := h.machine.Leader(), h.machine.ExpireTimeout(timeout)
	if timeout.Kind == ordering.ProposeTimeout && len(actions) > 0 && !p.isSuspected(leader) {
		p.shrinkBlockLimit()
		p.logger.Info("no valid proposal in time", "height", h.index, "round", timeout.Round, "leader", leader, "block_limit", p.pacing.blockLimit)
	}
	p.perform(actions)
}

func (p *Producer) resendOrderingIfDue() {
	if h := p.height; h.sealed == nil && p.isTimerDue(&h.nextResend, resendInterval) {
		p.resendOrdering(p.others...)
		p.requestMissingLists()
	}
}

// resendOrdering repeats the durable messages that peers may lack.
func (p *Producer) resendOrdering(peers ...wire.Peer) {
	h := p.height
	if !h.isOpen() {
		return
	}
	if messages := h.machine.GetResends(); len(messages) > 0 {
		p.network.Send(&wire.Ordering{Height: h.index, Messages: encodeOrderingMessages(messages...)}, peers...)
	}
	if h.shares.own != nil {
		p.network.Send(h.shares.own, peers...)
	}
}
