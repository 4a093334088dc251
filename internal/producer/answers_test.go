package producer_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// nonce_used tells a wallet that another transfer took the nonce, so a false one makes it pay twice.
func TestRetryOfATransferWhoseBlockIsNotStoredIsNeverNonceUsed(t *testing.T) {
	for name, loseBlock := range map[string]func(*network){
		"pruned": func(n *network) {
			n.settings.RetentionBlocks = 4
			n.runWithLoad(0, 1)
			n.crash(3)
			n.start(3)
			n.runWithLoad(0, 12)
			n.waitUntilReady(3, 5*time.Second)
		},
		"skipped by a snapshot": func(n *network) {
			n.runWithLoad(0, 7)
			n.wipe(3)
			dropMessages(n, func(_, _ wire.Peer, blocks *wire.Blocks) bool { return blocks.FirstNumber < 8 })
			n.start(3)
			n.waitUntil(5*time.Second, "producer 3 to lack only old blocks", func() bool {
				status := n.nodes[3].producer.GetStatus()
				return !status.Ready && strings.HasPrefix(status.Detail, "restoring blocks") && status.FinalNumber == n.getFinalNumber()
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, useShortInterval)
			n.settings.SnapshotSyncDistance = 4
			n.startAll()
			const sender = 8
			pay := func(index int) protocol.Transfer {
				transfer := n.newTransfer(sender, 1, 1)
				id, err := n.submitOne(index, transfer)
				n.check(err)
				n.waitForReceipts(index, []protocol.Hash{id}, 4*time.Second)
				return transfer
			}
			old := pay(0)
			loseBlock(n)
			recent := pay(3)
			_, err := n.submitOne(3, old)
			n.checkErrorCode(err, api.CodePruned)
			_, err = n.submitOne(3, recent)
			n.check(err)
			_, err = n.submitOne(3, n.NewTransfer(sender, 2, 2, recent.Nonce))
			n.checkErrorCode(err, api.CodeNonceUsed)
		})
	}
}

func TestResumedNodeIsNotReadyOnQueuedMessagesAlone(t *testing.T) {
	for name, index := range map[string]int{"producer": 0, "host": 4} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, nil)
			n.startAll()
			n.waitForBlocks(2, 4*time.Second)
			machine, node := n.nodes[index], n.nodes[index].getService()
			// The node's socket buffers fill with one block's messages. Later ones are lost until it reconnects.
			machine.loop.Pause()
			n.runFor(900 * time.Millisecond)
			isPartitioned := false
			n.links.Filter = func(_, receiver wire.Peer, _ wire.Message) bool { return !isPartitioned || int(receiver) != index }
			n.waitForBlocks(1, 4*time.Second)
			n.runFor(100 * time.Millisecond)
			isPartitioned = true
			n.waitForBlocks(10, 30*time.Second)
			machine.loop.Resume()
			n.scheduler.After(time.Second, func() { isPartitioned = false })
			n.waitUntil(5*time.Second, "readiness", func() bool {
				status := node.GetStatus()
				if status.Ready && status.FinalNumber+2 < n.getFinalNumber() {
					t.Fatalf("ready at number %d, although number %d is final", status.FinalNumber, n.getFinalNumber())
				}
				if account, err := node.GetAccount(testchain.GetAddress(0)); err == nil && account.Certificate.Header.Number+2 < n.getFinalNumber() {
					t.Fatalf("served a balance of number %d, although number %d is final", account.Certificate.Header.Number, n.getFinalNumber())
				}
				return status.Ready
			})
		})
	}
}

// A power loss can take the last certificate from a disk, and a start says nothing of finality.
func TestRestartedNodeIsNotReadyUntilAnotherBlockIsFinal(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.waitForBlocks(2, 4*time.Second)
	n.runFor(100 * time.Millisecond)
	reportedNumber := n.getFinalNumber()
	for index := range n.nodes {
		n.crash(index)
	}
	n.runFor(12 * time.Second)
	isHalted := true
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Vote) bool { return isHalted })
	for index := range n.nodes {
		n.start(index)
	}
	n.scheduler.After(3*time.Second, func() { isHalted = false })
	n.waitUntil(10*time.Second, "every node to be ready", func() bool {
		readyCount := 0
		for index, machine := range n.nodes {
			if status := machine.getService().GetStatus(); status.Ready {
				if readyCount++; status.FinalNumber < reportedNumber || isHalted && machine.producer != nil {
					t.Fatalf("node %d is ready at number %d with isHalted %t; it had reported %d", index, status.FinalNumber, isHalted, reportedNumber)
				}
			}
		}
		return readyCount == len(n.nodes)
	})
}

func TestNodeThatMissedTheLastBlockBeforeAHaltIsNotReadyDuringIt(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.waitForBlocks(2, 4*time.Second)
	n.runFor(100 * time.Millisecond)
	producerIndex, hostIndex := (n.getLeader()+1)%4, len(n.nodes)-1
	n.crash(producerIndex, hostIndex)
	n.waitForBlocks(1, 4*time.Second)
	isHalted := true
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Vote) bool { return isHalted })
	n.runFor(12 * time.Second)
	n.start(producerIndex)
	n.start(hostIndex)
	for range 100 {
		n.runFor(100 * time.Millisecond)
		for _, index := range []int{producerIndex, hostIndex} {
			if status := n.nodes[index].getService().GetStatus(); status.Ready && !status.Stalled {
				t.Fatalf("node %d is ready during the halt: %+v", index, status)
			}
		}
	}
	if number := n.nodes[producerIndex].getService().GetStatus().FinalNumber; number != n.getFinalNumber() {
		t.Fatalf("the restarted producer has number %d, expected %d", number, n.getFinalNumber())
	}
	isHalted = false
	n.waitUntilReady(producerIndex, 10*time.Second)
	n.waitUntil(10*time.Second, "the host to be ready", func() bool { return n.nodes[hostIndex].getService().GetStatus().Ready })
}

// Every producer's disk fails at each operation of one height in turn. The last is the sync that follows the block's
// receipts, so the power loss then lowers final_number.
func TestPowerLossNeverLowersTheFinalNumberOfAReadyProducer(t *testing.T) {
	var wasLowered atomic.Bool
	t.Cleanup(func() {
		if !wasLowered.Load() {
			t.Error("no power loss removed a reported block")
		}
	})
	for operationCount := range 10 {
		t.Run(fmt.Sprintf("after %d operations", operationCount), func(t *testing.T) {
			n := newNetwork(t, 4, useShortInterval)
			n.startAll()
			producers, reportedNumber := n.getProducers(), uint64(0)
			for _, machine := range producers {
				machine.database.FailAfter(operationCount)
			}
			n.waitUntil(10*time.Second, "a storage failure", func() bool {
				return slices.ContainsFunc(producers, func(machine *node) bool { return machine.fatalError != nil })
			})
			for index, machine := range producers {
				reportedNumber = max(reportedNumber, machine.producer.GetStatus().FinalNumber)
				n.crash(index)
			}
			for index := range producers {
				n.start(index)
			}
			n.waitUntil(10*time.Second, "every producer to be ready", func() bool {
				isEveryProducerReady := true
				for index, machine := range producers {
					status := machine.producer.GetStatus()
					if status.FinalNumber < reportedNumber {
						if wasLowered.Store(true); status.Ready {
							t.Fatalf("producer %d is ready at number %d, expected at least %d", index, status.FinalNumber, reportedNumber)
						}
					}
					isEveryProducerReady = isEveryProducerReady && status.Ready
				}
				return isEveryProducerReady
			})
		})
	}
}

func (n *node) getService() service.Node {
	if n.producer != nil {
		return n.producer
	}
	return n.host
}
