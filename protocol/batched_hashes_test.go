package protocol

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

func TestBatchedHashesAgreeWithSingleOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		transfers := make([]Transfer, rapid.IntRange(0, 100).Draw(t, "count"))
		var expectedKeys []trie.Key
		var recipients []Address
		for index := range transfers {
			// A memo may exceed its limit, since IDs are computed before the stateless checks.
			memo := strings.Repeat("m", rapid.IntRange(0, 2*MaxMemoSize).Draw(t, "memoSize"))
			transfers[index] = Transfer{Sender: PublicKey{rapid.Byte().Draw(t, "sender")}, Recipient: PublicKey{rapid.Byte().Draw(t, "recipient")}.Address(), Memo: memo}
			expectedKeys = append(expectedKeys, transfers[index].Sender.Address().TrieKey(), transfers[index].Recipient.TrieKey())
			recipients = append(recipients, transfers[index].Recipient)
		}
		ids, touched, recipientKeys := ComputeTransferIDs(Hash{1}, transfers), GetTouchedKeys(transfers), ComputeTrieKeys(recipients)
		if !slices.Equal(touched.Keys, slices.Compact(slices.SortedFunc(slices.Values(expectedKeys), trie.CompareKeys))) {
			t.Fatalf("touched keys are %x, expected the sorted set of %x", touched.Keys, expectedKeys)
		}
		tree := NewResultTree(ids, slices.Repeat([]Result{ResultFailed}, len(ids)))
		for index := range transfers {
			if expected := transfers[index].ComputeID(Hash{1}); ids[index] != expected {
				t.Fatalf("ID %d is %s, expected %s", index, ids[index], expected)
			}
			keys := []trie.Key{touched.Keys[touched.SenderIndexes[index]], touched.Keys[touched.RecipientIndexes[index]]}
			if !slices.Equal(keys, expectedKeys[2*index:][:2]) || recipientKeys[index] != keys[1] {
				t.Fatalf("transfer %d has the keys %x and %x, expected %x", index, keys, recipientKeys[index], expectedKeys[2*index:][:2])
			}
			if !VerifyMerklePath(tree.Root(), hashResult(ids[index], ResultFailed), uint32(index), uint32(len(ids)), tree.Path(index)) {
				t.Fatalf("the path of result %d of %d does not lead to the root", index, len(ids))
			}
		}
	})
}
