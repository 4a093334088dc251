package mempool

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/sitarapay/bucketchain/protocol"
)

// feeLevelBits is the precision with which admission compares fees. Outbidding costs 6 to 12% more, so a flood cannot
// have itself verified again and again by raising its fee by 1.
const feeLevelBits = 4

// getFeeStep returns the distance from the level of fee to the next level.
func getFeeStep(fee uint64) uint64 { return 1 << max(0, bits.Len64(fee)-feeLevelBits) }

// getFeeLevel rounds fee down to one of 496 levels.
func getFeeLevel(fee uint64) uint64 { return fee &^ (getFeeStep(fee) - 1) }

// getBacklogFee returns the fee with which transfer counts in the backlog. One that only the blocks in flight can execute
// counts with 0, because it would otherwise displace paying transfers, raise the going fee, and expire for free.
func (p *Pool) getBacklogFee(transfer *protocol.Transfer) uint64 {
	if p.isExpiring(transfer.Expiry) {
		return 0
	}
	return transfer.Fee
}

func (p *Pool) isExpiring(expiry uint64) bool { return expiry <= p.head.Number+p.config.PipelineDepth }

// feeHistogram counts transfers by fee level, highest first. It has no empty bin.
type feeHistogram []feeBin

type feeBin struct {
	level uint64
	count int
}

func (h *feeHistogram) addCount(level uint64, count int) {
	bins := *h
	index := sort.Search(len(bins), func(i int) bool { return bins[i].level <= level })
	if index == len(bins) || bins[index].level != level {
		*h = slices.Insert(bins, index, feeBin{level, count})
	} else if bins[index].count += count; bins[index].count == 0 {
		*h = slices.Delete(bins, index, index+1)
	}
}

// countAhead returns the count of transfers whose level is at least that of fee.
func (h *feeHistogram) countAhead(fee uint64) (count int) {
	for i, level := 0, getFeeLevel(fee); i < len(*h) && (*h)[i].level >= level; i++ {
		count += (*h)[i].count
	}
	return count
}

// GetSuggestedFee returns the lowest fee that is ahead of the congestion, or 0 if there is none.
// It does not wait for the pool's lock.
func (p *Pool) GetSuggestedFee() uint64 { return p.suggestedFee.Load() }

// computeSuggestedFee returns the lowest fee that leaves a quarter of the backlog limit free. It takes the lowest recent
// limit, because a limit that alternates holds the pool near its low value.
func (p *Pool) computeSuggestedFee() uint64 { return p.findFee(int(p.lowestLimit.Load()) * 3 / 4) }

// findFee returns the lowest fee that has at most aheadCount executable transfers ahead of it.
func (p *Pool) findFee(aheadCount int) uint64 {
	for _, bin := range p.executableCounts {
		if aheadCount -= bin.count; aheadCount < 0 {
			return bin.level + min(getFeeStep(bin.level), math.MaxUint64-bin.level)
		}
	}
	return 0
}

// evictCheapest removes transfers of the lowest level from the end of one executable run. It takes up to a sixteenth
// of a long queue at once, which amortizes rebuildRun.
func (p *Pool) evictCheapest() {
	level := p.executableCounts[len(p.executableCounts)-1].level
	for p.evictionIndex %= len(p.summaries); p.summaries[p.evictionIndex].feeLevel != level; {
		p.evictionIndex = (p.evictionIndex + 1) % len(p.summaries)
	}
	queue := p.summaries[p.evictionIndex].queue
	start, end := queue.executable.length, queue.executable.length
	for ; start > 0 && end-start <= len(queue.entries)/16 && queue.entries[start-1].feeLevel == level; start-- {
		p.releaseEntry(&queue.entries[start-1])
		p.evictedCount++
	}
	queue.entries = slices.Delete(queue.entries, start, end)
	p.rebuildRun(queue)
}
