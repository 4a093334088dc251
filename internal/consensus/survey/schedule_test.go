package survey_test

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

const pinnedHostCount = 3

// newSchedule gives the first meshHostCount hosts an address, and pins the first pinnedHostCount.
func (f *fixture) newSchedule(meshHostCount int) *survey.Schedule {
	e := *f.coordinator.Environment
	e.Overlay = membership.NewChainDirectory(f.Chain).NewOverlay(func(peer wire.Peer) bool { return peer < e.Hosts[meshHostCount] }, e.Hosts[:pinnedHostCount])
	return survey.NewSchedule(&e)
}

func TestMembersOfATierGetEqualSharesOfTheSeconds(t *testing.T) {
	const meshHostCount, secondCount = 43, 12000
	f, secondCounts := newFixture(t), map[wire.Peer]int{}
	schedule, hosts := f.newSchedule(meshHostCount), positions.ListHosts(f.Chain)
	for unixSecond := range uint64(secondCount) {
		for _, coordinator := range schedule.ListCoordinators(unixSecond) {
			secondCounts[coordinator]++
		}
	}
	for _, tier := range [][]wire.Peer{positions.ListProducers(f.Chain), hosts[:pinnedHostCount], hosts[pinnedHostCount:meshHostCount]} {
		for _, peer := range tier {
			if expected := secondCount / len(tier); secondCounts[peer] < expected*3/4 || secondCounts[peer] > expected*5/4 {
				t.Errorf("peer %d coordinates %d seconds, expected about %d", peer, secondCounts[peer], expected)
			}
		}
	}
	if expected := len(f.Chain.GetGenesisEpoch().Producers) + meshHostCount; len(secondCounts) != expected {
		t.Errorf("%d peers coordinate, expected %d", len(secondCounts), expected)
	}
}

func TestAddedMeshHostChangesOnlyItsOwnUnixSeconds(t *testing.T) {
	f := newFixture(t)
	before, after, added := f.newSchedule(20), f.newSchedule(21), positions.GetHostPeer(f.Chain, 20)
	for unixSecond := range uint64(1000) {
		if !after.IsCoordinator(added, unixSecond) && !slices.Equal(before.ListCoordinators(unixSecond), after.ListCoordinators(unixSecond)) {
			t.Fatalf("the coordinators of second %d changed from %v to %v", unixSecond, before.ListCoordinators(unixSecond), after.ListCoordinators(unixSecond))
		}
	}
}
