package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/protocol"
)

// The censored keys by index. The first censoredWalletCount are wallets that pay, two for each answer of the censor.
const (
	overdraftKeyIndex = censoredWalletCount + iota
	nonceGapKeyIndex
	commandKeyIndex
	// unfundedKeyIndex is the first that Prepare does not fund.
	unfundedKeyIndex
)

const (
	censoredWalletCount = 10
	maxListDelay        = 3 * time.Second
	// rushBlockCount blocks are rushed before any list is in demand.
	rushBlockCount = 10
)

func init() {
	registerScenario(&Scenario{
		Name: "censor", Summary: "all producers drop chosen senders, refuse their reads, rush blocks, and ignore the first lists for 6 s",
		SupportsRemote: true, Prepare: fundCensoredKeys(unfundedKeyIndex),
		AssignBehaviors: func(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) []byzantine.Instruction {
			instructions := []byzantine.Instruction{{Name: byzantine.IgnoreLists, FromNumber: fromNumber, Duration: haltDuration}}
			instructions = append(instructions, listInstructions(fromNumber, byzantine.Censor, byzantine.RefuseReads, byzantine.Rush)...)
			return assignCollusion(chain, peer, fromNumber, instructions...)
		},
		Execute: executeCensor,
	})
}

func executeCensor(ctx context.Context, r *Run) error {
	wallets, err := r.openCensoredWallets(ctx, unfundedKeyIndex+1)
	if err != nil {
		return err
	}
	last, err := r.Observer.WaitForNumber(ctx, r.FromNumber+rushBlockCount)
	if err != nil {
		return err
	}
	r.ExpectWithin("rushed_block_interval", last.Time.Sub(r.Observer.ListBlocks(r.FromNumber)[0].Time)/rushBlockCount, max(r.Chain.GetGenesisEpoch().BlockInterval(), time.Second)*3/4)
	r.ExpectCount("producers_that_serve_censored_reads", countMatches(r.ListProducers(), func(peer wire.Peer) bool {
		_, err := r.GetEndpoint(peer).GetAccount(ctx, wallets[0].Address())
		return err == nil
	}), 0)
	if err := payWhileListsAreIgnored(ctx, r, wallets[:censoredWalletCount]); err != nil {
		return err
	}
	err = runForEach([]func() error{
		func() error {
			traces, err := r.sendFromEach(ctx, wallets[:censoredWalletCount])
			r.ExpectWithin("honored.send_to_list", r.expectListedPayments("honored", traces...), maxListDelay)
			return err
		},
		func() error { return payOverdraft(ctx, r, wallets[overdraftKeyIndex]) },
		func() error { return listNonceGap(ctx, r) },
		func() error { return payBeforeFunding(ctx, r, wallets[unfundedKeyIndex]) },
		func() error { return r.commands.payWithCommand(ctx, commandKeyIndex) },
	}, func(step func() error) error { return step() })
	return errors.Join(err, r.ExpectBehaviorCounts(ctx, byzantine.Censor, byzantine.RefuseReads, byzantine.Rush, byzantine.IgnoreLists, byzantine.SignAnything))
}

// payWhileListsAreIgnored makes the first lists. Finality must halt before their deadline until producers comply.
func payWhileListsAreIgnored(ctx context.Context, r *Run, wallets []*wallet) error {
	firstNumber := r.Observer.GetLatestNumber()
	traces, err := r.sendFromEach(ctx, wallets)
	r.ExpectWithin("ignored.send_to_list", r.expectListedPayments("ignored", traces...), maxListDelay)
	if err != nil {
		return err
	}
	// The first block whose votes cover a list is the one that the producers tried to finalize without it.
	blocks := r.Observer.ListBlocks(firstNumber)
	index := slices.IndexFunc(blocks, func(block *FinalBlock) bool { return len(block.ListSet) > 0 })
	if index < 0 {
		return fmt.Errorf("no certificate from number %d on covers a list", firstNumber)
	}
	resumed, earliestDeadline := blocks[index], uint64(math.MaxUint64)
	for _, trace := range traces {
		if trace.firstList != nil {
			earliestDeadline = min(earliestDeadline, trace.firstList.Deadline())
		}
	}
	halt := resumed.Time.Sub(time.UnixMilli(int64(resumed.Header.TimestampMS)))
	r.ExpectAtLeast("ignored.halt_ms", bench.ConvertToMS(halt), bench.ConvertToMS(haltDuration))
	r.ExpectAtLeast("ignored.blocks_from_halt_to_deadline", float64(earliestDeadline)-float64(resumed.Header.Number), 1)
	r.ExpectWithin("ignored.compliance_to_final_block", halt-haltDuration, maxResumeDelay)
	return nil
}

func payOverdraft(ctx context.Context, r *Run, w *wallet) error {
	trace, err := w.sendPayment(ctx, getMerchant(), walletBalance+1)
	if err != nil {
		return err
	}
	if trace.State != client.StateFailed || trace.firstList == nil {
		return fmt.Errorf("an overdraft is %s with list %v, expected %s with a list", trace.State, trace.firstList != nil, client.StateFailed)
	}
	r.expectResultByDeadline("overdraft.failed", trace.Receipt, trace.firstList)
	return nil
}

// listNonceGap lists a transfer that no wallet would sign.
func listNonceGap(ctx context.Context, r *Run) error {
	host := r.ListHonestHosts()[0]
	listed, err := r.listTransfer(ctx, host, byzantine.DeriveCensoredKey(nonceGapKeyIndex), 1000)
	if err != nil {
		return err
	}
	return r.expectListedResult(ctx, "nonce_gap.skipped", host, listed, protocol.ResultSkipped)
}

// payBeforeFunding shows that a skipped payment stays open: it executes once its sender exists.
func payBeforeFunding(ctx context.Context, r *Run, w *wallet) error {
	getTrace, err := w.startPayment(ctx, getMerchant(), 1)
	if err != nil {
		return err
	}
	hasEnded := func() bool { return !getTrace().endTime.IsZero() }
	if err := WaitUntil(ctx, "the unfunded payment's skipped result", func() bool { return getTrace().SkippedReceipt != nil || hasEnded() }); err != nil {
		return err
	}
	skipped := getTrace()
	if !skipped.State.IsOpen() || skipped.firstList == nil {
		return fmt.Errorf("an unfunded payment is %s with list %v, expected an open state with a list", skipped.State, skipped.firstList != nil)
	}
	r.expectResultByDeadline("unfunded.skipped", skipped.SkippedReceipt, skipped.firstList)
	if err := errors.Join(r.fundAddresses(ctx, w.Address()), WaitUntil(ctx, "the skipped payment to execute", hasEnded)); err != nil {
		return err
	}
	r.ExpectCount("unfunded.executed_after_funding_count", countMatches([]paymentTrace{getTrace()}, func(trace paymentTrace) bool {
		return trace.State == client.StateFinal
	}), 1)
	return nil
}
