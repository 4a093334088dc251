package simulation

import (
	"errors"
	"flag"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

var (
	scaleCheckersFlag = flag.Int("scale-checkers", 400, "checkers of TestLeavesCostProducersLittle; 20000 is the full size")
	scaleRateFlag     = flag.Int("scale-rate", 20, "transfers per second of TestLeavesCostProducersLittle")
	scaleCPUFlag      = flag.Bool("scale-cpu", false, "keep the garbage collector out of the CPU times of TestLeavesCostProducersLittle, which must then run alone, and extend its faults")
)

// runBlocks returns the mean cost of a block to one producer, and the longest time to finality.
func (n *scaleNetwork) runBlocks(t *testing.T, name string, count int, nonce *uint64) (producerCost, time.Duration) {
	const stepCount = 4
	firstIndex := len(n.finalityTimes)
	n.cost = producerCost{}
	for range count {
		transfers := make([]protocol.Transfer, *scaleRateFlag)
		for index := range transfers {
			sender := *nonce % scaleAccountCount
			transfers[index] = protocol.Transfer{Recipient: testchain.GetAddress((sender + 1) % scaleAccountCount), Amount: 1, Nonce: *nonce / scaleAccountCount, Expiry: 1 << 20}
			transfers[index].Sign(n.chain.ID, protocol.DeriveTestAccountKey(sender))
			*nonce++
		}
		if _, errs := n.producers[0].SubmitTransfers(transfers); errors.Join(errs...) != nil {
			t.Fatal(errors.Join(errs...))
		}
		for range stepCount {
			if n.scheduler.RunFor(time.Second / stepCount); *scaleCPUFlag {
				runtime.GC()
			}
		}
	}
	times := n.finalityTimes[firstIndex:]
	if len(times) < count-1 {
		t.Fatalf("%s: %d blocks became final in %d s", name, len(times), count)
	}
	divisor := count * scaleProducerCount
	mean := producerCost{n.cost.messageCount / divisor, n.cost.byteCount / divisor, n.cost.decodingCount / divisor, n.cost.pairingCount / divisor, n.cost.extraGroupCount / divisor, n.cost.cpuTime / time.Duration(divisor)}
	t.Logf("%-28s %6d messages %9d bytes %5d decodings %4d pairings %4d ms of CPU; finality %v",
		name, mean.messageCount, mean.byteCount, mean.decodingCount, mean.pairingCount, mean.cpuTime.Milliseconds(), times)
	return mean, slices.Max(append(slices.Clone(times), 0))
}

// Only counts and simulated times are checked. The CPU time is logged.
func TestLeavesCostProducersLittle(t *testing.T) {
	if *scaleCPUFlag {
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
	} else {
		t.Parallel()
	}
	var nonce uint64
	n := newScaleNetwork(*scaleCheckersFlag, hostsWithTwentyCheckers)
	n.scheduler.RunFor(2500 * time.Millisecond)
	baseline, _ := n.runBlocks(t, "20 checkers on each host", 4, &nonce)

	n, nonce = newScaleNetwork(*scaleCheckersFlag, hostsWithOneChecker), 0
	n.scheduler.RunFor(2500 * time.Millisecond)
	healthy, _ := n.runBlocks(t, "1 checker on each host", 4, &nonce)
	// Each leaf's own vote alone would be 20 times the baseline's.
	if healthy.messageCount > 2*baseline.messageCount || healthy.decodingCount > 2*baseline.decodingCount {
		t.Errorf("the cost with leaves is %+v, expected at most twice %+v", healthy, baseline)
	}

	for host := range *scaleCheckersFlag / checkersPerMeshHost {
		n.isFaulty[scaleProducerCount+host] = host%10 < 3
	}
	phases := []string{"30% of mesh hosts faulty"}
	if *scaleCPUFlag {
		phases = append(phases, "the same, from 4 s on", "the same, from 8 s on", "the same, from 12 s on")
	}
	for _, name := range phases {
		if _, finalityTime := n.runBlocks(t, name, 4, &nonce); finalityTime > 1500*time.Millisecond {
			t.Errorf("%s: finality took %s", name, finalityTime)
		}
	}
}
