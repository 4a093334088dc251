package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const (
	// maxSegmentChanges bounds one write. It exceeds the open payments of a version 1 store, which move in one write.
	maxSegmentChanges = 2 * api.MaxBatchSize
	// minWriteInterval bounds a busy sender's files and requests per second on a fast disk.
	minWriteInterval = 3 * time.Millisecond
	// maxListedPayments of a sender's lowest nonces go through checkers at a time, since lists are small.
	maxListedPayments = 64
)

// change is one state of a payment, with the sender's nonces at that moment. Without a tracker it holds only the nonces.
type change struct {
	tracker *tracker
	payment Payment
	nonces  nonceState
	// outgoing is set for a transfer that is to be sent once it is durable.
	outgoing *outgoingTransfer
}

// commitQueue makes a sender's changes durable before a caller or an endpoint sees them.
type commitQueue struct {
	sender *Sender
	// changes await the next write, oldest first.
	changes []change
	signal  chan struct{}
}

// run writes all queued changes together, and only then shows them and sends their transfers.
// A failure stops the sender, because the write may or may not have taken effect.
func (q *commitQueue) run() {
	s := q.sender
	for s.lifetime.Err() == nil {
		s.mutex.Lock()
		changes, account := q.changes[:min(len(q.changes), maxSegmentChanges)], s.reader.account
		q.changes = q.changes[len(changes):]
		s.mutex.Unlock()
		if len(changes) == 0 {
			select {
			case <-q.signal:
			case <-s.lifetime.Done():
			}
			continue
		}
		// The latest block is first, so that no crash leaves a receipt which an acceptable successor reverts.
		startTime, err := time.Now(), s.client.recorder.saveProgress()
		if err == nil {
			err = s.journal.appendSegment(newSegment(changes, account))
		}
		if err != nil {
			s.stop(err)
			return
		}
		q.publishChanges(changes)
		for batch := range slices.Chunk(slices.DeleteFunc(changes, func(written change) bool { return written.outgoing == nil }), api.MaxBatchSize) {
			s.tasks.Go(q.newDelivery(batch).run)
		}
		timing.Sleep(s.lifetime, minWriteInterval-time.Since(startTime))
	}
}

func (q *commitQueue) publishChanges(changes []change) {
	s := q.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, written := range changes {
		if written.tracker == nil {
			continue
		}
		t, previous := written.tracker, written.tracker.stored.State
		t.stored = written.payment
		t.stored.IdempotencyKey = t.payment.IdempotencyKey
		// A payment that was never open comes from the account's history.
		if s.options.OnUpdate != nil && (previous != "" || t.stored.State.IsOpen()) {
			s.options.OnUpdate(t.stored)
		}
		if previous == "" {
			close(t.firstWrite)
		}
		if !t.stored.State.IsOpen() {
			if close(t.lastWrite); s.payments.byReference[t.reference] == t {
				delete(s.payments.byReference, t.reference)
			}
		}
	}
}

func (q *commitQueue) newDelivery(batch []change) *delivery {
	s := q.sender
	c, startTime := s.client, time.Now()
	d := &delivery{client: c, inclusionDelay: cmp.Or(s.options.InclusionDelay, c.clock.getInclusionDelay()), getFunds: s.reader.getFunds, onAlarm: s.stop}
	d.onPoll = func() uint64 {
		// Endpoints that do not answer look like a halt, and neither ends a payment.
		isHalted := min(time.Since(startTime), c.verifier.getTimeSinceAdvance()) > c.clock.getHaltTimeout()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, sent := range batch {
			if sent.outgoing.scope.Err() == nil {
				sent.tracker.applyPoll(isHalted)
			}
		}
		sendSignal(s.resolver.signal)
		return s.nonces.Next + maxListedPayments - 1
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sent := range batch {
		d.transfers = append(d.transfers, sent.outgoing)
		if sent.tracker.refusal != nil {
			d.inclusionDelay = 0
		}
		if read := sent.tracker.unansweredRead; read != nil {
			d.denied = read.denied
		}
	}
	return d
}
