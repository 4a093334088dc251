package survey_test

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const pinnedHostCount = 3

// newSchedule gives the first meshHostCount hosts an address, and pins the first pinnedHostCount.
func (f *fixture) newSchedule(meshHostCount int) *survey.Schedule {
	e := *f.coordinator.Environment
	e.Overlay = membership.NewOverlay(f.Chain, func(peer wire.Peer) bool { return peer < e.Hosts[meshHostCount] }, e.Hosts[:pinnedHostCount])
	return survey.NewSchedule(&e)
}

func TestMembersOfATierGetEqualSharesOfTheEpochs(t *testing.T) {
	const meshHostCount, epochCount = 43, 12000
	f, epochCounts := newFixture(t), map[wire.Peer]int{}
	schedule, hosts := f.newSchedule(meshHostCount), wire.ListHosts(f.Chain)
	for epoch := range uint64(epochCount) {
		for _, coordinator := range schedule.ListCoordinators(epoch) {
			epochCounts[coordinator]++
		}
	}
	for _, tier := range [][]wire.Peer{wire.ListProducers(f.Chain), hosts[:pinnedHostCount], hosts[pinnedHostCount:meshHostCount]} {
		for _, peer := range tier {
			if expected := epochCount / len(tier); epochCounts[peer] < expected*3/4 || epochCounts[peer] > expected*5/4 {
				t.Errorf("peer %d coordinates %d epochs, expected about %d", peer, epochCounts[peer], expected)
			}
		}
	}
	if expected := len(f.Chain.Producers) + meshHostCount; len(epochCounts) != expected {
		t.Errorf("%d peers coordinate, expected %d", len(epochCounts), expected)
	}
}

func TestAddedMeshHostChangesOnlyItsOwnEpochs(t *testing.T) {
	f := newFixture(t)
	before, after, added := f.newSchedule(20), f.newSchedule(21), wire.GetHostPeer(f.Chain, 20)
	for epoch := range uint64(1000) {
		if !after.IsCoordinator(added, epoch) && !slices.Equal(before.ListCoordinators(epoch), after.ListCoordinators(epoch)) {
			t.Fatalf("the coordinators of epoch %d changed from %v to %v", epoch, before.ListCoordinators(epoch), after.ListCoordinators(epoch))
		}
	}
}
