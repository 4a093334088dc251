package gossip

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestProofOutlivesItsFinderDespiteLoss(t *testing.T) {
	c := newCluster(t, 1, 40)
	c.network.LossRate = 0.3
	c.nodes[9].PublishFraudProof(buildInvalidBlock(1, 1000).BuildFraudProof(0))
	c.scheduler.RunUntil(time.Second, func() bool { return c.nodes[9].fraudCount > 0 })
	c.scheduler.RunFor(4 * time.Millisecond)
	c.cutPower(9)
	c.scheduler.RunFor(20 * time.Second)
	c.requireRecordCount(1, wire.KindSealedFraud)
}

func TestRestartedAndPartitionedNodesCatchUp(t *testing.T) {
	c, block := newCluster(t, 1, 10), buildInvalidBlock(1, 1<<20)
	c.cutPower(8)
	for peer := range wire.Peer(9) {
		c.network.SetBlocked(peer, 9, true) // one way, so no reconnection follows
	}
	if _, err := c.nodes[0].SubmitFraudProof(block.BuildFraudProof(0)); err != nil {
		t.Fatal(err)
	}
	c.scheduler.RunFor(time.Second)
	for peer := range wire.Peer(8) {
		c.cutPower(peer)
	}
	for peer := range wire.Peer(9) {
		c.startNode(peer, c.nodes[peer].database)
	}
	c.scheduler.RunFor(time.Second)
	if c.nodes[0].GetSealedFraudProof(block.Header.Hash()) == nil || c.nodes[0].fraudCount != 0 || c.nodes[8].fraudCount != 1 || c.nodes[9].fraudCount != 0 {
		t.Fatal("a restarted node lost or repeated the proof, the node that was down lacks it, or the blocked node has it")
	}
	c.network.Heal()
	c.scheduler.RunFor(30 * time.Second)
	c.requireRecordCount(1, wire.KindSealedFraud)
}

func TestFalseAccusationsChangeNothingAndCostOneVerificationPerPeer(t *testing.T) {
	c, valid := newCluster(t, 1, 10), keys.BuildBlock(keys.GenesisBlock)
	_, err := c.nodes[0].SubmitFraudProof(valid.BuildFraudProof(0))
	if apiError, ok := errors.AsType[*api.Error](err); !ok || apiError.Code != api.CodeInvalidFraudProof {
		t.Errorf("error is %v, expected invalid_fraud_proof", err)
	}
	c.scheme.sealCount = 0
	mislabeled := NewFraudProofMessage(buildInvalidBlock(1, 100).BuildFraudProof(0))
	mislabeled.Key.Height++
	for round := range 200 {
		c.nodes[9].endpoint.Send(NewFraudProofMessage(valid.BuildFraudProof(round%4)), 0)
		c.nodes[8].endpoint.Send(mislabeled, 0)
		c.scheduler.RunFor(time.Duration(round) * time.Millisecond)
	}
	c.requireRecordCount(0, wire.KindSealedFraud)
	if c.scheme.sealCount != 2 {
		t.Errorf("two peers caused %d verifications", c.scheme.sealCount)
	}
}

func TestInvalidRecordDoesNotSuppressTheValidOneWithItsKey(t *testing.T) {
	c, proof := newCluster(t, 1, 10), buildInvalidBlock(1, 100).BuildFraudProof(0)
	c.nodes[9].endpoint.Send(&wire.GossipRecord{Key: records.GetFraudProofKey(proof), Data: []byte{1}}, 0, 1, 2, 3)
	c.scheduler.RunFor(10 * time.Millisecond)
	c.nodes[5].PublishFraudProof(proof)
	c.scheduler.RunFor(time.Second)
	c.requireRecordCount(1, wire.KindSealedFraud)
}

func TestFalseOffersAndRepeatedRequestsAreBounded(t *testing.T) {
	c, proof := newCluster(t, 1, 10), buildInvalidBlock(1, 1<<20).BuildFraudProof(0)
	c.nodes[0].PublishFraudProof(proof)
	c.scheduler.RunFor(time.Second)
	sentSize := 0
	c.network.Filter = func(_, _ wire.Peer, message wire.Message) bool {
		if record, ok := message.(*wire.GossipRecord); ok {
			sentSize += len(record.Data)
		}
		return true
	}
	for height := range uint64(1000) {
		c.nodes[9].endpoint.Send(&wire.GossipNotice{Offers: []wire.GossipOffer{{Key: wire.RecordKey{Kind: wire.KindSealedFraud, Height: height}}}}, 0)
		c.nodes[9].endpoint.Send(&wire.GossipRequest{Key: records.GetFraudProofKey(proof)}, 0)
	}
	c.scheduler.RunFor(time.Second)
	if count := len(c.nodes[0].pulls); count != maxOffersPerPeer || sentSize == 0 || sentSize > uploadBurstSize {
		t.Errorf("one peer caused %d pulls and %d bytes of uploads", count, sentSize)
	}
	c.scheduler.RunFor(2 * pullLifetime)
	if node := c.nodes[0]; len(node.pulls) > 0 || node.peers.At(9).offerCount > 0 {
		t.Error("unanswered pulls did not expire")
	}
}

func TestProposalProofsVoidNothingAndHaveABudgetPerProposer(t *testing.T) {
	c := newCluster(t, 1, 10)
	publish := func(producer int, height uint64, size int) {
		block := buildInvalidBlock(height, size)
		c.nodes[2].PublishFraudProof(protocol.NewProposalFraudProof(block.Context, keys.Propose(producer, &block.Header), &block.Buckets[0]))
		c.scheduler.RunFor(100 * time.Millisecond)
	}
	publish(1, 1, 100)
	publish(1, 1, 200)
	c.requireRecordCount(1, wire.KindProposalFraud)
	for height := range uint64(16) {
		publish(0, height+1, 1<<20)
	}
	publish(1, 2, 100)
	c.scheduler.RunFor(time.Second)
	for peer, node := range c.nodes {
		hasOtherProposer := node.options.Records.FindRecord(wire.RecordKey{Kind: wire.KindProposalFraud, Height: 2, Signer: 1}) != nil
		if count := countRecords(node, wire.KindProposalFraud); count < 10 || count > 2+13 || !hasOtherProposer || node.fraudCount > 0 {
			t.Errorf("node %d has %d proposal proofs, the other proposer's: %t, and fired OnFraud %d times", peer, count, hasOtherProposer, node.fraudCount)
		}
	}
}

func TestFailedSyncIsFatalAndPublishesNothing(t *testing.T) {
	c := newCluster(t, 1, 10)
	c.nodes[0].database.FailAfter(1)
	c.nodes[0].PublishFraudProof(buildInvalidBlock(1, 100).BuildFraudProof(0))
	c.scheduler.RunFor(time.Second)
	if !errors.Is(c.nodes[0].fatalErr, storage.ErrInjected) || c.nodes[0].fraudCount+c.nodes[1].fraudCount > 0 {
		t.Errorf("fatal error is %v, or OnFraud fired", c.nodes[0].fatalErr)
	}
}

func TestConflictsBecomeEvidenceOnEveryNode(t *testing.T) {
	c := newCluster(t, 1, 10)
	first, second := buildConflictingHeaders()
	forged := keys.Vote(second, nil, 0, []uint32{12})
	forged.Checkers = []uint32{10}
	c.nodes[0].ObserveVote(first, new(keys.Vote(first, nil, 0, []uint32{10, 11})))
	c.nodes[0].ObserveVote(first, new(keys.Vote(first, nil, 1, []uint32{10})))
	c.nodes[0].ObserveVote(second, new(keys.Vote(second, nil, 0, []uint32{13})))
	c.nodes[0].ObserveVote(second, &forged)
	c.nodes[0].ObserveVote(second, &protocol.Vote{})
	c.scheduler.RunFor(time.Second)
	c.requireRecordCount(1, wire.KindDoubleSeal)
	c.requireRecordCount(0, wire.KindDoubleVote)

	c.nodes[0].ObserveVote(second, new(keys.Vote(second, nil, 0, []uint32{11})))
	for amount := range uint64(3) {
		c.nodes[5].ObserveListProposal(new(keys.ProposeList(7, 0, keys.NewTransfer(0, 1, amount+1, 0))))
		c.nodes[5].ObserveListProposal(new(keys.ProposeList(7, 1, keys.NewTransfer(0, 1, 1, 0))))
	}
	c.scheduler.RunFor(time.Second)
	c.requireRecordCount(1, wire.KindDoubleVote)
	c.requireRecordCount(1, wire.KindDoubleList)
	if count := c.nodes[9].evidenceCount; count != 3 {
		t.Errorf("OnEvidence fired %d times, expected 3", count)
	}
}

func FuzzHandleMessage(f *testing.F) {
	first, second := buildConflictingHeaders()
	proof := NewFraudProofMessage(buildInvalidBlock(1, 10).BuildFraudProof(1))
	f.Add(wire.Encode(proof))
	f.Add(wire.Encode(NewEvidenceMessage(keys.Chain, &protocol.Evidence{Kind: protocol.EvidenceDoubleSeal, Headers: [2]protocol.SealedHeader{*first, *second}})))
	f.Add(wire.Encode(&wire.GossipNotice{Offers: []wire.GossipOffer{{Key: wire.RecordKey{Kind: wire.KindProposalFraud, Signer: 99}, Size: 1}}}))
	f.Add(wire.Encode(&wire.GossipRequest{Key: proof.Key}))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := wire.Decode(data)
		if err != nil {
			return
		}
		c := newCluster(t, 1, 10)
		c.nodes[0].HandleMessage(9, message)
		c.scheduler.RunFor(10 * time.Second)
		for _, record := range c.nodes[0].options.Records.ListRecords(0, 2, wire.KindSealedFraud) {
			if record.Key != proof.Key {
				t.Errorf("a proof against the unsealed header %s was stored", record.Key.Hash)
			}
		}
	})
}

func TestDoubleListOfAPossiblyUnknownPoolDoesNotMuteItsSender(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	network, c := testchain.New(options), newCluster(t, 1, 10)
	c.chain = network.Chain
	lagging := c.startNode(0, storage.NewMemoryDatabase())
	for sender, slot := range map[wire.Peer]uint64{8: 0, 9: 100} {
		evidence := &protocol.Evidence{Kind: protocol.EvidenceDoubleList}
		for side := range evidence.Lists {
			evidence.Lists[side] = network.ProposeList(slot, 0, network.NewTransfer(0, 1, uint64(side+1), 0))
			evidence.Lists[side].Author++ // An exit or a join has shifted the indexes.
		}
		lagging.HandleMessage(sender, NewEvidenceMessage(c.chain, evidence))
	}
	c.scheduler.RunFor(time.Second)
	if !lagging.isMuted(8) || lagging.isMuted(9) || countRecords(lagging, wire.KindDoubleList) > 0 {
		t.Errorf("muted for a known pool %t, and for an unknown one %t; %d records", lagging.isMuted(8), lagging.isMuted(9), countRecords(lagging, wire.KindDoubleList))
	}
}
