package protocol

import (
	"encoding/binary"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

const (
	// keyCacheSize gives 3.4 MB. See journal/signature-verification.md for the hit rates.
	keyCacheSize = 1 << 14
	// maxKeyHitCount is how many misses a frequent key survives in its slot.
	maxKeyHitCount = 7
)

// keyCache holds decompressed sender keys, each in the one slot that its first bytes select.
// A sender that chooses colliding keys causes only misses.
var keyCache [keyCacheSize]keySlot

type keySlot struct {
	mutex    sync.Mutex
	isFilled bool
	hitCount uint8
	key      PublicKey
	point    curve.EdwardsPoint
}

// decompressKey is decompressPoint with a cache.
func decompressKey(point *curve.EdwardsPoint, key *PublicKey) bool {
	slot := &keyCache[binary.LittleEndian.Uint32(key[:])%keyCacheSize]
	if slot.load(point, key) {
		return true
	}
	if !decompressPoint(point, key[:]) {
		return false
	}
	slot.store(point, key)
	return true
}

func (s *keySlot) load(point *curve.EdwardsPoint, key *PublicKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isFilled || s.key != *key {
		return false
	}
	point.Set(&s.point)
	s.hitCount = min(s.hitCount+1, maxKeyHitCount)
	return true
}

// store replaces the slot's key only once misses have used up its hits, because most senders do not recur.
func (s *keySlot) store(point *curve.EdwardsPoint, key *PublicKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hitCount > 0 {
		s.hitCount--
		return
	}
	s.isFilled, s.key = true, *key
	s.point.Set(point)
}
