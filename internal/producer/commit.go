package producer

import (
	"errors"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

// maintenance tracks the background work of the block store. At most one job of each kind runs.
type maintenance struct {
	progress                      blockstore.Progress
	isMaintaining, isSnapshotting bool
}

// commitIfReady commits the next block once it is both certified and executed.
func (p *Producer) commitIfReady() {
	certificate := p.finality.next
	if certificate == nil || !p.height.isOpen() {
		return
	}
	if c := p.findCandidate(certificate.Header.Hash()); c != nil && c.phase == phaseValid {
		p.commit(certificate, c.block, c)
	}
}

// commit closes the open height, serves the block's receipts, makes it durable and starts the next height.
// c is the block's candidate, whose body is stored, or nil for a block that was obtained after it became final.
func (p *Producer) commit(certificate *protocol.Certificate, block *executedBlock, c *candidate) {
	h, header := p.height, &certificate.Header
	if p.records.FindSealedFraudProof(header.Hash()) != nil {
		// The stored certificate keeps the alarm raised after a restart.
		p.closeHeight()
		p.write(func() error { return p.records.PutCertificate(certificate) }, func() { p.halt(describeFinalFraud(header)) })
		return
	}
	p.closeHeight()
	p.markStage(api.StageCertificate) // The certificate may have arrived before the height started.
	// A client that has a receipt of this block must not be told that finality is stalled.
	p.recordNewHead(header)
	p.publishStatus()
	if sealed := p.findSealedBlock(header.Hash()); sealed != nil {
		p.writeVotes(sealed)
	}
	var servedTime time.Time
	final := blockstore.Final{Certificate: certificate, Block: block.receipts}
	p.write(func() (err error) {
		servedTime, err = p.applyFinal(final, block.changes, c != nil)
		return err
	}, func() {
		p.pacing.startTime = time.Time{}
		if c != nil {
			p.pacing.startTime, h.stageTimes[api.StageCommit] = c.startTime, servedTime
			p.recordTimings(h, header, c.isOwn)
		}
		p.adaptBlockLimit(len(block.body.Transfers))
		p.maintenance.progress.BlockCount++
		p.maintenance.progress.TransferCount += uint64(len(block.body.Transfers))
		p.maintainStore(certificate)
		p.observeFinal(certificate)
		p.logger.Debug("block is final", "number", header.Number, "height", header.Height, "transactions", header.TransactionCount)
		p.finishCommit(certificate, c != nil)
	})
}

// applyFinal runs outside the loop and returns when receipts became available. They need no write: the block's body
// is durable on a quorum of producers, and the hosts that signed it keep its transactions.
func (p *Producer) applyFinal(final blockstore.Final, changes *state.ChangeSet, hasBody bool) (servedTime time.Time, err error) {
	p.headMutex.Lock()
	p.store.Publish(final)
	p.changes.notify()
	servedTime = p.loop.Now()
	err = p.accounts.Commit(changes)
	p.headMutex.Unlock()
	if err != nil {
		return servedTime, err
	}
	err = errors.Join(p.records.PutCertificate(final.Certificate), p.store.WriteFinal(final, hasBody))
	p.pool.Finalize(mempool.NewHead(&final.Block.Header), final.Block.Transfers)
	return servedTime, errors.Join(err, p.options.Database.Sync())
}

// finishCommit starts the height after the new head. wasFollowed reports that this producer took part in its block.
func (p *Producer) finishCommit(head *protocol.Certificate, wasFollowed bool) {
	if head.Header.Number > p.finality.highest.Header.Number {
		p.finality.highest = head
	}
	if !wasFollowed {
		p.recovery.restart()
	}
	// Timers of the closed height keep it reachable for a while.
	p.height.candidates = nil
	p.startHeight(p.newHeight(head, nil))
	p.advanceCatchUp()
}

// maintainStore runs between a commit and the next height, when the state is that of head.
func (p *Producer) maintainStore(head *protocol.Certificate) {
	m := &p.maintenance
	if !m.isMaintaining {
		m.isMaintaining = true
		p.write(p.store.Maintain, func() { m.isMaintaining = false })
	}
	// Producers have different thresholds, so that they do not all write a snapshot at once.
	accounts := p.getAccounts()
	accountCount := accounts.GetAccountCount()
	if m.isSnapshotting || !p.store.IsSnapshotDue(m.progress, accountCount+accountCount*p.options.Index/(2*len(p.peers))) {
		return
	}
	m.isSnapshotting, m.progress = true, blockstore.Progress{}
	snapshot := accounts.OpenSnapshot()
	p.write(func() error {
		defer snapshot.Close()
		return p.store.WriteSnapshot(head, snapshot)
	}, func() { m.isSnapshotting = false })
}

func (p *Producer) recordTimings(h *height, header *protocol.Header, isLeader bool) {
	timings := api.BlockTimings{
		Number: header.Number, Height: header.Height, IsLeader: isLeader, TimestampMS: header.TimestampMS,
		TransactionCount: header.TransactionCount, StagesMS: map[string]float64{},
	}
	for stage, stageTime := range h.stageTimes {
		timings.StagesMS[stage] = float64(stageTime.Sub(getTimestamp(header))) / float64(time.Millisecond)
	}
	p.records.PutTimings(timings)
	if !p.pacing.startTime.IsZero() {
		p.metrics.finalityTime.Observe(h.stageTimes[api.StageCertificate].Sub(p.pacing.startTime).Seconds())
	}
}
