package blocksync

import (
	"errors"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// chunkWindow is the count of chunks that are requested or being verified at once.
	chunkWindow = 16
	// A source starts with one period, and earns another for each periodSize bytes of chunks, up to maxSavedPeriods
	// ahead. The period doubles after each download that was too slow, so a slow link finishes one.
	firstPeriod     = 2 * time.Second
	periodSize      = 1 << 20
	maxSavedPeriods = 5
)

// errUnusableSource reports a failure that an honest source can cause.
var errUnusableSource = errors.New("the snapshot is too old or arrives too slowly")

// download fetches the state from one producer. It ends with accounts or err set, and then calls onEnd.
type download struct {
	environment *environment.Environment
	loop        *eventloop.Scope
	source      wire.Peer
	// minNumber is the oldest acceptable snapshot, so that a source cannot waste the download on an old state.
	minNumber uint64
	follower  Follower
	onEnd     func()

	period, deadline, nextRetry time.Duration
	hasManifest                 bool
	certificate                 *protocol.Certificate
	builder                     *state.Builder
	isReceived                  []bool
	nextIndex, addedCount       int

	accounts *state.State
	err      error
}

func newDownload(environment *environment.Environment, source wire.Peer, minNumber uint64, slowCount int, follower Follower, onEnd func()) *download {
	period := firstPeriod << min(slowCount, maxTimeoutDoublings)
	environment.Network.Send(&wire.SnapshotRequest{}, source)
	return &download{
		environment: environment, loop: eventloop.NewScope(environment.Loop), source: source, minNumber: minNumber, follower: follower, onEnd: onEnd,
		period: period, deadline: environment.Uptime + period,
	}
}

// tick requests the outstanding chunks again once none has arrived for half a period.
func (d *download) tick() {
	switch {
	case d.err != nil || d.builder != nil && d.addedCount == len(d.isReceived):
	case d.environment.Uptime >= d.deadline:
		d.err = errUnusableSource
	case d.builder != nil && d.environment.IsTimerDue(&d.nextRetry, d.period):
		for index, isReceived := range d.isReceived[:d.nextIndex] {
			if !isReceived {
				d.requestChunk(index)
			}
		}
	}
}

// runStep runs step outside the loop, and then onSuccess unless it failed.
func (d *download) runStep(step func() error, onSuccess func()) {
	d.loop.Go(func() func() {
		if err := step(); err != nil {
			return func() {
				d.err = err
				d.onEnd()
			}
		}
		return onSuccess
	})
}

func (d *download) requestChunk(index int) {
	d.environment.Network.Send(&wire.SnapshotChunkRequest{Number: d.certificate.Header.Number, Index: uint32(index)}, d.source)
}

func (d *download) fillWindow() {
	d.nextRetry = d.environment.Uptime + d.period/2
	for ; d.nextIndex < min(len(d.isReceived), d.addedCount+chunkWindow); d.nextIndex++ {
		d.requestChunk(d.nextIndex)
	}
}

func (d *download) handleMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.SnapshotManifest:
		if !d.hasManifest {
			d.handleManifest(message)
		}
	case *wire.SnapshotChunk:
		if index := int(message.Index); index < d.nextIndex && message.Number == d.certificate.Header.Number && !d.isReceived[index] {
			d.handleChunk(index, message.Chunk)
		}
	}
}

func (d *download) handleManifest(message *wire.SnapshotManifest) {
	d.hasManifest = true
	var manifest *state.Manifest
	var builder *state.Builder
	d.runStep(func() (err error) {
		if manifest, err = state.DecodeManifest(message.Manifest); err != nil {
			return err
		}
		if header := &message.Certificate.Header; manifest.Number != header.Number || manifest.Root != header.StateRoot {
			return fmt.Errorf("%w: the manifest is not that of number %d", protocol.ErrInvalid, header.Number)
		}
		if manifest.Number < d.minNumber {
			return errUnusableSource
		}
		if err = d.environment.Chain.VerifyCertificate(&message.Certificate); err == nil {
			builder = state.NewBuilder(manifest)
		}
		return err
	}, func() {
		d.certificate, d.builder, d.isReceived = &message.Certificate, builder, make([]bool, manifest.GetChunkCount())
		d.deadline = d.environment.Uptime + d.period
		d.follower.AcceptCertificate(d.certificate, d.loop.Guard(d.fillWindow))
	})
}

func (d *download) handleChunk(index int, chunk []byte) {
	d.isReceived[index] = true
	d.deadline = min(d.deadline+d.period*time.Duration(len(chunk))/periodSize, d.environment.Uptime+maxSavedPeriods*d.period)
	d.runStep(func() error { return d.builder.AddChunk(index, chunk) }, func() {
		d.addedCount++
		if d.fillWindow(); d.addedCount < len(d.isReceived) {
			return
		}
		var accounts *state.State
		d.runStep(func() (err error) {
			accounts, err = d.builder.Finish()
			return err
		}, func() {
			d.accounts = accounts
			d.onEnd()
		})
	})
}
