package protocol_test

import (
	"crypto/sha256"
	"flag"
	"math"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

func init() {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}

func TestExecutionMatchesUnboundedArithmetic(t *testing.T) {
	amounts := rapid.OneOf(rapid.Uint64Range(0, 6), rapid.Uint64Range(math.MaxUint64-6, math.MaxUint64))
	toBig := func(value uint64) *big.Int { return new(big.Int).SetUint64(value) }
	rapid.Check(t, func(t *rapid.T) {
		for range 100 {
			small := rapid.Uint64Range(0, 2)
			transfer := protocol.Transfer{Amount: amounts.Draw(t, "amount"), Fee: amounts.Draw(t, "fee"), Nonce: small.Draw(t, "nonce"), Expiry: small.Draw(t, "expiry")}
			if (&protocol.Epoch{}).CheckTransferFields(&transfer) != nil {
				continue
			}
			sender := &trie.Slot{Account: trie.Account{Balance: amounts.Draw(t, "balance"), Nonce: 1}, Exists: rapid.Bool().Draw(t, "exists")}
			recipient := sender
			if rapid.Bool().Draw(t, "has another recipient") {
				recipient = &trie.Slot{Account: trie.Account{Balance: amounts.Draw(t, "recipient balance")}, Exists: true}
			}
			balances := map[*trie.Slot]*big.Int{sender: toBig(sender.Balance), recipient: toBig(recipient.Balance)}
			cost, expected, expectedNonce := new(big.Int).Add(toBig(transfer.Amount), toBig(transfer.Fee)), protocol.ResultExecuted, uint64(2)
			switch {
			case !sender.Exists || transfer.Nonce != 1 || transfer.Expiry < 1:
				expected, expectedNonce = protocol.ResultSkipped, 1
			case balances[sender].Cmp(cost) < 0 || sender != recipient && !new(big.Int).Add(balances[recipient], toBig(transfer.Amount)).IsUint64():
				expected = protocol.ResultFailed
				balances[sender].Sub(balances[sender], toBig(min(sender.Balance, transfer.Fee)))
			default:
				balances[sender].Sub(balances[sender], cost)
				balances[recipient].Add(balances[recipient], toBig(transfer.Amount))
			}
			result := protocol.ApplyTransfer(&transfer, 1, sender, recipient)
			if result != expected || sender.Nonce != expectedNonce || balances[sender].Cmp(toBig(sender.Balance)) != 0 || balances[recipient].Cmp(toBig(recipient.Balance)) != 0 {
				t.Fatalf("%+v gives %s, %+v and %+v; expected %s and balances %v", transfer, result, sender, recipient, expected, balances)
			}
		}
	})
}

// computeNaiveRoot splits at the largest power of two below the leaf count.
func computeNaiveRoot(leaves []protocol.Hash) protocol.Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	split := 1
	for 2*split < len(leaves) {
		split *= 2
	}
	left, right := computeNaiveRoot(leaves[:split]), computeNaiveRoot(leaves[split:])
	return sha256.Sum256(append(left[:], right[:]...))
}

func TestMerklePathProvesOnlyItsIndex(t *testing.T) {
	var leaves []protocol.Hash
	for count := uint32(1); count <= 40; count++ {
		leaves = append(leaves, protocol.Hash{byte(count)})
		tree := protocol.NewMerkleTree(leaves)
		if tree.Root() != computeNaiveRoot(leaves) {
			t.Fatalf("root of %d leaves differs from the recursive definition", count)
		}
		for index := range count {
			for claimed := range count + 2 {
				if protocol.VerifyMerklePath(tree.Root(), leaves[index], claimed, count, tree.Path(int(index))) != (claimed == index) {
					t.Fatalf("leaf %d of %d gives the wrong answer at index %d", index, count, claimed)
				}
			}
		}
	}
}

func TestNoTwoLeafListsShareARoot(t *testing.T) {
	// Every list of up to 8 results of one ID, which includes each list with its last leaves repeated.
	seen := map[protocol.Hash][]protocol.Result{}
	for count := range 9 {
		for choice := range 1 << count {
			results := make([]protocol.Result, count)
			for index := range results {
				results[index] = protocol.ResultExecuted + protocol.Result(choice>>index&1)
			}
			root := protocol.NewResultTree(make([]protocol.Hash, count), results).Root()
			if other, exists := seen[root]; exists {
				t.Fatalf("results %v and %v have one root", results, other)
			}
			seen[root] = results
		}
	}
	leaves := []protocol.Hash{{1}, {2}, {3}, {4}}
	tree, inner := protocol.NewMerkleTree(leaves), protocol.NewMerkleTree(leaves[:2]).Root()
	if protocol.VerifyMerklePath(tree.Root(), inner, 0, 4, tree.Path(0)[1:]) {
		t.Fatal("an inner node verifies as a leaf")
	}
}

func TestFailedTransferCannotExecuteAfterItsSenderIsFunded(t *testing.T) {
	transfer, sender, recipient := &protocol.Transfer{Amount: 5, Expiry: 9}, &trie.Slot{Exists: true}, &trie.Slot{}
	first := protocol.ApplyTransfer(transfer, 1, sender, recipient)
	sender.Balance = 5
	if second := protocol.ApplyTransfer(transfer, 2, sender, recipient); first != protocol.ResultFailed || second != protocol.ResultSkipped || recipient.Exists {
		t.Fatalf("results are %s and %s with the recipient %+v, expected failed and skipped with none", first, second, recipient)
	}
}

func newUnsignedChain(checkerCount, bucketCount uint32) *protocol.Chain {
	return protocol.NewChain(protocol.Spec{Parameters: protocol.Parameters{CheckerCount: checkerCount, BucketCount: bucketCount, MaxDraws: 64}}, nil, nil)
}

func TestDrawPartitionsThePool(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		checkerCount := rapid.Uint32Range(1, 300).Draw(t, "checker count")
		bucketCount := rapid.Uint32Range(1, checkerCount).Draw(t, "bucket count")
		seed := protocol.Hash{rapid.Byte().Draw(t, "seed")}
		draw := newUnsignedChain(checkerCount, bucketCount).GetGenesisEpoch().NewCommittees(seed).Draw(rapid.Uint32Range(0, 63).Draw(t, "draw"))
		var memberCount uint32
		for bucket := range bucketCount {
			committee := draw.Committee(bucket)
			if excess := uint32(len(committee)) - checkerCount/bucketCount; excess > 1 {
				t.Fatalf("committee %d has %d members", bucket, len(committee))
			}
			for position, checker := range committee {
				if foundBucket, foundPosition := draw.Locate(checker); foundBucket != bucket || int(foundPosition) != position {
					t.Fatalf("checker %d is at %d/%d, Locate gives %d/%d", checker, bucket, position, foundBucket, foundPosition)
				}
				memberCount++
			}
		}
		if memberCount != checkerCount {
			t.Fatalf("committees have %d members, expected %d", memberCount, checkerCount)
		}
	})
}

func TestShuffleIsUniformOverPermutations(t *testing.T) {
	const expectedCount, criticalValue = 1000, 49.7 // chi-squared with 23 degrees of freedom at p = 0.001
	chain, counts := newUnsignedChain(4, 1), map[[4]uint32]float64{}
	for index := range 24 * expectedCount {
		counts[[4]uint32(chain.GetGenesisEpoch().NewCommittees(protocol.Hash{byte(index), byte(index >> 8)}).Draw(0).Committee(0))]++
	}
	var statistic float64
	for _, count := range counts {
		statistic += (count - expectedCount) * (count - expectedCount) / expectedCount
	}
	if len(counts) != 24 || statistic > criticalValue {
		t.Fatalf("%d permutations with chi-squared %.1f", len(counts), statistic)
	}
}

func TestBatchAndSingleVerificationAgree(t *testing.T) {
	f := getFixture()
	forged, invalidKey := f.NewTransfer(1, 2, 3, 4), f.NewTransfer(1, 2, 3, 5)
	forged.Signature[40] ^= 1
	invalidKey.Sender = protocol.PublicKey{2}
	transfers := []protocol.Transfer{f.NewTransfer(0, 1, 1, 0), f.buildSmallOrderTransfer(), forged, invalidKey}
	for size := range len(transfers) + 1 {
		_, errs := f.Chain.GetGenesisEpoch().VerifyTransfers(transfers[:size])
		for index, err := range errs {
			_, single := f.Chain.GetGenesisEpoch().VerifyTransfers(transfers[index : index+1])
			if expected := index < 2; (err == nil) != expected || (single[0] == nil) != expected {
				t.Errorf("transfer %d of %d: batch error %v and single error %v, expected valid=%t", index, size, err, single[0], expected)
			}
		}
	}
}

func TestListProposalNeedsAnAuthorAndValidTransfers(t *testing.T) {
	f := getFixture()
	requireNoError(t, f.Chain.VerifyListProposal(&f.lists[0]))
	forged := f.transfers[0]
	forged.Amount++
	outsider := protocol.ListProposal{Transfers: f.transfers}
	for slices.Contains(f.Chain.SampleAuthors(0), outsider.Author) {
		outsider.Author++
	}
	outsider.Signature = f.PoolKeys.Sign(f.Chain.BuildListMessage(&outsider), []uint32{outsider.Author})
	changed := f.lists[0]
	changed.Transfers = changed.Transfers[1:]
	for _, proposal := range []protocol.ListProposal{f.ProposeList(0, 0), f.ProposeList(0, 0, forged), outsider, changed} {
		requireError(t, f.Chain.VerifyListProposal(&proposal), protocol.ErrInvalid)
	}
}
