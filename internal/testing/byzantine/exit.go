package byzantine

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// The behaviors that end the node.
const (
	Exit              = "exit"
	ExitAsLeader      = "exit-as-leader"
	ExitAsFirstFinder = "exit-as-first-finder"
)

// Phase is a step of a block, named after the message that a node sends in it.
type Phase string

// The phases. A host has only PhaseShards and PhaseVote, and a producer has all but PhaseVote.
const (
	PhaseProposal    Phase = "proposal"
	PhasePrevote     Phase = "prevote"
	PhasePrecommit   Phase = "precommit"
	PhaseSealShare   Phase = "seal-share"
	PhaseSealedBlock Phase = "sealed-block"
	PhaseShards      Phase = "shards"
	PhaseVote        Phase = "vote"
	PhaseFinal       Phase = "final"
)

// Phases holds every phase, in order.
var Phases = []Phase{PhaseProposal, PhasePrevote, PhasePrecommit, PhaseSealShare, PhaseSealedBlock, PhaseShards, PhaseVote, PhaseFinal}

// The values of wire.OrderingMessage.Step.
const (
	stepProposal = 1 + iota
	stepPrevote
	stepPrecommit
)

// flushDelay lets the last message leave the process before it exits.
const flushDelay = 5 * time.Millisecond

func init() {
	register(Exit, "", "crashes when the message of a phase has reached half of its receivers",
		func(b *instance) hooks { return newExitHooks(b, true) })
	register(ExitAsLeader, api.RoleProducer, "is exit, in a block that this producer proposes",
		func(b *instance) hooks { return newExitHooks(b, false) })
	register(ExitAsFirstFinder, api.RoleChecker, "crashes before publishing a fraud proof, if no other host has found it", newFirstFinderHooks)
}

func newExitHooks(b *instance, isArmed bool) hooks {
	var isExiting bool
	return hooks{send: func(message wire.Message, peers []wire.Peer, send sendFunc) {
		if isExiting {
			return
		}
		isArmed = isArmed || isOfPhase(message, PhaseProposal, b.Self)
		if isArmed && isOfPhase(message, b.Phase, b.Self) {
			isExiting, peers = true, peers[:(len(peers)+1)/2]
			b.recordEvent(0, string(b.Phase))
			b.Loop.After(flushDelay, b.injector.options.Exit)
		}
		send(message, peers...)
	}}
}

func isOfPhase(message wire.Message, phase Phase, self wire.Peer) bool {
	switch message := message.(type) {
	case *wire.Ordering:
		step := slices.Index(Phases, phase) + 1
		return step <= stepPrecommit && findOwnMessage(message, uint8(step), self) >= 0
	case *wire.SealShare:
		return phase == PhaseSealShare
	case *wire.SealedBlock:
		return phase == PhaseSealedBlock
	case *wire.Shards:
		return phase == PhaseShards
	case *wire.Vote:
		return phase == PhaseVote
	case *wire.Final:
		return phase == PhaseFinal
	}
	return false
}

// findOwnMessage returns the index of the message of step that self signed, or -1.
func findOwnMessage(ordering *wire.Ordering, step uint8, self wire.Peer) int {
	return slices.IndexFunc(ordering.Messages, func(message wire.OrderingMessage) bool {
		return message.Step == step && wire.Peer(message.Signer) == self
	})
}

// findFraudKey returns the key of the proof against a sealed header that message carries or offers.
func findFraudKey(message wire.Message) (key wire.RecordKey, exists bool) {
	switch message := message.(type) {
	case *wire.GossipRecord:
		key = message.Key
	case *wire.GossipNotice:
		for _, offer := range message.Offers {
			if offer.Key.Kind == wire.KindSealedFraud && offer.Key.Height > key.Height {
				key = offer.Key
			}
		}
	}
	return key, key.Kind == wire.KindSealedFraud
}

// newFirstFinderHooks relies on this: the first node of the network that sends a proof has found it itself.
func newFirstFinderHooks(b *instance) hooks {
	var isExiting bool
	var claimedHeight uint64
	return hooks{send: func(message wire.Message, peers []wire.Peer, send sendFunc) {
		if key, exists := findFraudKey(message); exists && key.Height > claimedHeight && !isExiting {
			claimedHeight = key.Height
			if claim := b.injector.options.Claim; claim != nil && claim(FormatFinderClaim(key.Height)) {
				isExiting = true
				b.recordEvent(key.Height, "")
				b.injector.options.Exit()
			}
		}
		if !isExiting {
			send(message, peers...)
		}
	}}
}

// FormatFinderClaim returns the key that the first finder of fraud at height claims.
func FormatFinderClaim(height uint64) string { return fmt.Sprint("first-finder-", height) }
