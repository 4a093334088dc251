package client

import (
	"context"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxSearchPages and searchPageSize bound the search of the account's history for the transfer that used a nonce.
	maxSearchPages = 10
	searchPageSize = 100
)

// watchChain reports a halt, and closes the payment when the chain proves that it cannot execute.
// It sends no request for a payment that is final within the inclusion delay.
func (t *tracker) watchChain() {
	c := t.client
	select {
	case <-time.After(t.options.InclusionDelay):
	case <-t.scope.Done():
	}
	number, progressTime := c.getLatestNumber(), t.startTime
	var firstSearchTime time.Time
	for ; t.scope.Err() == nil; timing.Sleep(t.scope, min(c.chain.BlockInterval(), c.config.HaltTimeout/4)) {
		// Endpoints that do not answer look like a halt, and neither ends the payment.
		_, _ = c.RefreshLatestCertificate(t.scope)
		if latest := c.getLatestNumber(); latest > number {
			number, progressTime = latest, time.Now()
		}
		t.updatePayment(func(payment *Payment) {
			payment.State = t.selectOpenState(payment, time.Since(progressTime) > c.config.HaltTimeout)
		})
		if t.checkNonce(number) && !t.searchNonceUser() {
			if firstSearchTime.IsZero() {
				firstSearchTime = time.Now()
			} else if time.Since(firstSearchTime) > c.config.HaltTimeout {
				t.updatePayment(func(payment *Payment) { payment.State = StateUnresolved })
			}
		}
	}
}

// selectOpenState keeps a payment listed until a block is known to have skipped it under that list.
func (t *tracker) selectOpenState(payment *Payment, isHalted bool) State {
	switch {
	case isHalted:
		return StateHalted
	case payment.List == nil || payment.SkippedReceipt != nil && payment.SkippedReceipt.Certificate.Header.Number >= payment.List.Proposal.Deadline():
		return StatePending
	}
	return StateListed
}

// checkNonce closes a provably expired payment, and reports whether the nonce is provably used.
func (t *tracker) checkNonce(latestNumber uint64) (isUsed bool) {
	t.mutex.Lock()
	isUsed = t.nextNonce > t.transfer.Nonce
	t.mutex.Unlock()
	// No block of a successor chain can execute a transfer that was signed for its predecessor.
	lastNumber := t.transfer.Expiry
	if t.isOfPredecessor {
		lastNumber = 0
	}
	isOverdue := latestNumber >= lastNumber
	if isUsed || !t.isNonceSuspect.Swap(false) && !isOverdue {
		return isUsed
	}
	account := t.readOwnAccount(isOverdue, lastNumber)
	if account == nil {
		return false
	}
	t.observeAccount(account)
	if account.Nonce <= t.transfer.Nonce && account.GetCompleteNumber() >= lastNumber {
		t.updatePayment(func(payment *Payment) { payment.State, payment.ExpiryProof = StateExpired, account })
	}
	return account.Nonce > t.transfer.Nonce
}

// readOwnAccount returns nil if no endpoint proves the account. For an overdue transfer it accepts only a state
// that settles it, and goes through checkers if producers give none.
func (t *tracker) readOwnAccount(isOverdue bool, lastNumber uint64) *Account {
	c, minimumNumber := t.client, t.client.getLatestNumber()
	if isOverdue {
		minimumNumber = lastNumber
	}
	account, err := requestVerified(t.scope, c, c.endpoints.listEndpoints(api.RoleProducer), c.answerTimer, nil, func(ctx context.Context, endpoint *Endpoint) (*Account, error) {
		return c.readAccount(ctx, endpoint, t.address, minimumNumber)
	})
	if err != nil && isOverdue {
		account, _ = t.readAccountThroughCheckers(t.scope)
	}
	return account
}

// searchNonceUser looks for the receipt of the transfer that used the nonce, and closes the payment if it finds one.
func (t *tracker) searchNonceUser() (isFound bool) {
	if t.isOfPredecessor {
		return false
	}
	if receipt, err := t.client.GetReceipt(t.scope, t.id); err == nil && receipt.Proof.Result != protocol.ResultSkipped {
		t.applyReceipt(receipt)
		return true
	}
	for pageCount, cursor := 0, ""; pageCount == 0 || cursor != "" && pageCount < maxSearchPages; pageCount++ {
		page, err := t.client.ListPayments(t.scope, t.address, cursor, searchPageSize)
		if err != nil {
			return false
		}
		for _, receipt := range page.Receipts {
			switch other := &receipt.Proof.Transfer; {
			case other.Sender != t.transfer.Sender || other.Nonce > t.transfer.Nonce || receipt.Proof.Result == protocol.ResultSkipped:
				continue
			case other.Nonce < t.transfer.Nonce:
				return false
			case receipt.ID == t.id:
				t.applyReceipt(receipt)
			default:
				t.updatePayment(func(payment *Payment) { payment.State, payment.Replacement = StateReplaced, receipt })
			}
			return true
		}
		cursor = page.NextCursor
	}
	return false
}
