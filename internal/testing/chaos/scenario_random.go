package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

// minRandomEpisodeCount episodes run, and more until --duration has passed.
const minRandomEpisodeCount = 5

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "random", Summary: "episodes of mixed faults, which --seed selects; --duration adds more",
		Execute: executeRandom,
	})
}

func executeRandom(ctx context.Context, r *Run) error {
	endTime := time.Now().Add(r.Load.Duration)
	for index := 0; index < minRandomEpisodeCount || time.Now().Before(endTime); index++ {
		if err := r.runEpisodes(ctx, drawEpisode(r, fmt.Sprint("episode_", index))); err != nil {
			return err
		}
	}
	return nil
}

// drawNodes shuffles peers and splits them. Up to one node more than a quorum can spare is a victim.
func drawNodes(r *Run, peers []wire.Peer) (selected, others []wire.Peer, isBlocking bool) {
	r.Random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	_, blocking := r.splitNodes(peers)
	count := 1 + r.Random.IntN(len(blocking))
	return peers[:count], peers[count:], count == len(blocking)
}

// drawEpisode depends on the seed alone. Each victim gets a fault that keeps it from voting. Another producer gets a
// clock that is behind, and another host a slow, lossy link.
func drawEpisode(r *Run, name string) episode {
	producers, otherProducers, lacksProducers := drawNodes(r, r.ListProducers())
	hosts, otherHosts, lacksHosts := drawNodes(r, r.ListHonestHosts())
	e := episode{name: name, haltsFinality: lacksProducers || lacksHosts, faults: []fault{
		newClockFault(r, -time.Duration(r.Random.Int64N(int64(r.Chain.GetGenesisEpoch().MaxClockDrift()/6))), otherProducers[0]),
		r.newLinkFault(byzantine.LinkFault{Delay: time.Duration(1+r.Random.IntN(100)) * time.Millisecond, LossRate: 0.02}, otherHosts[0]),
	}}
	// A host may exchange no message during a halt.
	if e.haltsFinality {
		e.faults[1].check = nil
	}
	for _, peer := range slices.Concat(producers, hosts) {
		type choice struct {
			name  string
			fault fault
		}
		choices := []choice{{"kill", r.newKillFault(peer)}, {"pause", r.newPauseFault(peer)}}
		if !e.haltsFinality || positions.IsProducer(r.Chain, peer) {
			choices = append(choices, choice{"disconnect", r.newLinkFault(byzantine.LinkFault{Disconnect: true}, peer)},
				choice{"drop outbound", r.newLinkFault(byzantine.LinkFault{Direction: byzantine.Outbound, LossRate: 1}, peer)})
		}
		// Hosts without records need a pool quorum of others to recover.
		if !lacksHosts || positions.IsProducer(r.Chain, peer) {
			choices = append(choices, choice{"empty disk", r.newDiskFault(r.removeData, peer)})
		}
		// A node may write nothing during a halt.
		if !e.haltsFinality {
			choices = append(choices, choice{"full disk", r.newStorageFault(byzantine.DiskFull, peer)})
		}
		chosen := choices[r.Random.IntN(len(choices))]
		r.PrintProgress("%s: %s at %s", name, chosen.name, r.GetName(peer))
		e.faults = append(e.faults, chosen.fault)
	}
	return e
}
