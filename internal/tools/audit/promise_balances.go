package audit

import "github.com/sitarapay/bucketchain/internal/tools/history"

// checkBalances compares balances that clients verified with the ledger, which is at the position that they name.
func (a *auditor) checkBalances(balances []*history.Balance) {
	for _, read := range balances {
		account, exists := a.ledger.getAccount(read.Address.TrieKey())
		isEqual := read.Exists == exists && read.Balance == account.Balance && read.Nonce == account.Nonce
		a.report.check(PromiseBalances, isEqual && a.isFinal(read.Number, read.HeaderHash),
			"a client saw account %s with balance %d and nonce %d at number %d with header %s; the replay has %d and %d",
			read.Address, read.Balance, read.Nonce, read.Number, read.HeaderHash, account.Balance, account.Nonce)
	}
}

// groupBalances returns the balances of number by the bucket after which they hold, and those that hold after the block.
func (a *auditor) groupBalances(number uint64) (byBucket map[uint32][]*history.Balance, afterBlock []*history.Balance) {
	byBucket = map[uint32][]*history.Balance{}
	for _, read := range a.history.balances[number] {
		if read.AfterBucket == nil || *read.AfterBucket >= a.Chain.GetEpoch(number).BucketCount || number == 0 {
			afterBlock = append(afterBlock, read)
		} else {
			byBucket[*read.AfterBucket] = append(byBucket[*read.AfterBucket], read)
		}
	}
	return byBucket, afterBlock
}

// checkLaterBalances reports the balances that name a block beyond the final chain.
func (a *auditor) checkLaterBalances() {
	for number, balances := range a.history.balances {
		if number > a.getFinalNumber() {
			a.checkBalances(balances)
		}
	}
}

// checkSupply checks that the balances of the last final state and the burned fees add up to the genesis supply.
// Version 3 burns nothing: the treasury is one of the balances.
// The ledger's balances are those of the chain only if the state roots agree.
func (a *auditor) checkSupply() {
	total, isOverflow := a.ledger.burned, false
	for _, partition := range a.ledger.partitions {
		for _, account := range partition {
			total += account.Balance
			isOverflow = isOverflow || total < account.Balance
		}
	}
	isFinalState := a.ledger.computeRoot() == a.final[a.getFinalNumber()].Header.StateRoot
	a.report.check(PromiseSupply, isFinalState && !isOverflow && total == a.Chain.TotalSupply,
		"replayed balances and burned fees total %d, total_supply is %d, and the final state is the replayed one: %t", total, a.Chain.TotalSupply, isFinalState)
}
