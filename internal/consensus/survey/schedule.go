package survey

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// EpochDuration is the unit of the schedule. Epochs are counted from Unix time 0.
	EpochDuration = time.Second
	// TierCount is the most coordinators of one epoch: a producer, a pinned host and an unpinned mesh host.
	TierCount = 3
)

// GetEpoch returns the epoch that contains now.
func GetEpoch(now time.Time) uint64 { return uint64(now.UnixNano() / int64(EpochDuration)) }

// Schedule assigns each epoch its coordinators, each of which may start one round in it. So the rate of rounds
// depends on neither the count of coordinators nor that of requesters, and no coordinator can use another's share.
type Schedule struct {
	seed                                  uint64
	producers, pinnedHosts, unpinnedHosts []wire.Peer
}

// NewSchedule returns the schedule that follows from the genesis and the address book. It returns nil without leaves.
func NewSchedule(e *environment.Environment) *Schedule {
	if e.Overlay == nil {
		return nil
	}
	s := &Schedule{seed: binary.BigEndian.Uint64(e.Chain.ID[:]), producers: wire.ListProducers(e.Chain), pinnedHosts: e.Overlay.ListPinnedHosts()}
	s.unpinnedHosts = e.FilterHosts(func(host int) bool {
		return !e.Overlay.IsLeaf(e.Hosts[host]) && !slices.Contains(s.pinnedHosts, e.Hosts[host])
	})
	return s
}

// ListCoordinators returns the coordinator of each tier in epoch, and omits a tier without members.
// Producers and pinned hosts are in round-robin order. The unpinned host is chosen by rendezvous hashing, so
// address books that differ in one of n such hosts disagree on only 1 epoch in n.
func (s *Schedule) ListCoordinators(epoch uint64) []wire.Peer {
	coordinators := make([]wire.Peer, 0, TierCount)
	for _, tier := range [][]wire.Peer{s.producers, s.pinnedHosts} {
		if len(tier) > 0 {
			coordinators = append(coordinators, tier[epoch%uint64(len(tier))])
		}
	}
	if len(s.unpinnedHosts) == 0 {
		return coordinators
	}
	epochSeed := rand.NewPCG(s.seed, epoch).Uint64()
	computeScore := func(host wire.Peer) uint64 { return rand.NewPCG(epochSeed, uint64(host)).Uint64() }
	return append(coordinators, slices.MaxFunc(s.unpinnedHosts, func(left, right wire.Peer) int { return cmp.Compare(computeScore(left), computeScore(right)) }))
}

// IsCoordinator reports whether peer may start a round in epoch.
func (s *Schedule) IsCoordinator(peer wire.Peer, epoch uint64) bool {
	return slices.Contains(s.ListCoordinators(epoch), peer)
}
