package protocol

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/sitarapay/bucketchain/protocol/bls"
)

// newShrinkingPools returns count pools, each of which removes the first checker of the one before it.
func newShrinkingPools(t *testing.T, genesisKeys []byte, count int) []*pool {
	pools := []*pool{newGenesisPool(genesisKeys)}
	for len(pools) < count {
		next, err := pools[len(pools)-1].applyRecord(&EpochRecord{Removed: []uint32{0}})
		if err != nil {
			t.Fatal(err)
		}
		pools = append(pools, next)
	}
	return pools
}

// Anyone can send a node old certificates, and each loads its epoch's pool.
func TestOldPoolsEvictNeitherOfTheTwoNewest(t *testing.T) {
	pools := newShrinkingPools(t, make([]byte, 20*bls.PublicKeySize), 11)
	current, next := pools[9].load(), pools[10].load()
	for _, old := range pools[:9] {
		old.load()
	}
	if entryCount := len(pools[0].cache.entries); pools[9].load() != current || pools[10].load() != next || entryCount > poolCacheSize {
		t.Errorf("the cache has %d entries, expected at most %d with those of the two newest pools", entryCount, poolCacheSize)
	}
}

func TestPoolReplaysItsRecordsFromAnyCachedPool(t *testing.T) {
	const poolCount = 12
	var keys []byte
	for checker := range byte(poolCount) {
		keys = append(keys, bytes.Repeat([]byte{checker}, bls.PublicKeySize)...)
	}
	pools := newShrinkingPools(t, keys, poolCount)
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(poolCount) {
				if !bytes.Equal(pools[index].load().getKeys(), keys[index*bls.PublicKeySize:]) {
					t.Errorf("pool %d does not have the genesis keys from index %d on", index, index)
				}
			}
		})
	}
	group.Wait()
}

// Catching up on many epochs would otherwise parse every key once for each.
func TestEpochWithoutChurnSharesThePreviousPool(t *testing.T) {
	previous := newShrinkingPools(t, make([]byte, 3*bls.PublicKeySize), 2)[1]
	next, err := previous.applyRecord(&EpochRecord{})
	if err != nil || next.load() != previous.load() {
		t.Errorf("applyRecord gives a pool with another cache entry, or the error %v", err)
	}
}
