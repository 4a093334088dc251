package simulation

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// checkDurableVote: when a vote leaves a host, a power loss would leave it the buckets of the voting checkers, the
// parent's certificate, the named certificate with its lists, and the lists of the signed set. Every certificate consists
// of such votes, so at any moment the hosts' disks hold each block that has a receipt, and the inputs of the next blocks.
func (o *observer) checkDurableVote(host *node, vote *protocol.Vote) {
	b := o.blocks[vote.HeaderHash]
	header := b.getHeader()
	store, err := bucketstore.Open(o.chain, host.disk.database.CloneSynced(), bucketstore.Limits{})
	assertSuccess(err)
	expectDurable := func(isDurable bool, description string, identifier any) {
		if !isDurable {
			o.reportViolation(PromiseDurability, "%s votes at height %d, but has not synced %s %v", host.name, header.Height, description, identifier)
		}
	}
	buckets := protocol.NewBitmap(int(o.getEpoch(b).BucketCount))
	for _, checker := range vote.Checkers {
		bucket, _ := o.getCommittees(b).Draw(vote.Draw).Locate(checker)
		buckets.Set(bucket)
	}
	for _, bucket := range buckets.Indexes() {
		data, err := store.Get(bucketstore.Key{Height: header.Height, HeaderHash: b.hash, Bucket: bucket})
		assertSuccess(err)
		expectDurable(data != nil || o.bodies[header.DescriptorRoot].Descriptors[bucket].TransactionCount == 0, "bucket", bucket)
	}
	if host.process.GetStatus().FinalNumber > header.Number {
		return // The host has synced a later certificate, so no block needs the inputs of this late vote.
	}
	inputs, err := store.LoadInputs()
	assertSuccess(err)
	expectDurable(slices.ContainsFunc(inputs.Certificates, func(stored *protocol.Certificate) bool { return stored.Header.Hash() == header.ParentHash }),
		"a certificate of the parent", header.ParentHash)
	namedIndex := slices.IndexFunc(inputs.Certificates, func(stored *protocol.Certificate) bool { return stored.Hash() == header.ParentCertificateHash })
	if expectDurable(namedIndex >= 0, "the named certificate", header.ParentCertificateHash); namedIndex < 0 {
		return
	}
	for _, hash := range slices.Concat(inputs.Certificates[namedIndex].ListSet, o.listSets[vote.ListSetHash]) {
		expectDurable(slices.ContainsFunc(inputs.Lists, func(stored *protocol.CertifiedList) bool { return stored.Proposal.Hash() == hash }), "list", hash)
	}
}

// injectTotalOutage takes every producer's disk and every host's power, soon after a seeded vote on a block with transfers.
// A producer must then rebuild each block whose receipts a producer has served. Only safety is checked after that,
// because the next block may be sealed without having reached a disk that survives.
func (s *simulation) injectTotalOutage() {
	getHighestNumber := func() (number uint64) {
		for _, n := range s.nodes {
			if n.isProducer() && n.process != nil {
				number = max(number, s.observer.receipts.checkStatus(n).FinalNumber)
			}
		}
		return number
	}
	var receiptNumber uint64
	s.faults.crashTrigger = func(_ *node, message any) {
		vote, isVote := message.(*wire.Vote)
		if !isVote || vote.Height < firstAttackedNumber || s.observer.blocks[vote.Vote.HeaderHash].getHeader().TransactionCount == 0 || !s.drawChance(0.2) {
			return
		}
		s.faults.crashTrigger = nil
		s.scheduler.After(s.scheduler.DrawDuration(0, choose(s.random, 4*s.MaxNetworkDelay, scriptBlockInterval/4, scriptBlockInterval)), func() {
			receiptNumber, s.HasCorrectQuorum = getHighestNumber(), false
			for _, n := range s.nodes {
				if n.crash(true); !n.isProducer() {
					s.faults.scheduleRestart(n)
				}
			}
			s.faults.injectTotalDiskLoss()
		})
	}
	if !s.runUntil(s.FaultDuration, func() bool { return receiptNumber > 0 }) {
		s.faults.crashTrigger = nil
		return
	}
	if s.runUntil(progressTimeout, func() bool { return getHighestNumber() >= receiptNumber }) {
		s.count(counterRebuiltAfterOutage)
	} else {
		s.reportViolation(PromiseDurability, "number %d had receipts, but the producers rebuild only number %d", receiptNumber, getHighestNumber())
	}
}
