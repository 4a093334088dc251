package simulation

import (
	"math/bits"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
)

type signerHeight struct {
	signer wire.Peer
	height uint64
}

type orderingPosition struct {
	signerHeight
	round int32
	step  uint8
}

// checkSingleVote: an honest host signs one sealed header per height, in votes and void votes, across restarts.
func (o *observer) checkSingleVote(host *node, b *block) {
	height := b.getHeader().Height
	key := signerHeight{host.peer, height}
	earlier := o.signedHeaders[key]
	switch {
	case !b.isSealed:
		o.reportViolation(PromiseQuorums, "%s signs header %s, which has no seal", host.name, b.hash)
	case earlier != nil && earlier != b:
		o.reportViolation(PromiseSingleVote, "%s signs headers %s and %s at height %d", host.name, earlier.hash, b.hash, height)
	case earlier == nil:
		o.signedHeaders[key] = b
		for _, other := range o.sealedBlocks {
			if other != b && other.getHeader().Height == height {
				o.countIf(other.voters != 0, counterSplitVotes)
				o.countIf(other.hasVoidVote && o.findFault(b) == nil, counterConflictingVoid)
			}
		}
	}
}

// isCorrectProducer reports whether the producer must obey the ordering rules. One that lost its log may not.
func (o *observer) isCorrectProducer(n *node) bool {
	return n != nil && !o.IsProducerDishonest[n.peer] && !n.hasLostDisk && !n.hasOldDisk
}

// observeOrdering checks that a correct producer signs one value per round and step, across restarts.
func (o *observer) observeOrdering(sender *node, batch *wire.Ordering) {
	for _, message := range batch.Messages {
		if b := o.blocks[message.HeaderHash]; b != nil && ordering.Step(message.Step) == ordering.Precommit {
			b.precommitSigners[message.Round] |= 1 << message.Signer
		} else if b != nil && ordering.Step(message.Step) == ordering.Prevote && message.Round == 0 {
			b.firstPrevoteSigners |= 1 << message.Signer
		}
		position := orderingPosition{signerHeight{wire.Peer(message.Signer), batch.Height}, message.Round, message.Step}
		earlier, exists := o.orderingRecords[position]
		if !exists {
			o.orderingRecords[position] = message.HeaderHash
		} else if earlier != message.HeaderHash {
			o.count(counterOrderingEquivocation)
			if o.isCorrectProducer(sender) && sender.peer == position.signer {
				o.reportViolation(PromiseSingleSeal, "%s signs %s and %s at %+v", sender.name, earlier, message.HeaderHash, position)
			}
		}
	}
}

// observeSealShare checks that a share follows a decision or a prevote quorum of round 0. The signer's own vote may be
// only in its log.
func (o *observer) observeSealShare(signer *node, b *block) {
	isDecided := bits.OnesCount64(b.firstPrevoteSigners|1<<signer.peer) >= o.chain.ProducerQuorum()
	for round, signers := range b.precommitSigners {
		if bits.OnesCount64(signers|1<<signer.peer) >= o.chain.ProducerQuorum() {
			isDecided, b.isFromLaterRound = true, b.isFromLaterRound || round > 0
		}
	}
	if !isDecided {
		o.reportViolation(PromiseSingleSeal, "%s signs a seal share of %s at height %d before a quorum precommitted it, or prevoted it in round 0", signer.name, b.hash, b.getHeader().Height)
	}
	o.countIf(b.isFromLaterRound, counterLaterRound)
	b.shareSigners |= 1 << signer.peer
	for producer, isDishonest := range o.IsProducerDishonest {
		if isDishonest {
			b.shareSigners |= 1 << producer
		}
	}
	if bits.OnesCount64(b.shareSigners) >= o.chain.ProducerQuorum() {
		o.markSealed(b)
	}
}

// markSealed checks that a height has one seal while at most a third of producers is faulty.
func (o *observer) markSealed(b *block) {
	if b.isSealed {
		return
	}
	height := b.getHeader().Height
	for _, other := range o.sealedBlocks {
		if other.getHeader().Height == height {
			if o.count(counterDoubleSeal); o.isProgressRequired() {
				o.reportViolation(PromiseSingleSeal, "headers %s and %s are both sealed at height %d", other.hash, b.hash, height)
			}
		}
	}
	if err := o.findFault(b); err != nil && o.Mode == modeHonestQuorum {
		o.reportViolation(PromiseValidBlocks, "an honest quorum seals an invalid block at height %d: %v", height, err)
	}
	b.isSealed, o.sealedBlocks = true, append(o.sealedBlocks, b)
}
