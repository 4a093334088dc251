package checker_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// Ordering takes 100 to 190 ms of simulated time here, so blocks follow each other without a pause.
func TestNoRoundFailsOnGlobalLinks(t *testing.T) {
	t.Parallel()
	const maxGapMS = 200
	roundTripsMS := [][]int{{3, 30, 64, 129, 192}, {30, 3, 90, 116, 194}, {64, 90, 3, 160, 220}, {129, 116, 160, 3, 93}, {192, 194, 220, 93, 3}}
	// sites is indexed by peer: 8 producers, and then 10 hosts.
	sites := []int{0, 0, 1, 1, 2, 2, 3, 3, 0, 0, 0, 1, 1, 2, 2, 3, 3, 4}
	hosts := newNetwork(t, func(options *testchain.Options) {
		options.ProducerCount, options.PipelineDepth, options.BlockIntervalMS = 8, 2, 100
	})
	hosts.links.ExtraDelay = func(sender, receiver wire.Peer, _ wire.Message) time.Duration {
		return time.Duration(roundTripsMS[sites[sender]][sites[receiver]]) * time.Millisecond / 2
	}
	n := startNodes(hosts, nil)
	n.waitForBlocks(42, 20*time.Second)
	var parentTimestampMS uint64
	for number := uint64(1); number <= 40; number++ {
		certificate, err := n.producers[0].records.GetCertificate(number)
		n.check(err)
		if gapMS := certificate.Header.TimestampMS - parentTimestampMS; number > 1 && gapMS > maxGapMS {
			t.Errorf("number %d is %d ms after its parent, expected at most %d", number, gapMS, maxGapMS)
		}
		parentTimestampMS = certificate.Header.TimestampMS
	}
}
