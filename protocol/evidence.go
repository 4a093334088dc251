package protocol

import (
	"errors"
	"fmt"
	"slices"
)

// EvidenceKind names a kind of conflicting signatures.
type EvidenceKind uint8

// The kinds of evidence.
const (
	// EvidenceDoubleSeal is two sealed headers of one instance.
	EvidenceDoubleSeal EvidenceKind = iota + 1
	// EvidenceDoubleVote is one checker's votes for two headers at one height.
	EvidenceDoubleVote
	// EvidenceDoubleList is one author's two proposals for one slot.
	EvidenceDoubleList
)

func (k EvidenceKind) String() string {
	switch k {
	case EvidenceDoubleSeal:
		return "double_seal"
	case EvidenceDoubleVote:
		return "double_vote"
	case EvidenceDoubleList:
		return "double_list"
	}
	return fmt.Sprintf("evidence(%d)", uint8(k))
}

// Evidence is a pair of signed statements that an honest signer never makes both of.
type Evidence struct {
	Kind EvidenceKind
	// Headers is set for a double seal and a double vote.
	Headers [2]SealedHeader
	// Votes is set for a double vote, parallel to Headers.
	Votes [2]Vote
	// Lists is set for a double list.
	Lists [2]ListProposal
}

func (e *Evidence) transcode(c *codec) {
	c.codeUint8((*uint8)(&e.Kind))
	for side := range 2 {
		switch e.Kind {
		case EvidenceDoubleSeal:
			e.Headers[side].transcode(c)
		case EvidenceDoubleVote:
			e.Headers[side].transcode(c)
			e.Votes[side].transcode(c)
		case EvidenceDoubleList:
			e.Lists[side].transcode(c)
		default:
			c.fail("evidence kind is %d, expected 1 to 3", uint8(e.Kind))
		}
	}
}

// GuiltyCheckers returns the checkers that signed both statements. It is empty for a double seal.
// It compares indexes, so votes that may be of different pools need Chain.ListGuiltyCheckers.
func (e *Evidence) GuiltyCheckers() []uint32 {
	if e.Kind == EvidenceDoubleList {
		return []uint32{e.Lists[0].Author}
	}
	return slices.DeleteFunc(slices.Clone(e.Votes[0].Checkers), func(checker uint32) bool {
		_, isShared := slices.BinarySearch(e.Votes[1].Checkers, checker)
		return !isShared
	})
}

// ListGuiltyCheckers returns the checkers whose keys signed both statements, by their indexes in the first one's epoch.
func (c *Chain) ListGuiltyCheckers(evidence *Evidence) []uint32 {
	first, second := c.GetEpoch(evidence.Headers[0].Header.Number), c.GetEpoch(evidence.Headers[1].Header.Number)
	if evidence.Kind != EvidenceDoubleVote || first.pool == second.pool {
		return evidence.GuiltyCheckers()
	}
	hasSignedSecond := map[BLSKey]bool{}
	for _, checker := range evidence.Votes[1].Checkers {
		if checker < second.CheckerCount {
			hasSignedSecond[second.GetCheckerKey(checker)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(evidence.Votes[0].Checkers), func(checker uint32) bool {
		return checker >= first.CheckerCount || !hasSignedSecond[first.GetCheckerKey(checker)]
	})
}

// VerifyEvidence checks that the statements conflict and that both are signed, each in the epoch of its number or slot.
// It returns ErrUnknownEpoch if they may be signed in an epoch that the chain lacks.
func (c *Chain) VerifyEvidence(evidence *Evidence) error {
	c = c.GetSnapshot()
	err := c.verifyStatements(evidence)
	for side := 0; err != nil && side < len(evidence.Headers); side++ {
		if epochErr := checkCertifiedEpoch(c, &evidence.Headers[side].Header); errors.Is(epochErr, ErrUnknownEpoch) {
			return epochErr
		}
	}
	return err
}

func (c *Chain) verifyStatements(evidence *Evidence) error {
	switch evidence.Kind {
	case EvidenceDoubleSeal:
		if c.GetInstanceID(&evidence.Headers[0].Header) != c.GetInstanceID(&evidence.Headers[1].Header) {
			return newInvalidError("the headers differ in height or parent, so they belong to different instances")
		}
		if first, second := c.GetEpoch(evidence.Headers[0].Header.Number), c.GetEpoch(evidence.Headers[1].Header.Number); !first.HasSealKeyOf(second) {
			return fmt.Errorf("%w: the headers are of epochs %d and %d, which have different seal keys", ErrWrongEpoch, first.Index, second.Index)
		}
		return c.verifyDoubleSeal(&evidence.Headers[0], &evidence.Headers[1])
	case EvidenceDoubleVote:
		if len(c.ListGuiltyCheckers(evidence)) == 0 {
			return newInvalidError("the two votes share no checker")
		}
		return errors.Join(
			c.verifyDoubleSeal(&evidence.Headers[0], &evidence.Headers[1]),
			c.GetEpoch(evidence.Headers[0].Header.Number).VerifyVote(&evidence.Headers[0], &evidence.Votes[0]),
			c.GetEpoch(evidence.Headers[1].Header.Number).VerifyVote(&evidence.Headers[1], &evidence.Votes[1]))
	case EvidenceDoubleList:
		first, second := &evidence.Lists[0], &evidence.Lists[1]
		if first.Slot != second.Slot || first.Author != second.Author || first.Hash() == second.Hash() {
			return newInvalidError("the lists are not two proposals of one author for one slot")
		}
		epoch := c.GetListEpoch(first.Slot)
		return errors.Join(epoch.verifyAuthorSignature(first), epoch.verifyAuthorSignature(second))
	}
	return newInvalidError("evidence kind %d is unknown", uint8(evidence.Kind))
}

func (c *Chain) verifyDoubleSeal(first, second *SealedHeader) error {
	if first.Header.Height != second.Header.Height || first.Header == second.Header {
		return newInvalidError("the headers are not two different headers at one height")
	}
	return errors.Join(c.GetEpoch(first.Header.Number).VerifySeal(first), c.GetEpoch(second.Header.Number).VerifySeal(second))
}
