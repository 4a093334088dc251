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
	targetShardSize = 64 << 10
	// maxWholeGroupSize bounds a group with one relay. If that fails, every host pulls the bucket from a producer.
	maxWholeGroupSize = 8
	// minShareSize is the upload below which spreading it over more relays costs more in messages than it saves.
	minShareSize = 256 << 10
	// maxBudgetFactor bounds the multiple of its budget that a producer sends if it is the home of many hosts.
	maxBudgetFactor = 3
)

// topology holds the means that follow from an epoch's hosts.
type topology struct {
	hostCount int
	// committeeSize is the mean count of distinct hosts in a committee.
	committeeSize int
}

func newTopology(epoch *protocol.Epoch) topology {
	size := 0.0
	for _, host := range epoch.Hosts {
		size += 1 - math.Pow(1-1/float64(epoch.BucketCount), float64(host.CheckerCount))
	}
	return topology{hostCount: len(epoch.Hosts), committeeSize: max(1, int(math.Round(size)))}
}

// getMeanSize returns the bytes that a host receives, on average, of payloads with blockSize bytes in total.
func (t topology) getMeanSize(blockSize int) int { return blockSize * t.committeeSize / t.hostCount }

// getShareSize returns the bytes that one relay of one shard should upload at most.
func (t topology) getShareSize(blockSize int) int {
	return max(t.getMeanSize(blockSize), minShareSize)
}

// layout is how one bucket travels. Producers send copyCount copies of each of its shardCount shards.
type layout struct{ copyCount, shardCount int }

// countCopies returns the count of copies of a block that comes closest to budget, the bytes that all producers should send.
func countCopies(blockSize, budget int) int { return max((budget+blockSize/2)/max(blockSize, 1), 1) }

// chooseLayout returns the count of copies that budget allows,
// and then the fewest shards with which no relay exceeds its share. A group has a relay for each shard.
func (t topology) chooseLayout(size, blockSize, budget int) layout {
	shardCount := max(divideRoundingUp(size, targetShardSize), 1)
	copyCount := max(min(countCopies(blockSize, budget), t.committeeSize/shardCount), 1)
	uploadSize := size * (t.committeeSize - copyCount) / copyCount
	shardCount = max(shardCount, divideRoundingUp(uploadSize, t.getShareSize(blockSize)))
	if t.committeeSize/copyCount > maxWholeGroupSize {
		shardCount = max(shardCount, 2)
	}
	return layout{copyCount, min(shardCount, t.committeeSize/copyCount, math.MaxUint8)}
}

// splitGroups cuts hosts into at most maxCount consecutive groups, of which a committee of the mean size has copyCount.
func (t topology) splitGroups(hosts []int, copyCount, maxCount int) [][]int {
	groups := make([][]int, min(max((len(hosts)*copyCount+t.committeeSize/2)/t.committeeSize, 1), len(hosts), maxCount))
	for index := range groups {
		groups[index] = hosts[len(hosts)*index/len(groups) : len(hosts)*(index+1)/len(groups)]
	}
	return groups
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
