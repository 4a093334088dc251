package simulation

import (
	"flag"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

var (
	scaleHostsFlag  = flag.Int("scale-hosts", 200, "hosts of TestWholeHostsSurviveFaults; 20000 is the full size")
	scaleListsFlag  = flag.Int("scale-lists", 1, "lists in each phase of TestWholeHostsSurviveFaults that has any")
	scalePhasesFlag = flag.String("scale-phases", "", "a regular expression that selects phases of TestWholeHostsSurviveFaults")
)

// scaleRun is a network of whole hosts with one checker each.
type scaleRun struct {
	*scaleNetwork
	*testing.T
	listCount uint64
}

// waitUntil returns the time until condition holds.
func (r *scaleRun) waitUntil(timeout time.Duration, description string, condition func() bool) time.Duration {
	r.Helper()
	start := r.scheduler.Elapsed()
	for !condition() {
		if r.scheduler.RunFor(10 * time.Millisecond); r.scheduler.Elapsed()-start > timeout {
			r.Fatalf("%s took over %s", description, timeout)
		}
	}
	duration := r.scheduler.Elapsed() - start
	r.Logf("%s: %s", description, duration)
	return duration
}

func (r *scaleRun) waitForBlock(timeout time.Duration, description string) {
	r.Helper()
	count := len(r.finalityTimes)
	r.waitUntil(timeout, description, func() bool { return len(r.finalityTimes) > count })
}

// waitUntilVoting needs one pass, because each host is checked until it has been ready.
func (r *scaleRun) waitUntilVoting(timeout time.Duration, description string, processes []*scaleProcess) {
	r.Helper()
	r.waitUntil(timeout, description, func() bool {
		for len(processes) > 0 && processes[0].host.GetStatus().Ready {
			processes = processes[1:]
		}
		return len(processes) == 0
	})
}

func (r *scaleRun) newTransfer(sender uint64) *protocol.Transfer {
	transfer := &protocol.Transfer{Recipient: testchain.GetAddress(0), Amount: 1, Expiry: 1 << 20}
	transfer.Sign(r.chain.ID, protocol.DeriveTestAccountKey(sender))
	return transfer
}

// requestLists submits transfers to random leaves, one after the other, while producers forward and announce nothing about lists.
func (r *scaleRun) requestLists() {
	r.areProducersCensoring = true
	for range *scaleListsFlag {
		r.listCount++
		host := r.processes[int(r.meshSize)+r.scheduler.Random().IntN(len(r.processes)-int(r.meshSize))].host
		id, err := host.SubmitForInclusion(r.newTransfer(r.listCount), nil, "wallet")
		assertSuccess(err)
		r.waitUntil(3*time.Second, "a list without producers", func() bool { return host.GetInclusionList(id) != nil })
		r.scheduler.RunFor(r.scheduler.DrawDuration(0, time.Second))
	}
	r.areProducersCensoring = false
}

func (r *scaleRun) voidInvalidBucket() {
	r.forgery = &byzantine.Forgeries[slices.IndexFunc(byzantine.Forgeries, func(forgery byzantine.Forgery) bool { return forgery.Name == "minted-money" })]
	_, errs := r.producers[0].SubmitTransfers([]protocol.Transfer{*r.newTransfer(scaleAccountCount - 1)})
	assertSuccess(errs[0])
	r.waitUntil(5*time.Second, "the invalid block's proposal", func() bool { return r.forgedHeight > 0 })
	r.waitUntil(3*time.Second, "from that proposal to the next final block", func() bool { return r.finalHeight > r.forgedHeight })
	for _, kind := range []string{"*wire.SealedBlockRequest", "*wire.GossipRecord"} {
		if count := r.producerMessageCounts[kind]; count > *scaleHostsFlag/2 {
			r.Errorf("the producers got %d messages of type %s from %d hosts", count, kind, *scaleHostsFlag)
		}
	}
	if r.voidHeight != r.forgedHeight {
		r.Fatalf("height %d is void, expected %d", r.voidHeight, r.forgedHeight)
	}
}

func (r *scaleRun) checkFinality(firstIndex int, limit time.Duration) {
	r.Helper()
	times := r.finalityTimes[firstIndex:]
	if r.Logf("finality: %v", times); len(times) == 0 || slices.Max(times) > limit {
		r.Fatalf("finality took %v, expected at most %s", times, limit)
	}
}

func (r *scaleRun) corruptMeshHosts() {
	firstIndex := len(r.finalityTimes)
	for peer := wire.Peer(scaleProducerCount); peer < r.meshSize; peer++ {
		r.isFaulty[peer] = peer%10 < 3
	}
	r.requestLists()
	r.scheduler.RunFor(2 * time.Second)
	r.checkFinality(firstIndex, 1500*time.Millisecond)
	clear(r.isFaulty)
}

// isolatePinnedHosts makes the other mesh hosts forward no host's envelope, and corrupt their sums. They still serve blocks.
func (r *scaleRun) isolatePinnedHosts() {
	r.areUnpinnedHostsCensoring = true
	r.requestLists()
	r.areUnpinnedHostsCensoring = false
}

// restartSomeHosts restarts 1% of the hosts a minute for 6 s, and at least 10. A tenth of them lose their disk, and one is a mesh host.
func (r *scaleRun) restartSomeHosts() {
	const duration = 6 * time.Second
	firstIndex, count := len(r.finalityTimes), max(*scaleHostsFlag/1000, 10)
	var restarted []*scaleProcess
	for index, leaf := range r.scheduler.Random().Perm(len(r.processes) - int(r.meshSize))[:count] {
		peer := r.meshSize + wire.Peer(leaf)
		if index == 1 {
			peer = r.meshSize - 1
		}
		if r.killNode(peer); index%10 == 0 {
			r.processes[peer].disk = newEmptyDisk()
		}
		r.scheduler.RunFor(duration / time.Duration(count))
		r.startNode(peer)
		r.connectNode(peer)
		restarted = append(restarted, r.processes[peer])
	}
	r.waitUntilVoting(30*time.Second-duration, "from the last restart until each of those hosts votes", restarted)
	r.checkFinality(firstIndex, 600*time.Millisecond)
}

func (r *scaleRun) restartAllNodes() {
	for _, p := range r.processes {
		p.loop.Stop()
		p.loop, p.handler, p.host = nil, nil, nil
	}
	r.producers = nil
	r.startAllNodes(time.Second)
	r.waitForBlock(30*time.Second, "from the last start to a final block")
}

// The hosts are production code, each on one modelled core. Only simulated times are checked.
func TestWholeHostsSurviveFaults(t *testing.T) {
	t.Parallel()
	r := &scaleRun{scaleNetwork: newScaleNetwork(*scaleHostsFlag, hostsWhole), T: t}
	r.waitForBlock(30*time.Second, "from the last first start to a final block")
	r.waitForBlock(3*time.Second, "the next block")
	for _, phase := range []struct {
		name string
		run  func()
	}{
		{"lists", r.requestLists}, {"void", r.voidInvalidBucket}, {"restart-some", r.restartSomeHosts}, {"faulty-mesh", r.corruptMeshHosts},
		{"only-pinned", r.isolatePinnedHosts}, {"restart-all", r.restartAllNodes},
	} {
		if regexp.MustCompile(*scalePhasesFlag).MatchString(phase.name) {
			t.Log("phase", phase.name)
			start := r.scheduler.Elapsed()
			for _, p := range r.processes {
				p.receivedCount = 0
			}
			r.producerMessageCounts = map[string]int{}
			phase.run()
			t.Log("messages to all producers:", r.producerMessageCounts)
			getPeakRate := func(processes []*scaleProcess) float64 {
				return float64(slices.MaxFunc(processes, func(a, b *scaleProcess) int { return a.receivedCount - b.receivedCount }).receivedCount) / (r.scheduler.Elapsed() - start).Seconds()
			}
			t.Logf("messages a second to the busiest producer %.0f, mesh host %.0f, leaf %.0f",
				getPeakRate(r.processes[:scaleProducerCount]), getPeakRate(r.processes[scaleProducerCount:r.meshSize]), getPeakRate(r.processes[r.meshSize:]))
		}
	}
}
