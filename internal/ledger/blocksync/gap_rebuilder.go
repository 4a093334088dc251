package blocksync

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// gapWindow is the count of old blocks that are collected at once.
	gapWindow = 32
	// gapTimeout is how long hosts may take for the next block at one end of a gap.
	gapTimeout = 3 * time.Second
	// The pause after a pass over every gap starts at minGapPause, and doubles up to maxGapPause while no block is found.
	minGapPause = 2 * time.Second
	maxGapPause = time.Minute
)

// The probes of one gap, in their order.
const (
	upperEndProbe = iota
	lowerEndProbe
	interiorProbe
	probesPerGap
)

// gapRebuilder collects the old blocks that no source stores from hosts. It works inward from each end of a gap, newest
// gap first, until a block is unavailable. Each pass then probes another window inside the gap. Only a block with transfers
// splits a gap: hosts keep certificates longer than buckets, and each empty block between two lost ones would need its own index file.
type gapRebuilder struct {
	Rebuilder
	// skippedProbeCount is the count of probes that have timed out in this pass.
	skippedProbeCount int
	passCount         uint64
	// deadline and pauseEnd are uptimes.
	deadline, pauseEnd, pause time.Duration
}

// collectGapBlocks sends the due requests. It returns consecutive complete blocks of the current probe, in ascending order.
func (g *gapRebuilder) collectGapBlocks(gaps []blockstore.Range, backlog *Backlog) (blocks []wire.FinalBlock) {
	if len(gaps) == 0 || g.Uptime < g.pauseEnd {
		g.finals, g.skippedProbeCount = nil, 0
		return nil
	}
	if g.skippedProbeCount >= probesPerGap*len(gaps) {
		g.pause = min(max(2*g.pause, minGapPause), maxGapPause)
		g.pauseEnd, g.passCount = g.Uptime+g.pause, g.passCount+1
		return nil
	}
	gap, probe := gaps[len(gaps)-1-g.skippedProbeCount/probesPerGap], g.skippedProbeCount%probesPerGap
	if probe == interiorProbe {
		gap.Last -= g.passCount % ((gap.Last-gap.First)/gapWindow + 1) * gapWindow
	}
	isDescending := probe != lowerEndProbe
	g.fillWindow(gap, isDescending)
	if probe == interiorProbe {
		if index := slices.IndexFunc(g.finals, func(r *rebuild) bool { return r.block != nil && len(r.block.Transfers) > 0 }); index >= 0 {
			r := g.finals[index]
			g.finals, g.skippedProbeCount, g.pause = nil, g.skippedProbeCount-interiorProbe, 0
			return []wire.FinalBlock{{Certificate: *r.certificate, Block: *r.block}}
		}
	}
	for ; probe != interiorProbe && len(g.finals) > 0 && g.finals[0].block != nil; g.finals = g.finals[1:] {
		blocks = append(blocks, wire.FinalBlock{Certificate: *g.finals[0].certificate, Block: *g.finals[0].block})
	}
	switch {
	case len(blocks) > 0:
		g.deadline, g.pause = g.Uptime+gapTimeout, 0
	case g.Uptime >= g.deadline:
		g.finals, g.skippedProbeCount = nil, g.skippedProbeCount+1
	default:
		g.collectBlocks(backlog.GetHighestNumber()+1, backlog) // From that number on, it adds no block to the window.
	}
	if isDescending {
		slices.Reverse(blocks)
	}
	return blocks
}

// fillWindow makes finals the numbers at one end of gap, from the outermost inward.
func (g *gapRebuilder) fillWindow(gap blockstore.Range, isDescending bool) {
	getNumber := func(offset int) uint64 {
		if isDescending {
			return gap.Last - uint64(offset)
		}
		return gap.First + uint64(offset)
	}
	if len(g.finals) == 0 || g.finals[0].number != getNumber(0) {
		g.finals, g.deadline = nil, g.Uptime+gapTimeout
	}
	count := int(min(gapWindow, gap.Last-gap.First+1))
	for g.finals = g.finals[:min(count, len(g.finals))]; len(g.finals) < count; {
		g.finals = append(g.finals, &rebuild{number: getNumber(len(g.finals))})
	}
}
