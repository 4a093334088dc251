package protocol_test

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestLiveChainVerifiesUnderEachAddedEpoch(t *testing.T) {
	t.Parallel()
	n := newChangedNetwork(t)
	certificate, wrapCount := n.certify(n.head), 0
	live, advance := protocol.NewLiveChain(n.openLightChain().WrapSchemes(func(scheme protocol.Scheme) protocol.Scheme {
		wrapCount++
		return scheme
	}))
	for _, proof := range n.proofs {
		before := live.GetSnapshot()
		requireError(t, live.VerifyCertificate(certificate), protocol.ErrUnknownEpoch)
		advance(requireValue(protocol.ApplyEpochProof(live, proof)))
		if index := before.GetLatestEpoch().Index; live.GetLatestEpoch().Index != index+1 {
			t.Fatalf("the snapshot has epoch %d and the live chain %d, expected one more", index, live.GetLatestEpoch().Index)
		}
	}
	requireNoError(t, live.VerifyCertificate(certificate))
	if wrapCount != len(live.ListEpochs()) {
		t.Errorf("%d schemes were wrapped, expected those of %d epochs", wrapCount, len(live.ListEpochs()))
	}
}

func TestListsStayWithinTheirEpochAndPayoutsComeFirst(t *testing.T) {
	t.Parallel()
	n := newMigratedNetwork(t, newVersion3Options(12, 3, 2))
	n.addBlock(n.newTransfer(1, testchain.GetAddress(2), 1, 100_000, nil))
	n.startEpoch(n.newUpdate())
	chain, depth := n.chain, n.chain.GetDepth()
	first := chain.GetLatestEpoch().FirstNumber
	if !chain.IsListAllowed(0, protocol.ListDeadlineOffset-depth) {
		t.Error("a list from before the migration is not allowed after it")
	}
	for number := first - 2; number < first+5; number++ {
		isResolvable := false
		for slot := range number {
			isResolvable = isResolvable || chain.IsListAllowed(slot, number-depth)
		}
		if expected := number < first || number >= first+3; isResolvable != expected {
			t.Errorf("number %d may resolve a list: %t, expected %t with first_number %d", number, isResolvable, expected, first)
		}
	}
	expected := n.state.Payouts.ListTransfers(first)
	if listed := chain.BuildListed(&protocol.Header{Number: first - 1}, nil); len(listed) == 0 || !slices.Equal(listed, expected) {
		t.Errorf("the first block lists %d transactions, expected the %d payouts", len(listed), len(expected))
	}
	if listed := chain.BuildListed(&protocol.Header{Number: first}, nil); len(listed) > 0 {
		t.Errorf("the second block lists %d transactions, expected none", len(listed))
	}
}
