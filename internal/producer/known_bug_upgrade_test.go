package producer_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// stallAtAListDeadline returns a stopped network of version 2 whose hosts have voted on a block that resolves a list and is not final.
func stallAtAListDeadline(t *testing.T) *network {
	n := newNetwork(t, 4, func(options *testchain.Options) { options.PipelineDepth, options.EpochDuration = 1, 0 })
	n.startAll()
	// A signing record keeps a list until its window ends, so the list must first be in the last list set that may hold it.
	transfer := n.newTransfer(0, 1, 5)
	var first *protocol.ListProposal
	var deadline uint64
	n.links.Filter = func(_, _ wire.Peer, message wire.Message) bool {
		switch message := message.(type) {
		case *wire.ListProposal:
			if first == nil {
				first = &message.Proposal
				deadline = n.Chain.GetGenesisEpoch().GetLastListVoteNumber(first.Slot) + 1
			}
			return message.Proposal.Hash() == first.Hash()
		case *wire.ConfirmationRequest:
			return false
		case *wire.Vote:
			return first == nil || message.Height < deadline
		}
		return true
	}
	n.links.ExtraDelay = func(_, _ wire.Peer, message wire.Message) time.Duration {
		if _, isList := message.(*wire.CertifiedList); isList {
			return 4400 * time.Millisecond
		}
		return 0
	}
	_, err := n.nodes[len(n.nodes)-1].host.SubmitForInclusion(&transfer, nil, "wallet")
	n.check(err)
	n.runFor(12 * time.Second)
	if number := n.getFinalNumber(); number != deadline-1 {
		t.Fatalf("number %d is final, expected %d", number, deadline-1)
	}
	if len(n.nodes[0].records.GetLatestCertificate().ListSet) == 0 {
		t.Fatalf("number %d resolves no list", deadline)
	}
	n.crash(0, 1, 2, 3, 4, 5, 6, 7)
	n.links.Filter = nil
	return n
}

// removeHostInputs leaves the databases of stopped hosts as release 0.2.0 did, without the keys of bucketstore.Inputs.
func (n *network) removeHostInputs() {
	for _, host := range n.nodes[len(n.Chain.GetGenesisEpoch().Producers):] {
		n.check(host.database.Write(storage.Entry{Key: []byte{'c', 1, 'i'}, End: []byte{'c', 1, 'j'}}))
	}
}

func (n *network) startEveryNode() {
	for index := range n.nodes {
		n.start(index)
	}
}

func TestListOfAStalledBlockSurvivesOnHostsOrProducers(t *testing.T) {
	for name, removeCopies := range map[string]func(*network){
		"hosts":     func(n *network) { n.removeDatabases(0, 1, 2, 3) },
		"producers": (*network).removeHostInputs,
	} {
		t.Run(name, func(t *testing.T) {
			n := stallAtAListDeadline(t)
			removeCopies(n)
			n.startEveryNode()
			n.check(n.checkFinalityResumes())
		})
	}
}

// A body file has the proposals of its lists, without their quorums (journal/bugs/lost-decided-body.md).
func TestKnownBugListsOfAStalledUpgradeAreLostWithTheProducersDatabases(t *testing.T) {
	n := stallAtAListDeadline(t)
	n.removeHostInputs()
	n.removeDatabases(0, 1, 2, 3)
	n.startEveryNode()
	n.expectHalt("lacks votes")
}
