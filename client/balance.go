package client

import (
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// spending is the cost of the transfer with a nonce.
type spending struct{ nonce, cost uint64 }

func addSaturating(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

// budget tracks what a sender's payments leave of its balance, and selects the fees that the rest can pay.
type budget struct {
	sender *Sender
	// unspentBalance is the balance of the last read, less what has been signed for later nonces.
	unspentBalance uint64
	// spendings are those of the closed payments that a read may not reflect yet.
	spendings []spending
}

// computeCost returns what an own transfer takes from the balance.
func (b *budget) computeCost(transfer *protocol.Transfer) uint64 {
	if transfer.Recipient == b.sender.address {
		return getSenderFee(transfer)
	}
	return transfer.Amount + getSenderFee(transfer)
}

func getSenderFee(transfer *protocol.Transfer) uint64 {
	if transfer.Kind() == protocol.KindSponsored {
		return 0
	}
	return transfer.Fee
}

// recordSpending follows the receipt of an open payment, which a read in flight may precede. The caller holds the mutex.
func (b *budget) recordSpending(payment *Payment) {
	if payment.State == StateFailed {
		b.unspentBalance = 0
	}
	if len(b.spendings) == 2*maxOpenPayments {
		b.spendings = slices.Delete(b.spendings, 0, maxOpenPayments)
	}
	b.spendings = append(b.spendings, spending{payment.Transfer.Nonce, b.computeCost(&payment.Transfer)})
}

// resetUnspentBalance runs after account has changed. The caller holds the mutex.
func (b *budget) resetUnspentBalance() {
	s := b.sender
	b.unspentBalance = s.reader.account.Balance
	b.spendings = slices.DeleteFunc(b.spendings, func(closed spending) bool { return closed.nonce < s.reader.account.Nonce })
	for _, closed := range b.spendings {
		b.unspentBalance -= min(b.unspentBalance, closed.cost)
	}
	for nonce, open := range s.byNonce {
		if nonce >= s.reader.account.Nonce {
			b.unspentBalance -= min(b.unspentBalance, b.computeCost(&open.payment.Transfer))
		}
	}
}
