package producer_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func useDepth2(options *testchain.Options) { options.PipelineDepth, options.BlockIntervalMS = 2, 200 }

// recordSeals returns a map that holds the latest header of each height on which a producer has requested votes.
func (n *network) recordSeals() map[uint64]protocol.Header {
	headers := map[uint64]protocol.Header{}
	dropMessages(n, func(sender, _ wire.Peer, message *wire.SealedBlock) bool {
		if positions.IsProducer(n.Chain, sender) {
			headers[message.Sealed.Header.Height] = message.Sealed.Header
		}
		return false
	})
	return headers
}

func (n *network) waitForSeal(seals map[uint64]protocol.Header, height uint64) protocol.Header {
	n.t.Helper()
	n.waitUntil(2*time.Second, "a seal", func() bool { return seals[height].Height == height })
	return seals[height]
}

func (n *network) restart(indexes ...int) {
	n.crash(indexes...)
	for _, index := range indexes {
		n.start(index)
	}
}

func (n *network) checkFinalHeader(index int, expected protocol.Header) {
	n.t.Helper()
	if block, err := n.nodes[index].producer.GetBlock(expected.Number); err != nil || block.Header != expected {
		n.t.Errorf("number %d is not the header that was sealed at height %d: %v", expected.Number, expected.Height, err)
	}
}

// forbidSigning fails the test if producer proposes or prevotes at a height up to lastHeight.
func (n *network) forbidSigning(producer wire.Peer, lastHeight uint64) {
	dropMessages(n, func(sender, _ wire.Peer, batch *wire.Ordering) bool {
		if sender == producer && batch.Height <= lastHeight && len(batch.Messages) == 1 && wire.Peer(batch.Messages[0].Signer) == producer {
			n.t.Errorf("producer %d signed at height %d, expected no message up to height %d", producer, batch.Height, lastHeight)
		}
		return false
	})
}

func TestPowerLossWithTwoUnpublishedSealsKeepsBoth(t *testing.T) {
	n := newNetwork(t, 4, useDepth2)
	n.forbidEquivocation()
	n.startAll()
	healedFilter := n.links.Filter
	dropMessages(n, func(_, _ wire.Peer, _ *wire.SealedBlock) bool { return true })
	seals := n.recordSeals()
	child, parent := n.waitForSeal(seals, 3), n.waitForSeal(seals, 2)
	n.runFor(time.Second)
	if len(seals) != 2 {
		t.Errorf("%d heights are sealed and not final, expected 2", len(seals))
	}
	n.restart(0, 1, 2, 3)
	n.links.Filter = healedFilter
	n.waitForBlocks(3, 3*time.Second)
	n.checkFinalHeader(0, parent)
	n.checkFinalHeader(0, child)
}

func TestVotesForDiscardedChildDoNotCountOnTheOlderParent(t *testing.T) {
	n := newNetwork(t, 4, useDepth2)
	for _, machine := range n.getProducers() {
		machine.policy = &faultyPolicy{height: 2, edit: changeStateRoot}
	}
	isVoidDelayed, precommits := true, make([]wire.OrderingMessage, 4)
	dropMessages(n, func(_, _ wire.Peer, _ *wire.VoidVote) bool { return isVoidDelayed })
	dropMessages(n, func(_, _ wire.Peer, batch *wire.Ordering) bool {
		if last := batch.Messages[len(batch.Messages)-1]; isVoidDelayed && batch.Height == 3 && ordering.Step(last.Step) == ordering.Precommit {
			precommits[last.Signer] = last
		}
		return false
	})
	seals := n.recordSeals()
	n.startAll()
	voided := n.waitForSeal(seals, 2)
	ids := n.submit(0, 3)
	if discarded := n.waitForSeal(seals, 3); discarded.ParentHash != voided.Hash() || discarded.TransactionCount != 3 {
		t.Fatalf("header at height 3 is %+v, expected a child of the invalid block with 3 transactions", discarded)
	}
	n.runFor(50 * time.Millisecond)
	n.nodes[3].endpoint.Send(&wire.Ordering{Height: 3, ParentHash: voided.ParentHash, Messages: precommits}, 0, 1, 2)
	n.runFor(50 * time.Millisecond)
	isVoidDelayed = false
	n.waitForReceipts(0, ids, 3*time.Second)
	if block, err := n.nodes[0].producer.GetBlock(2); err != nil || block.Header.Height != 3 {
		t.Errorf("number 2 is not at height 3: %v", err)
	}
}

// Only producer 0 sees the prevote quorum of round 0. Round 1 decides another header, whose seal needs its second share.
func TestSecondShareOfAProducerCompletesTheSeal(t *testing.T) {
	n := newNetwork(t, 4, func(options *testchain.Options) { options.BlockIntervalMS = 300 }) // Producer 2 has its turn at height 2.
	n.startAll()
	dropMessages(n, func(sender, receiver wire.Peer, _ *wire.ProposalBody) bool { return sender == 2 && receiver == 3 })
	dropMessages(n, func(_, _ wire.Peer, batch *wire.Ordering) bool {
		return slices.ContainsFunc(batch.Messages, func(message wire.OrderingMessage) bool { return message.Signer == 0 && message.Round == 0 })
	})
	sharedHeaders := map[protocol.Hash]bool{}
	dropMessages(n, func(sender, receiver wire.Peer, share *wire.SealShare) bool {
		if sender == 0 && share.Height == 2 {
			sharedHeaders[share.HeaderHash] = true
		}
		return sender == 3 || receiver == 3
	})
	n.waitForBlocks(1, 3*time.Second)
	if len(sharedHeaders) != 2 {
		t.Errorf("producer 0 sent shares of %d headers, expected 2", len(sharedHeaders))
	}
}

// Only producer 0 learns that height 2 is final, so it proposes at height 4 while a quorum reports height 2.
func TestWipedProducerAbstainsTwoHeightsAboveTheQuorum(t *testing.T) {
	n := newNetwork(t, 4, useDepth2)
	n.startAll()
	n.runFor(50 * time.Millisecond)
	isSplit, hasProposed := true, false
	dropMessages(n, func(_, receiver wire.Peer, _ *wire.Vote) bool { return isSplit && (receiver != 0 || hasProposed) })
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Announcement) bool { return isSplit })
	dropMessages(n, func(_, _ wire.Peer, final *wire.Final) bool { return isSplit && final.Certificate.Header.Number > 1 })
	dropMessages(n, func(_, _ wire.Peer, batch *wire.Ordering) bool {
		hasProposed = hasProposed || batch.Height == 4
		return false
	})
	n.waitUntil(2*time.Second, "a proposal at height 4", func() bool { return hasProposed })
	n.wipe(0)
	n.forbidSigning(0, 4)
	n.start(0)
	n.runFor(time.Second)
	if height := n.nodes[0].producer.GetStatus().Height; height != 2 {
		t.Fatalf("producer 0 is at height %d, expected 2", height)
	}
	isSplit = false
	n.waitForBlocks(4, 4*time.Second)
	n.waitUntilReady(0, time.Second)
}

func TestOldLogStaysUntrustedAfterASecondRestart(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	oldFileSystem, oldDatabase := n.nodes[3].fileSystem.Clone(), n.nodes[3].database.Clone()
	n.waitForBlocks(5, 6*time.Second)
	dropMessages(n, func(_, _ wire.Peer, _ *wire.SealShare) bool { return true })
	n.runFor(1500 * time.Millisecond)
	n.crash(3)
	n.nodes[3].fileSystem, n.nodes[3].database = oldFileSystem, oldDatabase
	dropMessages(n, func(_, _ wire.Peer, _ *wire.SealQuery) bool { return true })
	for start := range 2 {
		n.restart(3)
		n.runFor(500 * time.Millisecond)
		if status := n.nodes[3].producer.GetStatus(); status.FinalNumber != 6 || !strings.HasPrefix(status.Detail, "not voting") {
			t.Fatalf("status after start %d is %+v, expected a producer at number 6 that is not voting", start, status)
		}
	}
}

// Storage damage or an old copy can leave the blocks at an earlier head than the log's first height. The log then has
// votes in two open instances, and every quorum needs a producer with such a store.
func TestStoreBehindTheLogCatchesUpAndVotes(t *testing.T) {
	for _, indexes := range [][]int{{3}, {0, 1, 3}} {
		for _, isDamaged := range []bool{false, true} {
			for _, lostCount := range []uint64{1, 2, 5} {
				t.Run(fmt.Sprintf("producers=%v/damaged=%t/lost_blocks=%d", indexes, isDamaged, lostCount), func(t *testing.T) {
					n := newNetwork(t, 4, useDepth2)
					n.forbidEquivocation()
					n.startAll()
					ids := n.runWithLoad(0, 1)
					n.runFor(50 * time.Millisecond)
					headNumber, databases := n.getFinalNumber(), map[int]*storage.MemoryDatabase{}
					for _, index := range indexes {
						databases[index] = n.nodes[index].database.Clone()
					}
					ids = append(ids, n.runWithLoad(0, int(lostCount))...)
					n.runFor(50 * time.Millisecond)
					healedFilter := n.links.Filter
					dropMessages(n, func(_, _ wire.Peer, _ *wire.Vote) bool { return true })
					ids = append(ids, n.submit(0, 3)...)
					child := n.waitForSeal(n.recordSeals(), headNumber+lostCount+2)
					n.runFor(50 * time.Millisecond)
					n.crash(append(indexes, 2)...)
					n.links.Filter = healedFilter
					for _, index := range indexes {
						if isDamaged {
							finalKey := binary.BigEndian.AppendUint64([]byte("pf"), headNumber+1)
							n.check(n.nodes[index].database.Write(storage.Entry{Key: finalKey, Value: []byte{1, 0xff}}))
						} else {
							n.nodes[index].database = databases[index]
						}
						n.start(index)
						if number := n.nodes[index].producer.GetStatus().FinalNumber; number != headNumber {
							t.Fatalf("producer %d starts at number %d, expected %d", index, number, headNumber)
						}
					}
					n.waitUntilReady(3, 4*time.Second)
					n.waitForReceipts(3, slices.Concat(ids, n.runWithLoad(3, 2)), 0)
					n.checkFinalHeader(3, child)
				})
			}
		}
	}
}

// A snapshot holds one certificate, and the next header names the one before it.
func TestProducersWithOnlyASnapshotObtainTheNamedCertificate(t *testing.T) {
	n := newNetwork(t, 4, useDepth2)
	n.settings.SnapshotSyncDistance, n.settings.RetentionBlocks = 2, 1
	n.startAll()
	n.waitForBlocks(6, 3*time.Second)
	isStalled := true
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Ordering) bool { return isStalled })
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Announcement) bool { return isStalled })
	dropMessages(n, func(_, _ wire.Peer, final *wire.Final) bool { return isStalled && final.Certificate.Header.Number < 7 })
	n.runFor(100 * time.Millisecond)
	n.wipe(1, 2, 3)
	n.restart(1, 2, 3)
	n.waitUntil(5*time.Second, "the snapshots", func() bool {
		return !slices.ContainsFunc(n.getProducers(), func(machine *node) bool { return machine.producer.GetStatus().FinalNumber != 7 })
	})
	n.crash(0)
	isStalled = false
	n.waitForBlocks(3, 8*time.Second)
}
