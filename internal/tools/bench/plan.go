package bench

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"math"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/csvtable"
)

const (
	// maxOffset bounds a run, and so rejects a trace whose offsets are Unix times.
	maxOffset = 7 * 24 * time.Hour
	// maxGeneratedAmount keeps the busiest sender funded for days.
	maxGeneratedAmount = 100
)

// plannedTransfer is a transfer between account indexes.
type plannedTransfer struct {
	offset                    time.Duration
	sender, recipient, amount uint64
	// sequence is the count of the sender's earlier transfers in the plan.
	sequence uint64
}

// plan is the traffic of one run.
type plan struct {
	// transfers yields in order of offset, and the same values each time.
	transfers     iter.Seq[plannedTransfer]
	transferCount int
	duration      time.Duration
	// senders holds each sender once.
	senders []uint64
	// countTransfers returns the count of a sender's transfers.
	countTransfers func(sender uint64) uint64
}

func newPlan(load *Load, accountCount uint64) (*plan, error) {
	if load.TracePath == "" {
		return generatePlan(load, accountCount)
	}
	file, err := os.Open(load.TracePath)
	if err != nil {
		return nil, fmt.Errorf("reading --trace: %w", err)
	}
	defer file.Close()
	trace, err := readTrace(file, load)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", load.TracePath, err)
	}
	return trace, nil
}

// readTrace keeps the rows of the load's partition. Sequences follow the file's order, whatever the offsets.
func readTrace(input io.Reader, load *Load) (*plan, error) {
	var columns []csvtable.Column
	for _, name := range []string{"offset_ms", "sender", "recipient", "amount"} {
		columns = append(columns, csvtable.Column{Name: name, Kind: csvtable.Number})
	}
	var transfers []plannedTransfer
	trace, sequences := &plan{}, map[uint64]uint64{}
	err := csvtable.Read(input, columns, func(row *csvtable.Row) (err error) {
		var values [4]uint64
		for index, column := range columns {
			if values[index], err = row.ParseUint(column.Name); err != nil {
				return err
			}
		}
		offsetMS, sender, recipient, amount := values[0], values[1], values[2], values[3]
		switch {
		case offsetMS > uint64(maxOffset.Milliseconds()):
			return row.NewError("offset_ms", fmt.Sprintf("exceeds %d; count milliseconds from the start of the trace", maxOffset.Milliseconds()))
		case amount == 0:
			return row.NewError("amount", "is below the minimum of 1; remove the row")
		case sender%load.PartitionCount != load.PartitionIndex:
			return nil
		case sequences[sender] == 0:
			trace.senders = append(trace.senders, sender)
		}
		transfers = append(transfers, plannedTransfer{time.Duration(offsetMS) * time.Millisecond, sender, recipient, amount, sequences[sender]})
		sequences[sender]++
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(transfers) == 0 {
		return nil, fmt.Errorf("the trace has no transfer in partition %d of %d", load.PartitionIndex, load.PartitionCount)
	}
	slices.SortStableFunc(transfers, func(a, b plannedTransfer) int { return cmp.Compare(a.offset, b.offset) })
	trace.transfers, trace.transferCount, trace.duration = slices.Values(transfers), len(transfers), transfers[len(transfers)-1].offset
	trace.countTransfers = func(sender uint64) uint64 { return sequences[sender] }
	return trace, nil
}

// getPartitionAccount returns the account at a position among this generator's senders. The first ones are the connected phones.
func (l *Load) getPartitionAccount(position uint64) uint64 {
	return l.ReservedAccountCount + position*l.PartitionCount + l.PartitionIndex
}

// generatePlan returns evenly spaced transfers. Its memory grows with the distinct senders, not with the duration.
func generatePlan(load *Load, accountCount uint64) (*plan, error) {
	first := load.ReservedAccountCount
	if accountCount < first || accountCount-first < max(load.PartitionCount, 2) {
		return nil, fmt.Errorf("the genesis has %d accounts, too few for %d partitions after %d reserved accounts", accountCount, load.PartitionCount, first)
	}
	usableCount := accountCount - first
	senderCount := (usableCount - load.PartitionIndex + load.PartitionCount - 1) / load.PartitionCount
	if load.ConnectedCount > senderCount {
		return nil, fmt.Errorf("--connected is %d, but this partition has only %d accounts", load.ConnectedCount, senderCount)
	}
	recipientCount, getRecipient := usableCount, func(position uint64) uint64 { return first + position }
	if load.ConnectedCount > 0 {
		recipientCount, getRecipient = load.ConnectedCount, load.getPartitionAccount
	}
	generated := &plan{transferCount: max(int(math.Round(load.Rate*load.Duration.Seconds())), 1), duration: load.Duration}
	sequences := make([]uint32, senderCount)
	generated.transfers = func(yield func(plannedTransfer) bool) {
		clear(sequences)
		// Generators with one seed share their popular recipients.
		layout := rand.New(rand.NewPCG(load.Seed, math.MaxUint64))
		recipients := newPowerLaw(recipientCount, load.RecipientSkew, layout)
		senders := newPowerLaw(senderCount, load.SenderSkew, layout)
		random := rand.New(rand.NewPCG(load.Seed, load.PartitionIndex))
		for index := range generated.transferCount {
			position := senders.sampleIndex(random)
			if load.UsesPhones && load.SenderSkew == 0 {
				position = (senders.shift + uint64(index)) % senderCount // no phone waits for another's nonce
			}
			sender, recipient := load.getPartitionAccount(position), recipients.sampleIndex(random)
			if getRecipient(recipient) == sender {
				recipient = (recipient + 1) % recipientCount
			}
			offset := time.Duration(float64(index) / load.Rate * float64(time.Second))
			if !yield(plannedTransfer{offset, sender, getRecipient(recipient), 1 + random.Uint64N(maxGeneratedAmount), uint64(sequences[position])}) {
				return
			}
			sequences[position]++
		}
	}
	for transfer := range generated.transfers {
		if transfer.sequence == 0 {
			generated.senders = append(generated.senders, transfer.sender)
		}
	}
	totals := slices.Clone(sequences)
	generated.countTransfers = func(sender uint64) uint64 { return uint64(totals[(sender-first)/load.PartitionCount]) }
	return generated, nil
}

// powerLaw samples indexes below count. The index of rank r has a probability of about r^-exponent,
// and ranks map to indexes by a random affine permutation.
type powerLaw struct {
	count, multiplier, shift uint64
	exponent                 float64
}

func newPowerLaw(count uint64, exponent float64, random *rand.Rand) powerLaw {
	for {
		multiplier := 1 + random.Uint64N(count)
		if new(big.Int).GCD(nil, nil, new(big.Int).SetUint64(multiplier), new(big.Int).SetUint64(count)).Uint64() == 1 {
			return powerLaw{count: count, multiplier: multiplier, shift: random.Uint64N(count), exponent: exponent}
		}
	}
}

// sampleIndex inverts the distribution function of the density x^-exponent on [1, count+1).
func (p *powerLaw) sampleIndex(random *rand.Rand) uint64 {
	uniform, end := random.Float64(), float64(p.count+1)
	var sample float64
	if power := 1 - p.exponent; power == 0 {
		sample = math.Pow(end, uniform)
	} else {
		sample = math.Pow(1+uniform*(math.Pow(end, power)-1), 1/power)
	}
	high, low := bits.Mul64(min(uint64(sample)-1, p.count-1), p.multiplier)
	return (bits.Rem64(high, low, p.count) + p.shift) % p.count
}
