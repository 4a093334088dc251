package protocol

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

func TestKeysOfOneCacheSlotKeepTheirOwnPoints(t *testing.T) {
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 2000 {
				// The keys include the zero value, pairs that differ in the sign bit alone, and bytes that are no point.
				key := PublicKey{30: byte(random.IntN(4)), 31: byte(random.IntN(2) << 7)}
				var point, expected curve.EdwardsPoint
				isPoint := decompressPoint(&expected, key[:])
				if decompressKey(&point, &key) != isPoint || isPoint && (point.Equal(&expected) != 1 || point.IsIdentity()) {
					t.Errorf("the cache gives another result than decompression for key %x", key)
					return
				}
			}
		})
	}
	group.Wait()
}
