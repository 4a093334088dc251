package producer_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func useShortInterval(options *testchain.Options) { options.BlockIntervalMS = 200 }

// forbidEquivocation fails the test if a producer sends two different messages for one step, or two seal shares.
func (n *network) forbidEquivocation() {
	signed := map[string]protocol.Hash{}
	record := func(position string, hash protocol.Hash) {
		if earlier, exists := signed[position]; exists && earlier != hash {
			n.t.Errorf("%s is signed for both %s and %s", position, earlier, hash)
		}
		signed[position] = hash
	}
	dropMessages(n, func(_, _ wire.Peer, ordering *wire.Ordering) bool {
		for _, message := range ordering.Messages {
			record(fmt.Sprintf("instance %v, round %d, step %d of producer %d", ordering.GetInstanceID(), message.Round, message.Step, message.Signer), message.HeaderHash)
		}
		return false
	})
	dropMessages(n, func(_, _ wire.Peer, share *wire.SealShare) bool {
		record(fmt.Sprintf("seal of height %d", share.Height), share.HeaderHash)
		return false
	})
}

// runWithLoad makes count blocks with transfers, and returns their IDs.
func (n *network) runWithLoad(index, count int) (ids []protocol.Hash) {
	n.t.Helper()
	for range count {
		batch := n.submit(index, 3)
		n.waitForReceipts(index, batch, 3*time.Second)
		ids = append(ids, batch...)
	}
	return ids
}

func TestPowerLossOfAllProducersAtEveryPhase(t *testing.T) {
	n := newNetwork(t, 4, useShortInterval)
	n.forbidEquivocation()
	n.startAll()
	var ids []protocol.Hash
	for delay := time.Duration(0); delay < 36*time.Millisecond; delay += 3 * time.Millisecond {
		ids = append(ids, n.runWithLoad(0, 1)...)
		bodyCount := countMessages[wire.ProposalBody](n)
		n.waitUntil(time.Second, "a proposal", func() bool { return *bodyCount > 0 })
		n.runFor(delay)
		n.crash(0, 1, 2, 3)
		for index := range n.getProducers() {
			n.start(index)
		}
		n.waitForBlocks(1, 2*time.Second)
		n.waitUntilReady(0, time.Second)
	}
	n.waitForReceipts(3, ids, time.Second)
}

func TestStorageFailureStopsSigning(t *testing.T) {
	for name, injectFailure := range map[string]func(*node){
		"log":      func(machine *node) { machine.fileSystem.FailAfter(1) },
		"database": func(machine *node) { machine.database.FailAfter(1) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, useShortInterval)
			n.startAll()
			injectFailure(n.nodes[1])
			n.waitUntil(time.Second, "the failure", func() bool { return n.nodes[1].fatalError != nil })
			n.links.Filter = func(sender, _ wire.Peer, message wire.Message) bool {
				switch message.(type) {
				case *wire.Ordering, *wire.SealShare:
					if sender == 1 {
						t.Errorf("the failed producer sent %T", message)
					}
				}
				return true
			}
			n.waitForBlocks(3, 3*time.Second)
			if status := n.nodes[1].producer.GetStatus(); status.Ready || !errors.Is(n.nodes[1].fatalError, storage.ErrInjected) {
				t.Errorf("status is %+v and the error %v", status, n.nodes[1].fatalError)
			}
		})
	}
}

func TestOldDiskCatchesUpPastLyingPeers(t *testing.T) {
	n := newNetwork(t, 4, useShortInterval)
	n.forbidEquivocation()
	n.startAll()
	oldFileSystem, oldDatabase := n.nodes[3].fileSystem.Clone(), n.nodes[3].database.Clone()
	ids := n.runWithLoad(0, 5)
	n.crash(3)
	n.nodes[3].fileSystem, n.nodes[3].database = oldFileSystem, oldDatabase
	// Producer 1 claims a huge number and never answers. Producer 2 changes a signature, which no ID covers.
	dropMessages(n, func(sender, _ wire.Peer, heartbeat *wire.Heartbeat) bool {
		if sender == 1 {
			heartbeat.FinalNumber = 1 << 40
		}
		return false
	})
	dropMessages(n, func(sender, _ wire.Peer, answer *wire.Blocks) bool {
		for index := range answer.Blocks {
			if block := &answer.Blocks[index].Block; sender == 2 && len(block.Transfers) > 0 {
				block.Transfers = slices.Clone(block.Transfers)
				block.Transfers[0].Signature[0]++
			}
		}
		return sender == 1
	})
	n.start(3)
	n.waitUntilReady(3, 3*time.Second)
	n.waitForReceipts(3, ids, 0)
	for number := range n.getFinalNumber() {
		expected, _ := n.nodes[0].producer.GetBlock(number)
		if block, err := n.nodes[3].producer.GetBlock(number); err != nil || !slices.Equal(block.Transfers, expected.Transfers) {
			t.Errorf("number %d differs from the final block: %v", number, err)
		}
	}
}

func TestWipedProducerLoadsSnapshotPastLyingPeers(t *testing.T) {
	n := newNetwork(t, 4, useShortInterval)
	n.settings.SnapshotSyncDistance = 4
	n.forbidEquivocation()
	n.startAll()
	ids := n.runWithLoad(0, 7)
	n.wipe(3)
	dropMessages(n, func(sender, _ wire.Peer, chunk *wire.SnapshotChunk) bool {
		if sender == 1 {
			chunk.Chunk[len(chunk.Chunk)-1]++
		}
		return sender == 2
	})
	manifestCount := countMessages[wire.SnapshotManifest](n)
	n.start(3)
	n.runFor(time.Second)
	_, err := n.nodes[3].producer.GetAccount(testchain.GetAddress(0))
	n.checkErrorCode(err, api.CodeNotReady)
	n.waitUntilReady(3, 4*time.Second)
	if *manifestCount != 3 {
		t.Errorf("%d manifests were sent, expected one from each peer", *manifestCount)
	}
	n.waitForReceipts(3, ids, 2*time.Second)
	// The producer restarts from that snapshot, and its vote is needed.
	n.crash(2, 3)
	n.start(3)
	n.waitUntilReady(3, 2*time.Second)
	n.runWithLoad(3, 2)
}

func TestProducerWithoutLogAbstainsWhereItMayHaveVoted(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.runFor(100 * time.Millisecond)
	height, lastSignedHeight := n.nodes[0].producer.GetStatus().Height+n.Chain.GetDepth(), uint64(0)
	dropMessages(n, func(sender, _ wire.Peer, message *wire.Ordering) bool {
		if sender == 0 && message.Height <= height {
			t.Errorf("the wiped producer signed at height %d", message.Height)
		} else if sender == 0 {
			lastSignedHeight = message.Height
		}
		return false
	})
	// The second start must not mistake a log that the first one created for a complete one.
	n.wipe(0)
	n.start(0)
	n.runFor(300 * time.Millisecond)
	n.crash(0)
	n.start(0)
	n.waitForBlocks(n.Chain.GetDepth(), 3*time.Second)
	n.waitForBlocks(2, 3*time.Second)
	if lastSignedHeight != height+1 {
		t.Errorf("last signed height is %d, expected %d", lastSignedHeight, height+1)
	}
}

func TestProducersWithoutLogsVoteAfreshWhenOrderingStalls(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.runWithLoad(0, 1)
	n.runFor(100 * time.Millisecond)
	n.wipe(1, 2)
	n.start(1)
	n.start(2)
	n.waitForBlocks(2, 5*time.Second)
}

func TestBlocksAreRebuiltFromHostsAfterEveryProducerIsWiped(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	ids := n.runWithLoad(0, 2)
	// The last block is sealed and has votes, but no producer ever saw them.
	isVoteDropped, voteCount := true, 0
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Vote) bool { voteCount++; return isVoteDropped })
	ids = append(ids, n.submit(0, 3)...)
	n.waitUntil(2*time.Second, "votes", func() bool { return voteCount > 0 })
	n.runFor(200 * time.Millisecond)
	n.wipe(0, 1, 2, 3)
	isVoteDropped = false
	for index := range n.getProducers() {
		n.start(index)
	}
	n.waitForReceipts(2, ids, 5*time.Second)
	n.waitForBlocks(2, 5*time.Second)
}

func TestPrunedBlocksAreReportedAndRestartStillWorks(t *testing.T) {
	n := newNetwork(t, 1, useShortInterval)
	n.settings.RetentionBlocks = 4
	n.startAll()
	ids := n.runWithLoad(0, 12)
	n.runFor(50 * time.Millisecond)
	n.crash(0)
	n.start(0)
	n.waitUntilReady(0, time.Second)
	_, err := n.nodes[0].producer.GetBlock(2)
	n.checkErrorCode(err, api.CodePruned)
	n.waitForReceipts(0, ids[len(ids)-9:], 0)
	n.runWithLoad(0, 1)
}

func TestReplacingEveryDiskInTurnLosesNoBlock(t *testing.T) {
	n := newNetwork(t, 4, useShortInterval)
	n.settings.SnapshotSyncDistance = 4
	n.startAll()
	ids := n.runWithLoad(0, 7)
	for index := range n.getProducers() {
		n.wipe(index)
		isDelayed := true
		dropMessages(n, func(_, _ wire.Peer, blocks *wire.Blocks) bool { return isDelayed && blocks.FirstNumber < 4 })
		n.scheduler.After(1500*time.Millisecond, func() { isDelayed = false })
		n.start(index)
		n.waitUntilReady(index, 8*time.Second)
		n.waitForReceipts(index, ids, 0)
	}
}

func TestFalseClaimToStoreOldBlocksDelaysReadinessByUnder30Seconds(t *testing.T) {
	for name, isSilent := range map[string]bool{"no answer": true, "invalid blocks": false} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, nil)
			n.settings.SnapshotSyncDistance = 2
			n.startAll()
			n.waitForBlocks(4, 5*time.Second)
			n.wipe(3)
			dropMessages(n, func(sender, _ wire.Peer, heartbeat *wire.Heartbeat) bool {
				if sender == 1 || sender == 2 {
					heartbeat.Missing = []wire.BlockRange{{Last: 5}}
				}
				return false
			})
			dropMessages(n, func(sender, _ wire.Peer, answer *wire.Blocks) bool {
				if sender == 0 {
					answer.Blocks[0].Certificate.Signature[9]++
				}
				return sender == 0 && isSilent
			})
			n.start(3)
			n.waitUntilReady(3, 30*time.Second)
		})
	}
}

func TestSlowSnapshotIsInstalledOnce(t *testing.T) {
	n := newNetwork(t, 4, useShortInterval)
	n.settings.SnapshotSyncDistance = 2
	n.startAll()
	n.runWithLoad(0, 5)
	n.wipe(3)
	// Every download takes longer than the blocks of SnapshotSyncDistance.
	var requestTime time.Duration
	dropMessages(n, func(_, _ wire.Peer, _ *wire.SnapshotRequest) bool { requestTime = n.scheduler.Elapsed(); return false })
	dropMessages(n, func(_, _ wire.Peer, _ *wire.SnapshotChunk) bool {
		return n.scheduler.Elapsed() < requestTime+900*time.Millisecond
	})
	manifestCount := countMessages[wire.SnapshotManifest](n)
	n.start(3)
	n.waitUntilReady(3, 4*time.Second)
	if *manifestCount != 1 {
		t.Errorf("%d snapshots were downloaded, expected 1", *manifestCount)
	}
}

func TestLogOfAnotherChainCountsAsLost(t *testing.T) {
	n := newNetwork(t, 4, useShortInterval)
	n.startAll()
	n.crash(3)
	n.nodes[3].fileSystem = storage.NewMemoryFileSystem()
	foreignVote := wire.OrderingMessage{Step: 2, Signer: 3, Signature: n.NodeKeys[3].Sign([]byte("another chain"))}
	_, err := storage.CreateLog(n.nodes[3].fileSystem, agreement.LogFileName, append([]byte{1}, wire.Encode(&wire.Ordering{Height: 5000, Messages: []wire.OrderingMessage{foreignVote}})...))
	n.check(err)
	n.start(3)
	n.waitUntilReady(3, 2*time.Second)
	n.crash(2)
	n.runWithLoad(3, 2)
}

func TestConflictBelowTheHeadHaltsProducerAcrossRestarts(t *testing.T) {
	n := newNetwork(t, 1, useShortInterval)
	n.startAll()
	n.runWithLoad(0, 3)
	n.nodes[1].endpoint.Send(&wire.Final{Certificate: *n.BuildBlock(n.GenesisBlock, n.NewTransfer(7, 8, 9, 0)).Certificate}, 0)
	n.runFor(100 * time.Millisecond)
	number := n.getFinalNumber()
	for range 2 {
		n.runFor(time.Second)
		if status := n.nodes[0].producer.GetStatus(); !strings.HasPrefix(status.Detail, "alarm") || status.FinalNumber != number {
			t.Errorf("status is %+v, expected an alarm at number %d", status, number)
		}
		n.crash(0, 1, 2, 3, 4)
		n.start(0)
	}
}
