package export

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file computes the fee that each failed transfer before version 3 burned: the signed one, or the sender's whole balance if that was less.

// balanceChange is one transfer's effect on an account.
type balanceChange struct {
	position blockstore.Position
	// delta is added modulo 2^64. For a failed transfer it is 0, and fee is the signed fee.
	delta, fee uint64
	isFailed   bool
}

// computePaidFees returns the burned fee of each failed transfer of the table that the gateway's data determines.
func (t *transferTable) computePaidFees() (map[blockstore.Position]uint64, error) {
	changes := map[protocol.Address][]balanceChange{}
	err := visitBlocks(t.ctx, t.FirstNumber, t.Number, t.ReadBlock, func(final *wire.FinalBlock) error {
		for index, result := range final.Block.Results {
			if result == protocol.ResultFailed && final.Block.PaidFees == nil {
				changes[final.Block.Transfers[index].Sender.Address()] = nil
			}
		}
		return nil
	})
	later, hasLater, listErr := blockstore.FindOldSnapshot(t.DataDirectory, t.FirstNumber)
	if err := cmp.Or(err, listErr); err != nil {
		return nil, err
	}
	if !hasLater || later > t.Number {
		later = t.Number
	}
	fees, earlierErr := t.computeFeesFromSnapshot(t.FirstNumber-1, changes)
	if earlierErr == nil {
		return fees, nil
	}
	// The gateway lacks an earlier state, or a block between that and the table.
	if fees, err = t.computeFeesFromSnapshot(later, changes); err != nil {
		return nil, fmt.Errorf("computing the fees of failed transfers: %w", errors.Join(earlierErr, err))
	}
	return fees, nil
}

// computeFeesFromSnapshot uses the balances in the newest snapshot up to number. It overwrites the values of changes,
// whose keys are the senders of the failed transfers.
func (t *transferTable) computeFeesFromSnapshot(number uint64, changes map[protocol.Address][]balanceChange) (map[blockstore.Position]uint64, error) {
	certificate, accounts, err := blockstore.ReadSnapshotBefore(t.Chain, t.DataDirectory, number)
	if err != nil {
		return nil, err
	}
	defer accounts.Release()
	header := &certificate.Header
	for address := range changes {
		changes[address] = nil
	}
	err = visitBlocks(t.ctx, min(header.Number+1, t.FirstNumber), t.Number, t.readVerifiedBlock, func(block verifiedBlock) error {
		appendBalanceChanges(changes, &block.Block)
		return nil
	})
	fees := map[blockstore.Position]uint64{}
	for address, list := range changes {
		storePaidFees(fees, list, header.Number, accounts.GetAccount(address.TrieKey()).Balance)
	}
	return fees, err
}

// appendBalanceChanges appends the changes of block to the accounts that changes has.
func appendBalanceChanges(changes map[protocol.Address][]balanceChange, block *protocol.Block) {
	for index, result := range block.Results {
		transfer := &block.Transfers[index]
		add := func(address protocol.Address, change balanceChange) {
			if list, exists := changes[address]; exists {
				change.position = blockstore.Position{Number: block.Header.Number, Index: uint32(index)}
				changes[address] = append(list, change)
			}
		}
		payer := transfer.Sender
		if sponsor, isSponsored := transfer.GetSponsor(); isSponsored {
			payer = sponsor
		}
		switch {
		case result == protocol.ResultFailed && block.PaidFees != nil:
			add(payer.Address(), balanceChange{delta: -block.PaidFees[index]})
		case result == protocol.ResultFailed:
			add(payer.Address(), balanceChange{fee: transfer.Fee, isFailed: true})
		case result == protocol.ResultExecuted:
			add(payer.Address(), balanceChange{delta: -transfer.Fee})
			add(transfer.Sender.Address(), balanceChange{delta: -transfer.Amount})
			add(transfer.Recipient, balanceChange{delta: transfer.Amount})
		}
	}
}

// storePaidFees adds the fees among one account's changes to fees, given its balance after the block of number.
// Going back from there, it stops at a failed transfer that left a balance of 0, which hides the balance before it.
func storePaidFees(fees map[blockstore.Position]uint64, changes []balanceChange, number, balance uint64) {
	laterIndex, _ := slices.BinarySearchFunc(changes, number+1, func(change balanceChange, number uint64) int { return cmp.Compare(change.position.Number, number) })
	earlierBalance := balance
	for _, change := range slices.Backward(changes[:laterIndex]) {
		if change.isFailed && earlierBalance == 0 {
			break
		} else if change.isFailed {
			fees[change.position] = change.fee
		}
		earlierBalance += change.fee - change.delta
	}
	for _, change := range changes[laterIndex:] {
		paidFee := min(change.fee, balance)
		if balance += change.delta - paidFee; change.isFailed {
			fees[change.position] = paidFee
		}
	}
}
