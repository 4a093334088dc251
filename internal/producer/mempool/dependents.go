package mempool

import "github.com/sitarapay/bucketchain/protocol"

// dependentQueue is the part of a sender's queue from the first transfer that its balance does not cover.
type dependentQueue struct {
	// account is the sender's state before candidates, with the credits of the block so far.
	account    run
	candidates []candidate
}

// appendDependents appends to entries, which all succeed in the block with the given number, each transfer that their
// credits cover, and then those that these cover. It marks them as covered. At most freeCount were not selected before.
func appendDependents(entries []*Entry, queues []*dependentQueue, number uint64, freeCount int) []*Entry {
	bySender := map[protocol.Address]*dependentQueue{}
	for _, queue := range queues {
		bySender[queue.candidates[0].entry.Sender] = queue
	}
	for i := 0; i < len(entries) && len(bySender) > 0; i++ {
		credit := &entries[i].Transfer
		queue := bySender[credit.Recipient]
		if queue == nil {
			continue
		}
		// The sum cannot overflow, because the total supply fits in 64 bits.
		queue.account.Exists, queue.account.Balance = true, queue.account.Balance+credit.Amount
		for ; len(queue.candidates) > 0; queue.candidates = queue.candidates[1:] {
			c := &queue.candidates[0]
			if !queue.account.canCover(&c.entry.Transfer) || c.entry.Transfer.Expiry < number || !c.isSelected && freeCount == 0 {
				break
			}
			if !c.isSelected {
				freeCount--
			}
			c.isCovered, entries = queue.account.appendTransfer(&c.entry.Transfer), append(entries, c.entry)
		}
	}
	return entries
}
