package bench

import (
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// windowSize is the span of scheduled times in one window of worst_window_p99_ms.
	windowSize = 10 * time.Second
	// maxWrongAnswerDetails bounds the descriptions that a result keeps.
	maxWrongAnswerDetails = 10
	// observationWindowSize is the count of recent numbers whose first observation time is kept.
	observationWindowSize = 1024
)

// recorder turns the events of a run into its samples, history and hook calls. It is safe for concurrent use.
type recorder struct {
	options *Options
	// startTime and the load's duration are set before the first submission.
	startTime time.Time
	duration  time.Duration

	mutex   sync.Mutex
	samples Samples
	// unnotified holds the offset of each submitted transfer whose connected recipient has no proof yet. notified holds the others.
	unnotified map[protocol.Hash]time.Duration
	notified   map[protocol.Hash]bool
	// latestNumber and latestTime describe the last rise of the verified number.
	latestNumber    uint64
	latestTime      time.Time
	isMeasuringGaps bool
	observations    [observationWindowSize]struct {
		number uint64
		time   time.Time
	}
}

// startRun starts the measurement of block gaps, and returns the latest verified number.
func (r *recorder) startRun() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latestTime, r.isMeasuringGaps = time.Now(), true
	return r.latestNumber
}

// finishRun counts the time since the last block as a gap, and returns the latest verified number.
func (r *recorder) finishRun() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordGap(time.Now())
	r.isMeasuringGaps = false
	return r.latestNumber
}

func (r *recorder) recordGap(now time.Time) {
	if r.isMeasuringGaps {
		r.samples.MaxBlockGapMS = max(r.samples.MaxBlockGapMS, ConvertToMS(now.Sub(r.latestTime)))
	}
}

func (r *recorder) recordCertificate(certificate *protocol.Certificate) {
	now, number := time.Now(), certificate.Header.Number
	r.options.History.RecordCertificate(certificate)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if observation := &r.observations[number%observationWindowSize]; observation.number != number {
		observation.number, observation.time = number, now
	}
	if number > r.latestNumber {
		r.recordGap(now)
		r.latestNumber, r.latestTime = number, now
	}
}

// recordWrongAnswer counts err if it is a wrong answer, and ignores any other error.
func (r *recorder) recordWrongAnswer(err error) {
	if !client.IsWrongAnswer(err) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.samples.WrongAnswers++; len(r.samples.WrongAnswerDetails) < maxWrongAnswerDetails {
		r.samples.WrongAnswerDetails = append(r.samples.WrongAnswerDetails, err.Error())
	}
}

func (r *recorder) recordAdmission(duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples.Admission.Add(duration)
}

// recordRefusals takes the offsets of transfers that have just got their first refusal.
func (r *recorder) recordRefusals(offsets ...time.Duration) {
	elapsed := time.Since(r.startTime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, offset := range offsets {
		r.samples.Refusal.Add(elapsed - offset)
	}
}

// recordAdmittedDelays takes the transfers and receipts of recordReceipts.
func (r *recorder) recordAdmittedDelays(transfers []openTransfer, receipts []*client.Receipt) {
	elapsed := time.Since(r.startTime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, receipt := range receipts {
		if receipt != nil {
			r.samples.Admitted.Add(elapsed - transfers[index].admissionOffset)
		}
	}
}

func (r *recorder) recordSubmissions(transfers []openTransfer) {
	now := time.Now()
	if r.options.History != nil {
		records := make([]history.Record, len(transfers))
		for index, transfer := range transfers {
			records[index].Submission = &history.Submission{Transfer: transfer.encoded, ScheduledUS: r.startTime.Add(transfer.offset).UnixMicro(), TimeUS: now.UnixMicro()}
		}
		r.options.History.Write(records...)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples.Submitted += uint64(len(transfers))
	for index := range transfers {
		r.samples.SendLag.Add(now.Sub(r.startTime) - transfers[index].offset)
		if r.unnotified != nil {
			r.unnotified[transfers[index].id] = transfers[index].offset
		}
	}
}

// recordReceipts records the transfers whose element of receipts is not nil. Counted ones reach only the history.
func (r *recorder) recordReceipts(transfers []openTransfer, receipts []*client.Receipt) {
	now := time.Now()
	var records []history.Record
	var outcomes []TransferOutcome
	var header *protocol.Header
	var headerHash protocol.Hash
	for index, receipt := range receipts {
		if receipt == nil {
			continue
		}
		if header != &receipt.Certificate.Header {
			header, headerHash = &receipt.Certificate.Header, receipt.Certificate.Header.Hash()
		}
		status := history.ConvertResult(receipt.Proof.Result)
		if r.options.History != nil {
			records = append(records, history.Record{Outcome: &history.Outcome{ID: receipt.ID, Status: status, TimeUS: now.UnixMicro(), Number: header.Number, HeaderHash: headerHash}})
		}
		if !transfers[index].isCounted && status != history.StatusSkipped {
			outcomes = append(outcomes, TransferOutcome{receipt.ID, status, r.startTime.Add(transfers[index].offset), now, header.Number})
		}
	}
	r.countOutcomes(outcomes)
	r.options.History.Write(records...)
}

// recordFailures counts transfers as refused if their latest answer was a refusal, and otherwise as timed out.
func (r *recorder) recordFailures(transfers []openTransfer) {
	now, unansweredCount := time.Now(), uint64(0)
	records, outcomes := make([]history.Record, len(transfers)), make([]TransferOutcome, len(transfers))
	for index, transfer := range transfers {
		records[index].Outcome = &history.Outcome{ID: transfer.id, Status: transfer.getFailureStatus(), TimeUS: now.UnixMicro(), Code: transfer.refusal}
		outcomes[index] = TransferOutcome{ID: transfer.id, Status: transfer.getFailureStatus(), ScheduledTime: r.startTime.Add(transfer.offset), EndTime: now}
		if !transfer.wasRefused && transfer.refusal == "" {
			unansweredCount++
		}
	}
	r.mutex.Lock()
	r.samples.Unanswered += unansweredCount
	r.mutex.Unlock()
	r.countOutcomes(outcomes)
	r.options.History.Write(records...)
}

func (r *recorder) countOutcomes(outcomes []TransferOutcome) {
	r.mutex.Lock()
	samples := &r.samples
	for _, outcome := range outcomes {
		switch outcome.Status {
		case history.StatusRefused:
			samples.Refused++
		case history.StatusTimedOut:
			samples.TimedOut++
		case history.StatusExecuted:
			samples.Executed++
		default:
			samples.Failed++
		}
		if outcome.Number > 0 {
			if offset := outcome.EndTime.Sub(r.startTime); offset >= r.duration/3 && offset < r.duration {
				samples.LoadReceiptCount++
			}
			samples.includeReceiptTimes(outcome.EndTime.UnixMicro(), outcome.EndTime.UnixMicro())
			samples.Delivery.Add(outcome.EndTime.Sub(r.observations[outcome.Number%observationWindowSize].time))
		}
		samples.getWindow(int(outcome.ScheduledTime.Sub(r.startTime) / windowSize)).Add(outcome.GetLatency(r.options.Timeout))
	}
	r.mutex.Unlock()
	if r.options.OnTransfer != nil {
		for _, outcome := range outcomes {
			r.options.OnTransfer(outcome)
		}
	}
}

func (r *recorder) getCounts() (Counts, uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.samples.Counts, r.latestNumber
}
