package producer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// sealWithoutVotes leaves a sealed block at every producer. Its votes arrive once the filter is removed.
func (n *network) sealWithoutVotes() {
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Vote) bool { return true })
	n.runFor(1100 * time.Millisecond)
}

func (n *network) readBalance(index int) error {
	_, err := n.nodes[index].producer.GetAccount(testchain.GetAddress(0))
	return err
}

func TestCutOffProducersConfirmNoHeadBelowTheirSeal(t *testing.T) {
	for name, c := range map[string]struct {
		groups      []int
		isRestarted bool
	}{
		"without hosts":          {[]int{0, 0, 1, 1, 1, 1, 1, 1}, false},
		"with a host":            {[]int{0, 0, 1, 1, 0, 1, 1, 1}, false},
		"a quorum of producers":  {[]int{0, 0, 0, 1, 1, 1, 1, 1}, false},
		"a quorum that restarts": {[]int{0, 0, 0, 1, 1, 1, 1, 1}, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := startIdleNetwork(t)
			n.sealWithoutVotes()
			n.setPartition(c.groups...)
			n.links.Filter = nil
			n.waitForBlocks(1, 3*time.Second)
			if c.isRestarted {
				dropMessages(n, func(_, _ wire.Peer, _ *wire.SealShare) bool { return true })
				for index := range 3 {
					n.crash(index)
					n.start(index)
				}
			} else {
				n.runFor(4 * time.Second)
			}
			for range 50 {
				n.runFor(100 * time.Millisecond)
				n.checkErrorCode(n.readBalance(0), api.CodeNotReady)
			}
		})
	}
}

func TestBalancesStayReadableInAHaltThatExcludesALaterBlock(t *testing.T) {
	for name, injectFault := range map[string]func(*network){
		"all hosts are down":                     func(n *network) { n.crash(4, 5, 6, 7) },
		"half of the producers are down":         func(n *network) { n.crash(2, 3) },
		"those and all hosts, before a seal":     func(n *network) { n.crash(2, 3, 4, 5, 6, 7) },
		"a sealed block, and half the producers": func(n *network) { n.sealWithoutVotes(); n.crash(2, 3, 7) },
	} {
		t.Run(name, func(t *testing.T) {
			n := startIdleNetwork(t)
			injectFault(n)
			for range 150 {
				n.runFor(100 * time.Millisecond)
				n.check(n.readBalance(0))
			}
		})
	}
}

func TestProducersWithHungDisksServeNoHeadBelowTheirCertificate(t *testing.T) {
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
	n.runFor(1600 * time.Millisecond)
	for range 80 {
		n.runFor(100 * time.Millisecond)
		n.checkErrorCode(n.readBalance(0), api.CodeNotReady)
	}
	if detail := n.nodes[0].producer.GetStatus().Detail; !strings.Contains(detail, "disk has not finished") || strings.Contains(detail, "seal") {
		t.Errorf("detail is %q, expected the disk as the cause", detail)
	}
}

func TestRestartedProducersWithASealConfirmNoHeadWithoutHosts(t *testing.T) {
	n := startIdleNetwork(t)
	// The disks are those of a power loss between the sending of a certificate and its sync.
	n.sealWithoutVotes()
	n.crash(4, 5, 6, 7)
	n.restartProducers()
	for range 50 {
		n.runFor(100 * time.Millisecond)
		n.checkErrorCode(n.readBalance(0), api.CodeNotReady)
	}
}

// The first message after a partition may be an old certificate, as the one that a sealed header names.
func TestOldCertificateAfterAPartitionDoesNotMakeTheServedHeadCurrent(t *testing.T) {
	n := startIdleNetwork(t)
	n.waitForBlocks(1, 3*time.Second)
	n.runFor(50 * time.Millisecond)
	producer, servedNumber := n.nodes[0].producer, n.getFinalNumber()
	n.links.Filter = func(_, receiver wire.Peer, _ wire.Message) bool { return receiver != 0 }
	n.waitForBlocks(2, 10*time.Second)
	certificate, err := n.nodes[1].producer.Ledger.Records.GetCertificate(servedNumber + 1)
	n.check(err)
	n.nodes[0].loop.Post(func() { producer.HandleMessage(1, &wire.Final{Certificate: *certificate}) })
	for range 20 {
		n.runFor(10 * time.Millisecond)
		if account, err := producer.GetAccount(testchain.GetAddress(0)); err == nil && account.Certificate.Header.Number == servedNumber {
			t.Fatalf("the producer serves number %d, and number %d is final", servedNumber, n.getFinalNumber())
		}
	}
}
