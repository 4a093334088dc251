package signer

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// Keyring holds a host's keys. Its checkers have other pool indexes in each epoch that changes the pool.
type Keyring struct {
	NodeKey protocol.PublicKey
	// Keys names each checker by its element of Indexes, which for a host of the genesis is its pool index there.
	Keys protocol.CheckerKeys
	// Indexes may be nil if the host has only its checkers of the genesis.
	Indexes map[protocol.BLSKey]uint32
}

// PoolKeys is a Keyring in one epoch. It implements protocol.CheckerKeys with that epoch's indexes, and is immutable.
type PoolKeys struct {
	Epoch *protocol.Epoch
	// Host is the host's index, and Checkers holds its ascending pool indexes. They are -1 and nil unless Err is nil.
	Host     int
	Checkers []uint32
	// Err tells why the host cannot sign in Epoch.
	Err error

	keys protocol.CheckerKeys
	// keyIndexes is parallel to Checkers.
	keyIndexes []uint32
}

// ForEpoch returns the keys for epoch of chain. A host signs for all of its checkers or for none.
func (k *Keyring) ForEpoch(chain *protocol.Chain, epoch *protocol.Epoch) *PoolKeys {
	host := findHost(epoch, k.NodeKey)
	if host < 0 {
		return &PoolKeys{Epoch: epoch, Host: -1, Err: newRefusal("the host is not in the pool of epoch %d", epoch.Index)}
	}
	keys := &PoolKeys{Epoch: epoch, Host: host, Checkers: epoch.AppendCheckers(nil, host), keys: k.Keys}
	if epoch.HasGenesisPool() {
		keys.keyIndexes = keys.Checkers
		return keys
	}
	indexes := k.getIndexes(chain)
	for _, checker := range keys.Checkers {
		key := epoch.GetCheckerKey(checker)
		index, exists := indexes[key]
		if !exists {
			return &PoolKeys{Epoch: epoch, Host: -1, Err: newRefusal("the keys file lacks the checker key %x, which the host has in epoch %d", key[:], epoch.Index)}
		}
		keys.keyIndexes = append(keys.keyIndexes, index)
	}
	return keys
}

func findHost(epoch *protocol.Epoch, nodeKey protocol.PublicKey) int {
	return slices.IndexFunc(epoch.Hosts, func(host protocol.Host) bool { return host.NodeKey == nodeKey })
}

func (k *Keyring) getIndexes(chain *protocol.Chain) map[protocol.BLSKey]uint32 {
	if genesis := chain.GetGenesisEpoch(); k.Indexes == nil {
		k.Indexes = map[protocol.BLSKey]uint32{}
		if host := findHost(genesis, k.NodeKey); host >= 0 {
			for _, checker := range genesis.AppendCheckers(nil, host) {
				k.Indexes[genesis.GetCheckerKey(checker)] = checker
			}
		}
	}
	return k.Indexes
}

// Sign implements protocol.CheckerKeys.
func (k *PoolKeys) Sign(message []byte, checkers []uint32) protocol.Signature {
	indexes := make([]uint32, len(checkers))
	for position, checker := range checkers {
		offset, exists := slices.BinarySearch(k.Checkers, checker)
		if !exists {
			panic(fmt.Sprintf("checker %d of epoch %d is not one of host %d", checker, k.Epoch.Index, k.Host))
		}
		indexes[position] = k.keyIndexes[offset]
	}
	return k.keys.Sign(message, indexes)
}

// cachedEpochCount covers the previous, the current and an announced epoch.
const cachedEpochCount = 3

// GetKeys returns the host's keys in epoch.
func (s *Signer) GetKeys(epoch *protocol.Epoch) *PoolKeys {
	if index := slices.IndexFunc(s.poolKeys, func(keys *PoolKeys) bool { return keys.Epoch.Index == epoch.Index }); index >= 0 {
		return s.poolKeys[index]
	}
	keys := s.options.ForEpoch(s.options.Chain, epoch)
	s.poolKeys = append(s.poolKeys[max(0, len(s.poolKeys)+1-cachedEpochCount):], keys)
	return keys
}

func (s *Signer) getListKeys(slot uint64) *PoolKeys {
	return s.GetKeys(s.options.Chain.GetListEpoch(slot))
}

func (s *Signer) getBlockKeys(block Block) *PoolKeys {
	return s.GetKeys(s.options.Chain.GetChildEpoch(&block.Parent.Header))
}

// HasCheckerKey reports whether the host can sign for a bond with key.
func (s *Signer) HasCheckerKey(key protocol.BLSKey) bool {
	_, exists := s.options.getIndexes(s.options.Chain)[key]
	return exists
}

// CountKeys returns the count of Keyring.Indexes.
func (s *Signer) CountKeys() int { return len(s.options.Indexes) }
