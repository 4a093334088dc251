package survey

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// RoundInterval is the unit of the schedule.
	RoundInterval = time.Second
	// TierCount is the most coordinators of one second: a producer, a pinned host and an unpinned mesh host.
	TierCount = 3
)

// GetUnixSecond returns the second of the schedule that contains now.
func GetUnixSecond(now time.Time) uint64 { return uint64(now.UnixNano() / int64(RoundInterval)) }

// Schedule assigns each second its coordinators, each of which may start one round in it. So the rate of rounds
// depends on neither the count of coordinators nor that of requesters, and no coordinator can use another's share.
type Schedule struct {
	seed      uint64
	directory *membership.Directory
	overlay   *membership.Overlay
}

// NewSchedule returns the schedule that follows from the admitted nodes and the address book. It returns nil without leaves.
func NewSchedule(e *environment.Environment) *Schedule {
	if e.Overlay == nil {
		return nil
	}
	return &Schedule{seed: binary.BigEndian.Uint64(e.Chain.ID[:]), directory: e.Directory, overlay: e.Overlay}
}

// ListCoordinators returns the coordinator of each tier in second, and omits a tier without members.
// Producers and pinned hosts are in round-robin order. The unpinned host is chosen by rendezvous hashing, so
// address books that differ in one of n such hosts disagree on only 1 second in n.
func (s *Schedule) ListCoordinators(unixSecond uint64) []wire.Peer {
	coordinators := make([]wire.Peer, 0, TierCount)
	for _, tier := range [][]wire.Peer{s.directory.ListProducers(), s.overlay.ListPinnedHosts()} {
		if len(tier) > 0 {
			coordinators = append(coordinators, tier[unixSecond%uint64(len(tier))])
		}
	}
	unpinnedHosts := s.overlay.ListUnpinnedHosts()
	if len(unpinnedHosts) == 0 {
		return coordinators
	}
	secondSeed := rand.NewPCG(s.seed, unixSecond).Uint64()
	computeScore := func(host wire.Peer) uint64 {
		id, _ := s.directory.GetNodeID(host)
		return rand.NewPCG(secondSeed, uint64(id)).Uint64()
	}
	return append(coordinators, slices.MaxFunc(unpinnedHosts, func(left, right wire.Peer) int { return cmp.Compare(computeScore(left), computeScore(right)) }))
}

// IsRetrySecond reports whether hosts repeat their requests in unixSecond. It holds for one second in each window of
// half of Overlay.GetMaxRetryDelay. All hosts choose the same one, because each round costs every host a signature, however
// few request it. Its offset is pseudorandom, so that it selects every coordinator.
func (s *Schedule) IsRetrySecond(unixSecond uint64) bool {
	windowSize := max(uint64(s.overlay.GetMaxRetryDelay()/2/RoundInterval), 1)
	return unixSecond%windowSize == rand.NewPCG(s.seed, unixSecond/windowSize).Uint64()%windowSize
}

// IsCoordinator reports whether peer may start a round in second.
func (s *Schedule) IsCoordinator(peer wire.Peer, unixSecond uint64) bool {
	return slices.Contains(s.ListCoordinators(unixSecond), peer)
}
