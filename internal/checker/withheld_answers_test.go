package checker_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// wipeHostWithoutAnswers lets 30% of the stake send only to censoring producers, and returns a host that has since lost its disk.
func wipeHostWithoutAnswers(t *testing.T) (*fullNetwork, *hostMachine) {
	n := newFullNetwork(t, &censorPolicy{}, func(options *testchain.Options) { options.CheckerCount, options.BucketCount = 30, 1 })
	n.isDropped = func(entry envelope) bool {
		return entry.sender >= n.hosts[7].peer && !positions.IsProducer(n.Chain, entry.receiver)
	}
	n.obtainList(n.hosts[1], n.NewTransfer(0, 1, 1, 0), nil)
	n.wipeHosts(n.hosts[0])
	return n, n.hosts[0]
}

func TestWipedHostConfirmsListsWhileAnswersAreWithheld(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n, wiped := wipeHostWithoutAnswers(t)
		n.waitForBlocks(6, 10*time.Second)
		transfer := n.NewTransfer(2, 3, 1, 0)
		n.obtainList(n.hosts[1], transfer, nil)
		n.requireNotReady(wiped.GetStatus(), "signing only inclusion lists")
		n.requireNotReady(wiped.GetStatus(), "(no answer from: checker-7, checker-8, checker-9)")
		// The next start must not trust the partial record and vote.
		n.crashHosts(wiped)
		n.sent = nil
		n.startHosts(wiped)
		n.waitForBlocks(7, 12*time.Second)
		n.requireNotReady(wiped.GetStatus(), "recovering without a signing record, and signing only inclusion lists")
		if votes := listSent[wire.Vote](n.network, wiped, 0); len(votes) > 0 {
			t.Fatalf("the host sent %d votes with a partial record", len(votes))
		}
		n.isDropped = nil
		n.waitUntilReady(10*time.Second, wiped)
	})
}

// wipeHostWithSixAnswers returns a host without a record that three hosts do not answer. Three others claim to have signed nothing.
func (n *scriptedNetwork) wipeHostWithSixAnswers() *hostMachine {
	host := n.hosts[0]
	n.isDropped = func(entry envelope) bool {
		query, isQuery := entry.message.(*wire.RecoveryQuery)
		if isQuery && entry.receiver >= n.hosts[4].peer && entry.receiver < n.hosts[7].peer {
			n.hosts[positions.GetHostIndex(n.Chain, entry.receiver)].endpoint.Send(&wire.RecoveryAnswer{Nonce: query.Nonce}, entry.sender)
		}
		return isQuery && entry.receiver >= n.hosts[4].peer
	}
	n.wipeHosts(host)
	n.scheduler.RunFor(time.Second)
	return host
}

func (n *scriptedNetwork) isSigningOnlyLists(host *hostMachine) bool {
	return strings.Contains(host.GetStatus().Detail, "signing only inclusion lists")
}

func TestWipedHostSignsOnlyListsAboveAHeaderThatNamesLaterVotes(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		n.advance(3)
		host := n.wipeHostWithSixAnswers()
		for range n.Chain.GetDepth() + 1 {
			if n.isSigningOnlyLists(host) {
				t.Fatalf("number %d counts as fresh, but its header names votes from before the start", n.head.Header.Number)
			}
			n.checkVoteCount(n.advance(1), 0, host)
		}
		for _, expected := range []bool{false, true} {
			// The host counts the confirmations that reach an author on another host.
			proposal := n.ProposeList(n.head.Header.Number, 0, n.NewTransfer(10, 11, 5, 0))
			for index := 1; n.Chain.GetGenesisEpoch().FindHost(proposal.Author) == 0; index++ {
				proposal = n.ProposeList(proposal.Slot, index, proposal.Transfers...)
			}
			n.requestConfirmations(proposal, proposal.Slot, host)
			if isConfirmed := n.countSignatures(&proposal, true) == 1; isConfirmed != expected || !n.isSigningOnlyLists(host) {
				t.Fatalf("the list of slot %d is confirmed: %t; the status is %+v", proposal.Slot, isConfirmed, host.GetStatus())
			}
			n.checkVoteCount(n.advance(1), 0, host)
		}
	})
}

func TestWipedHostGetsTheNamedCertificateFromHosts(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		host := n.wipeHostWithSixAnswers()
		// The host is sent no header, and a certificate of each block that no header names.
		isDropped := n.isDropped
		n.isDropped = func(entry envelope) bool {
			switch message := entry.message.(type) {
			case *wire.SealedBlock:
				return entry.receiver == host.peer && message.Named == nil
			case *wire.Final:
				return entry.receiver == host.peer && entry.sender != 1
			}
			return isDropped(entry)
		}
		for range n.Chain.GetDepth() + 1 {
			block := n.buildValidBlock()
			n.announce(block, n.hosts[1:]...)
			n.finalize(block)
			n.send(1, &wire.Final{Certificate: *n.Certify(block.Sealed, nil, n.ListCheckers()[1:])}, host)
		}
		n.waitUntil(time.Second, "the host to sign lists", func() bool { return n.isSigningOnlyLists(host) })
	})
}
