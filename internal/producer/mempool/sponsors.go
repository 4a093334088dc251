package mempool

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// sponsorship holds the pending transfers of one sponsor. Admission keeps feeSum within a balance, so it cannot overflow.
type sponsorship struct {
	feeSum  uint64
	entries map[*Entry]struct{}
}

func getSponsorAddress(transfer *protocol.Transfer) (_ protocol.Address, isSponsored bool) {
	if sponsor, isSponsored := transfer.GetSponsor(); isSponsored {
		return sponsor.Address(), true
	}
	return protocol.Address{}, false
}

// appendSponsors appends the address of each transfer's sponsor, without consecutive repetitions.
func appendSponsors(addresses []protocol.Address, transfers []protocol.Transfer) []protocol.Address {
	var previous protocol.PublicKey
	for i, isFirst := 0, true; i < len(transfers); i++ {
		if sponsor, isSponsored := transfers[i].GetSponsor(); isSponsored && (isFirst || sponsor != previous) {
			addresses, previous, isFirst = append(addresses, sponsor.Address()), sponsor, false
		}
	}
	return addresses
}

func sortAddresses(addresses []protocol.Address) []protocol.Address {
	slices.SortFunc(addresses, func(a, b protocol.Address) int { return bytes.Compare(a[:], b[:]) })
	return addresses
}

// checkSponsor refuses a sponsored transfer unless the sponsor's balance, after its own executable transfers, covers
// this fee and its other pending ones. A fee that nobody pays would buy priority for free.
func (p *Pool) checkSponsor(transfer *protocol.Transfer) error {
	address, isSponsored := getSponsorAddress(transfer)
	if !isSponsored {
		return nil
	}
	balance := p.senders.findValue(address).getUsage(p.accounts.GetAccounts([]protocol.Address{address})[0]).Balance
	if transfer.Fee > balance-min(balance, p.sponsors[address].feeSum) {
		return ErrUnfundedSponsor
	}
	return nil
}

func (p *Pool) reserveSponsoredFee(entry *Entry) {
	address, isSponsored := getSponsorAddress(&entry.Transfer)
	if !isSponsored {
		return
	}
	pending := p.sponsors[address]
	if pending.entries == nil {
		pending.entries = map[*Entry]struct{}{}
	}
	pending.feeSum, pending.entries[entry] = pending.feeSum+entry.Transfer.Fee, struct{}{}
	p.sponsors[address] = pending
}

func (p *Pool) releaseSponsoredFee(entry *Entry) {
	address, isSponsored := getSponsorAddress(&entry.Transfer)
	if !isSponsored {
		return
	}
	pending := p.sponsors[address]
	delete(pending.entries, entry)
	pending.feeSum -= entry.Transfer.Fee
	if p.sponsors[address] = pending; len(pending.entries) == 0 {
		delete(p.sponsors, address)
	}
}

// evictUnfundedSponsorships applies evictExcessFees to every sponsor.
func (p *Pool) evictUnfundedSponsorships() {
	p.mutex.RLock()
	addresses := slices.Collect(maps.Keys(p.sponsors))
	p.mutex.RUnlock()
	for chunk := range slices.Chunk(sortAddresses(addresses), chunkSize) {
		p.mutex.Lock()
		p.evictExcessFees(chunk)
		p.unlock()
	}
}

// listAffectedSponsors returns the accounts with pending sponsored fees that are the sender or the sponsor of one of entries.
func (p *Pool) listAffectedSponsors(entries []*Entry) (addresses []protocol.Address) {
	if len(p.sponsors) == 0 {
		return nil
	}
	for _, entry := range entries {
		if _, isSponsor := p.sponsors[entry.Sender]; isSponsor {
			addresses = append(addresses, entry.Sender)
		}
		if sponsor, isSponsored := getSponsorAddress(&entry.Transfer); isSponsored {
			addresses = append(addresses, sponsor)
		}
	}
	return slices.Compact(sortAddresses(addresses))
}

// evictExcessFees evicts the transfers of each of sponsors, highest fee and nonce first, until the sponsor's balance
// after its own executable transfers covers the rest. Select gives a sponsor the same budget.
func (p *Pool) evictExcessFees(sponsors []protocol.Address) {
	if len(sponsors) == 0 {
		return
	}
	for i, account := range p.accounts.GetAccounts(sponsors) {
		sponsor := sponsors[i]
		p.updateAccount(p.senders.findValue(sponsor), account)
		budget := p.senders.findValue(sponsor).getUsage(account).Balance
		if p.sponsors[sponsor].feeSum <= budget {
			continue
		}
		entries := slices.SortedFunc(maps.Keys(p.sponsors[sponsor].entries), func(a, b *Entry) int {
			return cmp.Or(cmp.Compare(b.Transfer.Fee, a.Transfer.Fee), cmp.Compare(b.Transfer.Nonce, a.Transfer.Nonce), bytes.Compare(a.ID[:], b.ID[:]))
		})
		// Accounts may be ahead of Finalize, so the sponsor may have paid for some of entries already.
		for j, sender := range p.accounts.GetAccounts(listSenders(entries)) {
			p.updateAccount(p.senders.findValue(entries[j].Sender), sender)
		}
		var evicted []*Entry
		pending := p.sponsors[sponsor]
		for _, entry := range entries {
			if _, isPending := pending.entries[entry]; isPending && pending.feeSum > budget {
				evicted, pending.feeSum = append(evicted, entry), pending.feeSum-entry.Transfer.Fee
			}
		}
		p.evictEntries(evicted)
	}
}

// sponsorBudget holds what a sponsor can pay in one block.
type sponsorBudget struct {
	// balance is a lower bound after the sponsor's own ranked transfers, and feeSum is the part that the block's fees take.
	balance, feeSum uint64
}

// truncateUnfundedQueues ends each ranked queue before its first transfer whose sponsor is not certain to pay the fee,
// and withholds the other fees from the sponsors' dependent transfers. accounts is the argument of rankQueues.
func truncateUnfundedQueues(ranges []senderRange, accounts Accounts) {
	budgets := computeSponsorBudgets(ranges, accounts)
	if len(budgets) == 0 {
		return
	}
	deductFee := func(transfer *protocol.Transfer) (isFunded bool) {
		sponsor, isSponsored := getSponsorAddress(transfer)
		if !isSponsored {
			return true
		}
		budget := budgets[sponsor]
		if isFunded = transfer.Fee <= budget.balance-budget.feeSum; isFunded {
			budget.feeSum += transfer.Fee
		}
		return isFunded
	}
	for i := range ranges {
		r := &ranges[i]
		for _, index := range r.uncoveredIndexes {
			queue := r.queues[index]
			if end := slices.IndexFunc(queue, func(c candidate) bool { return !deductFee(&c.entry.Transfer) }); end >= 0 {
				r.queues[index], r.count = queue[:end], r.count-(len(queue)-end)
			}
		}
	}
	for i := range ranges {
		for _, dependent := range ranges[i].dependents {
			// A dependent queue starts within the ranked one or at its end, so its balance is at least the budget's.
			if budget := budgets[dependent.candidates[0].entry.Sender]; budget != nil {
				dependent.account.Balance -= budget.feeSum
			}
		}
	}
}

// computeSponsorBudgets returns the budget of each sponsor of a ranked transfer.
func computeSponsorBudgets(ranges []senderRange, accounts Accounts) map[protocol.Address]*sponsorBudget {
	var sponsors []protocol.Address
	budgets := map[protocol.Address]*sponsorBudget{}
	for i := range ranges {
		for _, index := range ranges[i].uncoveredIndexes {
			for _, c := range ranges[i].queues[index] {
				if sponsor, isSponsored := getSponsorAddress(&c.entry.Transfer); isSponsored && budgets[sponsor] == nil {
					sponsors, budgets[sponsor] = append(sponsors, sponsor), new(sponsorBudget)
				}
			}
		}
	}
	if len(sponsors) == 0 {
		return nil
	}
	for i, account := range accounts.GetAccounts(sponsors) {
		budgets[sponsors[i]].balance = account.Balance
	}
	for i := range ranges {
		for index, sender := range ranges[i].senders {
			if budget := budgets[sender]; budget != nil {
				budget.balance = ranges[i].balances[index]
			}
		}
	}
	return budgets
}
