package participation

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestNewHostOwesNoVoteOnEarlierBlocks(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	changes := testchain.NewPoolChanges(options)
	voting, _, _ := testchain.NewBond(60, protocol.BondActive)
	silent, _, _ := testchain.NewBond(61, protocol.BondActive)
	next := changes.AddEpoch(append(changes.CopyBonds(), voting, silent))
	chain, joinNumber, votingHost, silentHost := changes.Live, next.FirstNumber, len(next.Hosts)-2, len(next.Hosts)-1
	scheduler := looptest.NewScheduler(1)
	node := environment.New(scheduler.NewLoop(), environment.Options{
		Chain: chain, Network: wiretest.NewNetwork(scheduler, 20).NewEndpoint(0), Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 0)),
	})
	recorder := NewRecorder(node, func(wire.Peer) bool { return false })
	getRatio := func(host int) float64 { return *reportSet{recorder.GetReport()}.getHostClaim(host).VotedRatio }
	for number := uint64(1); number < 2*joinNumber; number++ {
		node.SetFinalNumber(number - 1)
		recorder.Advance(number)
		recorder.RecordSeal(number)
		for host, peer := range node.GetCurrentEpoch().HostPeers {
			if host != silentHost {
				recorder.RecordVote(peer, number)
			}
		}
		node.Uptime += time.Second
		if recorder.Tick(); number >= joinNumber && getRatio(votingHost) != 1 {
			t.Fatalf("voted_ratio is %g at number %d, expected 1", getRatio(votingHost), number)
		}
	}
	if getRatio(silentHost) != 0 {
		t.Errorf("voted_ratio of a host that never votes is %g, expected 0", getRatio(silentHost))
	}
}
