package state

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// model is the naive state that the tests compare with.
type model map[trie.Key]trie.Account

func (m model) getLeaves() (leaves []trie.Leaf) {
	for _, key := range slices.SortedFunc(maps.Keys(m), trie.CompareKeys) {
		leaves = append(leaves, trie.Leaf{Key: key, Account: m[key]})
	}
	return leaves
}

func (m model) getSlot(key trie.Key) trie.Slot {
	account, exists := m[key]
	return trie.Slot{Account: account, Exists: exists}
}

// keyGenerator makes keys that often collide, fall in one partition or share up to 255 bits.
var keyGenerator = rapid.Custom(func(t *rapid.T) trie.Key {
	return trie.Key{0: byte(rapid.IntRange(0, 15).Draw(t, "first") * 17), 31: byte(rapid.IntRange(0, 2).Draw(t, "last"))}
})

var accountGenerator = rapid.Custom(func(t *rapid.T) trie.Account {
	return trie.Account{Balance: rapid.Uint64Range(0, 3).Draw(t, "balance"), Nonce: rapid.Uint64Range(0, 1).Draw(t, "nonce")}
})

func TestUpdatesMatchTheModelForAnyTrieShape(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		accounts := model(rapid.MapOfN(keyGenerator, accountGenerator, 0, 20).Draw(t, "accounts"))
		s, u := must(Build(0, accounts.getLeaves())), new(update)
		var pending []*ChangeSet
		var models []model
		var parent *ChangeSet
		for number := range uint64(4) {
			parent = checkUpdate(t, s.NewView(parent), u, number, accounts)
			pending, models = append(pending, parent), append(models, maps.Clone(accounts))
			for len(pending) > 0 && (number == 3 || rapid.Bool().Draw(t, "commit")) {
				checkCommit(t, s, pending[0], models[0])
				pending, models = pending[1:], models[1:]
			}
		}
	})
}

// checkCommit commits changes and compares s with accounts.
func checkCommit(t *rapid.T, s *State, changes *ChangeSet, accounts model) {
	snapshot, before := s.OpenSnapshot(), encodeState(s)
	if err := s.Commit(changes); err != nil {
		t.Fatal(err)
	}
	if count := s.tree.getAccountCount(s.tree.root); int(count) != len(accounts) || s.GetAccountCount() != len(accounts) {
		t.Fatalf("account counts are %d and %d, expected %d", count, s.GetAccountCount(), len(accounts))
	}
	if !bytes.Equal(encodeFile(snapshot), before) {
		t.Fatal("a commit changed an open snapshot")
	}
	if !bytes.Equal(encodeState(s), encodeState(must(Build(snapshot.Number+1, accounts.getLeaves())))) {
		t.Fatal("the committed state differs from the model")
	}
	key := keyGenerator.Draw(t, "proven")
	if proof := s.Prove(key); proof.Slot != accounts.getSlot(key) || must(trie.VerifyProof(proof.Root, key, proof.Proof)) != proof.Slot {
		t.Fatalf("proven slot is %+v, expected %+v", proof.Slot, accounts.getSlot(key))
	}
}

// checkUpdate applies random writes to parent and accounts, and compares each bucket's proof and root with the model's.
func checkUpdate(t *rapid.T, parent View, u *update, number uint64, accounts model) *ChangeSet {
	u.buckets = resize(u.buckets, rapid.IntRange(1, 4).Draw(t, "bucketCount"))
	for i := range u.buckets {
		keys := rapid.SliceOfN(keyGenerator, 0, 12).Draw(t, "keys")
		// Absent keys that are only read increase the number of partitions.
		for _, leaf := range makeRandomLeaves(number, rapid.SampledFrom([]int{0, 0, 300, 1500}).Draw(t, "absentCount")) {
			keys = append(keys, leaf.Key)
		}
		slices.SortFunc(keys, trie.CompareKeys)
		u.buckets[i].keys = slices.Compact(keys)
	}
	if err := u.load(parent, number); err != nil {
		t.Fatal(err)
	}
	var proofs [][]byte
	var roots []trie.Hash
	for i := range u.buckets {
		b := &u.buckets[i]
		proofs = append(proofs, trie.BuildMultiproof(accounts.getLeaves(), b.keys))
		b.readSlots()
		for j, key := range b.keys {
			if b.slots[j] != accounts.getSlot(key) {
				t.Fatalf("bucket %d, key %x: slot is %+v, expected %+v", i, key, b.slots[j], accounts.getSlot(key))
			}
			if key == (trie.Key{0: key[0], 31: key[31]}) && rapid.Bool().Draw(t, "write") {
				accounts[key] = accountGenerator.Draw(t, "account")
				b.slots[j] = accounts.getSlot(key)
			}
		}
		b.writeSlots()
		roots = append(roots, trie.HashSubtree(accounts.getLeaves(), 0))
	}
	changes := u.hashPartitions(number + 1)
	for i := range u.buckets {
		if proof, root := u.proveBucket(&u.workers[0], i); root != roots[i] || !bytes.Equal(proof, proofs[i]) {
			t.Fatalf("bucket %d: the root or the proof differs from the model's", i)
		}
	}
	changes.parent = parent.changes
	return changes
}
