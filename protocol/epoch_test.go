package protocol_test

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

const secondEpochFirstNumber = 3

func TestValuesVerifyOnlyWithTheKeysOfTheirEpoch(t *testing.T) {
	chain, networks := testchain.NewTwoEpochs(secondEpochFirstNumber)
	if _, err := chain.WithEpoch(*chain.GetLatestEpoch()); err == nil {
		t.Error("two epochs have the same first number")
	}
	parent := networks[0].GenesisBlock
	for number := uint64(1); number <= secondEpochFirstNumber+1; number++ {
		expectedIndex := min(number/secondEpochFirstNumber, 1)
		for index, network := range networks {
			block := network.BuildBlock(parent)
			// The header of this block names a number of the other epoch.
			misnumbered := block.Header
			misnumbered.Number = (1 - expectedIndex) * secondEpochFirstNumber
			context, err := chain.NewBlockContext(&misnumbered, &parent.Header, block.Context.Named, nil)
			if err != nil {
				t.Fatal(err)
			}
			_, fraudErr := chain.VerifyFraudProof(protocol.NewFraudProof(context, network.Seal(misnumbered).Seal, &block.Buckets[0]))
			proposal := network.ProposeList(number-1, 0, network.NewTransfer(0, 1, 1, 0))
			other := network.ProposeList(number-1, 0, network.NewTransfer(0, 1, 2, 0))
			for name, err := range map[string]error{
				"certificate":    chain.VerifyCertificate(block.Certificate),
				"fraud proof":    fraudErr,
				"list proposal":  chain.VerifyListProposal(&proposal),
				"certified list": chain.VerifyCertifiedList(network.CertifyList(proposal)),
				"inclusion list": chain.VerifyInclusionList(network.ConfirmList(proposal)),
				"double list":    chain.VerifyEvidence(&protocol.Evidence{Kind: protocol.EvidenceDoubleList, Lists: [2]protocol.ListProposal{proposal, other}}),
			} {
				if (err == nil) != (uint64(index) == expectedIndex) {
					t.Errorf("%s for number %d with the keys of epoch %d: error is %v", name, number, index, err)
				}
			}
		}
		parent = networks[expectedIndex].BuildBlock(parent)
	}
}

func TestExtendedChainsShareTheirEpochsWithoutOverwritingThem(t *testing.T) {
	chain, _ := testchain.NewTwoEpochs(secondEpochFirstNumber)
	extendChain := func(distance uint64) *protocol.Chain {
		next := *chain.GetLatestEpoch()
		next.FirstNumber += distance
		extended, err := chain.WithEpoch(next)
		if err != nil {
			t.Fatal(err)
		}
		return extended
	}
	const epochCount, maxArrayCount = 200, 10
	arrays := map[**protocol.Epoch]bool{}
	for range epochCount {
		first, second := extendChain(1), extendChain(2)
		if number := chain.GetLatestEpoch().FirstNumber; first.GetLatestEpoch().FirstNumber != number+1 || second.GetLatestEpoch().FirstNumber != number+2 {
			t.Fatalf("two extensions of epoch %d overwrote each other", chain.GetLatestEpoch().Index)
		}
		chain, arrays[&first.ListEpochs()[0]] = first, true
	}
	if len(arrays) > maxArrayCount {
		t.Errorf("%d chains have %d arrays of epochs, expected at most %d", epochCount, len(arrays), maxArrayCount)
	}
}
