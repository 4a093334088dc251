package audit

import (
	"context"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// replayChain checks that no invalid bucket is final, by executing every final block on the naive ledger.
func (a *auditor) replayChain(ctx context.Context) error {
	_, genesisBalances := a.groupBalances(0)
	a.checkBalances(genesisBalances)
	return visitBlocks(ctx, 1, a.getFinalNumber(), a.fetchBlock, func(block *fetchedBlock) {
		a.replayBlock(block)
		if number := block.Header.Number; number%progressInterval == 0 {
			a.PrintProgress("audit: replayed %d of %d blocks", number, a.getFinalNumber())
		}
	})
}

const progressInterval = 100

func (a *auditor) replayBlock(block *fetchedBlock) {
	header, number := &block.Header, block.Header.Number
	a.report.check(PromiseValidBlocks, block.statelessErr == nil, "number %d: %v", number, block.statelessErr)
	// The API serves no unconfirmed list, so the listed prefix is known only by its largest length.
	maxListedCount := getMaxListedCount(a.Chain, number)
	if header.ResolvedListsHash == protocol.ListSet(nil).Hash() {
		maxListedCount = 0
	}
	maxListedCount += a.checkPayouts(block)
	a.report.check(PromiseValidBlocks, len(block.Transfers) <= maxListedCount+int(a.Chain.GetEpoch(number).MaxBlockTransactions),
		"number %d has %d transactions, max_block_transactions is %d", number, len(block.Transfers), a.Chain.GetEpoch(number).MaxBlockTransactions)
	balancesByBucket, balancesAfterBlock := a.groupBalances(number)
	index, configuration := 0, a.Chain.GetEpoch(number).Configuration
	for bucket, descriptor := range block.Descriptors {
		for ; index < int(descriptor.EndIndex); index++ {
			claimed := block.Results[index]
			if result, paidFee := a.ledger.execute(configuration, &block.Transfers[index], block.keys[index], number); result != claimed {
				a.report.addViolation(PromiseValidBlocks, "transfer %s is %s in number %d, but %s in the replay", block.ids[index], claimed, number, result)
			} else if result == protocol.ResultSkipped && index >= maxListedCount {
				a.report.addViolation(PromiseValidBlocks, "transfer %s is skipped in number %d, but cannot be listed", block.ids[index], number)
			} else if result == protocol.ResultFailed && configuration != nil && paidFee != block.PaidFees[index] {
				a.report.addViolation(PromiseValidBlocks, "transfer %s pays a fee of %d in number %d, but %d in the replay", block.ids[index], block.PaidFees[index], number, paidFee)
			}
			a.occurrences[block.ids[index]].addResult(number, claimed)
		}
		if balances := balancesByBucket[uint32(bucket)]; len(balances) > 0 {
			a.checkStateRoot(number, descriptor.StateRoot)
			a.checkBalances(balances)
		}
	}
	a.report.addChecks(PromiseValidBlocks, len(block.Transfers))
	a.report.TransactionCount += len(block.Transfers)
	a.checkStateRoot(number, header.StateRoot)
	a.checkBalances(balancesAfterBlock)
}

// getMaxListedCount bounds the listed transfers of the block with number. A list keeps the limits of its own epoch until its deadline.
func getMaxListedCount(chain *protocol.Chain, number uint64) int {
	epochs, index := chain.ListEpochs(), chain.GetEpoch(number).Index
	setLimit, lengthLimit := epochs[index].GetListSetLimit(), epochs[index].GetListLengthLimit()
	for ; index > 0 && number <= epochs[index].FirstNumber+epochs[index-1].GetListWindow()+protocol.ListDeadlineOffset; index-- {
		setLimit, lengthLimit = max(setLimit, epochs[index-1].GetListSetLimit()), max(lengthLimit, epochs[index-1].GetListLengthLimit())
	}
	return setLimit * lengthLimit
}

// checkPayouts checks that an epoch's first block starts with the payouts of its record, and that no other transaction is
// a payout. It returns their count.
func (a *auditor) checkPayouts(block *fetchedBlock) int {
	number, epoch := block.Header.Number, a.Chain.GetEpoch(block.Header.Number)
	if epoch.Record == nil {
		return 0
	}
	var payouts protocol.Payouts
	for index := range block.Transfers {
		if transfer := &block.Transfers[index]; transfer.Kind() == protocol.KindPayout {
			payouts = append(payouts, protocol.Payout{Recipient: transfer.Recipient, Amount: transfer.Amount})
		}
	}
	isValid := len(payouts) == 0
	if number == epoch.FirstNumber {
		isValid = payouts.Hash() == epoch.Record.PayoutsHash && slices.Equal(block.Transfers[:len(payouts)], payouts.ListTransfers(number))
	}
	a.report.check(PromiseValidBlocks, isValid, "number %d has %d payouts, which are not those of epoch %d at its first number %d", number, len(payouts), epoch.Index, epoch.FirstNumber)
	return len(payouts)
}

func (a *auditor) checkStateRoot(number uint64, claimed protocol.Hash) {
	root := protocol.Hash(a.ledger.computeRoot())
	a.report.check(PromiseValidBlocks, root == claimed, "number %d has state root %s, but the replay gives %s", number, claimed, root)
}

// addResult does nothing on nil, which stands for an untracked transfer.
func (o *occurrence) addResult(number uint64, result protocol.Result) {
	switch {
	case o == nil:
	case result == protocol.ResultSkipped:
		o.skippedNumbers = append(o.skippedNumbers, number)
	case o.result != protocol.ResultExecuted:
		o.result, o.number = result, number
	}
}
