package gossip

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestReplacingEveryDiskInTurnLosesNoFraudProof(t *testing.T) {
	const proofCount = recentCount + listingPageSize + 3
	c := newCluster(t, 1, 10)
	for height := range uint64(proofCount) {
		c.nodes[0].PublishFraudProof(buildInvalidBlock(height+1, 100).BuildFraudProof(0))
		c.scheduler.RunFor(50 * time.Millisecond)
	}
	for peer := range wire.Peer(len(c.nodes)) {
		c.cutPower(peer)
		c.scheduler.RunFor(time.Second)
		node, startTime := c.startNode(peer, storage.NewMemoryDatabase()), c.nodes[0].loop.Now()
		for countRecords(node, wire.KindSealedFraud) == 0 || node.GetNotReadyReason() != "" {
			if c.scheduler.RunFor(time.Millisecond); node.loop.Now().Sub(startTime) > listingTimeout {
				t.Fatalf("node %d is not ready: %s", peer, node.GetNotReadyReason())
			}
		}
		c.requireRecordCount(proofCount, wire.KindSealedFraud)
	}
}

func TestFalseProofListsDelayReadinessOnlyAfterTheStart(t *testing.T) {
	c := newCluster(t, 1, 10)
	node, page := c.nodes[0], &wire.ProofList{Last: 1}
	for height := range uint64(recentCount) {
		page.Offers = append(page.Offers, wire.GossipOffer{Key: wire.RecordKey{Kind: wire.KindSealedFraud, Height: height}, Size: 100})
	}
	for peer, expectedReady := range []bool{false, true} {
		node.HandleMessage(wire.Peer(peer+1), &wire.GossipNotice{Offers: page.Offers})
		node.HandleMessage(wire.Peer(peer+1), page)
		if isReady := node.GetNotReadyReason() == ""; isReady != expectedReady {
			t.Errorf("during listing %d, readiness is %t", peer, isReady)
		}
		if c.scheduler.RunFor(listingTimeout + time.Second); node.listingCount != 0 {
			t.Errorf("listing %d has not ended", peer)
		}
	}
}

func TestDeletedProofsAreNotFetchedAgain(t *testing.T) {
	const proofCount = 8
	c, retention := newCluster(t, 1, 10), records.NewDefaultRetention()
	retention.SealedFraudSize = 200_000
	c.cutPower(1)
	node := c.startNodeWithRetention(1, storage.NewMemoryDatabase(), retention)
	for height := range uint64(proofCount) {
		// A small old proof always fits beside the newest, and must not make a large old one count as newer.
		c.nodes[0].PublishFraudProof(buildInvalidBlock(height+1, min(100+int(height)*30_000, 50_000)).BuildFraudProof(0))
		c.scheduler.RunFor(time.Second)
	}
	if err := node.options.Records.PutCertificate(buildInvalidBlock(proofCount+1, 100).Certificate); err != nil {
		t.Fatal(err)
	}
	c.scheduler.RunFor(time.Minute)
	settledCount := node.fraudCount
	c.scheduler.RunFor(time.Minute)
	newestKey := records.GetFraudProofKey(buildInvalidBlock(proofCount, 50_000).BuildFraudProof(0))
	if storedCount := countRecords(node, wire.KindSealedFraud); node.fraudCount != settledCount || storedCount == proofCount || node.options.Records.FindRecord(newestKey) == nil {
		t.Errorf("the node stores %d proofs and has fetched %d in a minute, expected the newest ones and no fetch", storedCount, node.fraudCount-settledCount)
	}
}

func TestOldProofAgainstAFinalHeaderIsFetchedIntoAFullBudget(t *testing.T) {
	// With the higher count, only a listing offers the proof.
	for _, newerCount := range []uint64{2, recentCount} {
		c, retention := newCluster(t, 1, 10), records.NewDefaultRetention()
		retention.SealedFraudSize = 2 * maxPushSize
		c.cutPower(1)
		invalid := buildInvalidBlock(1, maxPushSize)
		c.nodes[0].PublishFraudProof(invalid.BuildFraudProof(0))
		for index := range newerCount {
			c.scheduler.RunFor(time.Second)
			c.nodes[0].PublishFraudProof(buildInvalidBlock(index+2, 2*maxPushSize/3/int(newerCount/2)).BuildFraudProof(0))
		}
		c.scheduler.RunFor(time.Second)
		database, head := storage.NewMemoryDatabase(), *invalid.Certificate
		head.Header.Number, head.Header.Height = 2, newerCount+2
		store, err := records.Open(database, c.chain, retention)
		err = errors.Join(err, store.PutCertificate(invalid.Certificate), store.PutCertificate(&head))
		for index := range newerCount {
			proof := c.nodes[0].GetSealedFraudProof(c.nodes[0].options.Records.ListRecords(0, 100, wire.KindSealedFraud)[index+1].Key.Hash)
			_, putErr := store.PutFraudProof(proof, &protocol.FraudError{})
			err = errors.Join(err, putErr)
		}
		key := records.GetFraudProofKey(invalid.BuildFraudProof(0))
		if err != nil || store.IsFraudProofRetained(key, maxPushSize) {
			t.Fatalf("the budget is not full, or the error is %v", err)
		}
		node := c.startNodeWithRetention(1, database, retention)
		if !c.scheduler.RunUntil(5*time.Second, func() bool { return node.options.Records.FindRecord(key) != nil }) {
			t.Errorf("with %d newer proofs, the node has not fetched the one against its final header", newerCount)
		}
	}
}
