package bench

import (
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/api"
)

// Counts are the totals of a run. Submitted is the sum of the next four.
type Counts struct {
	Submitted uint64 `json:"submitted"`
	Executed  uint64 `json:"executed"`
	// Failed counts verified final failures.
	Failed   uint64 `json:"failed"`
	Refused  uint64 `json:"refused"`
	TimedOut uint64 `json:"timed_out"`
	// Unanswered is the part of TimedOut that never got a refusal.
	Unanswered uint64 `json:"unanswered"`
	// LoadReceiptCount counts the timely receipts that arrived in the last two thirds of the load's duration.
	LoadReceiptCount uint64 `json:"load_receipt_count"`
	// RequestCount counts the submission requests, resends included. With phones it counts every request.
	RequestCount uint64 `json:"request_count"`
	// SuspensionCount counts how often the generator suspended a phone for lack of descriptors.
	SuspensionCount uint64 `json:"suspension_count"`
	// MissedNotifications and RepeatedNotifications count the payments of which a connected phone was told never, and twice.
	MissedNotifications   uint64 `json:"missed_notifications"`
	RepeatedNotifications uint64 `json:"repeated_notifications"`
	// WrongAnswers counts the responses that failed verification. WrongAnswerDetails describes the first few.
	WrongAnswers       uint64   `json:"wrong_answers"`
	WrongAnswerDetails []string `json:"wrong_answer_details,omitempty"`
}

func (c *Counts) addCounts(other *Counts) {
	c.Submitted += other.Submitted
	c.Executed += other.Executed
	c.Failed += other.Failed
	c.Refused += other.Refused
	c.TimedOut += other.TimedOut
	c.Unanswered += other.Unanswered
	c.LoadReceiptCount += other.LoadReceiptCount
	c.RequestCount += other.RequestCount
	c.SuspensionCount += other.SuspensionCount
	c.MissedNotifications += other.MissedNotifications
	c.RepeatedNotifications += other.RepeatedNotifications
	c.WrongAnswers += other.WrongAnswers
	c.WrongAnswerDetails = append(c.WrongAnswerDetails, other.WrongAnswerDetails...)
}

// Result is the output of bench. docs/bench.md defines each field.
type Result struct {
	Counts
	FinalPerSecond   float64 `json:"final_per_second"`
	ReceiptMS        Summary `json:"receipt_ms"`
	NotificationMS   Summary `json:"notification_ms,omitzero"`
	RefusalMS        Summary `json:"refusal_ms,omitzero"`
	AdmittedMS       Summary `json:"admitted_ms,omitzero"`
	WorstWindowP99MS float64 `json:"worst_window_p99_ms"`
	MaxBlockGapMS    float64 `json:"max_block_gap_ms"`
	SendLagMS        Summary `json:"send_lag_ms"`
	NodeMeasurements
	// WindowP99MS holds the p99 of each 10 seconds of scheduled time.
	WindowP99MS []float64 `json:"window_p99_ms"`
	Seed        uint64    `json:"seed,omitempty"`
	Samples     *Samples  `json:"-"`
}

// Summarize computes the result.
func (s *Samples) Summarize() *Result {
	result := &Result{Counts: s.Counts, MaxBlockGapMS: s.MaxBlockGapMS, SendLagMS: s.SendLag.Summarize(), NodeMeasurements: s.NodeMeasurements, Seed: s.Seed, Samples: s}
	var receipts Histogram
	for index := range s.Windows {
		receipts.Merge(&s.Windows[index])
		result.WindowP99MS = append(result.WindowP99MS, s.Windows[index].Summarize().P99)
		result.WorstWindowP99MS = max(result.WorstWindowP99MS, result.WindowP99MS[index])
	}
	result.ReceiptMS, result.NotificationMS = receipts.Summarize(), s.Notification.Summarize()
	result.RefusalMS, result.AdmittedMS = s.Refusal.Summarize(), s.Admitted.Summarize()
	// A network that keeps up delivers the receipts over the load's own duration, and one that does not takes longer.
	// The floor of one second gives a meaning to a burst whose receipts all arrive together.
	seconds := float64(max(s.DurationUS, s.LastReceiptUS-s.FirstReceiptUS, 1e6)) / 1e6
	result.FinalPerSecond = math.Round(float64(s.Executed+s.Failed)/seconds*10) / 10
	result.Stages = slices.Concat([]Stage{{Name: stageAdmission, DurationMS: s.Admission.Summarize()}}, s.Stages, []Stage{{Name: stageReceipt, DurationMS: s.Delivery.Summarize()}})
	return result
}

// CheckAnswers returns an error if any response failed verification.
func (r *Result) CheckAnswers() error {
	if r.WrongAnswers > 0 {
		return fmt.Errorf("%d wrong answers: %q", r.WrongAnswers, r.WrongAnswerDetails)
	}
	return nil
}

// WriteText prints the result for people.
func (r *Result) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "submitted %d: executed %d, failed %d, refused %d, timed out %d; wrong answers %d\n",
		r.Submitted, r.Executed, r.Failed, r.Refused, r.TimedOut, r.WrongAnswers)
	if r.NotificationMS.Max > 0 {
		fmt.Fprintf(writer, "notifications: missed %d, repeated %d\n", r.MissedNotifications, r.RepeatedNotifications)
	}
	if r.SuspensionCount > 0 {
		fmt.Fprintf(writer, "the generator's connection limit suspended a phone %d times\n", r.SuspensionCount)
	}
	fmt.Fprintf(writer, "%.0f final per second in %d blocks; longest block gap %.0f ms; worst 10 s window p99 %.0f ms\n\n",
		r.FinalPerSecond, r.BlockCount, r.MaxBlockGapMS, r.WorstWindowP99MS)
	writeRow := func(name string, summary Summary, end *Summary) {
		fmt.Fprintf(writer, "%-16s %9.1f %9.1f %9.1f", name, summary.P50, summary.P99, summary.Max)
		if end != nil {
			fmt.Fprintf(writer, " %9.1f %9.1f", end.P50, end.P99)
		}
		fmt.Fprintln(writer)
	}
	fmt.Fprintf(writer, "%-16s %9s %9s %9s %9s %9s\n", "ms", "p50", "p99", "max", "end p50", "end p99")
	writeRow("send to receipt", r.ReceiptMS, nil)
	if r.NotificationMS.Max > 0 {
		writeRow("notification", r.NotificationMS, nil)
	}
	if r.RefusalMS.Max > 0 {
		writeRow("first refusal", r.RefusalMS, nil)
	}
	if r.RefusalMS.Max > 0 && r.AdmittedMS.Max > 0 {
		writeRow("after admission", r.AdmittedMS, nil)
	}
	writeRow("finality", r.FinalityMS, nil)
	writeRow("send lag", r.SendLagMS, nil)
	for _, stage := range r.Stages {
		writeRow("  "+stage.Name, stage.DurationMS, stage.EndMS)
	}
	fmt.Fprintf(writer, "\n%-16s %9s %9s %9s %11s %11s\n", "mean per node", "sampled", "cores", "peak MB", "Mbit/s out", "Mbit/s in")
	for _, role := range []api.Role{api.RoleProducer, api.RoleChecker, api.RoleGateway} {
		if used, isMeasured := r.Resources[role]; isMeasured {
			fmt.Fprintf(writer, "%-16s %9d %9.2f %9.0f %11.1f %11.1f\n", role, used.SampledCount,
				used.CPUCores.Mean, used.ResidentMB.Mean, used.SentMbitPerSecond.Mean, used.ReceivedMbitPerSecond.Mean)
		}
	}
	if r.Seed != 0 {
		fmt.Fprintf(writer, "\nseed %d\n", r.Seed)
	}
}
