package checker_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

// Producer 0 is the nearest to every host. It keeps ordering and answering probes.
func TestHostsLeaveAHomeThatWithholdsOneKindOfMessage(t *testing.T) {
	for name, isWithheld := range map[string]func(wire.Message) bool{
		"nothing":      func(wire.Message) bool { return false },
		"certificates": func(message wire.Message) bool { _, isFinal := message.(*wire.Final); return isFinal },
		"buckets":      func(message wire.Message) bool { _, isShards := message.(*wire.Shards); return isShards },
	} {
		t.Run(name, func(t *testing.T) {
			n := newFullNetwork(t, nil, nil)
			n.links.ExtraDelay = func(sender, receiver wire.Peer, _ wire.Message) time.Duration {
				if min(sender, receiver) != 0 && positions.IsProducer(n.Chain, sender) != positions.IsProducer(n.Chain, receiver) {
					return 8 * time.Millisecond
				}
				return 0
			}
			n.scheduler.RunFor(15 * time.Second)
			var homeCount, otherCount, pullCount int
			isWithholding := false
			n.links.Filter = func(sender, receiver wire.Peer, message wire.Message) bool {
				switch message.(type) {
				case *wire.ShardPull, *wire.FinalRequest, *wire.SealedBlockRequest:
					pullCount++
				case *wire.Shards, *wire.Final:
					if isForHost := !positions.IsProducer(n.Chain, receiver); isForHost && sender == 0 {
						homeCount++
						return !isWithholding || !isWithheld(message)
					} else if isForHost {
						otherCount++
					}
				}
				return true
			}
			if n.waitForBlocks(2, 4*time.Second); homeCount == 0 || otherCount+pullCount > 0 {
				t.Fatalf("the home sent %d messages and other nodes %d, with %d pulls, expected only the home's", homeCount, otherCount, pullCount)
			}
			isWithholding = true
			n.waitForBlocks(5, 8*time.Second)
			homeCount, pullCount = 0, 0
			if n.waitForBlocks(3, 5*time.Second); pullCount > 0 || (homeCount > 0) != (name == "nothing") {
				t.Errorf("after five blocks the first home sent %d messages, and hosts %d pulls", homeCount, pullCount)
			}
		})
	}
}
