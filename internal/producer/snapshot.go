package producer

import (
	"errors"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// chunkWindow is the count of chunks that are requested or being verified at once.
	chunkWindow = 16
	// A source must deliver a manifest, or minDownloadBytes of chunks, in every downloadPeriod.
	downloadPeriod   = 2 * time.Second
	minDownloadBytes = 1 << 20
	// chunkRetryInterval is the time without a chunk after which the outstanding ones are requested again.
	chunkRetryInterval = 500 * time.Millisecond
)

// snapshotDownload fetches the state from one producer. Any failure discards it, and the next producer is asked.
type snapshotDownload struct {
	loop   *scope
	source wire.Peer
	// minNumber is the oldest acceptable snapshot, so that a source cannot waste the download on an old state.
	minNumber             uint64
	deadline, nextRetry   time.Duration
	periodBytes           int
	hasManifest           bool
	certificate           *protocol.Certificate
	builder               *state.Builder
	isReceived            []bool
	nextIndex, addedCount int
	// accounts is the finished state, which waits for an open height.
	accounts *state.State
}

func (p *Producer) startDownload(source wire.Peer) {
	highest := p.finality.highest.Header.Number
	p.logger.Info("downloading a snapshot", "peer", source, "final_number", p.height.parent.Header.Number, "highest_number", highest)
	p.catchUp.source = source
	p.catchUp.download = &snapshotDownload{
		loop: newScope(p.loop), source: source, deadline: p.uptime + downloadPeriod,
		minNumber: max(p.height.getNumber(), highest-min(highest, p.settings.SnapshotSyncDistance/2)),
	}
	p.network.Send(&wire.SnapshotRequest{}, source)
}

func (p *Producer) abortDownload(delay time.Duration, reason any) {
	download := p.catchUp.download
	download.loop.close()
	p.catchUp.download = nil
	p.avoidSource(download.source, delay, reason)
}

func (p *Producer) advanceDownload() {
	d := p.catchUp.download
	switch {
	case d.accounts != nil:
		p.installSnapshot()
	case d.builder != nil && d.addedCount == len(d.isReceived):
	case p.uptime >= d.deadline && d.periodBytes < minDownloadBytes:
		p.abortDownload(silentSourceDelay, "the snapshot arrives too slowly")
	case p.uptime >= d.deadline:
		d.deadline, d.periodBytes = p.uptime+downloadPeriod, 0
	case d.builder != nil && p.isTimerDue(&d.nextRetry, chunkRetryInterval):
		for index, isReceived := range d.isReceived[:d.nextIndex] {
			if !isReceived {
				p.requestChunk(index)
			}
		}
	}
}

func (p *Producer) requestChunk(index int) {
	d := p.catchUp.download
	d.nextRetry = p.uptime + chunkRetryInterval
	p.network.Send(&wire.SnapshotChunkRequest{Number: d.certificate.Header.Number, Index: uint32(index)}, d.source)
}

func (p *Producer) fillChunkWindow() {
	for d := p.catchUp.download; d.nextIndex < min(len(d.isReceived), d.addedCount+chunkWindow); d.nextIndex++ {
		p.requestChunk(d.nextIndex)
	}
}

func (p *Producer) handleSnapshotManifest(sender wire.Peer, message *wire.SnapshotManifest) {
	d := p.catchUp.download
	if d == nil || d.source != sender || d.hasManifest {
		return
	}
	d.hasManifest = true
	d.loop.Go(func() func() {
		manifest, err := p.verifyManifest(message)
		if err != nil {
			return func() { p.abortDownload(lyingSourceDelay, err) }
		}
		if manifest.Number < d.minNumber {
			return func() { p.abortDownload(silentSourceDelay, "the snapshot is too old") }
		}
		builder := state.NewBuilder(manifest)
		return func() {
			d.certificate, d.builder, d.isReceived = &message.Certificate, builder, make([]bool, manifest.GetChunkCount())
			d.deadline = p.uptime + downloadPeriod
			p.fillChunkWindow()
		}
	})
}

func (p *Producer) verifyManifest(message *wire.SnapshotManifest) (*state.Manifest, error) {
	manifest, err := state.DecodeManifest(message.Manifest)
	if err != nil {
		return nil, err
	}
	if header := &message.Certificate.Header; manifest.Number != header.Number || manifest.Root != header.StateRoot {
		return nil, fmt.Errorf("%w: the manifest is not that of number %d", protocol.ErrInvalid, header.Number)
	}
	return manifest, p.chain.VerifyCertificate(&message.Certificate)
}

func (p *Producer) handleSnapshotChunk(sender wire.Peer, message *wire.SnapshotChunk) {
	d, index := p.catchUp.download, int(message.Index)
	if d == nil || d.source != sender || d.builder == nil || message.Number != d.certificate.Header.Number || index >= d.nextIndex || d.isReceived[index] {
		return
	}
	d.isReceived[index], d.periodBytes = true, d.periodBytes+len(message.Chunk)
	d.loop.Go(func() func() {
		if err := d.builder.AddChunk(index, message.Chunk); err != nil {
			return func() { p.abortDownload(lyingSourceDelay, err) }
		}
		return func() {
			if d.addedCount++; d.addedCount == len(d.isReceived) {
				p.finishDownload()
			}
			p.fillChunkWindow()
		}
	})
}

func (p *Producer) finishDownload() {
	d := p.catchUp.download
	d.loop.Go(func() func() {
		accounts, err := d.builder.Finish()
		if err != nil {
			return func() { p.abortDownload(lyingSourceDelay, err) }
		}
		return func() {
			d.accounts = accounts
			p.installSnapshot()
		}
	})
}

// installSnapshot replaces the state and the head, on disk first.
func (p *Producer) installSnapshot() {
	d := p.catchUp.download
	if !p.height.isOpen() {
		return
	}
	p.catchUp.download = nil
	number := d.certificate.Header.Number
	if number < p.height.getNumber() {
		return
	}
	p.closeHeight()
	p.write(func() error {
		snapshot := d.accounts.OpenSnapshot()
		defer snapshot.Close()
		if err := errors.Join(p.records.PutCertificate(d.certificate), p.store.WriteSnapshot(d.certificate, snapshot)); err != nil {
			return err
		}
		p.headMutex.Lock()
		err := p.store.Rebase(d.certificate)
		p.accounts = d.accounts
		p.headMutex.Unlock()
		p.pool.Reload(mempool.NewHead(&d.certificate.Header))
		p.changes.notify()
		return err
	}, func() {
		p.logger.Info("installed a snapshot", "number", number, "accounts", d.accounts.GetAccountCount())
		p.metrics.installedSnapshots.Inc()
		p.maintenance.progress, p.pacing.startTime = blockstore.Progress{}, time.Time{}
		p.recordNewHead(&d.certificate.Header)
		p.finishCommit(d.certificate, false)
	})
}
