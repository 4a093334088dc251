package inclusion

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
)

const (
	// The capacities of a resultCache's classes, relative to the pending table's limit. Funded results cost a fee.
	fundedResultFactor    = 2
	unfundedResultDivisor = 4
)

// resultCache holds the receipts or account proofs that wallets may still read. Each class has its own capacity, so
// that junk neither evicts funded wallets' results nor takes much memory. The pending table's mutex guards it.
type resultCache[K comparable, V any] [classCount]*lru.Cache[K, V]

func newResultCache[K comparable, V any](pendingLimit int) resultCache[K, V] {
	return resultCache[K, V]{
		classFunded:   verification.NewCache[K, V](fundedResultFactor * pendingLimit),
		classUnfunded: verification.NewCache[K, V](max(pendingLimit/unfundedResultDivisor, minSenderLimit)),
	}
}

func (c *resultCache[K, V]) get(key K) (value V, exists bool) {
	for _, cache := range c {
		if value, exists = cache.Peek(key); exists {
			break
		}
	}
	return value, exists
}

func (c *resultCache[K, V]) add(key K, value V, class int) {
	c.remove(key)
	c[class].Add(key, value)
}

func (c *resultCache[K, V]) remove(key K) {
	for _, cache := range c {
		cache.Remove(key)
	}
}
