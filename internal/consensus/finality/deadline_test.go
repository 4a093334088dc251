package finality_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// The numbers 5 to 7 may resolve a list of slot 1 with anchor 3.
const firstResolvingNumber, lastResolvingNumber = 5, 7

var (
	omittedProposal = network.ProposeList(1, 0, network.NewTransfer(0, 1, 5, 0))
	otherSet        = protocol.NewListSet(protocol.HashPayload([]byte("another list")))
)

// buildEvidence returns the evidence against omittedProposal of a chain in which only resolvingNumber resolves a set.
func buildEvidence(resolvingNumber uint64, set protocol.ListSet) *wire.MissedDeadline {
	missed, block := &wire.MissedDeadline{List: *network.ConfirmListAt(omittedProposal, 3), ListSets: []wire.ResolvedSet{{}, {Hashes: set}}}, network.GenesisBlock
	for range lastResolvingNumber {
		if block.Header.Number >= firstResolvingNumber {
			missed.Ancestors = slices.Insert(missed.Ancestors, 0, block.Header)
		}
		block = network.BuildEditedBlock(block, testchain.Edits{Header: func(header *protocol.Header) {
			if header.Number == resolvingNumber {
				header.ResolvedListsHash = set.Hash()
			}
		}})
	}
	missed.Certificate = *block.Certificate
	return missed
}

func TestEvidenceOfAMissedDeadlineRaisesADurableAlarmAndIsPassedOn(t *testing.T) {
	f, missed := newFixture(t, true), buildEvidence(firstResolvingNumber, otherSet)
	f.tracker.HandleMissedDeadline(1, missed)
	f.scheduler.RunFor(time.Second)
	if len(f.alarms) != 1 || !strings.Contains(f.alarms[0], omittedProposal.Hash().String()) || !reflect.DeepEqual(f.sent, []wire.Message{missed}) {
		t.Fatalf("the alarms are %q with %d messages, expected one of each", f.alarms, len(f.sent))
	}
	f.restart()
	if f.tracker.SendEvidence(1); len(f.sent) != 1 {
		t.Fatalf("the tracker sent %d messages after a restart, expected 1", len(f.sent))
	}
	received, err := wire.Decode(wire.Encode(f.sent[0]))
	if err != nil {
		t.Fatal(err)
	}
	peer := newFixture(t, false)
	peer.tracker.HandleMissedDeadline(1, received.(*wire.MissedDeadline))
	if peer.scheduler.RunFor(time.Second); peer.tracker.GetAlarm() != f.tracker.GetAlarm() {
		t.Errorf("the peer's alarm is %q, expected %q", peer.tracker.GetAlarm(), f.tracker.GetAlarm())
	}
	f.runOutsideLoop(func() error {
		served, err := finality.ReadAlarm(f)
		if err != nil {
			return err
		}
		evidence, err := finality.DecodeEvidence(served)
		if err != nil {
			return err
		}
		if evidence.MissedDeadline == nil {
			t.Fatal("the served alarm has no evidence")
		}
		return evidence.Verify(network.Chain)
	})
}

func TestFalseEvidenceOfAMissedDeadlineHasNoEffect(t *testing.T) {
	resolvingSet, minority := protocol.NewListSet(omittedProposal.Hash()), network.ListCheckers()[:protocol.Quorum(int(network.Chain.GetGenesisEpoch().CheckerCount))-1]
	ignoring := buildEvidence(firstResolvingNumber, otherSet)
	for name, alter := range map[string]func(*wire.MissedDeadline){
		"resolved at the first number": func(*wire.MissedDeadline) {},
		"resolved at the last number":  func(m *wire.MissedDeadline) { *m = *buildEvidence(lastResolvingNumber, resolvingSet) },
		"resolving set omitted":        func(m *wire.MissedDeadline) { m.ListSets = m.ListSets[:1] },
		"resolving set replaced":       func(m *wire.MissedDeadline) { m.ListSets[1].Hashes = otherSet },
		"resolving header omitted":     func(m *wire.MissedDeadline) { m.Ancestors, m.ListSets = m.Ancestors[:1], m.ListSets[:1] },
		"resolving header replaced":    func(m *wire.MissedDeadline) { m.Ancestors[1], m.ListSets[1].Hashes = ignoring.Ancestors[1], otherSet },
		"header without a pool quorum": func(m *wire.MissedDeadline) {
			*m = *ignoring
			m.Certificate = *network.Certify(m.Certificate.SealedHeader(), nil, minority)
		},
		"list without a pool quorum": func(m *wire.MissedDeadline) {
			*m = *ignoring
			m.List.Quorum = network.SignQuorum(network.Chain.BuildConfirmationMessage(omittedProposal.Hash(), m.List.Anchor), minority)
		},
		"list that is only acknowledged": func(m *wire.MissedDeadline) {
			*m = *ignoring
			m.List.Quorum = network.CertifyList(omittedProposal).Quorum
		},
		"lowered anchor": func(m *wire.MissedDeadline) {
			m.List.Anchor, m.Certificate, m.Ancestors, m.ListSets = 1, *blocks[firstResolvingNumber].Certificate, nil, m.ListSets[:1]
		},
		"number before the deadline": func(m *wire.MissedDeadline) {
			m.Certificate, m.Ancestors, m.ListSets = *blocks[6].Certificate, []protocol.Header{blocks[5].Header, blocks[4].Header}, m.ListSets[:1]
		},
		"surplus set": func(m *wire.MissedDeadline) {
			*m = *ignoring
			m.ListSets = append(slices.Clone(m.ListSets), wire.ResolvedSet{Hashes: resolvingSet})
		},
		"zero value": func(m *wire.MissedDeadline) { *m = wire.MissedDeadline{} },
	} {
		t.Run(name, func(t *testing.T) {
			f, missed := newFixture(t, true), buildEvidence(firstResolvingNumber, resolvingSet)
			alter(missed)
			f.tracker.HandleMissedDeadline(1, missed)
			if f.scheduler.RunFor(time.Second); f.tracker.GetAlarm() != "" || len(f.sent) > 0 {
				t.Fatalf("the tracker has the alarm %q and sent %d messages", f.tracker.GetAlarm(), len(f.sent))
			}
		})
	}
}
