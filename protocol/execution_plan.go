package protocol

import (
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// ExecutionPlan executes one bucket under the rules of its epoch. Keys are the accounts that the bucket's multiproof
// covers: those of GetTouchedKeys, and in version 3 every sponsor, every deposit marker and, unless it is empty, the treasury.
type ExecutionPlan struct {
	TouchedKeys
	epoch         *Epoch
	transfers     []Transfer
	treasuryIndex int
	// additionalIndexes holds the index into Keys of a transfer's sponsor or deposit marker, by the transfer's index.
	additionalIndexes map[int]int
}

// NewExecutionPlan returns the plan of transfers, which passed the stateless checks.
func (e *Epoch) NewExecutionPlan(transfers []Transfer) *ExecutionPlan {
	plan := &ExecutionPlan{TouchedKeys: GetTouchedKeys(transfers), epoch: e, transfers: transfers}
	if !e.isVersion3 || len(transfers) == 0 {
		return plan
	}
	plan.additionalIndexes = map[int]int{}
	keysByTransfer, addedKeys := map[int]trie.Key{}, []trie.Key{treasuryTrieKey}
	for index := range transfers {
		var address Address
		if sponsor, isSponsored := transfers[index].GetSponsor(); isSponsored {
			address = sponsor.Address()
		} else if transfers[index].Kind() == KindDeposit {
			address = GetDepositMarker(transfers[index].ComputeID(e.chain.ID))
		} else {
			continue
		}
		keysByTransfer[index] = address.TrieKey()
		addedKeys = append(addedKeys, keysByTransfer[index])
	}
	slices.SortFunc(addedKeys, trie.CompareKeys)
	plan.mergeKeys(slices.Compact(addedKeys))
	plan.treasuryIndex, _ = slices.BinarySearchFunc(plan.Keys, treasuryTrieKey, trie.CompareKeys)
	for index, key := range keysByTransfer {
		plan.additionalIndexes[index], _ = slices.BinarySearchFunc(plan.Keys, key, trie.CompareKeys)
	}
	return plan
}

// mergeKeys inserts addedKeys, which are sorted and unique, and renumbers the senders' and recipients' indexes.
func (p *ExecutionPlan) mergeKeys(addedKeys []trie.Key) {
	merged, newIndexes := make([]trie.Key, 0, len(p.Keys)+len(addedKeys)), make([]int32, len(p.Keys))
	for index, key := range p.Keys {
		for ; len(addedKeys) > 0 && trie.CompareKeys(addedKeys[0], key) <= 0; addedKeys = addedKeys[1:] {
			if addedKeys[0] != key {
				merged = append(merged, addedKeys[0])
			}
		}
		merged, newIndexes[index] = append(merged, key), int32(len(merged))
	}
	p.Keys = append(merged, addedKeys...)
	for index := range p.SenderIndexes {
		p.SenderIndexes[index], p.RecipientIndexes[index] = newIndexes[p.SenderIndexes[index]], newIndexes[p.RecipientIndexes[index]]
	}
}

// Execute applies the transfers to slots, which is parallel to Keys, in the block with number.
// paidFees is Payload.PaidFees.
func (p *ExecutionPlan) Execute(slots []trie.Slot, number uint64) (results []Result, paidFees []uint64) {
	transfers := p.transfers
	results = make([]Result, len(transfers))
	for index := range transfers {
		sender, recipient := &slots[p.SenderIndexes[index]], &slots[p.RecipientIndexes[index]]
		if !p.epoch.isVersion3 {
			results[index] = ApplyTransfer(&transfers[index], number, sender, recipient)
			continue
		}
		accounts := transferAccounts{sender: sender, recipient: recipient, treasury: &slots[p.treasuryIndex]}
		if kind := transfers[index].Kind(); kind == KindSponsored || kind == KindDeposit {
			accounts.additional = &slots[p.additionalIndexes[index]]
		}
		result, paidFee := accounts.applyTransfer(&transfers[index], number, p.epoch.Configuration.BondAmount)
		if results[index] = result; result == ResultFailed {
			if paidFees == nil {
				paidFees = make([]uint64, len(transfers))
			}
			paidFees[index] = paidFee
		}
	}
	return results, paidFees
}

// transferAccounts are the accounts of one transfer. Equal accounts have equal pointers.
type transferAccounts struct {
	sender, recipient, treasury *trie.Slot
	// additional is the sponsor or the deposit marker.
	additional *trie.Slot
}

// applyTransfer executes a transfer in version 3. The treasury's balance and nonce, and a sponsor's count, wrap around at 2^64, which only
// a state that an earlier fraudulent bucket made up can reach.
func (a *transferAccounts) applyTransfer(transfer *Transfer, number, bondAmount uint64) (result Result, paidFee uint64) {
	kind, payer := transfer.Kind(), a.sender
	if kind != KindPayout {
		if isSkipped(transfer, number, a.sender) {
			return ResultSkipped, 0
		}
		a.sender.Nonce++
	}
	isFunded := a.sender.Balance >= transfer.Amount+transfer.Fee
	if kind == KindSponsored {
		payer = a.additional
		isFunded = a.sender.Balance >= transfer.Amount && payer.Balance >= transfer.Fee
		if payer.CountsSponsorship(transfer.Fee) {
			payer.SponsoredCount, payer.Exists = payer.SponsoredCount+1, true
		}
	}
	isAllowed := a.recipient != a.treasury
	if kind == KindDeposit {
		isAllowed = a.recipient == a.treasury && transfer.Amount == bondAmount
	}
	overflows := a.recipient != a.sender && a.recipient.Balance > math.MaxUint64-transfer.Amount
	paidFee = min(transfer.Fee, payer.Balance)
	moveAmount(payer, a.treasury, paidFee)
	if !isFunded || !isAllowed || overflows {
		return ResultFailed, paidFee
	}
	moveAmount(a.sender, a.recipient, transfer.Amount)
	if kind == KindDeposit {
		a.treasury.Nonce++
		a.additional.Nonce, a.additional.Exists = a.treasury.Nonce, true
	}
	return ResultExecuted, paidFee
}

// moveAmount creates no account for an amount of 0.
func moveAmount(source, destination *trie.Slot, amount uint64) {
	source.Balance -= amount
	destination.Balance += amount
	destination.Exists = destination.Exists || amount > 0
}
