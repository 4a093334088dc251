package audit

import (
	"context"
	"math/bits"

	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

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

// checkTreasury checks that the treasury covers every bond and forfeit of the last final block's epoch. Nodes keep only
// the latest epochs' tables, so an audit that takes longer omits this check.
func (a *auditor) checkTreasury(ctx context.Context) error {
	epoch := a.Chain.GetEpoch(a.getFinalNumber())
	for index := 0; epoch.Record != nil && index < len(a.nodes); index++ {
		state, err := request(ctx, a, a.nodes[index], func(ctx context.Context) (*protocol.EpochState, error) {
			return a.nodes[index].GetEpochState(ctx, epoch.Index)
		})
		if err != nil || !a.report.check(PromiseServedData, state.Table.Hash() == epoch.Record.TableHash, "%s serves a wrong bond table of epoch %d", a.nodes[index].URL, epoch.Index) {
			continue
		}
		a.checkBonds(epoch, &state.Table)
		claimed, overflow := state.Table.ForfeitedTotal, uint64(0)
		for _, bond := range state.Table.Bonds {
			var carry uint64
			claimed, carry = bits.Add64(claimed, bond.Balance, 0)
			overflow |= carry
		}
		treasury, _ := a.ledger.getAccount(treasuryKey)
		a.report.check(PromiseSupply, overflow == 0 && claimed <= treasury.Balance, "the treasury has %d, but the bonds and forfeits of epoch %d total %d", treasury.Balance, epoch.Index, claimed)
		break
	}
	return nil
}
