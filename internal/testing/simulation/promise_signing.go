package simulation

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

type signerHeight struct {
	signer wire.Peer
	height uint64
}

type signerInstance struct {
	signer wire.Peer
	protocol.InstanceID
}

// participation is what one honest producer has sent in one instance.
type participation struct {
	// diskGeneration is node.diskGeneration at its first message.
	diskGeneration int
	hasQueried     bool
}

type orderingPosition struct {
	signerInstance
	round int32
	step  uint8
}

// signingChecker records what honest nodes sign, and reports each signature that contradicts an earlier one.
type signingChecker struct {
	observer        *observer
	signedHeaders   map[signerHeight]*block
	orderingRecords map[orderingPosition]protocol.Hash
	participations  map[signerInstance]*participation
}

// checkSingleVote: an honest host signs one sealed header per height, in votes and void votes, across restarts.
func (c *signingChecker) checkSingleVote(host *node, b *block) {
	o := c.observer
	height := b.getHeader().Height
	key := signerHeight{host.peer, height}
	earlier := c.signedHeaders[key]
	switch {
	case !b.isSealed:
		o.reportViolation(PromiseQuorums, "%s signs header %s, which has no seal", host.name, b.hash)
	case earlier != nil && earlier != b:
		o.reportViolation(PromiseSingleVote, "%s signs headers %s and %s at height %d", host.name, earlier.hash, b.hash, height)
	case earlier == nil:
		c.signedHeaders[key] = b
		for _, other := range o.sealedBlocks {
			if other != b && other.getHeader().Height == height {
				o.countIf(other.voters != 0, counterSplitVotes)
				o.countIf(other.hasVoidVote && o.findFault(b) == nil, counterConflictingVoid)
			}
		}
	}
}

// isCorrectProducer reports whether the producer must obey the ordering rules. One that lost its log may not.
func (c *signingChecker) isCorrectProducer(n *node) bool {
	return n != nil && !c.observer.IsProducerDishonest[n.peer] && !n.hasLostDisk && !n.hasOldDisk
}

// observeOrdering checks that a correct producer signs one value per round and step, across restarts.
func (c *signingChecker) observeOrdering(sender *node, batch *wire.Ordering) {
	o := c.observer
	producers := o.listProducerPositions(o.getInstanceEpoch(batch.GetInstanceID().Height))
	for _, message := range batch.Messages {
		if int(message.Signer) >= len(producers) {
			continue
		}
		signer := producers[message.Signer]
		if b := o.blocks[message.HeaderHash]; b != nil && ordering.Step(message.Step) == ordering.Precommit {
			b.precommitSigners[message.Round] |= 1 << signer
		} else if b != nil && ordering.Step(message.Step) == ordering.Prevote && message.Round == 0 {
			b.firstPrevoteSigners |= 1 << signer
		}
		position := orderingPosition{signerInstance{signer, batch.GetInstanceID()}, message.Round, message.Step}
		earlier, exists := c.orderingRecords[position]
		if sender != nil && sender.peer == position.signer && (!exists || earlier != message.HeaderHash) {
			c.checkAbstention(sender, batch.GetInstanceID())
			if b := o.blocks[message.HeaderHash]; b != nil && ordering.Step(message.Step) == ordering.Prevote && message.Round == 0 {
				o.checkPrevotedAnnouncement(sender, b)
			}
		}
		if !exists {
			c.orderingRecords[position] = message.HeaderHash
		} else if earlier != message.HeaderHash {
			o.count(counterOrderingEquivocation)
			if c.isCorrectProducer(sender) && sender.peer == position.signer {
				o.reportViolation(PromiseSingleSeal, "%s signs %s and %s at %+v", sender.name, earlier, message.HeaderHash, position)
			}
		}
	}
}

func (c *signingChecker) getParticipation(producer *node, instanceID protocol.InstanceID) *participation {
	key := signerInstance{producer.peer, instanceID}
	if c.participations[key] == nil {
		c.participations[key] = &participation{diskGeneration: producer.diskGeneration}
	}
	return c.participations[key]
}

// checkAbstention: a producer that lost its log signs again in an instance only after a seal query for it.
func (c *signingChecker) checkAbstention(signer *node, instanceID protocol.InstanceID) {
	signer.process.orderingHeight = max(signer.process.orderingHeight, instanceID.Height)
	if earlier := c.getParticipation(signer, instanceID); earlier.diskGeneration != signer.diskGeneration && !earlier.hasQueried && c.observer.HasCorrectQuorum && !signer.hasOldDisk {
		c.observer.reportViolation(PromiseSingleSeal, "%s lost its log, and signs again at height %d without a seal query", signer.name, instanceID.Height)
	}
}

// isDecided reports whether signer can have a precommit quorum of b. Its own vote may be only in its log.
func (c *signingChecker) isDecided(signer *node, b *block) (isDecided bool) {
	for round, signers := range b.precommitSigners {
		if bits.OnesCount64(signers|1<<signer.peer) >= c.observer.getEpoch(b).ProducerQuorum() {
			isDecided, b.isFromLaterRound = true, b.isFromLaterRound || round > 0
		}
	}
	return isDecided
}

// checkShareQuorum checks that a share is computed only after a decision or a prevote quorum of round 0.
func (c *signingChecker) checkShareQuorum(signer *node, b *block) {
	o := c.observer
	if !c.isDecided(signer, b) && bits.OnesCount64(b.firstPrevoteSigners|1<<signer.peer) < o.getEpoch(b).ProducerQuorum() {
		o.reportViolation(PromiseSingleSeal, "%s signs a seal share of %s at height %d before a quorum precommitted it, or prevoted it in round 0", signer.name, b.hash, b.getHeader().Height)
	}
	o.countIf(b.isFromLaterRound, counterLaterRound)
}

// hasLoggedLock reports whether the producer's log holds its precommit of b in round 0, or a precommit quorum of b.
func (c *signingChecker) hasLoggedLock(producer *node, b *block) bool {
	_, records, err := storage.OpenLog(producer.disk.files.Clone(), agreement.LogFileName)
	return err == nil && slices.ContainsFunc(records, func(encoded []byte) bool {
		var record wire.Ordering
		if !bytes.Contains(encoded, b.hash[:]) {
			return false
		}
		assertSuccess(cbor.Unmarshal(encoded[1:], &record))
		precommits := slices.DeleteFunc(record.Messages, func(message wire.OrderingMessage) bool {
			return ordering.Step(message.Step) != ordering.Precommit || message.HeaderHash != b.hash
		})
		return len(precommits) >= c.observer.getEpoch(b).ProducerQuorum() || len(precommits) == 1 && precommits[0].Round == 0
	})
}

// observeSealShare checks that a share leaves an honest producer only after the record that justifies it, and counts it.
func (c *signingChecker) observeSealShare(signer *node, b *block) {
	o := c.observer
	if b.shareSigners>>signer.peer&1 == 0 && !c.hasLoggedLock(signer, b) {
		o.reportViolation(PromiseSingleSeal, "%s sends a seal share of %s at height %d before it logged the precommit or the decision", signer.name, b.hash, b.getHeader().Height)
	}
	if !c.isDecided(signer, b) && c.isCorrectProducer(signer) {
		// The share counts as the signer's precommit of round 0, so an earlier or a later one must agree.
		position := orderingPosition{signerInstance: signerInstance{signer.peer, o.chain.GetInstanceID(b.getHeader())}, step: uint8(ordering.Precommit)}
		if earlier, exists := c.orderingRecords[position]; exists && earlier != b.hash {
			o.reportViolation(PromiseSingleSeal, "%s sends a seal share of %s after it precommitted %s in round 0", signer.name, b.hash, earlier)
		}
		c.orderingRecords[position] = b.hash
	}
	b.shareSigners |= 1 << signer.peer
	for _, producer := range o.listProducerPositions(o.getEpoch(b)) {
		if o.IsProducerDishonest[producer] {
			b.shareSigners |= 1 << producer
		}
	}
	if bits.OnesCount64(b.shareSigners) >= o.getEpoch(b).ProducerQuorum() {
		c.markSealed(b)
	}
}

// markSealed checks that an instance has one seal while at most a third of producers is faulty.
func (c *signingChecker) markSealed(b *block) {
	o := c.observer
	if b.isSealed {
		return
	}
	height := b.getHeader().Height
	for _, other := range o.sealedBlocks {
		switch {
		case other.getHeader().Height != height:
		case o.chain.GetDepth() > 1 && other.getHeader().ParentHash != b.getHeader().ParentHash:
			o.countIf(!o.hasAdversary(), counterReorderedHeight)
		default:
			o.count(counterDoubleSeal)
			if o.isProgressRequired() {
				o.reportViolation(PromiseSingleSeal, "headers %s and %s are both sealed at height %d", other.hash, b.hash, height)
			}
		}
	}
	o.countIf(b.getHeader().Number > o.getFinalNumber()+1, counterPipelinedSeal)
	if err := o.findFault(b); err != nil && o.Mode == modeHonestQuorum {
		o.reportViolation(PromiseValidBlocks, "an honest quorum seals an invalid block at height %d: %v", height, err)
	}
	b.isSealed, o.sealedBlocks = true, append(o.sealedBlocks, b)
}
