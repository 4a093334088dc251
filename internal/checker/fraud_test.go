package checker_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/gossip"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func (n *scriptedNetwork) checkVoidVotes(block *testchain.Block, isExpected bool, hosts ...*hostMachine) {
	n.t.Helper()
	message := n.Chain.BuildVoidMessage(block.Header.Height, block.Header.Hash(), block.Header.ParentHash)
	for _, host := range hosts {
		votes := listSent[wire.VoidVote](n.network, host, 0)
		if len(votes) > 0 != isExpected {
			n.t.Fatalf("%s sent %d void votes", host.GetStatus().Name, len(votes))
		}
		first, end := n.Chain.GetGenesisEpoch().CheckerRange(positions.GetHostIndex(n.Chain, host.peer))
		for _, vote := range votes {
			n.check(n.Chain.GetGenesisEpoch().VerifyCheckerSignature(vote.Signature, protocol.SignerGroup{Message: message, Checkers: n.ListCheckers()[first:end]}))
		}
	}
}

func TestInvalidBucketIsProvenAndVoidedAndTheChainContinues(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	invalid := n.buildInvalidBlock()
	n.announce(invalid)
	n.checkVoidVotes(invalid, true, n.hosts...)
	draw := n.Chain.GetGenesisEpoch().NewCommittees(invalid.Sealed.Seed()).Draw(0)
	for _, host := range n.hosts {
		if host.records.FindSealedFraudProof(invalid.Header.Hash()) == nil {
			t.Errorf("%s has no fraud proof", host.GetStatus().Name)
		}
		for _, vote := range n.listVotes(host, invalid) {
			for _, checker := range vote.Checkers {
				if bucket, _ := draw.Locate(checker); bucket == n.Chain.GetGenesisEpoch().BucketCount-1 {
					t.Errorf("checker %d voted for the invalid bucket", checker)
				}
			}
		}
	}
	n.sent = nil
	n.announce(invalid)
	n.checkVoidVotes(invalid, true, n.hosts...)

	sibling := n.buildValidBlock()
	n.announce(sibling)
	n.checkVoteCount(sibling, 0, n.hosts...)
	next := n.buildBlock(1, testchain.Edits{Header: func(header *protocol.Header) { header.Height++ }})
	n.announce(next)
	n.checkVoteCount(next, 0, n.hosts...)
	n.request(next, &wire.SealedBlock{Sealed: *next.Sealed, Void: n.Void(&invalid.Header)})
	n.checkVoteCount(next, 1, n.hosts...)
}

func TestProofAloneVoidsAHeaderThatTheHostNeverSaw(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	invalid := n.buildInvalidBlock()
	_, err := n.hosts[0].SubmitFraudProof(invalid.BuildFraudProof(int(n.Chain.GetGenesisEpoch().BucketCount) - 1))
	n.check(err)
	n.scheduler.RunFor(settleTime)
	n.checkVoidVotes(invalid, true, n.hosts...)
	n.announce(invalid)
	n.checkVoteCount(invalid, 0, n.hosts...)
}

func TestHostDoesNotVoidASecondHeaderOfAHeight(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	n.announce(n.buildValidBlock())
	invalid := n.buildInvalidBlock()
	n.announce(invalid)
	n.checkVoidVotes(invalid, false, n.hosts...)
}

func TestRecoveringHostPublishesFraudButSignsNothing(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	n.wipeHosts(n.hosts...)
	if n.Chain.GetDepth() > 1 { // The named certificate does not hold the parent header.
		n.finalize(n.head)
	}
	invalid := n.buildInvalidBlock()
	n.announce(invalid)
	n.checkVoidVotes(invalid, false, n.hosts...)
	if n.hosts[0].records.FindSealedFraudProof(invalid.Header.Hash()) == nil {
		t.Fatal("no fraud proof was published")
	}
}

func TestFalseAccusationChangesNothing(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	block := n.buildValidBlock()
	n.send(3, gossip.NewFraudProofMessage(block.BuildFraudProof(0)))
	n.scheduler.RunFor(settleTime)
	n.announce(block)
	n.checkVoteCount(block, 1, n.hosts...)
	n.checkVoidVotes(block, false, n.hosts...)
}

func TestBrokenStakeAssumptionStopsSigningForGood(t *testing.T) {
	for name, breakAssumption := range map[string]func(*scriptedNetwork){
		"proof against a final header": func(n *scriptedNetwork) {
			n.finalize(n.buildInvalidBlock())
			n.send(0, gossip.NewFraudProofMessage(n.head.BuildFraudProof(int(n.Chain.GetGenesisEpoch().BucketCount)-1)), n.hosts[0])
		},
		"certificate of a proven fraud": func(n *scriptedNetwork) {
			invalid := n.buildInvalidBlock()
			n.announce(invalid)
			n.send(0, &wire.Final{Certificate: *invalid.Certificate})
		},
		"two final headers of one number": func(n *scriptedNetwork) {
			twin := n.buildBlock(2, testchain.Edits{})
			n.advance(2)
			n.send(0, &wire.Final{Certificate: *twin.Certificate}, n.hosts[0])
		},
		"final and void height": func(n *scriptedNetwork) {
			n.send(0, &wire.Void{Certificate: *n.Void(&n.head.Header)}, n.hosts[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newScriptedNetwork(t, nil)
			breakAssumption(n)
			n.scheduler.RunFor(settleTime)
			finalHash := n.head.Header.Hash()
			n.crashHosts(n.hosts[:5]...)
			n.startHosts(n.hosts[:5]...)
			n.scheduler.RunFor(3 * time.Second)
			block := n.buildValidBlock()
			n.announce(block)
			n.checkVoteCount(block, 0, n.hosts...)
			// A host that signed the invalid block refuses its sibling even without an alarm, but not the next height.
			n.checkVoteCount(n.announceAfterVoid(n.buildInvalidBlock()), 0, n.hosts...)
			for _, host := range n.hosts {
				if status := host.GetStatus(); status.Ready || !strings.Contains(status.Detail, "alarm") || status.FinalHash != finalHash || n.getMetric(host, "alarm") != 1 {
					t.Errorf("status is %+v", status)
				}
			}
		})
	}
}

func TestAlarmInTheSigningRecordOrTheDatabaseAloneStillHolds(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	withoutDatabase, withoutRecord := n.hosts[0], n.hosts[1]
	oldDisk := withoutRecord.fileSystem.Clone()
	n.send(0, &wire.Void{Certificate: *n.Void(&n.head.Header)})
	n.scheduler.RunFor(settleTime)
	n.crashHosts(n.hosts...)
	withoutDatabase.database, withoutRecord.fileSystem = storage.NewMemoryDatabase(), oldDisk
	n.isDropped = func(entry envelope) bool { return !positions.IsProducer(n.Chain, entry.sender) }
	n.startHosts(n.hosts[:2]...)
	n.advance(1)
	for _, host := range n.hosts[:2] {
		if status := host.GetStatus(); !strings.Contains(status.Detail, "alarm: height 1 is both final and void") || status.FinalNumber == n.head.Header.Number {
			t.Errorf("status is %+v", status)
		}
	}
}

func TestForgedEmptyBucketIsProvenAndVoided(t *testing.T) {
	for kind, edit := range map[protocol.FraudKind]func(*protocol.Descriptor){
		protocol.FraudStateRoot:  func(descriptor *protocol.Descriptor) { descriptor.StateRoot[0] ^= 1 },
		protocol.FraudResultRoot: func(descriptor *protocol.Descriptor) { descriptor.ResultRoot[0] ^= 1 },
		protocol.FraudJoin:       func(descriptor *protocol.Descriptor) { descriptor.EndIndex++ },
		protocol.FraudOversized:  func(descriptor *protocol.Descriptor) { descriptor.PayloadSize = protocol.MaxPayloadSizeLimit + 1 },
	} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			n := newScriptedNetwork(t, nil)
			invalid := n.BuildEditedBlock(n.head, testchain.Edits{Descriptors: func(descriptors []protocol.Descriptor) {
				for bucket := 1; bucket < len(descriptors); bucket++ {
					edit(&descriptors[bucket])
				}
			}})
			n.announce(invalid)
			n.checkVoidVotes(invalid, true, n.hosts...)
		})
	}
}

func TestHostSurvivesASealedHeaderThatNamesACertificateOfAnotherVersion(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		n.advance(2)
		block := n.buildValidBlock()
		named, header := *block.Context.Named, block.Header
		named.Header.IsVersion3 = !named.Header.IsVersion3
		header.ParentCertificateHash = named.Hash()
		n.sent = nil
		n.send(0, &wire.SealedBlock{Sealed: *n.Seal(header), Named: &named})
		n.scheduler.RunFor(settleTime)
		for _, host := range n.hosts {
			if count := len(listSent[wire.VoidVote](n.network, host, 0)); count > 0 {
				t.Errorf("%s sent %d void votes, expected none without a fraud proof", host.GetStatus().Name, count)
			}
		}
		n.announce(block)
		n.checkVoteCount(block, 1, n.hosts...)
	})
}
