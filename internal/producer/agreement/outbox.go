package agreement

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

// Every signature of an instance leaves through this file: the log is synced, and then the message is sent.
//
// Round 0 is on every block's critical path, so its proposal and prevote have no record of their own. One reservation covers
// both, and is synced while the block is built and validated. It is a nil precommit that is not sent. A restart finds it,
// unless the real precommit has superseded it, and so cannot propose or prevote in round 0 again (journal/ordering-syncs.md).

// outbox runs sends in order, each once the record that it depends on is durable.
type outbox struct {
	sends []pendingSend
	// appendedCount and syncedCount count the instance's records since the session started.
	appendedCount, syncedCount int
	// reservationNumber is the value of appendedCount after the reservation, or 0.
	reservationNumber int
	// isOpen reports that the outcome of the height one pipeline depth lower is durable.
	isOpen bool
}

type pendingSend struct {
	recordNumber int
	send         func()
}

// SetSyncedHeight takes the highest height whose outcome is durable. No signature leaves before that is within one
// pipeline depth of this instance, so that heartbeats bound the heights at which a producer has signed.
func (s *Session) SetSyncedHeight(height uint64) {
	if height+s.Chain.GetDepth() >= s.Height {
		s.outbox.isOpen = true
		s.flushOutbox()
	}
}

// appendRecord starts to sync messages, and returns the record's number.
func (s *Session) appendRecord(messages *wire.Ordering) int {
	s.outbox.appendedCount++
	s.options.Log.append(messages, func() {
		s.outbox.syncedCount++
		s.flushOutbox()
	})
	return s.outbox.appendedCount
}

// sendAfterSync runs send once the record with recordNumber is durable, and never within the call.
func (s *Session) sendAfterSync(recordNumber int, send func()) {
	s.outbox.sends = append(s.outbox.sends, pendingSend{recordNumber, send})
	if recordNumber <= s.outbox.syncedCount {
		s.Loop.Post(s.flushOutbox)
	}
}

func (s *Session) flushOutbox() {
	for o := &s.outbox; s.IsOpen() && o.isOpen && len(o.sends) > 0 && o.sends[0].recordNumber <= o.syncedCount; {
		send := o.sends[0].send
		o.sends = o.sends[1:]
		send()
	}
}

// reserveFirstRound returns the record number of the reservation, which the first call appends.
func (s *Session) reserveFirstRound() int {
	if s.outbox.reservationNumber == 0 {
		s.outbox.reservationNumber = s.appendRecord(s.signMessage(ordering.Send{Message: ordering.Message{Step: ordering.Precommit, Signer: s.GetOwnIndex()}}))
	}
	return s.outbox.reservationNumber
}

// reserveIfDue waits for the due time, because a restart after the reservation forfeits round 0.
func (s *Session) reserveIfDue() {
	if s.IsVoting() && s.GetRound() == 0 && s.decision == nil && !s.isSealed && s.Loop.Elapsed() >= s.dueTime {
		s.reserveFirstRound()
	}
}

// dropSupersededReservation returns the logged messages of an instance, without a reservation that a precommit of a header has followed.
func dropSupersededReservation(messages []ordering.Message, self int) []ordering.Message {
	isFirstPrecommit := func(message ordering.Message, isNil bool) bool {
		return message.Signer == self && message.Round == 0 && message.Step == ordering.Precommit && isNil == (message.Value == ordering.Value{})
	}
	if !slices.ContainsFunc(messages, func(message ordering.Message) bool { return isFirstPrecommit(message, false) }) {
		return messages
	}
	return slices.DeleteFunc(messages, func(message ordering.Message) bool { return isFirstPrecommit(message, true) })
}

// signMessage returns the justification of send, followed by its signed message.
func (s *Session) signMessage(send ordering.Send) *wire.Ordering {
	outgoing := s.newOrdering(append(slices.Clone(send.Justification), send.Message)...)
	own := &outgoing.Messages[len(outgoing.Messages)-1]
	own.Signature = s.options.NodeKey.Sign(BuildOrderingMessage(s.Chain, s.ID, own))
	return outgoing
}

// signAndSend keeps the order that ordering.Send demands: disk, network, own machine. A precommit of round 0 takes
// its seal share along: a quorum of those shares is a quorum of locks in the lowest round, which fixes the decision.
// Shares of later rounds could be combined across rounds.
func (s *Session) signAndSend(send ordering.Send) {
	if send.Message.Step == ordering.Propose {
		s.nominateNextLeader()
	}
	outgoing, hash := s.signMessage(send), protocol.Hash(send.Message.Value)
	var recordNumber int
	if send.Message.Round == 0 && send.Message.Step != ordering.Precommit {
		recordNumber = s.reserveFirstRound()
	} else {
		recordNumber = s.appendRecord(outgoing)
	}
	hasShare := send.Message.Step == ordering.Precommit && send.Message.Round == 0 && hash != protocol.Hash{}
	s.sendAfterSync(recordNumber, func() {
		if hasShare {
			s.sealer.ReleaseShare(hash)
		}
		s.Network.Send(outgoing, s.Producers...)
		s.executeActions(s.machine.Receive(decodeOrderingMessages(outgoing.Messages[len(outgoing.Messages)-1:])...))
	})
	if hasShare {
		s.sealer.PrepareShare(hash)
	}
}

// releaseSealShare sends this producer's share of the decided header once the decision is durable.
func (s *Session) releaseSealShare() {
	if s.decision != nil && s.IsVoting() && !s.sealer.IsReleased(s.decision.Value) {
		s.sealer.PrepareShare(s.decision.Value)
		s.sendAfterSync(s.appendRecord(s.newOrdering(s.decision.Commit...)), func() { s.sealer.ReleaseShare(s.decision.Value) })
	}
}
