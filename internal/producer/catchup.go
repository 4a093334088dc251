package producer

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// catchUpDelay is how long a certified block may take to arrive as a proposal before it is fetched.
	catchUpDelay = 100 * time.Millisecond
	// blocksTimeout is the wait for an answer. It doubles after each consecutive timeout, up to 8 times.
	blocksTimeout = time.Second
	// A peer is not asked for blocks or snapshots for these durations after a timeout, and after invalid data.
	silentSourceDelay = 3 * time.Second
	lyingSourceDelay  = 30 * time.Second
	// maxBlocksPerRequest and maxTransfersPerAnswer bound an answer, which always has room for one block.
	maxBlocksPerRequest   = 32
	maxTransfersPerAnswer = 16_000
	// backfillInterval limits the load of fetching old blocks.
	backfillInterval = 100 * time.Millisecond
)

// catchUp fetches final blocks: those after the head first, and then those that a snapshot skipped.
type catchUp struct {
	// request is outstanding at source until deadline, or nil.
	request      *wire.BlocksRequest
	source       wire.Peer
	deadline     time.Duration
	timeoutCount int
	// fetched holds unverified blocks from source.
	fetched                    []wire.FinalBlock
	isExecuting, isBackfilling bool
	download                   *snapshotDownload
	nextQuery, nextBackfill    time.Duration
	// queriedNumber is the last number whose certificate was requested from hosts.
	queriedNumber uint64
}

func (p *Producer) advanceCatchUp() {
	u, h := &p.catchUp, p.height
	if u.request != nil && p.uptime >= u.deadline {
		u.request, u.timeoutCount = nil, u.timeoutCount+1
		p.avoidSource(u.source, silentSourceDelay, "no answer")
	}
	u.fetched = slices.DeleteFunc(u.fetched, func(final wire.FinalBlock) bool { return final.Certificate.Header.Number < h.getNumber() })
	switch {
	case u.download != nil:
		p.advanceDownload()
	case !h.isOpen() || u.isExecuting || u.request != nil:
	case len(u.fetched) > 0:
		final := u.fetched[0]
		u.fetched = u.fetched[1:]
		p.executeFinalBlock(u.source, &final.Certificate, &final.Block)
	case !p.isFinalAhead():
		p.requestBackfill()
	case p.finality.highest.Header.Number > h.getNumber() || p.uptime >= p.finality.behindSince+catchUpDelay:
		p.requestNextBlocks()
	}
}

func (p *Producer) avoidSource(source wire.Peer, delay time.Duration, reason any) {
	p.logger.Warn("catching up from a peer failed", "peer", source, "reason", reason)
	if source != localSource {
		p.peers[source].avoidAsSourceUntil = p.uptime + delay
	}
}

// chooseSource returns the next producer that claims to have number, so that a slow one gets few requests.
// With mustStore it passes over those that have pruned number.
func (p *Producer) chooseSource(number uint64, mustStore bool) (wire.Peer, bool) {
	for offset := range p.peers {
		source := (p.catchUp.source + 1 + wire.Peer(offset)) % wire.Peer(len(p.peers))
		peer, heartbeat := &p.peers[source], p.getLiveHeartbeat(source)
		if heartbeat != nil && heartbeat.FinalNumber >= number && p.uptime >= peer.avoidAsSourceUntil && (!mustStore || peer.prunedNumber != number) {
			return source, true
		}
	}
	return 0, false
}

// requestNextBlocks prefers blocks from producers, then a snapshot, then buckets from hosts. Only verified
// certificates decide how far behind this producer is; a heartbeat only suggests whom to ask.
func (p *Producer) requestNextBlocks() {
	number, next := p.height.getNumber(), p.finality.next
	if next != nil {
		if c := p.findCandidate(next.Header.Hash()); c != nil && (c.phase == phaseExecuting || c.phase == phaseValid) {
			p.commitIfReady()
			return
		}
	}
	isFar := p.finality.highest.Header.Number-number >= p.settings.SnapshotSyncDistance
	if source, exists := p.chooseSource(number, true); exists && !isFar {
		p.requestBlocks(source, number, maxBlocksPerRequest)
	} else if source, exists := p.chooseSource(number, false); exists {
		p.startDownload(source)
	} else if p.uptime >= p.finality.behindSince+suspicionTimeout || !p.recovery.isFinished && p.uptime >= suspicionTimeout {
		p.rebuildFinalBlock()
	}
}

func (p *Producer) requestBlocks(source wire.Peer, first, count uint64) {
	u := &p.catchUp
	u.request, u.source = &wire.BlocksRequest{FirstNumber: first, Count: uint32(count)}, source
	u.deadline = p.uptime + blocksTimeout<<min(u.timeoutCount, 3)
	p.network.Send(u.request, source)
}

func (p *Producer) handleBlocks(sender wire.Peer, answer *wire.Blocks) {
	u := &p.catchUp
	if u.request == nil || sender != u.source || answer.FirstNumber != u.request.FirstNumber {
		return
	}
	blocks := slices.Clone(answer.Blocks[:min(len(answer.Blocks), int(u.request.Count))])
	u.request, u.timeoutCount = nil, 0
	for offset := range blocks {
		if blocks[offset].Certificate.Header.Number != answer.FirstNumber+uint64(offset) {
			p.avoidSource(sender, lyingSourceDelay, "blocks are not the requested ones")
			return
		}
	}
	switch {
	case len(blocks) == 0 && answer.IsPruned:
		p.peers[sender].prunedNumber = answer.FirstNumber
	case len(blocks) == 0:
		p.avoidSource(sender, silentSourceDelay, "no blocks in the answer")
	case slices.ContainsFunc(p.store.GetGaps(), func(gap blockstore.Range) bool {
		return gap.First <= answer.FirstNumber && answer.FirstNumber <= gap.Last
	}):
		p.backfill(sender, blocks)
	default:
		u.fetched = blocks
	}
	p.advanceCatchUp()
}

// verifyFinalBlock checks that certificate is valid and commits to block, and returns the transfers' IDs.
func (p *Producer) verifyFinalBlock(certificate *protocol.Certificate, block *protocol.Block) ([]protocol.Hash, error) {
	if block.Header != certificate.Header {
		return nil, fmt.Errorf("%w: block and certificate of number %d have different headers", protocol.ErrInvalid, block.Header.Number)
	}
	if err := p.chain.VerifyCertificate(certificate); err != nil {
		return nil, err
	}
	return p.chain.CheckBlockCommitment(block)
}

// executeFinalBlock verifies, executes and commits the block after the head.
func (p *Producer) executeFinalBlock(source wire.Peer, certificate *protocol.Certificate, block *protocol.Block) {
	u, h := &p.catchUp, p.height
	u.isExecuting = true
	p.loop.Go(func() func() {
		var executed *executedBlock
		ids, err := p.verifyFinalBlock(certificate, block)
		isVerified := err == nil
		if isVerified {
			executed, err = p.executeCommitted(&blockstore.Body{Header: block.Header, Descriptors: block.Descriptors, Transfers: block.Transfers}, ids)
		}
		return func() {
			u.isExecuting = false
			switch {
			case !h.isOpen():
			case isVerified && block.Header.Number == h.getNumber() && block.Header.ParentHash != h.parentHash:
				p.acceptCertificate(certificate, false) // It raises the alarm.
			case err != nil:
				u.fetched = nil
				p.avoidSource(source, lyingSourceDelay, err)
			default:
				p.metrics.fetchedBlocks.Inc()
				p.commit(certificate, executed, nil)
			}
		}
	})
}

// requestBackfill asks for the newest blocks that a snapshot skipped.
func (p *Producer) requestBackfill() {
	u, gaps := &p.catchUp, p.store.GetGaps()
	if len(gaps) == 0 || u.isBackfilling || !p.recovery.isFinished || !p.isTimerDue(&u.nextBackfill, backfillInterval) {
		return
	}
	gap := gaps[len(gaps)-1]
	// A peer that has pruned the start of a batch may still store its end, so smaller batches follow.
	for count := min(gap.Last-gap.First+1, maxBlocksPerRequest); count > 0; count /= 2 {
		first := gap.Last + 1 - count
		isStored := func(source wire.Peer) bool { return p.peers[source].prunedNumber < first }
		if source, exists := p.chooseSource(gap.Last, false); exists {
			if u.source = source; isStored(source) {
				p.requestBlocks(source, first, count)
				return
			}
		}
	}
}

// backfill stores old blocks. They cannot be executed, so their signatures are verified instead.
func (p *Producer) backfill(source wire.Peer, blocks []wire.FinalBlock) {
	p.catchUp.isBackfilling = true
	var invalid error
	p.write(func() error {
		finals := make([]blockstore.Final, len(blocks))
		for index := range blocks {
			certificate, block := &blocks[index].Certificate, &blocks[index].Block
			ids, err := p.verifyFinalBlock(certificate, block)
			if err == nil {
				err = verifyAllTransfers(p.chain, block.Transfers)
			}
			if invalid = err; invalid != nil {
				return nil
			}
			if err := p.records.PutCertificate(certificate); err != nil {
				return err
			}
			finals[index] = blockstore.Final{Certificate: certificate, Block: blockstore.NewBlock(p.chain.ID, block, ids)}
		}
		return p.store.Backfill(finals)
	}, func() {
		p.catchUp.isBackfilling, p.catchUp.nextBackfill = false, p.uptime+backfillInterval
		if invalid != nil {
			p.avoidSource(source, lyingSourceDelay, invalid)
		}
	})
}
