package blocksync

import (
	"cmp"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// blocksTimeout is the wait for an answer's next bytes. It doubles after each consecutive timeout, up to 2^maxTimeoutDoublings times.
	blocksTimeout       = time.Second
	maxTimeoutDoublings = 5
	// maxArrivalTimeouts bounds the time of an answer that keeps arriving, so that a source that trickles is replaced.
	maxArrivalTimeouts = 8
	// maxBlocksPerRequest and maxTransfersPerAnswer bound an answer, which always has room for one block.
	maxBlocksPerRequest   = 128
	maxTransfersPerAnswer = 16_000
	// firstRequestSize is the block count of the first request, and at most that of one after a timeout. The count grows by half after each
	// full answer within half of blocksTimeout, and shrinks after one whose bytes took longer than blocksTimeout, so that no answer occupies a slow link for long.
	firstRequestSize = 16
)

// blocksRequester has one request for blocks in flight. Its times are uptimes.
type blocksRequester struct {
	// request is outstanding at sources.current since sentUptime, or nil.
	request    *wire.BlocksRequest
	sentUptime time.Duration
	// arrivedSize is the last value of wire.GetArrivedSize, and arrivalUptime when a source last sent bytes of an answer.
	arrivedSize   uint64
	arrivalUptime time.Duration
	// firstArrivalUptime is when the first bytes of the outstanding answer were seen, or 0.
	firstArrivalUptime time.Duration
	timeoutCount       int
	requestSize        uint64
	// lateRequests holds each source's request that has timed out. Its answer is still used if the blocks are missing.
	lateRequests map[wire.Peer]*wire.BlocksRequest
}

func (s *Syncer) getTimeout() time.Duration { return blocksTimeout << s.timeoutCount }

func (s *Syncer) requestBlocks(first, count uint64) {
	s.request, s.sentUptime, s.arrivedSize, s.firstArrivalUptime = &wire.BlocksRequest{FirstNumber: first, Count: uint32(count)}, s.Uptime, 0, 0
	s.Network.Send(s.request, s.sources.current)
}

// expireRequest ends a request whose answer has stopped, or has taken maxArrivalTimeouts.
func (s *Syncer) expireRequest() {
	if s.request == nil {
		return
	}
	if size := wire.GetArrivedSize(s.Network, s.sources.current, (*wire.Blocks)(nil)); size != s.arrivedSize && size != 0 {
		s.arrivedSize, s.arrivalUptime, s.firstArrivalUptime = size, s.Uptime, cmp.Or(s.firstArrivalUptime, s.Uptime)
	}
	if s.Uptime < min(max(s.sentUptime, s.arrivalUptime)+s.getTimeout(), s.sentUptime+maxArrivalTimeouts*s.getTimeout()) {
		return
	}
	s.sources.reportTimeout(s.Uptime - s.sentUptime)
	if s.requestSize = min(s.requestSize, firstRequestSize); s.firstArrivalUptime > 0 {
		s.requestSize = 1
		s.sources.reportSlowAnswer(s.Uptime - s.sentUptime)
	}
	s.lateRequests[s.sources.current], s.request, s.timeoutCount = s.request, nil, min(s.timeoutCount+1, maxTimeoutDoublings)
}

func (s *Syncer) handleBlocks(sender wire.Peer, answer *wire.Blocks) {
	request := s.lateRequests[sender]
	delete(s.lateRequests, sender)
	switch {
	case s.request != nil && sender == s.sources.current && answer.FirstNumber == s.request.FirstNumber:
		request = s.request
		s.finishRequest(uint64(len(answer.Blocks)))
	case request == nil || answer.FirstNumber != request.FirstNumber || answer.FirstNumber != s.getMissingNumber() || s.isVerifying || s.isBackfilling:
		return
	}
	blocks := answer.Blocks[:min(len(answer.Blocks), int(request.Count))]
	for offset := range blocks {
		if blocks[offset].Certificate.Header.Number != answer.FirstNumber+uint64(offset) {
			s.sources.reportFailure(sender, invalidResponseBackoff, "blocks are not the requested ones")
			return
		}
	}
	switch {
	case len(blocks) == 0:
		s.sources.reportFailure(sender, timeoutBackoff, "no blocks in the answer")
	case s.isInGap(answer.FirstNumber):
		s.backfill(sender, blocks)
	default:
		s.verifyNextBlocks(sender, blocks)
	}
	s.Advance()
}

// finishRequest adapts the timeout and the next request to an answer with blockCount blocks.
func (s *Syncer) finishRequest(blockCount uint64) {
	duration, transferTime := s.Uptime-s.sentUptime, s.Uptime-cmp.Or(s.firstArrivalUptime, s.Uptime)
	if s.request = nil; s.timeoutCount > 0 && duration < s.getTimeout()/4 {
		s.timeoutCount--
	}
	if blockCount > 0 {
		s.arrivalUptime = s.Uptime
	}
	switch {
	case blockCount >= s.requestSize && (duration < blocksTimeout/2 || transferTime < blocksTimeout/2 && s.requestSize < firstRequestSize):
		s.requestSize = min(s.requestSize+max(s.requestSize/2, 1), maxBlocksPerRequest)
	case transferTime > blocksTimeout:
		s.sources.reportSlowAnswer(transferTime)
		s.requestSize = max(min(blockCount, s.requestSize)*uint64(blocksTimeout)/uint64(transferTime), 1)
	}
}
