package simulation

import (
	"math/rand/v2"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

// With Options.ChangesProducers, operators keep signing configurations. Each has a new seal key and other producer indexes.
// One with an odd sequence also omits a producer, a faulty one if there is any, so every set keeps a correct quorum.

// producerChangeCounters need Options.ChangesProducers.
var producerChangeCounters = []Counter{counterProducerLeft, counterProducerReturned}

const (
	counterProducerLeft     Counter = "first_block_without_a_producer_before_healing"
	counterProducerReturned Counter = "seal_share_of_a_returned_producer"
)

// selectSealKeys returns s with the seal key and the shares of epoch.
func (s *linearScheme) selectSealKeys(epoch *protocol.Epoch) *linearScheme {
	if epoch.Configuration != nil && epoch.Configuration.Sequence > 0 {
		dealt := newLinearScheme(rand.New(rand.NewPCG(uint64(s.sealKey), epoch.Configuration.Sequence)), 0, len(epoch.Producers))
		s.sealKey, s.shareKeys = dealt.sealKey, dealt.shareKeys
	}
	return s
}

// loadSealKey returns the share with the public key shareKey, which belongs to one configuration.
func (n *node) loadSealKey(shareKey protocol.BLSKey) (protocol.SealKey, error) {
	epochs := n.simulation.chain.ListEpochs()
	index := slices.IndexFunc(epochs, func(epoch *protocol.Epoch) bool {
		return slices.ContainsFunc(epoch.Producers, func(producer protocol.Producer) bool { return producer.SealShareKey == shareKey })
	})
	return observedSealKey{n, epochs[index]}, nil
}

// getInstanceEpoch relies on the rule that an epoch opens only once its parent is final.
func (o *observer) getInstanceEpoch(height uint64) *protocol.Epoch {
	number := o.getFinalNumber()
	for number > 0 && o.finalBlocks[number].getHeader().Height >= height {
		number--
	}
	return o.chain.GetEpoch(number + 1)
}

// listProducerPositions returns the position of each producer of epoch.
func (s *simulation) listProducerPositions(epoch *protocol.Epoch) []wire.Peer {
	return s.directory.GetEpoch(epoch.FirstNumber).ProducerPeers
}

// startProducerChanges submits the next configuration repeatedly. After healing, it only brings an omitted producer back.
func (w *workload) startProducerChanges() {
	var signed protocol.SignedConfiguration
	w.repeat(churnRetryGap, func() {
		epoch, target := w.chain.GetLatestEpoch(), w.chooseNode(w.drawChance(0.5))
		if target == nil || w.isHealed && len(epoch.Producers) == w.ProducerCount {
			return
		}
		if signed.Configuration.Sequence != epoch.Configuration.Sequence+1 {
			signed = w.newProducerChange(epoch.Configuration)
		}
		signed.Quorum.Signers = protocol.NewBitmap(int(epoch.CheckerCount))
		for checker := range epoch.CheckerCount {
			signed.Quorum.Signers.Set(checker)
		}
		message := protocol.BuildConfigurationMessage(w.chain.ID, signed.Configuration.Hash())
		signed.Quorum.Signature = signInEpoch(epoch, protocol.SignerGroup{Message: message, Checkers: signed.Quorum.Signers.Indexes()})
		notices := []protocol.Notice{{Kind: protocol.NoticeConfiguration, Configuration: signed}}
		w.observer.observeNotices(notices)
		_ = target.process.SubmitNotices(notices) // The node may lag.
	})
}

// newProducerChange returns the successor of previous without the pool's signature. Its BLS keys only pass validation.
func (w *workload) newProducerChange(previous *protocol.Configuration) protocol.SignedConfiguration {
	next, order := *previous, w.random.Perm(w.ProducerCount)
	if next.Sequence, next.Producers = next.Sequence+1, nil; next.Sequence%2 == 1 {
		omitted := max(0, slices.IndexFunc(order, func(producer int) bool { return w.IsProducerDishonest[producer] || w.MayProducerLoseDisk[producer] }))
		order = slices.Delete(order, omitted, omitted+1)
	}
	sealKey, shares := bls.DealShares([32]byte{byte(next.Sequence)}, protocol.Quorum(len(order)), len(order))
	next.SealKey = sealKey.Bytes()
	for index, position := range order {
		producer := w.chain.ListEpochs()[1].Configuration.Producers[position]
		producer.SealShareKey = shares[index].PublicKey().Bytes()
		next.Producers = append(next.Producers, producer)
	}
	var indexes []int
	var signatures []*bls.Point
	for index, share := range shares {
		signature, err := bls.ParsePoint(share.Sign(protocol.BuildConfigurationMessage(w.chain.ID, next.Hash())))
		assertSuccess(err)
		indexes, signatures = append(indexes, index), append(signatures, signature)
	}
	return protocol.SignedConfiguration{Configuration: next, Seal: bls.CombineSignatures(indexes, signatures).Bytes()}
}
