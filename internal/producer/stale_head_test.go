package producer_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxHeadAge is the documented limit at an interval of 1 s.
const maxHeadAge = 4 * time.Second

// sealWithoutVotes leaves a sealed block at every producer. Its votes arrive once the filter is removed.
func (n *network) sealWithoutVotes() {
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Vote) bool { return true })
	n.runFor(1100 * time.Millisecond)
}

// finalizeBehindPartition completes a sealed block on the side of groups that lacks producer 0.
func (n *network) finalizeBehindPartition(groups ...int) {
	n.sealWithoutVotes()
	n.setPartition(groups...)
	n.links.Filter = nil
	n.waitForBlocks(1, 3*time.Second)
}

func (n *network) readBalance(index int) error {
	_, err := n.nodes[index].producer.GetAccount(testchain.GetAddress(0))
	return err
}

// requireAgeRule reads from producer 0 for 15 s. Each read must succeed while the head is at most maxHeadAge old,
// and must afterwards be refused, with the result for a caller that allows stale reads.
func (n *network) requireAgeRule(t *testing.T) {
	t.Helper()
	producer, address := n.nodes[0].producer, testchain.GetAddress(0)
	for range 150 {
		n.runFor(100 * time.Millisecond)
		account, accountErr := producer.GetAccount(address)
		page, pageErr := producer.ListAccountTransactions(service.HistoryQuery{Address: address, Limit: 1, After: new(uint64)})
		_, historyErr := producer.ListAccountTransactions(service.HistoryQuery{Address: address, Limit: 1})
		if account.Certificate == nil || page.Account == nil {
			t.Fatalf("a stale read has no result: %v, %v", accountErr, pageErr)
		}
		age := n.scheduler.Now().Sub(time.UnixMilli(int64(account.Certificate.Header.TimestampMS)))
		for _, err := range []error{accountErr, pageErr, historyErr} {
			if service.IsStale(err) != (age > maxHeadAge) {
				t.Fatalf("a read of a head that is %s old gives the error %v", age, err)
			}
		}
	}
	_, transactionErr := producer.GetTransaction(protocol.Hash{1})
	_, blockErr := producer.GetBlock(producer.GetStatus().FinalNumber + 1)
	for _, err := range []error{n.readBalance(0), transactionErr, blockErr} {
		n.checkErrorCode(err, api.CodeNotReady)
	}
}

func TestHeadAgeAloneDecidesReadsInHaltsAndPartitions(t *testing.T) {
	for name, injectFault := range map[string]func(*network){
		"all hosts are down":                     func(n *network) { n.crash(4, 5, 6, 7) },
		"half of the producers are down":         func(n *network) { n.crash(2, 3) },
		"those and all hosts, before a seal":     func(n *network) { n.crash(2, 3, 4, 5, 6, 7) },
		"a sealed block, and half the producers": func(n *network) { n.sealWithoutVotes(); n.crash(2, 3, 7) },
		"cut off alone":                          func(n *network) { n.setPartition(0, 1, 1, 1, 1, 1, 1, 1) },
		"cut off with a seal":                    func(n *network) { n.finalizeBehindPartition(0, 0, 1, 1, 1, 1, 1, 1) },
		"cut off with a seal and a host":         func(n *network) { n.finalizeBehindPartition(0, 0, 1, 1, 0, 1, 1, 1) },
		"a quorum is cut off with a seal":        func(n *network) { n.finalizeBehindPartition(0, 0, 0, 1, 1, 1, 1, 1) },
		"that quorum restarts": func(n *network) {
			n.finalizeBehindPartition(0, 0, 0, 1, 1, 1, 1, 1)
			dropMessages(n, func(_, _ wire.Peer, _ *wire.SealShare) bool { return true })
			for index := range 3 {
				n.crash(index)
				n.start(index)
			}
		},
		"producers with a seal restart without hosts": func(n *network) {
			n.sealWithoutVotes()
			n.crash(4, 5, 6, 7)
			n.restartProducers()
		},
		// Hosts 0 to 2 are a pool quorum, but host 2 cannot vote. The votes of the other two left before the partition.
		"cut off with a pool quorum that cannot vote": func(n *network) {
			n.links.Filter = func(sender, receiver wire.Peer, message wire.Message) bool {
				switch message.(type) {
				case *wire.Vote:
					return sender < 6 || sender == 7 && receiver == 3
				case *wire.Final, *wire.Announcement, *wire.SealedBlock:
					return sender != 3 || receiver == 7
				}
				return true
			}
			n.waitForBlocks(1, 5*time.Second)
			n.setPartition(0, 0, 0, 1, 0, 0, 0, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startIdleNetwork(t)
			injectFault(n)
			n.requireAgeRule(t)
		})
	}
}

// Each message takes 300 ms, so a certificate follows its timestamp by about 1.5 s.
func TestSlowFinalityAndLeaderChangesFailNoRead(t *testing.T) {
	for _, interval := range []time.Duration{15 * time.Millisecond, time.Second, 5 * time.Second} {
		t.Run(interval.String(), func(t *testing.T) {
			n := newNetwork(t, 4, func(options *testchain.Options) { options.BlockIntervalMS = uint32(interval.Milliseconds()) })
			n.startAll()
			n.links.MinDelay, n.links.MaxDelay = 300*time.Millisecond, 302*time.Millisecond
			waitCount := 0
			for step := range 1200 {
				if n.runFor(50 * time.Millisecond); step == 600 {
					n.nodes[1].loop.Pause()
				}
				// The HTTP server waits while WaitTimeout is positive.
				err := n.readBalance(0)
				if stale, isStale := errors.AsType[*service.StaleError](err); isStale && stale.WaitTimeout > 0 {
					waitCount++
				} else if err != nil {
					t.Errorf("step %d: %v", step, err)
				}
			}
			t.Logf("%d of 1200 reads wait; %d blocks", waitCount, n.getFinalNumber())
		})
	}
}

func TestBackupOfAnOldHeadFailsOnlyIfTheChainCanHaveContinued(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*network)
		isAccepted  bool
	}{
		"all hosts are down":             {func(n *network) { n.crash(4, 5, 6, 7) }, true},
		"half of the producers are down": {func(n *network) { n.crash(2, 3) }, true},
		"cut off alone":                  {func(n *network) { n.setPartition(0, 1, 1, 1, 1, 1, 1, 1) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := startIdleNetwork(t)
			test.injectFault(n)
			n.runFor(2 * maxHeadAge)
			if err := n.nodes[0].producer.CheckBackup(); (err == nil) != test.isAccepted {
				t.Errorf("CheckBackup gives the error %v", err)
			}
		})
	}
}

func TestProducersWithHungDisksServeNoOldHead(t *testing.T) {
	n := startIdleNetwork(t)
	n.sealWithoutVotes()
	n.links.Filter = func(_, receiver wire.Peer, message wire.Message) bool {
		_, isVote := message.(*wire.Vote)
		_, isFinal := message.(*wire.Final)
		_, isAnnouncement := message.(*wire.Announcement)
		return receiver > 1 || !isVote && !isFinal && !isAnnouncement
	}
	number := n.getFinalNumber() + 1
	n.waitUntil(3*time.Second, "a certificate", func() bool { return n.nodes[3].records.GetLatestCertificate().Header.Number == number })
	for _, machine := range n.getProducers()[:2] {
		// The verification has started, so the commit is the first work that hangs.
		machine.producer.HandleMessage(3, &wire.Final{Certificate: *n.nodes[3].records.GetLatestCertificate()})
		machine.loop.MinWorkDelay = time.Hour
	}
	n.links.Filter = nil
	n.requireAgeRule(t)
	if detail := n.nodes[0].producer.GetStatus().Detail; !strings.Contains(detail, "waits for this node's disk") || strings.Contains(detail, "seal") {
		t.Errorf("detail is %q, expected the disk as the cause", detail)
	}
}

// The first message after a partition may be an old certificate, as the one that a sealed header names.
func TestOldCertificateAfterAPartitionDoesNotRenewTheServedHead(t *testing.T) {
	n := startIdleNetwork(t)
	n.waitForBlocks(1, 3*time.Second)
	n.runFor(50 * time.Millisecond)
	producer, servedNumber := n.nodes[0].producer, n.getFinalNumber()
	n.links.Filter = func(_, receiver wire.Peer, _ wire.Message) bool { return receiver != 0 }
	n.runFor(2 * maxHeadAge)
	certificate, err := n.nodes[1].producer.Ledger.Records.GetCertificate(servedNumber + 1)
	n.check(err)
	n.nodes[0].loop.Post(func() { producer.HandleMessage(1, &wire.Final{Certificate: *certificate}) })
	for range 20 {
		n.runFor(10 * time.Millisecond)
		n.checkErrorCode(n.readBalance(0), api.CodeNotReady)
	}
}

func TestProducerThatIsCutOffIsNeverReadyTwoBlocksBehind(t *testing.T) {
	for name, hasHeartbeats := range map[string]bool{"no message arrives": false, "only heartbeats arrive": true} {
		t.Run(name, func(t *testing.T) {
			n := startIdleNetwork(t)
			n.waitForBlocks(1, 3*time.Second)
			n.runFor(800 * time.Millisecond)
			n.links.Filter = func(_, receiver wire.Peer, message wire.Message) bool {
				_, isHeartbeat := message.(*wire.Heartbeat)
				return receiver != 0 || isHeartbeat && hasHeartbeats
			}
			n.waitForBlocks(2, 10*time.Second)
			n.runFor(200 * time.Millisecond)
			if status := n.nodes[0].producer.GetStatus(); status.Ready || status.Stalled {
				t.Errorf("the status is %+v while number %d is final, expected neither readiness nor a stall yet", status, n.getFinalNumber())
			}
		})
	}
}
