package gossip

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// In a later pool the key of a double list names a checker, and in the genesis pool a host.
func TestRecordOfAnUnknownEpochWaitsAndMutesNobody(t *testing.T) {
	const slot = 500
	c := newCluster(t, 1, 10)
	node, sender := c.nodes[0], wire.Peer(1)
	node.options.IsEpochKnown = func(number uint64) bool { return number < 100 }
	evidence := &protocol.Evidence{Kind: protocol.EvidenceDoubleList}
	for side := range evidence.Lists {
		list := &evidence.Lists[side]
		*list = protocol.ListProposal{Slot: slot, Author: keys.Chain.SampleAuthors(slot)[0], Transfers: []protocol.Transfer{keys.NewTransfer(0, 1, uint64(1+side), 0)}}
		list.Signature = keys.PoolKeys.Sign(keys.Chain.BuildListMessage(list), []uint32{list.Author})
	}
	genesisMessage, laterMessage := NewEvidenceMessage(c.chain, evidence), NewEvidenceMessage(c.chain, evidence)
	laterMessage.Key.Signer = evidence.Lists[0].Author
	node.HandleMessage(sender, genesisMessage)
	node.HandleMessage(sender, laterMessage)
	c.scheduler.RunFor(time.Second)
	if count := countRecords(node, wire.KindDoubleList); count != 0 || node.isMuted(sender) {
		t.Fatalf("the node has %d double lists, and isMuted is %t, expected 0 and false", count, node.isMuted(sender))
	}
	node.options.IsEpochKnown = func(uint64) bool { return true }
	node.HandleMessage(sender, genesisMessage)
	c.scheduler.RunFor(time.Second)
	c.requireRecordCount(1, wire.KindDoubleList)
}

func TestFraudProofOfAnUnknownEpochIsAnsweredWithNotReady(t *testing.T) {
	node := newCluster(t, 1, 10).nodes[0]
	node.options.IsEpochKnown = func(uint64) bool { return false }
	_, err := node.SubmitFraudProof(buildInvalidBlock(1, 10).BuildFraudProof(0))
	if apiError, isAPIError := errors.AsType[*api.Error](err); !isAPIError || apiError.Code != api.CodeNotReady {
		t.Fatalf("error is %v, expected %s", err, api.CodeNotReady)
	}
}

// Node 1 stores the proofs of replaced producers while it is behind, and then true ones of their heights.
func TestListingContinuesPastProofsOfReplacedProducers(t *testing.T) {
	const firstNumber, trueCount = 100, 3 * recentCount
	chain, networks := testchain.NewTwoEpochs(firstNumber)
	c := newCluster(t, 1, 24)
	for peer := range wire.Peer(len(c.nodes)) {
		c.cutPower(peer)
	}
	c.chain = chain
	sender := c.startNode(1, storage.NewMemoryDatabase())
	for index := range uint64(1 + trueCount) {
		proof := networks[0].BuildEditedBlock(networks[0].GenesisBlock, testchain.Edits{
			PayloadBytes: func(int, []byte) []byte { return make([]byte, 10) },
			Header: func(header *protocol.Header) {
				if header.Height = index; index == 0 {
					header.Height = 2 * firstNumber
				}
			},
		}).BuildFraudProof(0)
		if _, err := sender.SubmitFraudProof(proof); err != nil {
			t.Fatal(err)
		}
	}
	c.scheduler.RunFor(time.Second)
	receiver := c.startNode(0, storage.NewMemoryDatabase())
	if err := receiver.options.Records.PutCertificate(&protocol.Certificate{Header: protocol.Header{Number: firstNumber, Height: firstNumber}}); err != nil {
		t.Fatal(err)
	}
	c.scheduler.RunFor(10 * time.Second)
	if count := countRecords(receiver, wire.KindSealedFraud); count != trueCount || receiver.isMuted(1) {
		t.Fatalf("the node has %d proofs, and isMuted is %t, expected %d and false", count, receiver.isMuted(1), trueCount)
	}
}

func TestVerifiedVoteOutsideThePoolOfAFalseNumberIsIgnored(t *testing.T) {
	c := newCluster(t, 1, 10)
	sealed, _ := buildConflictingHeaders()
	c.nodes[0].ObserveVerifiedVote(sealed, &protocol.Vote{Checkers: []uint32{c.chain.GetGenesisEpoch().CheckerCount}})
	if headers, _ := c.nodes[0].detector.heights.Get(sealed.Header.Height); len(headers) != 0 {
		t.Fatalf("the detector has %d headers, expected 0", len(headers))
	}
}

func TestAccusationOfASupersededHeaderIsIgnoredAndMutesNobody(t *testing.T) {
	c, last := newCluster(t, 1, 10), keys.BuildBlock(keys.GenesisBlock)
	invalid := keys.BuildEditedBlock(last, testchain.Edits{PayloadBytes: func(int, []byte) []byte { return make([]byte, 10) }})
	evidence := &protocol.Evidence{Kind: protocol.EvidenceDoubleSeal, Headers: [2]protocol.SealedHeader{*invalid.Sealed, *keys.BuildBlock(last).Sealed}}
	c.cutPower(0)
	c.chain = keys.Migrate(last, time.Hour).Chain
	node, sender := c.startNode(0, storage.NewMemoryDatabase()), wire.Peer(1)
	node.options.IsEpochKnown = func(uint64) bool { return true }
	node.HandleMessage(sender, NewFraudProofMessage(invalid.BuildFraudProof(0)))
	node.HandleMessage(sender, NewEvidenceMessage(c.chain, evidence))
	c.scheduler.RunFor(time.Second)
	if count := countRecords(node, wire.KindSealedFraud, wire.KindDoubleSeal); count != 0 || node.isMuted(sender) {
		t.Fatalf("the node has %d accusations, and isMuted is %t, expected 0 and false", count, node.isMuted(sender))
	}
}
