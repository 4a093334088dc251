package state

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

func TestFileProverProvesPresentAndAbsentKeysAndRejectsDamage(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	generateKey := func() (key trie.Key) {
		_, _ = random.Read(key[:])
		return key
	}
	for _, accountCount := range []int{1, 2, 3 * maxChunkAccounts} {
		leaves := make([]trie.Leaf, accountCount)
		for index := range leaves {
			leaves[index] = trie.Leaf{Key: generateKey(), Account: trie.Account{Balance: uint64(index + 1), Nonce: uint64(index)}}
			leaves[index].Key[0] &= 0xbf // the cut has empty subtrees
		}
		built, err := Build(0, leaves)
		if err != nil {
			t.Fatal(err)
		}
		var file bytes.Buffer
		snapshot := built.OpenSnapshot()
		_, writeError := snapshot.WriteTo(&file)
		snapshot.Close()
		prover, err := OpenFileProver(bytes.NewReader(file.Bytes()))
		if err := errors.Join(writeError, err); err != nil {
			t.Fatal(err)
		}
		for index := range 16 {
			for _, key := range []trie.Key{leaves[index*accountCount/16].Key, generateKey()} {
				if proof, err := prover.Prove(key); err != nil || !bytes.Equal(proof, built.Prove(key).Proof) {
					t.Fatalf("with %d accounts, the proof of %x differs from the state's: %v", accountCount, key, err)
				}
			}
		}
		lastKey := trie.Key(file.Bytes()[file.Len()-recordSize:])
		file.Bytes()[file.Len()-1]++
		if _, err := prover.Prove(lastKey); !errors.Is(err, ErrInvalidSnapshot) {
			t.Errorf("with %d accounts, a damaged chunk gives %v", accountCount, err)
		}
	}
}
