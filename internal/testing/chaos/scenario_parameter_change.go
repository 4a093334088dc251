package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// loweredMinFee is the min_fee between the two changes. The load pays that of the genesis throughout.
	loweredMinFee = 10
	// payerAccount pays the going fee throughout. underpayerAccount has a transfer pending while min_fee rises.
	payerAccount, underpayerAccount = 2, 3
	// idleAccount pays before and after that rise, and makes no request in between.
	idleAccount = 4
)

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "parameter-change", Summary: "operators change the block interval, min_fee and bond_amount of a running chain, and change them back",
		EditDefaults: func(settings *Settings) {
			useShortEpochs(settings)
			settings.Size.HostCount, settings.Size.CheckerCount, settings.Size.BucketCount, settings.GatewayCount = 6, 120, 4, 1
		},
		Execute: executeParameterChange,
	})
}

func executeParameterChange(ctx context.Context, r *Run) error {
	payer, err := r.openWallet(ctx, protocol.DeriveTestAccountKey(payerAccount), false)
	if err != nil {
		return err
	} else if r.Chain.GetLatestEpoch().Record == nil {
		return errors.New("the scenario needs protocol version 3")
	}
	firstNumber, isDone := r.Observer.GetLatestNumber(), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(isDone)
		return changeParametersTwice(ctx, r)
	})
	group.Go(func() error {
		for lowestFee, failedCount := uint64(math.MaxUint64), 0; ; {
			payment, err := payer.sendPayment(ctx, getMerchant(), 1000)
			if lowestFee = min(lowestFee, payment.Transfer.Fee); err != nil {
				return err
			} else if payment.State != client.StateFinal {
				failedCount++
			}
			select {
			case <-isDone:
				r.ExpectCount("wallet.unexecuted_payment_count", failedCount, 0)
				r.ExpectCount("wallet.lowest_fee", int(lowestFee), loweredMinFee)
				return nil
			default:
			}
		}
	})
	if err := group.Wait(); err != nil {
		return err
	}
	r.ExpectWithin("max_gap", r.Observer.ComputeMaxGap(firstNumber), maxResumeDelay)
	return nil
}

func changeParametersTwice(ctx context.Context, r *Run) error {
	first := r.Chain.GetLatestEpoch()
	interval, bondAmount := first.BlockInterval(), first.Configuration.BondAmount
	err := r.changeParameters(ctx, "slower", 2*interval, "--min-fee", fmt.Sprint(loweredMinFee), "--bond-amount", fmt.Sprint(2*bondAmount), "--buckets", "2")
	if err != nil {
		return err
	}
	transfers := make([]protocol.Transfer, 2)
	for nonce, fee := range []uint64{first.MinFee, loweredMinFee} {
		transfers[nonce] = protocol.Transfer{Recipient: getMerchant(), Amount: 1, Fee: fee, Nonce: uint64(nonce), Expiry: math.MaxUint64}
		transfers[nonce].Sign(r.Chain.ID, protocol.DeriveTestAccountKey(underpayerAccount))
		r.recordSubmission(&transfers[nonce])
	}
	// The second transfer waits in every mempool for the first, which follows once min_fee has risen again.
	pending, err := r.GetEndpoint(0).SubmitTransactions(ctx, [][]byte{protocol.Encode(&transfers[1])}, 0)
	if err != nil || pending.Results[0].Status != api.StatusPending {
		return errors.Join(errors.New("a transfer with the lowered min_fee is not pending"), err)
	}
	idle, err := r.openWallet(ctx, protocol.DeriveTestAccountKey(idleAccount), false)
	if err != nil {
		return err
	} else if _, err := idle.sendPayment(ctx, getMerchant(), 1000); err != nil {
		return err
	}
	// A node that restarts reads the configuration from its disk.
	restarted := r.ListHonestHosts()[0]
	if err := errors.Join(r.Network.KillNode(int(restarted)), r.Network.StartNode(int(restarted))); err != nil {
		return err
	}
	if err := r.changeParameters(ctx, "faster", interval*4/5, "--min-fee", fmt.Sprint(first.MinFee), "--bond-amount", fmt.Sprint(bondAmount)); err != nil {
		return err
	}
	if payment, err := idle.sendPayment(ctx, getMerchant(), 1000); err != nil || payment.State != client.StateFinal {
		return errors.Join(fmt.Errorf("the payment of a wallet that was idle while min_fee rose is %s", payment.State), err)
	}
	reader, err := r.openClient(ctx, r.gatewayURLs[0])
	if err != nil {
		return err
	}
	if _, err := r.GetEndpoint(0).SubmitTransactions(ctx, [][]byte{protocol.Encode(&transfers[0])}, 0); err != nil {
		return err
	}
	if _, err := r.Observer.WaitForBlocks(ctx, 10); err != nil {
		return err
	}
	account, err := reader.GetAccount(ctx, transfers[0].Sender.Address())
	if err == nil {
		r.ExpectCount("underpayer.executed_count", int(account.Nonce), 1)
	}
	return err
}

func (r *Run) listNodeDirectories(peers []wire.Peer) (directories []string) {
	for _, peer := range peers {
		directories = append(directories, filepath.Dir(r.getConfigPath(peer)))
	}
	return directories
}

// changeParameters returns once blocks have the new interval.
func (r *Run) changeParameters(ctx context.Context, name string, interval time.Duration, flags ...string) error {
	signers := r.listNodeDirectories(slices.Concat(r.ListProducers(), r.ListHonestHosts()))
	if err := r.commands.changeConfiguration(ctx, name, signers, append(flags, "--block-interval", interval.String())...); err != nil {
		return err
	}
	// A busy machine can only lengthen a gap, so the shortest one shows the interval.
	const minGapCount = 8
	firstNumber, shortest := r.Observer.getFinalEpoch().FirstNumber, time.Duration(math.MaxInt64)
	err := WaitUntil(ctx, "a gap of "+interval.String(), func() bool {
		blocks := r.Observer.ListBlocks(firstNumber)
		for index := 1; index < len(blocks); index++ {
			shortest = min(shortest, time.Duration(blocks[index].Header.TimestampMS-blocks[index-1].Header.TimestampMS)*time.Millisecond)
		}
		return len(blocks) > minGapCount && shortest <= interval*6/5
	})
	r.ExpectAtLeast(name+".shortest_gap_ms", float64(shortest.Milliseconds()), float64(interval.Milliseconds())*0.9)
	return err
}
