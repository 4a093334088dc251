package producer_test

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

var regionalDuration = flag.Duration("regional-duration", 0, "the simulated time for which TestMeasureRegionalLatency measures each fault")

// regionalRoundTripsMS holds the round trips between the four sites with producers of the `regional` profile.
var regionalRoundTripsMS = [4][4]time.Duration{{3, 24, 13, 23}, {24, 3, 25, 36}, {13, 25, 3, 12}, {23, 36, 12, 3}}

// newRegionalNetwork has 50 ms blocks, and two producers and one host at each site. Each sync or other job takes 1 to 3 ms.
func newRegionalNetwork(t *testing.T) *network {
	n := newNetwork(t, 8, func(options *testchain.Options) { options.BlockIntervalMS, options.PipelineDepth = 50, 2 })
	getSite := func(peer wire.Peer) wire.Peer {
		if peer < 8 {
			return peer / 2
		}
		return peer - 8
	}
	n.links.MinDelay, n.links.MaxDelay = 0, time.Millisecond/2
	n.links.ExtraDelay = func(sender, receiver wire.Peer, _ wire.Message) time.Duration {
		return regionalRoundTripsMS[getSite(sender)][getSite(receiver)] * time.Millisecond / 2
	}
	n.startAll()
	for _, machine := range n.nodes {
		machine.loop.MinWorkDelay, machine.loop.MaxWorkDelay = time.Millisecond, 3*time.Millisecond
	}
	return n
}

// stutter pauses a producer for 75 ms of every 250.
func (n *network) stutter(index int) {
	n.nodes[index].loop.Pause()
	n.scheduler.After(75*time.Millisecond, n.nodes[index].loop.Resume)
	n.scheduler.After(250*time.Millisecond, func() { n.stutter(index) })
}

// stealTime pauses a producer for exponentially distributed times with a mean of meanPause, which total percent of its time.
func (n *network) stealTime(index int, meanPause time.Duration, percent float64) {
	random := n.scheduler.Random()
	pause := time.Duration(random.ExpFloat64() * float64(meanPause))
	n.nodes[index].loop.Pause()
	n.scheduler.After(pause, n.nodes[index].loop.Resume)
	n.scheduler.After(pause+time.Duration(random.ExpFloat64()*float64(meanPause)*(100/percent-1)), func() { n.stealTime(index, meanPause, percent) })
}

// A seal takes about 125 ms here. The body is due after 40 ms, and arrives after 210.
func TestProposalWithinTwiceTheTimeToASealIsDecidedInItsRound(t *testing.T) {
	n := newNetwork(t, 4, func(options *testchain.Options) { options.BlockIntervalMS, options.PipelineDepth = 50, 2 })
	n.setRoundTrip(80 * time.Millisecond)
	const lateHeight = 45
	var first *wire.ProposalBody
	n.links.ExtraDelay = func(_, _ wire.Peer, message wire.Message) time.Duration {
		if body, isBody := message.(*wire.ProposalBody); isBody && body.Header.Height == lateHeight {
			if first = cmp.Or(first, body); body.Header == first.Header {
				return 170 * time.Millisecond
			}
		}
		return 0
	}
	n.startAll()
	n.waitForBlocks(lateHeight+1, 20*time.Second)
	if final, _ := n.nodes[0].records.GetCertificate(lateHeight); final.Header != first.Header {
		t.Errorf("the final block at height %d started %d ms after the first proposal, expected that proposal", lateHeight, final.Header.TimestampMS-first.Header.TimestampMS)
	}
}

// TestMeasureRegionalLatency prints the time from a transfer's arrival at the leader to the first commit of its block.
func TestMeasureRegionalLatency(t *testing.T) {
	if *regionalDuration == 0 {
		t.Skip("requires -regional-duration")
	}
	for name, injectFault := range map[string]func(*network){
		"none":             func(*network) {},
		"central stutters": func(n *network) { n.stutter(4) },
		"remote stutters":  func(n *network) { n.stutter(2) },
		"leader killed":    func(n *network) { n.crash(n.getLeader()) },
		"leader paused":    func(n *network) { n.nodes[n.getLeader()].loop.Pause() },
		"stolen time": func(n *network) {
			// These are the shares of a run at full size (journal/receipt-wait.md).
			for index, percent := range []float64{4, 43, 7, 3, 27, 51, 10, 36} {
				n.stealTime(index, time.Duration(percent*0.6*float64(time.Millisecond)), percent)
			}
		},
		"site paused": func(n *network) {
			leader := n.getLeader()
			n.nodes[leader].loop.Pause()
			n.nodes[leader^1].loop.Pause()
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newRegionalNetwork(t)
			n.runFor(5150 * time.Millisecond)
			firstNumber := n.getFinalNumber()
			injectFault(n)
			n.runFor(*regionalDuration)
			observer := slices.MaxFunc(n.getProducers(), func(a, b *node) int {
				return int(a.records.GetLatestCertificate().Header.Number) - int(b.records.GetLatestCertificate().Header.Number)
			})
			var waits, gaps, seals []time.Duration
			timings, startTime := observer.records.ListTimings(firstNumber), n.scheduler.Now().Add(-n.scheduler.Elapsed())
			for index, block := range timings[1:] {
				timestamp := time.UnixMilli(int64(block.TimestampMS)).Sub(startTime)
				gap := time.Duration(block.TimestampMS-timings[index].TimestampMS) * time.Millisecond
				gaps = append(gaps, gap)
				for age := time.Duration(0); age < gap; age += time.Millisecond {
					waits = append(waits, n.finalTimes[block.Number-1]-timestamp+age)
				}
			}
			for _, machine := range n.getProducers() {
				for _, block := range machine.records.ListTimings(firstNumber) {
					seals = append(seals, time.Duration(block.StagesMS[api.StageSeal]*float64(time.Millisecond)))
				}
			}
			t.Logf("%-16s p50/p99/max in ms: wait %s, gap %s, seal %s", name, formatQuantiles(waits), formatQuantiles(gaps), formatQuantiles(seals))
		})
	}
}

func formatQuantiles(durations []time.Duration) string {
	slices.Sort(durations)
	return fmt.Sprintf("%d/%d/%d", durations[len(durations)/2].Milliseconds(), durations[len(durations)*99/100].Milliseconds(), durations[len(durations)-1].Milliseconds())
}
