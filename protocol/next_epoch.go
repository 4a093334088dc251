package protocol

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// suspicionEpochCount is how many updates after a suspicion remove a bond that has sent no heartbeat.
const suspicionEpochCount = 3

// ComputeNextEpoch verifies update and returns the epoch after the chain's latest one, whose bonds are in table.
// It is pure, and modifies no argument. A host that approves the result must also compare the timestamp with its clock,
// and the bitmaps with its notices.
func ComputeNextEpoch(chain *Chain, table *BondTable, update *Update) (*EpochState, error) {
	treasury, err := verifyUpdate(chain, table, update)
	if err != nil {
		return nil, err
	}
	current := chain.GetLatestEpoch()
	t := &transition{chain: chain, current: current, index: current.Index + 1, configuration: current.Configuration, table: *table}
	t.table.Bonds = slices.Clone(table.Bonds)
	record := EpochRecord{PreviousHash: current.getLinkHash(), Index: t.index, FirstNumber: update.FirstNumber, TimestampMS: update.TimestampMS}
	t.applyNotices(update)
	if update.Configuration != nil {
		t.configuration, record.Configuration = &update.Configuration.Configuration, &update.Configuration.Configuration
	}
	poolSize := t.changePool()
	record.Removed, record.Added = comparePools(table.Bonds, t.table.Bonds)
	t.collectDeposits(update.Deposits)
	producerReward := t.distributeRewards(t.computeSurplus(treasury))
	payouts := t.selectPayouts(producerReward, poolSize)
	record.TableHash, record.PayoutsHash = t.table.Hash(), payouts.Hash()
	return &EpochState{Record: record, Table: t.table, Payouts: payouts}, nil
}

// transition is the state of one ComputeNextEpoch call.
type transition struct {
	chain   *Chain
	current *Epoch
	// index, configuration and table are the next epoch's.
	index         uint64
	configuration *Configuration
	table         BondTable
}

func (t *transition) setStatus(bond *Bond, status BondStatus) {
	bond.Status, bond.StatusEpoch, bond.SuspectedEpoch = status, t.index, 0
}

// applyNotices applies the bitmaps, and the deadlines of suspicions and of unbonding.
func (t *transition) applyNotices(update *Update) {
	for index := range uint32(len(t.table.Bonds)) {
		bond := &t.table.Bonds[index]
		if update.Guilty.Has(index) {
			t.table.ForfeitedTotal += bond.Balance
			bond.Balance, bond.IsForfeited = 0, true
		}
		if update.Alive.Has(index) {
			bond.SuspectedEpoch = 0
		} else if update.Suspected.Has(index) {
			bond.SuspectedEpoch = t.index
		}
		mustLeave := bond.IsForfeited || update.Exiting.Has(index) || bond.IsSuspected() && t.index-bond.SuspectedEpoch >= suspicionEpochCount
		switch {
		case mustLeave && bond.Status == BondActive:
			t.setStatus(bond, BondLeaving)
		case mustLeave && bond.Status == BondWaiting:
			t.setStatus(bond, BondUnbonding)
		case bond.Status == BondUnbonding && t.index-bond.StatusEpoch >= t.current.Configuration.UnbondingEpochs:
			t.setStatus(bond, BondClosed)
		}
	}
}

// selectBonds returns the bonds that match isSelected, in the order of compare and then of the table.
func (t *transition) selectBonds(isSelected func(*Bond) bool, compare func(a, b *Bond) int) (selected []*Bond) {
	for index := range t.table.Bonds {
		if isSelected(&t.table.Bonds[index]) {
			selected = append(selected, &t.table.Bonds[index])
		}
	}
	if compare != nil {
		slices.SortStableFunc(selected, compare)
	}
	return selected
}

// changePool admits and releases bonds up to the churn limit, and returns the new pool's size.
func (t *transition) changePool() int {
	poolSize := int(t.current.CheckerCount)
	churnLimit := (poolSize + 99) / 100
	waiting := t.selectBonds(
		func(bond *Bond) bool { return bond.Status == BondWaiting && !bond.IsSuspected() },
		func(a, b *Bond) int { return cmp.Compare(a.ID, b.ID) })
	for _, bond := range waiting[:min(len(waiting), churnLimit)] {
		t.setStatus(bond, BondActive)
		poolSize++
	}
	leaving := t.selectBonds(
		func(bond *Bond) bool { return bond.Status == BondLeaving },
		func(a, b *Bond) int { return cmp.Compare(a.StatusEpoch, b.StatusEpoch) })
	for _, bond := range leaving[:min(len(leaving), churnLimit)] {
		if parameters := t.configuration.getParameters(poolSize-1, t.current.GetDepth()); parameters.Validate() != nil {
			break
		}
		t.setStatus(bond, BondUnbonding)
		poolSize--
	}
	return poolSize
}

// comparePools returns the difference between the pools of two parallel lists of bonds.
func comparePools(before, after []Bond) (removed []uint32, added []AddedChecker) {
	var oldIndex, newIndex uint32
	for index := range before {
		wasInPool, isInPool := before[index].IsInPool(), after[index].IsInPool()
		if wasInPool && !isInPool {
			removed = append(removed, oldIndex)
		} else if isInPool && !wasInPool {
			added = append(added, AddedChecker{Index: newIndex, Key: after[index].CheckerKey})
		}
		if wasInPool {
			oldIndex++
		}
		if isInPool {
			newIndex++
		}
	}
	return removed, added
}

// collectDeposits adds one bond for each deposit: a waiting one, or an unbonding one that only awaits its refund.
func (t *transition) collectDeposits(deposits []Transfer) {
	if len(deposits) == 0 {
		return
	}
	bonds, memberCount := t.table.Bonds, 0
	// A new bond follows the table index that lastIndexes holds for its node key. New hosts get indexes beyond the table.
	checkerKeys, lastIndexes, followers := make(map[BLSKey]bool, len(bonds)), make(map[PublicKey]int, len(bonds)), map[int][]Bond{}
	for index := range bonds {
		if checkerKeys[bonds[index].CheckerKey] = true; bonds[index].Status <= BondLeaving {
			lastIndexes[bonds[index].NodeKey] = index
			memberCount++
		}
	}
	for position := range deposits {
		transfer, followedIndex := &deposits[position], len(bonds)+position
		bond := Bond{
			ID: uint64(t.chain.GetGenesisEpoch().CheckerCount) + t.table.DepositCount, OwnerKey: transfer.Sender, Balance: transfer.Amount,
			Status: BondUnbonding, StatusEpoch: t.index,
		}
		t.table.DepositCount++
		deposit, _ := transfer.GetDeposit()
		if memberCount < MaxPoolSize && !checkerKeys[deposit.CheckerKey] && deposit.NodeKey != (PublicKey{}) &&
			!t.configuration.hasProducer(deposit.NodeKey) && deposit.Verify(t.chain.ID, transfer.Sender) {
			bond.NodeKey, bond.CheckerKey, bond.Status, bond.SuspectedEpoch = deposit.NodeKey, deposit.CheckerKey, BondWaiting, t.index
			if lastIndex, isKnownHost := lastIndexes[bond.NodeKey]; isKnownHost {
				followedIndex = lastIndex
			}
			checkerKeys[bond.CheckerKey], lastIndexes[bond.NodeKey] = true, followedIndex
			memberCount++
		}
		followers[followedIndex] = append(followers[followedIndex], bond)
	}
	t.table.Bonds = make([]Bond, 0, len(bonds)+len(deposits))
	for index := range len(bonds) + len(deposits) {
		if index < len(bonds) {
			t.table.Bonds = append(t.table.Bonds, bonds[index])
		}
		t.table.Bonds = append(t.table.Bonds, followers[index]...)
	}
}

// computeSurplus returns the part of the treasury that no bond, forfeit or queued deposit can claim.
// It sets the table's QueuedAmountLimit.
func (t *transition) computeSurplus(treasury trie.Account) uint64 {
	queuedCount, bondAmount := treasury.Nonce-t.table.DepositCount, t.current.Configuration.BondAmount
	// Deposits between the snapshot and the boundary pay the current epoch's amount.
	if t.table.QueuedAmountLimit = max(t.table.QueuedAmountLimit, bondAmount); queuedCount == 0 {
		t.table.QueuedAmountLimit = bondAmount
	}
	overflow, reserve := bits.Mul64(queuedCount, t.table.QueuedAmountLimit)
	if overflow != 0 {
		return 0
	}
	surplus := treasury.Balance - min(treasury.Balance, reserve)
	surplus -= min(surplus, t.table.ForfeitedTotal)
	for index := range t.table.Bonds {
		surplus -= min(surplus, t.table.Bonds[index].Balance)
	}
	return surplus
}

// distributeRewards credits the pool's part of surplus, and returns each outgoing producer's. Remainders stay in the treasury.
func (t *transition) distributeRewards(surplus uint64) (producerReward uint64) {
	high, low := bits.Mul64(surplus, t.current.Configuration.ProducerShare)
	producersPart, _ := bits.Div64(high, low, ProducerShareDenominator)
	earners := t.selectBonds(func(bond *Bond) bool { return bond.IsInPool() && !bond.IsForfeited }, nil)
	for _, bond := range earners {
		bond.Balance += (surplus - producersPart) / uint64(len(earners))
	}
	return producersPart / uint64(len(t.current.Producers))
}

// selectPayouts deducts the payouts from the bonds' balances, and deletes the empty closed bonds.
// Closed bonds come first, so that stakes are repaid however few payouts fit.
func (t *transition) selectPayouts(producerReward uint64, poolSize int) (payouts Payouts) {
	parameters, bondAmount := t.configuration.getParameters(poolSize, t.current.GetDepth()), t.configuration.BondAmount
	limit := min(int(parameters.BucketCount)*parameters.BucketCapacity(), MaxPayoutCount)
	payExcess := func(bonds []*Bond, remainingBalance uint64) {
		for _, bond := range bonds[:min(len(bonds), limit-len(payouts))] {
			payouts = append(payouts, Payout{bond.OwnerKey.Address(), bond.Balance - remainingBalance})
			bond.Balance = remainingBalance
		}
	}
	payExcess(t.selectBonds(
		func(bond *Bond) bool { return bond.Status == BondClosed && bond.Balance > 0 },
		func(a, b *Bond) int { return cmp.Compare(a.StatusEpoch, b.StatusEpoch) }), 0)
	for _, producer := range t.current.Configuration.Producers {
		if producerReward > 0 && len(payouts) < limit {
			payouts = append(payouts, Payout{producer.PayoutAddress, producerReward})
		}
	}
	payExcess(t.selectBonds(
		func(bond *Bond) bool { return bond.Status != BondClosed && bond.Balance > bondAmount },
		func(a, b *Bond) int { return cmp.Compare(b.Balance, a.Balance) }), bondAmount)
	t.table.Bonds = slices.DeleteFunc(t.table.Bonds, func(bond Bond) bool { return bond.Status == BondClosed && bond.Balance == 0 })
	return payouts
}
