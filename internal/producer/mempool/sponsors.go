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

// evictUnfundedSponsorships evicts transfers until each sponsor's balance covers its pending fees again.
func (p *Pool) evictUnfundedSponsorships() {
	p.mutex.RLock()
	addresses := slices.Collect(maps.Keys(p.sponsors))
	p.mutex.RUnlock()
	slices.SortFunc(addresses, func(a, b protocol.Address) int { return bytes.Compare(a[:], b[:]) })
	for chunk := range slices.Chunk(addresses, chunkSize) {
		p.mutex.Lock()
		for i, account := range p.accounts.GetAccounts(chunk) {
			if p.sponsors[chunk[i]].feeSum > account.Balance {
				p.evictExcessFees(chunk[i], account.Balance)
			}
		}
		p.unlock()
	}
}

// evictExcessFees evicts the transfers of sponsor, highest fee and nonce first, until balance covers the rest.
func (p *Pool) evictExcessFees(sponsor protocol.Address, balance uint64) {
	entries := slices.SortedFunc(maps.Keys(p.sponsors[sponsor].entries), func(a, b *Entry) int {
		return cmp.Or(cmp.Compare(b.Transfer.Fee, a.Transfer.Fee), cmp.Compare(b.Transfer.Nonce, a.Transfer.Nonce), bytes.Compare(a.ID[:], b.ID[:]))
	})
	// Accounts may be ahead of Finalize, so balance may have paid for some of entries already.
	for i, account := range p.accounts.GetAccounts(listSenders(entries)) {
		p.updateAccount(p.senders.findValue(entries[i].Sender), account)
	}
	evicted, senders, feeSum := map[*Entry]bool{}, []protocol.Address{}, p.sponsors[sponsor].feeSum
	for _, entry := range entries {
		if _, isPending := p.sponsors[sponsor].entries[entry]; isPending && feeSum > balance {
			evicted[entry], senders, feeSum = true, append(senders, entry.Sender), feeSum-entry.Transfer.Fee
		}
	}
	slices.SortFunc(senders, func(a, b protocol.Address) int { return bytes.Compare(a[:], b[:]) })
	for _, sender := range slices.Compact(senders) {
		queue := p.senders.findValue(sender)
		queue.entries = slices.DeleteFunc(queue.entries, func(entry pooledEntry) bool {
			if evicted[entry.Entry] {
				p.releaseEntry(&entry)
			}
			return evicted[entry.Entry]
		})
		p.rebuildRun(queue)
	}
	p.evictedCount += uint64(len(evicted))
}

// truncateUnfundedQueues ends each ranked queue before its first transfer whose sponsor is not certain to pay the fee.
func (p *Pool) truncateUnfundedQueues(ranges []senderRange, parent Accounts, number uint64, listed []protocol.Transfer, listedBySender map[protocol.Address][]*protocol.Transfer) {
	listedFees, budgets := map[protocol.Address][]uint64{}, map[protocol.Address]uint64{}
	for i := range listed {
		if sponsor, isSponsored := getSponsorAddress(&listed[i]); isSponsored {
			listedFees[sponsor] = append(listedFees[sponsor], listed[i].Fee)
		}
	}
	deductFee := func(transfer *protocol.Transfer) (isFunded bool) {
		sponsor, isSponsored := getSponsorAddress(transfer)
		if !isSponsored {
			return true
		}
		budget, isKnown := budgets[sponsor]
		if !isKnown {
			budget = p.computeRemainingBalance(sponsor, parent, number, listedBySender[sponsor])
			for _, fee := range listedFees[sponsor] {
				budget -= min(budget, fee)
			}
		}
		if isFunded = transfer.Fee <= budget; isFunded {
			budget -= transfer.Fee
		}
		budgets[sponsor] = budget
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
}

// computeRemainingBalance returns a lower bound of the balance of address after every transfer of its own that block
// number can hold. listed holds its listed transfers.
func (p *Pool) computeRemainingBalance(address protocol.Address, parent Accounts, number uint64, listed []*protocol.Transfer) uint64 {
	r := newRun(parent.GetAccounts([]protocol.Address{address})[0])
	r.appendListed(listed, number)
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	queue := p.senders.findValue(address)
	for _, next := queue.findNonce(r.Nonce); next != nil; _, next = queue.findNonce(r.Nonce) {
		r.appendTransfer(&next.Transfer)
	}
	return r.Balance
}
