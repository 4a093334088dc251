package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// attackedEpochCount lets a deposit be collected and refunded, and a suspicion run out.
	attackedEpochCount = 6
	// cheatingDuration is how long after an update is due the adversary proposes those that hosts must refuse.
	cheatingDuration = 1500 * time.Millisecond
	// lateLeaver is the host index of the leaver whose owner exits only during the attacks.
	lateLeaver = leaverCount - 1
)

// These need Options.attacksStake.
const (
	counterLateExit      Counter = "exit_applied_against_the_producers"
	counterHeartbeat     Counter = "heartbeat_of_an_active_bond_applied"
	counterLostKeyRefund Counter = "deposit_without_a_host_refunded"
)

// stakeAttacks is a last phase on a healed network, where every honest bond is known to be live. Producers and dishonest
// stake try to remove a live checker, to keep a stake, and to choose the deposits.
type stakeAttacks struct {
	*simulation
	// firstEpochIndex is that of the first epoch whose update the phase checks. It is 0 before the phase.
	firstEpochIndex uint64
	// exitTime is when an honest node first synced the exit of lateLeaver.
	exitTime time.Time
	// lostDeposit has keys that no host has.
	lostDeposit protocol.Deposit
	// omitsDeposits is Options.omitsDeposits.
	omitsDeposits bool
}

func (a *stakeAttacks) isRunning() bool { return a != nil && a.firstEpochIndex > 0 }

func (a *stakeAttacks) run() {
	const owner = listProbeAccount
	a.firstEpochIndex = a.chain.GetLatestEpoch().Index + 1
	a.lostDeposit = protocol.NewDeposit(a.chain.ID, getTestKeys()[owner].PublicKey(), getTestKeys()[owner], getPointSecret(maxCheckerCount))
	transfer := protocol.Transfer{
		Recipient: protocol.GetTreasuryAddress(), Amount: bondAmount, Fee: a.chain.GetLatestEpoch().MinFee, Expiry: math.MaxUint64,
		Nonce: a.observer.getHead().accounts[getAddress(owner).TrieKey()].Nonce,
	}
	transfer.SetDeposit(a.lostDeposit)
	a.workload.submit(a.workload.chooseNode(!a.hasAdversary()), a.workload.signTransfer(owner, transfer))
	a.repeat(churnRetryGap, a.sendExit)
	for index := range uint64(attackedEpochCount) {
		a.requireProgress("an epoch does not pass while stake is attacked", func() bool { return a.chain.GetLatestEpoch().Index >= a.firstEpochIndex+index })
	}
}

// sendExit reaches one honest host, once.
func (a *stakeAttacks) sendExit() {
	host := positions.GetHostPeer(a.chain, lateLeaver)
	if bond, target := a.findBond(host), a.workload.chooseNode(false); a.exitTime.IsZero() && bond != nil && target != nil && a.staysInPool(target.peer) {
		if target.process.SubmitNotices([]protocol.Notice{*protocol.NewExitNotice(a.chain.ID, bond.ID, getNodeKeys()[host])}) == nil {
			a.exitTime = a.scheduler.Now()
		}
	}
}

// corruptUpdate suspects every bond that allows it. Early in the epoch's overtime it also omits or forges changes.
func (a *stakeAttacks) corruptUpdate(update *protocol.Update, table *protocol.BondTable) {
	isCheating := a.scheduler.Now().Sub(epochs.GetDueTime(a.chain.GetLatestEpoch())) < cheatingDuration
	if isCheating && a.omitsDeposits {
		update.Deposits = nil
		return
	}
	if isCheating && a.drawChance(0.7) {
		clear(update.Exiting)
		clear(update.Alive)
	}
	if isCheating && a.drawChance(0.3) {
		update.Deposits = nil
	}
	forgesHeartbeats, forgesGuilt := isCheating && a.drawChance(0.2), isCheating && a.drawChance(0.1)
	for index := range table.Bonds {
		bond := &table.Bonds[index]
		if bond.CanBeSuspected() && a.isHonestBond(bond) {
			update.Suspected.Set(uint32(index))
		}
		if forgesHeartbeats && bond.IsSuspected() {
			update.Alive.Set(uint32(index))
		}
		if forgesGuilt && bond.CanForfeit() {
			update.Guilty.Set(uint32(index))
		}
	}
}

func (a *stakeAttacks) isHonestBond(bond *protocol.Bond) bool {
	return slices.ContainsFunc(a.nodes, func(n *node) bool { return getNodeKeys()[n.peer].PublicKey() == bond.NodeKey })
}

// checkEpoch compares an announced epoch with the one before it.
func (a *stakeAttacks) checkEpoch(previous, next *protocol.EpochState, update *protocol.Update) {
	if executedCount := a.observer.blocks[update.Snapshot.Header.Hash()].accounts[treasuryKey].Nonce; next.Table.DepositCount != executedCount {
		a.reportViolation(PromiseStake, "epoch %d has collected %d deposits, but its snapshot has %d", next.Record.Index, next.Table.DepositCount, executedCount)
	}
	if slices.ContainsFunc(next.Record.Added, func(added protocol.AddedChecker) bool { return added.Key == a.lostDeposit.CheckerKey }) {
		a.reportViolation(PromiseStake, "epoch %d admits a checker whose key no host has", next.Record.Index)
	}
	// An exit reaches every host in one grace period, and is overdue after another. A timestamp may be one more ahead.
	isExitDue := !a.exitTime.IsZero() && time.UnixMilli(int64(update.TimestampMS)).Sub(a.exitTime) > 3*a.chain.GetLatestEpoch().Configuration.GetGracePeriod()
	leaverKey := getNodeKeys()[positions.GetHostPeer(a.chain, lateLeaver)].PublicKey()
	for index := range previous.Table.Bonds {
		bond := &previous.Table.Bonds[index]
		if !bond.CanExit() {
			continue
		}
		isStaying := slices.ContainsFunc(next.Table.Bonds, func(other protocol.Bond) bool { return other.ID == bond.ID && other.CanExit() })
		a.countIf(update.Alive.Has(uint32(index)) && bond.Status == protocol.BondActive, counterHeartbeat)
		a.countIf(!isStaying && bond.CheckerKey == a.lostDeposit.CheckerKey, counterLostKeyRefund)
		switch {
		case update.Exiting.Has(uint32(index)):
			a.countIf(bond.NodeKey == leaverKey && a.hasAdversary(), counterLateExit)
		case bond.NodeKey == leaverKey && isExitDue:
			a.reportViolation(PromiseStake, "epoch %d omits the exit of bond %d", next.Record.Index, bond.ID)
		case !isStaying && a.isHonestBond(bond) && bond.SuspectedEpoch >= a.firstEpochIndex:
			a.reportViolation(PromiseStake, "epoch %d removes bond %d, whose host has been running since its suspicion in epoch %d", next.Record.Index, bond.ID, bond.SuspectedEpoch)
		}
	}
}
