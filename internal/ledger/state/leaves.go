package state

import (
	"math"
	"sync"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// overflowNonce marks a storedLeaf whose account is in leafStore.overflow.
const overflowNonce = math.MaxUint64

type storedLeaf struct {
	key            trie.Key
	balance, nonce uint64
}

// leafStore holds a tree's leaves by index. An account that has never sponsored a transfer takes no memory for that count.
type leafStore struct {
	arena[storedLeaf]
	// overflow holds the accounts that have a SponsoredCount or the nonce overflowNonce. Neither value ever falls.
	overflow map[uint32]trie.Account
	// overflowMutex orders concurrent calls of setLeaf.
	overflowMutex sync.Mutex
}

// getLeaf must not run during a call of setLeaf.
func (s *leafStore) getLeaf(index uint32) trie.Leaf {
	stored := s.get(index)
	if stored.nonce == overflowNonce {
		return trie.Leaf{Key: stored.key, Account: s.overflow[index]}
	}
	return trie.Leaf{Key: stored.key, Account: trie.Account{Balance: stored.balance, Nonce: stored.nonce}}
}

// setLeaf may run concurrently for different indexes.
func (s *leafStore) setLeaf(index uint32, leaf *trie.Leaf) {
	stored := s.get(index)
	stored.key, stored.balance, stored.nonce = leaf.Key, leaf.Balance, leaf.Nonce
	if leaf.SponsoredCount == 0 && leaf.Nonce != overflowNonce {
		return
	}
	s.overflowMutex.Lock()
	defer s.overflowMutex.Unlock()
	if s.overflow == nil {
		s.overflow = map[uint32]trie.Account{}
	}
	stored.nonce, s.overflow[index] = overflowNonce, leaf.Account
}

func (s *leafStore) release() {
	s.arena.release()
	s.overflow = nil
}
