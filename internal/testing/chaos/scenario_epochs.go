package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

const (
	// minBoundaryAllowance is the delay that a boundary may add to a block, if that exceeds the block interval.
	minBoundaryAllowance = 500 * time.Millisecond
	depositorAccount     = 1
	// missedEpochCount exceeds the epochs whose bond table a node needs, so a returning node skips one.
	missedEpochCount = 3
)

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "epochs", Summary: "short epochs pay rewards and refund a deposit, while nodes are wiped and all are killed before a boundary",
		EditDefaults: func(settings *Settings) {
			useShortEpochs(settings)
			settings.Size.CheckerCount, settings.Size.BucketCount, settings.GatewayCount = 400, 4, 1
		},
		EditConfig: func(_ wire.Peer, configuration *config.Config) {
			configuration.Producer.SnapshotSyncDistance = shortSyncDistance
		},
		Execute: executeEpochs,
	})
}

func executeEpochs(ctx context.Context, r *Run) error {
	depositor, err := r.openClient(ctx, r.Endpoints...)
	if err != nil {
		return err
	}
	receipt, err := sendDeposit(ctx, r, depositor)
	if err != nil {
		return err
	}
	firstNumber := r.Observer.GetLatestNumber()
	if err := r.Observer.waitForBoundaries(ctx, 2); err != nil {
		return err
	}
	r.expectShortBoundaries(firstNumber)
	v, err := r.selectVictims(ctx)
	if err != nil {
		return err
	}
	restart := r.newKillFault(r.listAllNodes()...)
	restart.inject = chainSteps(r.Observer.waitForAnnouncement, restart.inject)
	err = r.runEpisodes(ctx,
		episode{
			name: "wiped", faults: []fault{r.newDiskFault(r.removeData, append(v.listTolerated(), r.getGateway(0))...)},
			whileFaulty: func(ctx context.Context, _ checkpoint) error {
				return r.Observer.waitForBoundaries(ctx, missedEpochCount)
			},
		},
		episode{name: "killed_after_announcement", faults: []fault{restart}, haltsFinality: true})
	if err := errors.Join(err, r.waitForGateway(ctx, 0)); err != nil {
		return err
	}
	// The depositor has been away for all of these epochs, and a new client of the wiped gateway has none.
	newClient, err := r.openClient(ctx, r.gatewayURLs[0])
	if err != nil {
		return err
	}
	if _, err := newClient.VerifyReceipt(receipt.Encode()); err != nil {
		return fmt.Errorf("verifying the deposit's receipt: %w", err)
	}
	return expectEarnings(ctx, r, depositor)
}

// sendDeposit bonds keys that never run, so the bond waits until it is refunded.
func sendDeposit(ctx context.Context, r *Run, sender *client.Client) (*client.Receipt, error) {
	owner, epoch, entropy := protocol.DeriveTestAccountKey(depositorAccount), r.Chain.GetLatestEpoch(), [32]byte{depositorAccount}
	if epoch.Record == nil {
		return nil, errors.New("the scenario needs protocol version 3")
	}
	transfer := &protocol.Transfer{Recipient: protocol.GetTreasuryAddress(), Amount: epoch.Configuration.BondAmount, Fee: epoch.MinFee, Expiry: math.MaxUint64}
	transfer.SetDeposit(protocol.NewDeposit(r.Chain.ID, owner.PublicKey(), protocol.NewPrivateKey(entropy), bls.DeriveSecretKey(entropy)))
	transfer.Sign(r.Chain.ID, owner)
	r.recordSubmission(transfer)
	return sender.Deliver(ctx, transfer, client.DeliveryOptions{})
}

// expectShortBoundaries bounds the gaps before each first announcement and each epoch's first two blocks, from firstNumber on.
func (r *Run) expectShortBoundaries(firstNumber uint64) {
	blocks, interval := r.Observer.ListBlocks(firstNumber), r.Chain.GetLatestEpoch().BlockInterval()
	var boundaryGap, otherGap time.Duration
	for index := 1; index < len(blocks); index++ {
		header, parent, gap := &blocks[index].Header, &blocks[index-1].Header, blocks[index].Time.Sub(blocks[index-1].Time)
		if epoch := r.Chain.GetEpoch(header.Number); header.NextEpochHash != parent.NextEpochHash || epoch.Index > 1 && header.Number == epoch.FirstNumber+1 {
			boundaryGap = max(boundaryGap, gap)
		} else {
			otherGap = max(otherGap, gap)
		}
	}
	r.Measure("other_max_gap_ms", float64(otherGap.Milliseconds()))
	r.ExpectWithin("boundary.max_gap", boundaryGap, interval+max(interval, minBoundaryAllowance))
}

// expectEarnings waits for the refund of the deposit, and expects that a founder and a producer have been paid.
func expectEarnings(ctx context.Context, r *Run, reader *client.Client) error {
	var bonds *client.Bonds
	readEarnings := func(owner protocol.Address) (earnings *client.Earnings, err error) {
		if bonds, err = readBonds(ctx, reader); err != nil {
			return nil, err
		}
		return reader.GetEarnings(ctx, bonds, owner)
	}
	configuration := r.Chain.GetLatestEpoch().Configuration
	for {
		earnings, err := readEarnings(protocol.DeriveTestAccountKey(depositorAccount).PublicKey().Address())
		if err != nil {
			return err
		}
		if earnings.Held+earnings.Queued == 0 {
			r.ExpectCount("deposit.refunded_amount", int(earnings.Paid), int(configuration.BondAmount))
			r.ExpectCount("deposit.earned_amount", int(earnings.GetEarned()), 0)
			break
		}
		if err := r.Observer.waitForBoundaries(ctx, 1); err != nil {
			return err
		}
	}
	r.Measure("epoch_count", float64(bonds.Epoch.Index))
	r.ExpectCount("bond_count", len(bonds.Table.Bonds), int(bonds.Epoch.CheckerCount))
	founder := bonds.Table.Bonds[0].OwnerKey.Address()
	for name, owner := range map[string]protocol.Address{"founder": founder, "producer": configuration.Producers[0].PayoutAddress} {
		earnings, err := readEarnings(owner)
		if err != nil {
			return err
		}
		r.ExpectAtLeast(name+".paid_amount", float64(earnings.Paid), 1)
	}
	return nil
}
