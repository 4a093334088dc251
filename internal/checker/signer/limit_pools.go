package signer

import (
	"maps"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// SetLimitPool selects the pool that holds the copies of limits, and by whose indexes they name hosts. findPool returns
// an epoch of an earlier pool that has its hosts, or nil.
//
// A limit's signature names no pool, so a copy moves to the new one if its owner has the same checkers there. Any other
// copy is retired. Each running host also sends its limit again, because the earlier holders may be no quorum of this pool.
func (s *Signer) SetLimitPool(epoch *protocol.Epoch, poolNumber uint64, findPool func(poolNumber uint64) *protocol.Epoch) {
	s.limitEpoch, s.limitPoolNumber, s.limit = epoch, poolNumber, nil
	if !epoch.HasKnownHosts() {
		return
	}
	change := &record{PeerLimits: map[int]wire.SigningLimit{}, RetiredLimits: map[protocol.PublicKey]wire.SigningLimit{}}
	for _, host := range slices.Sorted(maps.Keys(s.record.PeerLimits)) {
		limit := s.record.PeerLimits[host]
		if limit.PoolNumber >= poolNumber {
			continue
		}
		delete(s.record.PeerLimits, host)
		earlier := findPool(limit.PoolNumber)
		if earlier == nil || host < 0 || host >= len(earlier.Hosts) { // An import can have any index.
			continue
		}
		nodeKey := earlier.Hosts[host].NodeKey
		if index := findHost(epoch, nodeKey); index < 0 || !slices.Equal(listCheckerKeys(earlier, host), listCheckerKeys(epoch, index)) {
			change.merge(&record{RetiredLimits: map[protocol.PublicKey]wire.SigningLimit{nodeKey: limit}})
		} else {
			limit.PoolNumber = poolNumber
			change.merge(&record{PeerLimits: map[int]wire.SigningLimit{index: limit}})
		}
	}
	if len(change.PeerLimits)+len(change.RetiredLimits) > 0 {
		s.applyOrDefer(change)
	}
}

func listCheckerKeys(epoch *protocol.Epoch, host int) (keys []protocol.BLSKey) {
	for _, checker := range epoch.AppendCheckers(nil, host) {
		keys = append(keys, epoch.GetCheckerKey(checker))
	}
	return keys
}

// NeedsPeerLimits reports whether the host asks for the copies of its peers: it has lost its record, or it joins the
// pool and has not voted yet. Their owners may be away.
func (s *Signer) NeedsPeerLimits() bool {
	return !s.HasRecord() || s.record.VotedNumber == 0 && findHost(s.options.Chain.GetGenesisEpoch(), s.options.NodeKey) < 0
}

// FindLowestLimit returns the lowest copy of any pool whose owner has nodeKey, or nil. host is that owner's index, or -1.
func (s *Signer) FindLowestLimit(nodeKey protocol.PublicKey, host int) *wire.SigningLimit {
	current := s.GetPeerLimit(host)
	if retired, isRetired := s.record.RetiredLimits[nodeKey]; isRetired && (current == nil || retired.LastNumber < current.LastNumber) {
		return &retired
	}
	return current
}

// NewOwnLimitCheck returns a function that checks that this host has signed limit in the earlier pool that it names.
// The function is safe for concurrent use, and may rebuild that pool.
func (s *Signer) NewOwnLimitCheck(limit *wire.SigningLimit) func() error {
	epoch, indexes := s.options.Chain.GetEpoch(limit.PoolNumber), s.options.getIndexes(s.options.Chain)
	return func() error {
		var checkers []uint32
		if host := findHost(epoch, s.options.NodeKey); host >= 0 {
			checkers = epoch.AppendCheckers(nil, host)
		}
		// Without the pool's bond table, only the keys tell which checkers were this host's.
		for checker := uint32(0); !epoch.HasKnownHosts() && checker < epoch.CheckerCount; checker++ {
			if _, isOwn := indexes[epoch.GetCheckerKey(checker)]; isOwn {
				checkers = append(checkers, checker)
			}
		}
		if len(checkers) == 0 {
			return newRefusal("the host had no checker in the pool of number %d", limit.PoolNumber)
		}
		return epoch.VerifyCheckerSignature(limit.Signature, protocol.SignerGroup{Message: s.buildLimitMessage(limit.LastNumber), Checkers: checkers})
	}
}
