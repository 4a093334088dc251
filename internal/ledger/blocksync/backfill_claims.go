package blocksync

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file remembers which producers store the old blocks that this one lacks.

const (
	// maxFailedTime is the sourceState.failedTime from which a source's claim to store old blocks no longer
	// keeps this node from being ready. It is still asked.
	maxFailedTime = 15 * time.Second
	// maxSilentTime bounds the wait for a source that has claimed no missing block. It covers a reboot of that machine.
	maxSilentTime = 10 * time.Minute
	// claimsKey is the database key of the claims to store missing blocks, in CBOR.
	claimsKey = "history-claims"
)

// lastClaim is a source's latest claim.
type lastClaim struct {
	Key       protocol.PublicKey
	Name      string
	Heartbeat *wire.Heartbeat

	// uptime is when the source was last running. hasFailed is set while it does not deliver what it claims.
	uptime    time.Duration
	hasFailed bool
}

type historyClaims struct {
	claims []*lastClaim
	// storedKeys names the sources whose claims the database has.
	storedKeys []protocol.PublicKey
	isWriting  bool
}

// LoadClaims reads the claims of earlier runs. With shouldForget, they no longer count, and are deleted.
func (s *Syncer) LoadClaims(shouldForget bool) error {
	if shouldForget {
		return s.Ledger.Store.Database.Write(storage.Entry{Key: []byte(claimsKey)})
	}
	encoded, err := s.Ledger.Store.Database.Get([]byte(claimsKey))
	if encoded != nil {
		err = cbor.Unmarshal(encoded, &s.history.claims)
	}
	for _, claim := range s.history.claims {
		s.history.storedKeys = append(s.history.storedKeys, claim.Key)
	}
	return err
}

func (s *Syncer) findClaim(source wire.Peer) *lastClaim {
	key := s.Directory.GetMember(source).Key
	if index := slices.IndexFunc(s.history.claims, func(claim *lastClaim) bool { return claim.Key == key }); index >= 0 {
		return s.history.claims[index]
	}
	return nil
}

// updateClaims returns the claims to store a block that this node lacks. Those never expire, because their source
// may have the only copy, also after it has been replaced.
func (s *Syncer) updateClaims() (needed []lastClaim) {
	for _, source := range s.Sources {
		if heartbeat := s.GetClaim(source); heartbeat != nil {
			claim := s.findClaim(source)
			if claim == nil {
				claim = &lastClaim{Key: s.Directory.GetMember(source).Key, Name: s.GetName(source)}
				s.history.claims = append(s.history.claims, claim)
			}
			claim.Heartbeat, claim.uptime, claim.hasFailed = heartbeat, s.Uptime, s.sources.states[source].failedTime >= maxFailedTime
		}
	}
	s.history.claims = slices.DeleteFunc(s.history.claims, func(claim *lastClaim) bool {
		if _, exists := s.findRestorable(claim.Heartbeat); exists && !claim.hasFailed {
			needed = append(needed, *claim)
			return false
		}
		return s.Uptime >= claim.uptime+maxSilentTime
	})
	return needed
}

// storeClaims syncs needed if its sources have changed.
func (s *Syncer) storeClaims(needed []lastClaim) {
	var keys []protocol.PublicKey
	for _, claim := range needed {
		keys = append(keys, claim.Key)
	}
	if s.history.isWriting || slices.Equal(keys, s.history.storedKeys) {
		return
	}
	s.history.isWriting = true
	encoded, _ := cbor.Marshal(needed) // Encoding cannot fail.
	s.Write(func() error {
		return cmp.Or(s.Ledger.Store.Database.Write(storage.Entry{Key: []byte(claimsKey), Value: encoded}), s.Ledger.Store.Database.Sync())
	}, func() { s.history.isWriting, s.history.storedKeys = false, keys })
}

// DescribeMissingHistory names old blocks that the retention asks for and a source has claimed, or returns "".
// A node is not ready while there are any, so that replacing disks one after another loses no block.
func (s *Syncer) DescribeMissingHistory() string {
	needed := s.updateClaims()
	if s.storeClaims(needed); len(needed) == 0 {
		return s.describeUnheardSource()
	}
	claim := slices.MaxFunc(needed, func(a, b lastClaim) int { return cmp.Compare(a.uptime, b.uptime) })
	missing, _ := s.findRestorable(claim.Heartbeat)
	description := fmt.Sprintf("restoring blocks %d to %d, which %s stores", missing.First, missing.Last, claim.Name)
	if s.Uptime >= claim.uptime+maxFailedTime {
		description += "; it is silent, so bring it back, or give those blocks up with producer.forget_history_sources"
	}
	return description
}

// describeUnheardSource names a source that may store an archive's missing blocks, and has sent no claim since the start.
// Other nodes skip this check, so that a gap that nobody can fill does not keep every producer from being ready.
func (s *Syncer) describeUnheardSource() string {
	gaps := s.listGaps()
	if !s.Ledger.Store.Archive || len(gaps) == 0 || s.Uptime >= maxSilentTime {
		return ""
	}
	for _, source := range s.Sources {
		if source != s.Self && s.findClaim(source) == nil {
			return fmt.Sprintf("this archive lacks blocks %d to %d, and has not heard from %s, which may store them", gaps[0].First, gaps[0].Last, s.GetName(source))
		}
	}
	return ""
}
