package relay

import (
	"math"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// journal/relay.md has the measurements behind these constants.
const (
	// A block's budget is Settings.UploadMbit for the time since its parent, within these bounds. The upper one
	// limits the time that a block spends in the producers' send queues.
	minBudgetTime = 100 * time.Millisecond
	maxBudgetTime = 300 * time.Millisecond
	// targetShardSize bounds a shard, as far as the committee has relays. A relay forwards only complete shards.
	// With its headers, a shard is one write, and one packet before the kernel's segmentation at 64 KB.
	targetShardSize = 56 << 10
	// A bucket up to maxWholeSize never gives up copies to have a relay for each shard, which would add a hop.
	maxWholeSize = 4 * targetShardSize
	// If all relays of a group fail, every host pulls the bucket from a producer. So a group above maxWholeGroupSize
	// has a relay for each hostsPerRelay hosts, from two up to sufficientRelayCount.
	maxWholeGroupSize, hostsPerRelay, sufficientRelayCount = 8, 12, 6
	// minShareSize is the upload below which spreading it over more relays costs more in messages than it saves.
	minShareSize = 256 << 10
	// A relay's share is smallShareFactor times a host's mean download, up to maxSmallShareSize, because packets cost more
	// than bytes in a small block. It is at least largeShareFactor times, so that hardly any relay needs two shares.
	smallShareFactor, maxSmallShareSize = 3, 1280 << 10
	largeShareFactor                    = 1.3
	// maxBudgetFactor bounds the multiple of its budget that a producer sends if it is the home of many hosts.
	maxBudgetFactor = 3
)

// topology holds the means that follow from an epoch's hosts.
type topology struct {
	hostCount int
	// receiverCount is the count of hosts that get buckets from the relay, and committeeSize their mean count in a committee.
	receiverCount, committeeSize int
}

func newTopology(epoch *protocol.Epoch) topology {
	size := 0.0
	for _, host := range epoch.Hosts {
		size += 1 - math.Pow(1-1/float64(epoch.BucketCount), float64(host.CheckerCount))
	}
	return topology{hostCount: len(epoch.Hosts), receiverCount: len(epoch.Hosts), committeeSize: max(1, int(math.Round(size)))}
}

// getMeanSize returns the bytes that a host receives, on average, of payloads with blockSize bytes in total.
func (t topology) getMeanSize(blockSize int) int {
	return blockSize * t.committeeSize / t.receiverCount
}

// getShareSize returns the bytes that one relay of one shard should upload at most.
func (t topology) getShareSize(blockSize int) int {
	meanSize := t.getMeanSize(blockSize)
	return max(minShareSize, min(smallShareFactor*meanSize, maxSmallShareSize), int(largeShareFactor*float64(meanSize)))
}

// layout is how one bucket travels. Producers send copyCount copies of each of its shardCount shards.
type layout struct{ copyCount, shardCount int }

// countCopies returns the count of copies of a block that comes closest to budget, the bytes that all producers should send.
func countCopies(blockSize, budget int) int { return max((budget+blockSize/2)/max(blockSize, 1), 1) }

// chooseLayout returns the count of copies that budget allows,
// and then the fewest shards with which no relay exceeds its share. A group has a relay for each shard.
func (t topology) chooseLayout(size, blockSize, budget int) layout {
	shardCount := max(divideRoundingUp(size, targetShardSize), 1)
	copyCount := min(countCopies(blockSize, budget), t.committeeSize)
	if size > maxWholeSize {
		copyCount = max(min(copyCount, t.committeeSize/shardCount), 1)
	}
	uploadSize := size * (t.committeeSize - copyCount) / copyCount
	shardCount = max(shardCount, divideRoundingUp(uploadSize, t.getShareSize(blockSize)))
	if groupSize := t.committeeSize / copyCount; groupSize > maxWholeGroupSize {
		shardCount = max(shardCount, 2, min(divideRoundingUp(groupSize, hostsPerRelay), sufficientRelayCount))
	}
	return layout{copyCount, min(shardCount, t.committeeSize/copyCount, math.MaxUint8)}
}

// splitGroups cuts hosts into at most maxCount consecutive groups, of which meanSize hosts would have copyCount.
func splitGroups(hosts []int, meanSize, copyCount, maxCount int) [][]int {
	groups := make([][]int, min(max((len(hosts)*copyCount+meanSize/2)/meanSize, 1), len(hosts), maxCount))
	for index := range groups {
		groups[index] = hosts[len(hosts)*index/len(groups) : len(hosts)*(index+1)/len(groups)]
	}
	return groups
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
