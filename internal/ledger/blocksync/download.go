package blocksync

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// chunkWindow is the count of chunks that are requested and not written yet.
	chunkWindow = 16
	// A source starts with one period, and earns another for each periodSize bytes of chunks, up to maxSavedPeriods
	// ahead. The period doubles after each download that was too slow, so a slow link finishes one.
	firstPeriod     = 2 * time.Second
	periodSize      = 1 << 20
	maxSavedPeriods = 10
)

// errUnusableSource reports a failure that an honest source can cause.
var errUnusableSource = errors.New("the snapshot is too old or arrives too slowly")

// download writes one source's verified snapshot to the disk, so that the ledger stays usable and only its state is
// in memory. It calls Syncer.Advance after each step.
type download struct {
	*Syncer
	source wire.Peer
	// minNumber is the oldest acceptable snapshot, so that a source cannot waste the download on an old state.
	minNumber                   uint64
	period, deadline, nextRetry time.Duration

	// certificate is set when the manifest arrives, and manifest once both are verified and accepted.
	certificate *protocol.Certificate
	manifest    *state.Manifest
	// window holds the requested chunks from index writtenCount on. One that has not arrived is nil.
	window       [][]byte
	writtenCount int
	fileSize     int64
	// isWriting is set while a step runs outside the loop.
	isWriting bool
	err       error
}

// getFirstUsefulSnapshot returns the number after the head, or the head's own if the node lacks its state.
func (s *Syncer) getFirstUsefulSnapshot() uint64 {
	if s.hasState {
		return s.Backlog.GetNextNumber()
	}
	return max(s.Backlog.GetNextNumber()-1, 1)
}

func (s *Syncer) startDownload() {
	number, highest := s.getFirstUsefulSnapshot(), s.Backlog.GetHighestNumber()
	s.Logger.Info("downloading a snapshot", "peer", s.GetName(s.sources.current), "final_number", s.Backlog.GetNextNumber()-1, "highest_number", highest)
	d := &download{Syncer: s, source: s.sources.current, minNumber: number, period: firstPeriod << min(s.slowDownloadCount, maxTimeoutDoublings)}
	if !s.IsGateway { // Gateways share a source's snapshot, so theirs may be older.
		d.minNumber = max(number, highest-min(highest, s.getSnapshotDistance()/2))
	}
	s.download, d.deadline = d, s.Uptime+d.period
	s.Network.Send(&wire.SnapshotRequest{}, d.source)
}

// advance ends a download that is complete, has failed or is no longer needed.
func (d *download) advance() {
	isComplete := d.manifest != nil && d.writtenCount == d.manifest.GetChunkCount()
	switch {
	case d.isWriting || isComplete && (d.Follower.IsCommitting() || d.isExecuting):
		return
	case d.manifest != nil && d.manifest.Number < d.getFirstUsefulSnapshot():
	case isComplete:
		d.slowDownloadCount, d.hasInstalledSnapshot, d.hasState = 0, true, true
		d.installedSnapshots.Inc()
		d.Follower.InstallSnapshot(d.certificate)
	case d.err != nil && !errors.Is(d.err, errUnusableSource):
		d.sources.reportRejection(d.source, d.err)
	case d.err != nil || d.Uptime >= d.deadline:
		// A source offers gateways one snapshot while any of them reads it, so another attempt would get the same one.
		d.hasOldSnapshotOffer = d.hasOldSnapshotOffer || d.IsGateway && d.err != nil
		d.slowDownloadCount++
		d.sources.reportFailure(d.source, timeoutBackoff, errUnusableSource)
	default:
		d.repeatRequestsIfDue()
		return
	}
	d.download = nil
}

// repeatRequestsIfDue covers a reconnection, which is the only way to lose a chunk. It waits long, because on a slow
// link the outstanding chunks are only queued.
func (d *download) repeatRequestsIfDue() {
	if !d.IsTimerDue(&d.nextRetry, 2*d.period) {
		return
	}
	for offset, chunk := range d.window {
		if chunk == nil {
			d.requestChunk(d.writtenCount + offset)
		}
	}
}

func (d *download) postponeRetry() { d.nextRetry = min(d.Uptime+2*d.period, d.deadline-d.period/4) }

func (d *download) requestChunk(index int) {
	d.requestedChunks.Inc()
	d.Network.Send(&wire.SnapshotChunkRequest{Number: d.manifest.Number, Index: uint32(index)}, d.source)
}

// getWindowSize shrinks a gateway's window after each download that was too slow. Its requests share the link, so no
// chunk arrives until nearly the whole window has.
func (d *download) getWindowSize() int {
	if d.IsGateway {
		return max(1, chunkWindow>>(2*d.slowDownloadCount))
	}
	return chunkWindow
}

func (d *download) fillWindow() {
	for len(d.window) < min(d.getWindowSize(), d.manifest.GetChunkCount()-d.writtenCount) {
		d.requestChunk(d.writtenCount + len(d.window))
		d.window = append(d.window, nil)
	}
}

func (d *download) handleMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.SnapshotManifest:
		if d.certificate == nil {
			d.handleManifest(message)
		}
	case *wire.SnapshotChunk:
		offset := int(message.Index) - d.writtenCount
		if offset >= 0 && offset < len(d.window) && d.window[offset] == nil && message.Number == d.manifest.Number && len(message.Chunk) <= state.MaxChunkSize {
			d.window[offset] = message.Chunk
			d.deadline = min(d.deadline+d.period*time.Duration(len(message.Chunk))/periodSize, d.Uptime+maxSavedPeriods*d.period)
			d.postponeRetry()
			d.writeChunks()
		}
	}
}

// appendToFile runs verify outside the loop and appends the bytes that it returns. It then runs onSuccess.
func (d *download) appendToFile(verify func() ([]byte, error), onSuccess func()) {
	var data []byte
	var invalid error
	d.isWriting = true
	d.Write(func() error {
		if data, invalid = verify(); invalid != nil {
			return nil
		}
		return d.Ledger.Store.WriteDownload(d.fileSize, data)
	}, func() {
		if d.isWriting, d.err, d.fileSize = false, invalid, d.fileSize+int64(len(data)); invalid == nil {
			onSuccess()
		}
		d.Advance()
	})
}

func (d *download) handleManifest(message *wire.SnapshotManifest) {
	var manifest *state.Manifest
	d.certificate = &message.Certificate
	d.appendToFile(func() (_ []byte, err error) {
		if manifest, err = state.DecodeManifest(message.Manifest); err != nil {
			return nil, err
		}
		if header := &d.certificate.Header; manifest.Number != header.Number || manifest.Root != header.StateRoot {
			return nil, fmt.Errorf("%w: the manifest is not that of number %d", protocol.ErrInvalid, header.Number)
		}
		if manifest.Number < d.minNumber {
			return nil, errUnusableSource
		}
		if err := d.Chain.VerifyCertificate(d.certificate); err != nil {
			return nil, err
		}
		return state.AppendFileHeader(blockstore.EncodeSnapshotPrefix(d.certificate), message.Manifest), manifest.CheckDeposits(epochstore.GetDepositEpoch(d.Chain, manifest.Number))
	}, func() {
		d.deadline = d.Uptime + d.period
		d.Follower.AcceptCertificate(d.certificate, func() {
			d.manifest = manifest
			d.postponeRetry()
			d.fillWindow()
		})
	})
}

// writeChunks verifies and writes the received chunks at the start of the window.
func (d *download) writeChunks() {
	count := 0
	for count < len(d.window) && d.window[count] != nil {
		count++
	}
	if count == 0 || d.isWriting || d.err != nil {
		return
	}
	chunks := slices.Clone(d.window[:count])
	d.appendToFile(func() ([]byte, error) {
		data := make([]byte, 0, count*(4+state.MaxChunkSize))
		for _, chunk := range chunks {
			data = state.AppendFileRecord(data, chunk)
		}
		return data, parallel.RunChunks(count, 1, func(offset, _ int) error { return d.manifest.VerifyChunk(d.writtenCount+offset, chunks[offset]) })
	}, func() {
		d.window, d.writtenCount = slices.Delete(d.window, 0, count), d.writtenCount+count
		d.fillWindow()
		d.writeChunks()
	})
}
