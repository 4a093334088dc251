package multihash

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHashNodesAgreesWithTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for count := range 3*laneCount256 + 2 {
		parents, children := make([][32]byte, count+1), make([][32]byte, 2*count+1)
		for index := range children {
			_, _ = random.Read(children[index][:])
		}
		HashNodes(parents[:count], children)
		for index, parent := range parents[:count] {
			if expected := sha256.Sum256(slices.Concat(children[2*index][:], children[2*index+1][:])); parent != expected {
				t.Fatalf("parent %d of %d is %x, expected %x", index, count, parent, expected)
			}
		}
		if parents[count] != [32]byte{} {
			t.Fatalf("hashing %d nodes wrote past the last parent", count)
		}
	}
}

func TestQueueAgreesWithTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for minSize := range (maxBlockCount + 1) * sha256.BlockSize {
		// A spread of 1 gives equal sizes. The others mix sizes in one vector, and block counts in one queue.
		for _, spread := range []int{1, 4, 200} {
			messages := make([][]byte, random.IntN(3*laneCount256))
			queue, digests := NewQueue(), make([][32]byte, len(messages))
			for index := range messages {
				messages[index] = make([]byte, minSize+random.IntN(spread))
				_, _ = source.Read(messages[index])
				queue.Add(&digests[index], messages[index])
			}
			queue.Finish()
			for index, message := range messages {
				if expected := sha256.Sum256(message); digests[index] != expected {
					t.Fatalf("digest %d of %d, of %d bytes, is %x, expected %x", index, len(messages), len(message), digests[index], expected)
				}
			}
		}
	}
}

func BenchmarkHashNodes(b *testing.B) {
	parents, children := make([][32]byte, 128), make([][32]byte, 256)
	for b.Loop() {
		HashNodes(parents, children)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(parents)), "ns/hash")
}
