package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/sitarapay/bucketchain/client"
	stakeviews "github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	operatorAccount = 2
	// mistakenAccount sends a deposit of the wrong amount.
	mistakenAccount = 3
)

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "pool-churn", Summary: "a newcomer bonds, votes, is paid, exits and is repaid, while a founder exits and a dead one is removed",
		EditDefaults: func(settings *Settings) {
			useShortEpochs(settings)
			// Each host has one checker, because a pool below 100 loses one in each epoch.
			size := &settings.Size
			size.HostCount, size.LeafHostCount, size.CheckerCount, size.BucketCount, settings.GatewayCount = 6, 6, 12, 2, 1
		},
		Execute: executePoolChurn,
	})
}

func executePoolChurn(ctx context.Context, r *Run) error {
	reader, err := r.openClient(ctx, r.Endpoints...)
	if err != nil {
		return err
	} else if r.Chain.GetLatestEpoch().Record == nil {
		return errors.New("the scenario needs protocol version 3")
	}
	// The dead host is an uplink of every leaf. The exiting one has the pool index 0, so its exit shifts every other.
	firstNumber, hosts, founders := r.Observer.GetLatestNumber(), r.ListHonestHosts(), r.Chain.GetGenesisEpoch().Hosts
	exitingKey, deadKey := founders[0].NodeKey, founders[1].NodeKey
	if err := r.waitForGateway(ctx, 0); err != nil {
		return err
	}
	r.AllowExit(hosts[1])
	// This exit reaches only a gateway.
	_, err = RunCommand(ctx, "stake", "exit", "--node-dir", filepath.Dir(r.getConfigPath(hosts[0])),
		"--genesis", r.GenesisPath, "--endpoints", r.gatewayURLs[0], "--state-dir", filepath.Join(r.Directory, "wallet-founder"))
	if err := errors.Join(err, r.Network.KillNode(int(hosts[1])), expectWrongDepositCostsItsFee(ctx, r, reader), runNewcomer(ctx, r, reader)); err != nil {
		return err
	}
	bonds, err := r.Observer.waitForBonds(ctx, reader, "the removal of both founders", func(bonds *client.Bonds) bool {
		return countBonds(bonds, exitingKey, (*protocol.Bond).IsInPool)+countBonds(bonds, deadKey, (*protocol.Bond).IsInPool) == 0
	})
	if err != nil {
		return err
	}
	leftCount := int(founders[0].CheckerCount + founders[1].CheckerCount)
	r.ExpectCount("removed_checker_count", len(r.Observer.listRemovedKeys()), leftCount+1)
	r.ExpectCount("active_bond_count", countMatches(bonds.Table.Bonds, func(bond protocol.Bond) bool { return bond.Status == protocol.BondActive }), int(r.Size.CheckerCount)-leftCount)
	r.ExpectCount("forfeited_amount", int(bonds.Table.ForfeitedTotal), 0)
	r.Measure("epoch_count", float64(bonds.Epoch.Index))
	r.ExpectWithin("max_gap", r.Observer.ComputeMaxGap(firstNumber), maxResumeDelay)
	return nil
}

func expectWrongDepositCostsItsFee(ctx context.Context, r *Run, reader *client.Client) error {
	owner, epoch := protocol.DeriveTestAccountKey(mistakenAccount), r.Chain.GetLatestEpoch()
	transfer := &protocol.Transfer{Recipient: protocol.GetTreasuryAddress(), Amount: epoch.Configuration.BondAmount + 1, Fee: epoch.MinFee, Expiry: math.MaxUint64}
	transfer.SetDeposit(protocol.Deposit{})
	transfer.Sign(r.Chain.ID, owner)
	r.recordSubmission(transfer)
	receipt, err := reader.Deliver(ctx, transfer, client.DeliveryOptions{})
	if receipt == nil {
		return fmt.Errorf("the wrong deposit has no receipt: %w", err)
	}
	account, err := reader.GetAccount(ctx, owner.PublicKey().Address())
	if err == nil {
		r.ExpectCount("wrong_deposit.cost_amount", int(protocol.TestAccountBalance-account.Balance), int(epoch.MinFee))
	}
	return err
}

// runNewcomer takes one host through every state with the commands of an operator.
func runNewcomer(ctx context.Context, r *Run, reader *client.Client) error {
	host, err := r.startNewHost(ctx, "newcomer", false)
	if err != nil {
		return err
	}
	nodeKey, ownerFlags := host.NodeKey.PublicKey(), []string{"--node-dir", host.directory, "--test-account", fmt.Sprint(operatorAccount)}
	// The second wallet has never seen the first one's deposit.
	for _, store := range []string{"operator", "operator", "second-device"} {
		if err := r.commands.runStakeCommand(ctx, nil, store, append([]string{"bond"}, ownerFlags...)...); err != nil {
			return err
		}
	}
	var statuses []string
	var stake stakeviews.StakeView
	waitForStatus := func(expected string) error {
		var statusErr error
		_, err := r.Observer.waitForBonds(ctx, reader, "the newcomer's status "+expected, func(*client.Bonds) bool {
			stake = stakeviews.StakeView{}
			if statusErr = r.commands.runStakeCommand(ctx, &stake, "operator", append([]string{"status"}, ownerFlags...)...); statusErr != nil {
				return true
			}
			status := "queued"
			if len(stake.Bonds) > 0 {
				status = stake.Bonds[0].Status
			} else if stake.Earnings.Queued == 0 {
				status = "repaid"
			}
			statuses = slices.Compact(append(statuses, status))
			return status == expected
		})
		return errors.Join(err, statusErr)
	}
	if err := waitForStatus("active"); err != nil {
		return err
	}
	checkerKey := host.CheckerKeys[0].PublicKey().Bytes()
	if err := r.Observer.waitForVote(ctx, checkerKey); err != nil {
		return err
	}
	if err := errors.Join(r.Network.KillNode(host.index), r.Network.StartNode(host.index)); err != nil {
		return err
	}
	if err := r.Observer.waitForVote(ctx, checkerKey); err != nil {
		return fmt.Errorf("after the newcomer's restart: %w", err)
	}
	if err := r.commands.runStakeCommand(ctx, nil, "operator", append([]string{"exit"}, ownerFlags...)...); err != nil {
		return err
	}
	if err := waitForStatus("repaid"); err != nil {
		return err
	}
	r.PrintProgress("the newcomer %x was %v", nodeKey[:4], statuses)
	account, err := reader.GetAccount(ctx, protocol.DeriveTestAccountKey(operatorAccount).PublicKey().Address())
	if err != nil {
		return err
	}
	epoch := r.Chain.GetLatestEpoch()
	r.ExpectCount("newcomer.deposited_amount", int(stake.Earnings.Deposited), int(epoch.Configuration.BondAmount))
	r.ExpectAtLeast("newcomer.earned_amount", float64(stake.Earnings.Earned), 1)
	r.ExpectCount("newcomer.balance_gain", int(account.Balance)-protocol.TestAccountBalance, int(stake.Earnings.Earned)-int(account.Nonce*epoch.MinFee))
	if err := r.commands.runStakeCommand(ctx, nil, "operator", append([]string{"bond"}, ownerFlags...)...); !errors.Is(err, client.ErrDepositSpent) {
		return errors.Join(errors.New("after the repayment, stake bond does not report the spent deposit"), err)
	}
	return nil
}
