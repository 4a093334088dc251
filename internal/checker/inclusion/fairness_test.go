package inclusion

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// The tests of the whole list protocol run real hosts, in package checker.

func newCandidate(sender, nonce int, source string, isFunded bool) *candidate {
	entry := &candidate{source: source}
	entry.Transfer = protocol.Transfer{Sender: protocol.PublicKey{byte(sender), byte(sender >> 8)}, Nonce: uint64(nonce), Memo: source}
	entry.id = entry.Transfer.ComputeID(protocol.Hash{})
	if isFunded {
		entry.FundsProof = &protocol.AccountProof{}
	}
	return entry
}

func TestRankingPutsFundedFirstAndKeepsEachSendersNonceOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		candidates := rapid.SliceOf(rapid.Custom(func(t *rapid.T) *candidate {
			draw := func(name string, limit int) int { return rapid.IntRange(0, limit).Draw(t, name) }
			return newCandidate(draw("sender", 4), draw("nonce", 9), fmt.Sprint(draw("source", 2)), rapid.Bool().Draw(t, "isFunded"))
		})).Draw(t, "candidates")
		order := rankCandidates(candidates)
		if len(slices.Compact(slices.Sorted(slices.Values(order)))) != len(candidates) {
			t.Fatalf("order %v is not a permutation", order)
		}
		for position, earlierIndex := range order {
			for _, laterIndex := range order[position+1:] {
				earlier, later := &candidates[earlierIndex].ListCandidate, &candidates[laterIndex].ListCandidate
				isSameSender := getClass(earlier) == getClass(later) && earlier.Transfer.Sender == later.Transfer.Sender
				if getClass(earlier) > getClass(later) || isSameSender && earlier.Transfer.Nonce > later.Transfer.Nonce {
					t.Fatalf("candidate %d precedes candidate %d", earlierIndex, laterIndex)
				}
			}
		}
	})
}

func TestOneSenderOrSourceCannotCrowdOutALateCandidate(t *testing.T) {
	for name, newFlooding := range map[string]func(index int) *candidate{
		"one sender": func(index int) *candidate { return newCandidate(1, index, fmt.Sprint(index), true) },
		"one source": func(index int) *candidate { return newCandidate(1+index, 0, "flood", true) },
	} {
		var candidates []*candidate
		for index := range 500 {
			candidates = append(candidates, newFlooding(index))
		}
		if position := slices.Index(rankCandidates(append(candidates, newCandidate(0, 900, "wallet", true))), 500); position != 1 {
			t.Errorf("%s: the late candidate has position %d, expected 1", name, position)
		}
	}
}

func TestFullTableAdmitsFundedTransfersAndOtherClients(t *testing.T) {
	table := newPendingTable(32)
	admit := func(entry *candidate, expected api.ErrorCode) {
		t.Helper()
		refusal := &api.Error{}
		if err := table.admit(*entry, 0); err != nil && !errors.As(err, &refusal) || refusal.Code != expected || len(table.byID) > 32 {
			t.Fatalf("error is %v, expected %q; the table holds %d transfers", err, expected, len(table.byID))
		}
	}
	for nonce := range minSenderLimit {
		admit(newCandidate(0, nonce, "flood", false), "")
	}
	admit(newCandidate(0, 99, "flood", false), api.CodeSenderLimit)
	for sender := range 16 {
		admit(newCandidate(1+sender, 0, "flood", false), "")
	}
	admit(newCandidate(50, 0, "flood", false), api.CodeOverloaded)
	admit(newCandidate(1, 0, "flood", false), "")
	for sender := range 16 {
		admit(newCandidate(100+sender, 0, "wallet", false), "")
	}
	admit(newCandidate(150, 0, "wallet", false), api.CodeOverloaded)
	for sender := range 32 {
		admit(newCandidate(200+sender, 0, "flood", true), "")
	}
	admit(newCandidate(250, 0, "other", false), api.CodeOverloaded)
	admit(newCandidate(250, 0, "other", true), "")
}
