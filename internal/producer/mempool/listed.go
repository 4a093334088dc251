package mempool

import (
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// accountOverlay is a state in which changed replaces the accounts of base.
type accountOverlay struct {
	base    Accounts
	changed map[protocol.Address]trie.Slot
}

// GetAccounts implements Accounts.
func (o accountOverlay) GetAccounts(addresses []protocol.Address) []trie.Slot {
	accounts := o.base.GetAccounts(addresses)
	for i, address := range addresses {
		if account, isChanged := o.changed[address]; isChanged {
			accounts[i] = account
		}
	}
	return accounts
}

// ExecuteListed returns the state after listed, with which block number of epoch starts. parent is the state before
// that block. It runs the protocol's own execution, because a listed transfer can have any result.
func ExecuteListed(parent Accounts, epoch *protocol.Epoch, number uint64, listed []protocol.Transfer) Accounts {
	if len(listed) == 0 {
		return parent
	}
	// Only the deposit markers are left out, which no transfer reads.
	addresses := append(protocol.ComputeSenderAddresses(listed), protocol.GetTreasuryAddress())
	for i := range listed {
		addresses = append(addresses, listed[i].Recipient)
	}
	addresses = appendSponsors(addresses, listed)
	plan, accounts := epoch.NewExecutionPlan(listed), parent.GetAccounts(addresses)
	slots, slotsByAddress := make([]trie.Slot, len(plan.Keys)), map[protocol.Address]*trie.Slot{}
	for i, key := range protocol.ComputeTrieKeys(addresses) {
		if index, isTouched := slices.BinarySearchFunc(plan.Keys, key, trie.CompareKeys); isTouched {
			slots[index], slotsByAddress[addresses[i]] = accounts[i], &slots[index]
		}
	}
	plan.Execute(slots, number)
	changed := make(map[protocol.Address]trie.Slot, len(slotsByAddress))
	for address, slot := range slotsByAddress {
		changed[address] = *slot
	}
	return accountOverlay{parent, changed}
}
