package chaos

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

const (
	// siteWindowDuration is the length of each of the windowCount windows of a figure. They start after siteSettlingTime,
	// in which hosts measure the new delays, and gateways replace their feeds.
	siteWindowDuration = 2 * time.Second
	siteSettlingTime   = 3 * time.Second
	// Without the site, every other producer and host is needed, and half of the phones first try its gateway. The
	// receipt p99 may then be maxOutageSlowdown times the healthy one, plus outageMarginMS.
	maxOutageSlowdown, outageMarginMS = 3, 500
)

// siteRoundTripsMS holds the round trips between the sites of the `regional` profile of experiments/full-size.
var siteRoundTripsMS = [][]int{{3, 24, 13, 23, 43}, {24, 3, 25, 36, 63}, {13, 25, 3, 12, 72}, {23, 36, 12, 3, 67}, {43, 63, 72, 67, 3}}

// The last site has no producer. hostSites repeats over the hosts, and gives the first site 30% of them.
var (
	producerSites = []int{0, 0, 1, 1, 2, 2, 3, 3}
	hostSites     = []int{0, 1, 2, 3, 4, 0, 1, 2, 3, 0}
)

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "site-outage", Summary: "of five sites with regional delays, one with 2 of 8 producers, 30% of the stake and a gateway is paused",
		EditDefaults: func(settings *Settings) {
			settings.Size.BlockIntervalMS, settings.GatewayCount, settings.Load.Rate, settings.Load.UsesPhones = 200, 2, 200, true
		},
		KeepsLoadOutcomes: true, Prepare: delaySiteLinks, Execute: executeSiteOutage,
	})
}

func (r *Run) getSite(peer wire.Peer) int {
	if positions.IsProducer(r.Chain, peer) {
		return producerSites[int(peer)%len(producerSites)]
	}
	return hostSites[positions.GetHostIndex(r.Chain, peer)%len(hostSites)]
}

func (r *Run) listSiteNodes(site int) []wire.Peer {
	return r.ListNodes(func(peer wire.Peer) bool { return r.getSite(peer) == site })
}

// delaySiteLinks delays the messages between producers and hosts. HTTP requests have no delay.
func delaySiteLinks(ctx context.Context, r *Run) error {
	if len(r.gatewayURLs) < 2 {
		return fmt.Errorf("the gateway count is %d, expected at least 2", len(r.gatewayURLs))
	}
	for site, roundTripsMS := range siteRoundTripsMS {
		var faults byzantine.Faults
		for other, roundTripMS := range roundTripsMS {
			faults.Links = append(faults.Links, byzantine.LinkFault{
				Peers: r.listSiteNodes(other), Direction: byzantine.Outbound, Delay: time.Duration(roundTripMS) * time.Millisecond / 2,
			})
		}
		if err := r.SetFaults(ctx, faults, r.listSiteNodes(site)...); err != nil {
			return err
		}
	}
	return nil
}

func executeSiteOutage(ctx context.Context, r *Run) error {
	const phaseDuration = siteSettlingTime + windowCount*siteWindowDuration
	healthyTime, gateway := time.Now(), []wire.Peer{r.getGateway(0)}
	if err := Sleep(ctx, phaseDuration); err != nil {
		return err
	}
	faults := []fault{
		r.newPauseFault(r.listSiteNodes(0)...),
		{inject: applyToNodes(r.Network.PauseNode, gateway), heal: applyToNodes(r.Network.ResumeNode, gateway)},
	}
	err := r.runEpisodes(ctx, episode{name: "outage", faults: faults, whileFaulty: func(ctx context.Context, start checkpoint) error {
		r.load.deferCheck(func() {
			healthyMS := r.load.computeMedianQuantileMS(healthyTime.Add(siteSettlingTime), siteWindowDuration, 0.99)
			r.Measure("healthy.receipt_p99_ms", healthyMS)
			r.Measure("outage.first_3_s.receipt_p99_ms", r.load.computeP99MS(r.load.listOutcomes(start.time, start.time.Add(siteSettlingTime))))
			r.ExpectAtMost("outage.receipt_p99_ms", r.load.computeMedianQuantileMS(start.time.Add(siteSettlingTime), siteWindowDuration, 0.99), math.Round(maxOutageSlowdown*healthyMS+outageMarginMS))
		})
		return Sleep(ctx, phaseDuration)
	}})
	if err != nil {
		return err
	}
	return r.waitForGateway(ctx, 0)
}
