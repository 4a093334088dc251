package finality

import (
	"fmt"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file handles the alarm about an inclusion list. journal/bugs/missed-deadline-evidence.md shows that its evidence
// needs over a third of the stake.

// HandleMissedDeadline raises the alarm if a peer's evidence is valid.
func (t *Tracker) HandleMissedDeadline(sender wire.Peer, missed *wire.MissedDeadline) {
	if t.GetAlarm() == "" {
		t.options.Queue.Verify(sender, verification.Key{},
			func() error { return verifyMissedDeadline(t.options.Chain, missed) }, func() { t.AcceptMissedDeadline(missed) })
	}
}

// AcceptMissedDeadline raises the alarm with verified evidence.
func (t *Tracker) AcceptMissedDeadline(missed *wire.MissedDeadline) {
	t.checkConflict(&alarm{Reason: DescribeMissedDeadline(missed), MissedDeadline: missed})
}

// DescribeMissedDeadline returns what verified evidence proves.
func DescribeMissedDeadline(missed *wire.MissedDeadline) string {
	return fmt.Sprintf("number %d is final, but no block has resolved inclusion list %s by that deadline", missed.Certificate.Header.Number, missed.List.Proposal.Hash())
}

// verifyMissedDeadline accepts no surplus value, because a node stores the evidence and sends it to every peer.
func verifyMissedDeadline(chain *protocol.Chain, missed *wire.MissedDeadline) error {
	// Only a certificate shows that the chain lacks the list's epoch, in which case the sender is not at fault.
	if err := chain.VerifyCertificate(&missed.Certificate); err != nil {
		return err
	}
	if err := chain.VerifyInclusionList(&missed.List); err != nil {
		return err
	}
	header, firstNumber, lastNumber := &missed.Certificate.Header, missed.List.Proposal.GetFirstNumber(), chain.GetLastResolvingNumber(&missed.List)
	if header.Number != lastNumber || uint64(len(missed.Ancestors)) != lastNumber-firstNumber || len(missed.ListSets) > len(missed.Ancestors)+1 {
		return fmt.Errorf("%w: a missed deadline has number %d, %d ancestors and %d list sets, expected the numbers %d to %d",
			protocol.ErrInvalid, header.Number, len(missed.Ancestors), len(missed.ListSets), firstNumber, lastNumber)
	}
	resolvedHashes := map[uint64]protocol.Hash{header.Number: header.ResolvedListsHash}
	for index := range missed.Ancestors {
		parent := &missed.Ancestors[index]
		if parent.Hash() != header.ParentHash {
			return fmt.Errorf("%w: ancestor %d of a missed deadline is not the parent of number %d", protocol.ErrInvalid, index, header.Number)
		}
		header, resolvedHashes[parent.Number] = parent, parent.ResolvedListsHash
	}
	sets, usedHashes := map[protocol.Hash]protocol.ListSet{}, map[protocol.Hash]bool{}
	for _, set := range missed.ListSets {
		sets[set.Hashes.Hash()] = set.Hashes
	}
	isMissed := chain.IsDeadlineMissed(&missed.List, func(number uint64) (protocol.ListSet, bool) {
		set, isKnown := sets[resolvedHashes[number]]
		usedHashes[resolvedHashes[number]] = true
		return set, isKnown
	})
	if !isMissed || len(usedHashes) != len(missed.ListSets) {
		return fmt.Errorf("%w: the list sets of a missed deadline are not those of the numbers %d to %d, or one holds the list", protocol.ErrInvalid, firstNumber, lastNumber)
	}
	return nil
}
