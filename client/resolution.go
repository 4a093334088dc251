package client

import (
	"context"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxReceiptLookups bounds the payments whose receipts one round requests from every endpoint.
const maxReceiptLookups = 16

// resolver closes the payments of a sender for which no delivery returns a receipt.
type resolver struct {
	sender *Sender
	// signal follows each event after which a late payment may close.
	signal chan struct{}
}

// run closes the late payments whose nonce or expiry the chain has passed. It sends no request for others.
func (r *resolver) run() {
	s := r.sender
	for s.lifetime.Err() == nil {
		retries := backoff{minRetryDelay / 2, min(maxRetryDelay, s.client.clock.getHaltTimeout()/2)}
		for s.lifetime.Err() == nil {
			if hasOverdue, hasUsed := r.checkNonce(), r.searchUsedNonces(); !hasOverdue && !hasUsed {
				break
			}
			retries.sleep(s.lifetime, nil)
		}
		select {
		case <-r.signal:
		case <-s.lifetime.Done():
		}
	}
}

// getLastNumber returns the last block that can execute the transfer. No block of a successor chain can execute
// one that was signed for its predecessor.
func (t *tracker) getLastNumber() uint64 {
	if t.payment.ChainID != t.sender.client.chain.ID {
		return 0
	}
	return t.payment.Transfer.Expiry
}

// checkNonce reads the account if a payment's nonce is suspect or its expiry has passed, which it reports.
// It closes the payments that are provably expired.
func (r *resolver) checkNonce() (hasOverdue bool) {
	s := r.sender
	c, latest := s.client, s.client.getLatestNumber()
	hasSuspect, minimumNumber := false, latest
	s.mutex.Lock()
	for nonce, t := range s.byNonce {
		if t.isLate && nonce >= s.nonces.Next {
			hasSuspect, t.isNonceSuspect = hasSuspect || t.isNonceSuspect || !s.nonces.IsKnown, false
			hasOverdue, minimumNumber = hasOverdue || t.getLastNumber() <= latest, min(minimumNumber, t.getLastNumber())
		}
	}
	s.mutex.Unlock()
	if !hasSuspect && !hasOverdue {
		return false
	}
	account, err := requestVerified(s.lifetime, c, c.endpoints.listEndpoints(api.RoleProducer), c.answerTimer, nil, func(ctx context.Context, endpoint *Endpoint) (*Account, error) {
		return c.readAccount(ctx, endpoint, s.address, minimumNumber)
	})
	if err != nil && hasOverdue {
		account, err = s.reader.readAccountThroughCheckers(s.lifetime)
	}
	if err != nil {
		return hasOverdue
	}
	s.reader.observeAccount(account)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for nonce, t := range s.byNonce {
		if next := t.payment; account.Nonce <= nonce && account.GetCompleteNumber() >= t.getLastNumber() {
			next.State, next.ExpiryProof = StateExpired, account
			t.setPayment(next)
		}
	}
	s.fillNonceGaps()
	return hasOverdue
}

// listUsedPayments returns the late payments whose nonce is provably used, by transfer ID.
func (r *resolver) listUsedPayments() map[protocol.Hash]*tracker {
	s := r.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	used := map[protocol.Hash]*tracker{}
	for nonce, t := range s.byNonce {
		if t.isLate && nonce < s.nonces.Next {
			if used[t.payment.ID] = t; t.searchTime.IsZero() {
				t.searchTime = time.Now()
			}
		}
	}
	return used
}

// searchUsedNonces looks for the transfers that used the nonces of late payments, and reports whether there were any.
// A payment is unresolved once that has failed for HaltTimeout.
func (r *resolver) searchUsedNonces() bool {
	s := r.sender
	if len(r.listUsedPayments()) == 0 {
		return false
	}
	isReserved := s.reservations.pollForeignReservations(s.lifetime) != nil
	if !isReserved {
		_ = s.history.scanHistory(s.lifetime, false) // what it does not find is looked up below
	}
	lookupCount := 0
	for id, t := range r.listUsedPayments() {
		// Each round asks other hosts, because those that lack the receipt move to the end of the order.
		receipt, err := s.client.requestReceipt(s.lifetime, id, s.client.endpoints.listEndpoints)
		s.mutex.Lock()
		switch next := t.payment; {
		case next.ID != id || t.scope.Err() != nil:
		case err == nil && receipt.Proof.Result != protocol.ResultSkipped:
			t.applyReceipt(receipt)
		case isReserved || s.reservations.checkForeignReservations() != nil:
			t.searchTime = time.Time{}
		case time.Since(t.searchTime) > s.client.clock.getHaltTimeout():
			next.State = StateUnresolved
			t.setPayment(next)
		}
		s.mutex.Unlock()
		if lookupCount++; lookupCount == maxReceiptLookups {
			break
		}
	}
	return true
}
