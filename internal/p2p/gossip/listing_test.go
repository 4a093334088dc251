package gossip

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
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
