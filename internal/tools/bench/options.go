// Package bench offers open-loop load to a test network through its HTTP API and verifies every receipt.
// docs/bench.md defines each figure.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

// Load describes the traffic of one generator. Start from NewDefaultLoad.
type Load struct {
	// Rate, in transfers per second, and Duration select generated traffic. TracePath selects a trace instead.
	Rate      float64
	Duration  time.Duration
	TracePath string
	// Seed fixes generated traffic. 0 selects a fresh seed.
	Seed uint64
	// SenderSkew and RecipientSkew are the exponents of the accounts' power-law popularity. 0 is uniform.
	SenderSkew, RecipientSkew float64
	// MemoSize is the size of every transfer's memo, in bytes.
	MemoSize uint
	// ReservedAccountCount excludes the first accounts from generated traffic, for other clients to use.
	ReservedAccountCount uint64
	// PartitionIndex and PartitionCount give each of several generators its own senders.
	PartitionIndex, PartitionCount uint64
	// StartTime is the time of offset 0. The zero value starts as soon as the generator is prepared.
	StartTime time.Time
	// UsesPhones sends each transfer as a wallet does, in place of batches.
	UsesPhones bool
	// ConnectedCount phones also hold a subscription, and the recipients are among them.
	ConnectedCount uint64
	// MaxRetryRate bounds the phones' requests per second, apart from the first of each transfer.
	MaxRetryRate uint
	// BatchSize bounds a request, which holds the transfers that became due within BatchWindow.
	BatchSize   int
	BatchWindow time.Duration
	// Timeout runs from a transfer's scheduled time.
	Timeout time.Duration
	// ReadyTimeout bounds the wait for a quorum of ready producers.
	ReadyTimeout time.Duration
	// PresignLimit is the largest transfer count that is signed in full before the run.
	PresignLimit int
}

// NewDefaultLoad returns the defaults, without a rate, a duration or a trace.
func NewDefaultLoad() Load {
	return Load{
		SenderSkew: 0.8, RecipientSkew: 1, PartitionCount: 1, BatchSize: api.MaxBatchSize, BatchWindow: time.Millisecond,
		Timeout: 30 * time.Second, ReadyTimeout: 2 * time.Minute, PresignLimit: 4_000_000, MaxRetryRate: 10_000,
	}
}

// AddFlags defines the load flags, with the current values as their defaults.
func (l *Load) AddFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&l.Rate, "rate", l.Rate, "transfers per second that this generator offers")
	flags.DurationVar(&l.Duration, "duration", l.Duration, "time for which to offer --rate")
	flags.StringVar(&l.TracePath, "trace", l.TracePath, "CSV `file` with the header offset_ms,sender,recipient,amount, in place of --rate and --duration")
	flags.Uint64Var(&l.Seed, "seed", l.Seed, "seed of the generated traffic (default: a fresh one)")
	flags.Float64Var(&l.SenderSkew, "sender-skew", l.SenderSkew, "power-law exponent of sender popularity; 0 is uniform")
	flags.Float64Var(&l.RecipientSkew, "recipient-skew", l.RecipientSkew, "power-law exponent of recipient popularity; 0 is uniform")
	flags.UintVar(&l.MemoSize, "memo-size", l.MemoSize, "bytes in each transfer's memo, at most 256")
	flags.Uint64Var(&l.ReservedAccountCount, "reserved-accounts", l.ReservedAccountCount, "leave the first N accounts out of generated traffic")
	flags.Uint64Var(&l.PartitionIndex, "partition", l.PartitionIndex, "this generator's index among --partitions")
	flags.Uint64Var(&l.PartitionCount, "partitions", l.PartitionCount, "count of generators that share the network, each with its own senders")
	flags.Func("start-at", "start `time` common to all generators: RFC 3339 or Unix seconds", l.parseStartTime)
	flags.BoolVar(&l.UsesPhones, "phones", l.UsesPhones, "give each transfer its own connections, with the wallet's retries, failover and inclusion lists")
	flags.Uint64Var(&l.ConnectedCount, "connected", l.ConnectedCount, "--phones of this generator that also hold a subscription; the recipients are among them")
	flags.UintVar(&l.MaxRetryRate, "max-retry-rate", l.MaxRetryRate, "most retries, polls and list requests of all --phones per second; 2,500 take about one core")
	flags.IntVar(&l.BatchSize, "batch-size", l.BatchSize, "most transfers in one request; 1 sends one request per transfer")
	flags.DurationVar(&l.BatchWindow, "batch-window", l.BatchWindow, "longest time that a due transfer waits for others to share its request")
	flags.DurationVar(&l.Timeout, "timeout", l.Timeout, "time from a transfer's scheduled send to its timeout")
	flags.DurationVar(&l.ReadyTimeout, "ready-timeout", l.ReadyTimeout, "longest wait for a quorum of ready producers")
	flags.IntVar(&l.PresignLimit, "presign-limit", l.PresignLimit, "sign runs of up to N transfers before the start (220 bytes each); longer runs sign as they go")
}

func (l *Load) parseStartTime(text string) (err error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		l.StartTime = time.Unix(seconds, 0)
		return nil
	}
	l.StartTime, err = time.Parse(time.RFC3339, text)
	return err
}

// Validate checks the ranges. With a TracePath, Rate and Duration are ignored.
func (l *Load) Validate() error {
	const maxRate, maxSkew = 1e7, 3
	switch {
	case l.TracePath == "" && (l.Rate == 0 || l.Duration == 0):
		return errors.New("no load is given: pass --rate and --duration, or --trace")
	case l.TracePath == "" && (!(l.Rate > 0 && l.Rate <= maxRate) || l.Duration < 0 || l.Duration > maxOffset):
		return fmt.Errorf("--rate is %v and --duration is %v, expected positive values of at most %v and %v", l.Rate, l.Duration, maxRate, maxOffset)
	case !(math.Min(l.SenderSkew, l.RecipientSkew) >= 0 && math.Max(l.SenderSkew, l.RecipientSkew) <= maxSkew):
		return fmt.Errorf("--sender-skew is %v and --recipient-skew is %v, expected 0 to %d", l.SenderSkew, l.RecipientSkew, maxSkew)
	case l.ConnectedCount > 0 && (!l.UsesPhones || l.TracePath != "" || l.ConnectedCount < 2):
		return fmt.Errorf("--connected is %d, expected at least 2, with --phones and without --trace", l.ConnectedCount)
	case l.MemoSize > protocol.MaxMemoSize:
		return fmt.Errorf("--memo-size is %d, expected at most %d", l.MemoSize, protocol.MaxMemoSize)
	case l.PartitionIndex >= l.PartitionCount:
		return fmt.Errorf("--partition is %d, expected less than --partitions %d", l.PartitionIndex, l.PartitionCount)
	case l.BatchSize < 1 || l.BatchSize > api.MaxBatchSize:
		return fmt.Errorf("--batch-size is %d, expected 1 to %d", l.BatchSize, api.MaxBatchSize)
	case l.BatchWindow < 0 || l.BatchWindow >= l.Timeout:
		return fmt.Errorf("--batch-window is %v, expected at least 0 and less than --timeout %v", l.BatchWindow, l.Timeout)
	}
	return nil
}

// Options are the inputs of Run. The hooks may be nil, are called from several goroutines, and must not block.
type Options struct {
	Load
	Chain *protocol.Chain
	// Endpoints are API URLs of any role. Phones prefer gateways and batches prefer producers. Hosts give timings, metrics and lists.
	Endpoints []string
	// PreferredEndpoints is client.Config.PreferredEndpoints of each phone.
	PreferredEndpoints []string
	// HTTPClient carries batches and status polls. Default: client.NewHTTPClient.
	HTTPClient *http.Client
	// History may be nil. The caller closes it.
	History *history.Writer
	// PrintProgress receives a line for each preparation step, and one every 5 seconds of the run.
	PrintProgress func(format string, arguments ...any)
	// Stop may be nil. Closing it ends the load early: the transfers that were sent still get their outcomes.
	Stop <-chan struct{}
	// OnStart receives the time of offset 0, once the generator is prepared.
	OnStart func(startTime time.Time)
	// OnTransfer receives each transfer's counted outcome, once.
	OnTransfer func(TransferOutcome)
	// DeliverTransfer is the phones' policy, by default DeliverAsWallet. Unlike the other hooks, it blocks.
	DeliverTransfer func(context.Context, *Phone) (*client.Receipt, error)
}

// TransferOutcome is the counted outcome of one transfer.
type TransferOutcome struct {
	ID                     protocol.Hash
	Status                 history.Status
	ScheduledTime, EndTime time.Time
	// Number is the block of the receipt, or 0.
	Number uint64
}

// GetLatency returns the time from the scheduled send to the receipt, or timeout without a receipt.
func (o *TransferOutcome) GetLatency(timeout time.Duration) time.Duration {
	if o.Number == 0 {
		return timeout
	}
	return o.EndTime.Sub(o.ScheduledTime)
}
