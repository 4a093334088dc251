package client

import (
	"context"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

const scanPageSize = 200

// scanPosition is the state of a walk through the sender's final transfers, newest first. Their nonces are
// consecutive, which proves that no endpoint has left one out.
type scanPosition struct {
	// nonce is the lowest that the walk has reached without a gap.
	nonce  uint64
	cursor string
	last   *Receipt
	// receipts are the sender's transfers on the latest page.
	receipts []*Receipt
}

// scanHistory stores the sender's final transfers from the lowest nonce of an open payment on, and closes those payments.
// With needsUnrecorded it also covers every nonce that was used outside this store.
func (s *Sender) scanHistory(ctx context.Context, needsUnrecorded bool) error {
	return s.scans.run(ctx, -1, func(ctx context.Context) (err error) {
		s.mutex.Lock()
		c, endNonce, firstNonce := s.client, s.nonces.Next, s.nonces.Next
		for nonce := range s.byNonce {
			firstNonce = min(firstNonce, nonce)
		}
		if needsUnrecorded {
			firstNonce = min(firstNonce, s.advanceRecordedNonce())
		}
		s.mutex.Unlock()
		position := &scanPosition{nonce: endNonce}
		defer s.closeReplacedPayments(endNonce)
		countReceipts := func(next *scanPosition) uint64 { return uint64(len(next.receipts)) }
		for err == nil && position.nonce > firstNonce {
			var next *scanPosition
			next, err = requestVerified(ctx, c, c.endpoints.listEndpoints(api.RoleProducer), c.pageTimer, countReceipts, func(ctx context.Context, endpoint *Endpoint) (*scanPosition, error) {
				return s.scanPage(ctx, endpoint, position, firstNonce)
			})
			if next != nil {
				if err := s.recordHistory(next, endNonce); err != nil {
					return err
				}
				position = next
			}
		}
		return err
	})
}

// scanPage returns the next position, together with an error if the endpoint's history cannot reach firstNonce.
func (s *Sender) scanPage(ctx context.Context, endpoint *Endpoint, position *scanPosition, firstNonce uint64) (*scanPosition, error) {
	page, err := s.client.readPaymentPage(ctx, endpoint, s.address, position.cursor, scanPageSize)
	if err != nil {
		return nil, err
	}
	next, hasGap := &scanPosition{nonce: position.nonce, cursor: page.NextCursor}, false
	for _, receipt := range page.Receipts {
		next.last = receipt
		if transfer := &receipt.Proof.Transfer; transfer.Sender == s.key.PublicKey() && transfer.Nonce < next.nonce && receipt.Proof.Result != protocol.ResultSkipped {
			if hasGap = transfer.Nonce != next.nonce-1; hasGap || next.nonce == firstNonce {
				break
			}
			next.nonce, next.receipts = transfer.Nonce, append(next.receipts, receipt)
		}
	}
	isAdvancing := next.cursor != "" && next.last != nil && (position.last == nil || next.last.IsBefore(position.last))
	if next.nonce > firstNonce && (hasGap || !isAdvancing) {
		err = fmt.Errorf("%s: its history lacks nonce %d", endpoint.URL, next.nonce-1)
	}
	return next, err
}

// recordHistory stores a page's transfers under their references. The scan began below endNonce.
func (s *Sender) recordHistory(position *scanPosition, endNonce uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, receipt := range position.receipts {
		if holder := s.byNonce[receipt.Proof.Transfer.Nonce]; holder != nil && holder.payment.ID == receipt.ID {
			holder.applyReceipt(receipt)
			continue
		} else if holder != nil {
			holder.replacement = receipt
		}
		transfer, isExecuted := &receipt.Proof.Transfer, receipt.Proof.Result == protocol.ResultExecuted
		_, reference := protocol.SplitMemo(transfer.Memo)
		if reference == nil && !isExecuted {
			continue
		} else if reference == nil {
			reference = new(s.deriveTermsReference(transfer.Recipient, transfer.Amount, transfer.Memo))
		}
		known, err := s.findByReference(*reference)
		isOwn := known != nil && known.payment.Receipt != nil && known.payment.boundReferences != ""
		if reserved := parseReservation(receipt.Certificate.Header.ChainID, transfer); reserved != nil && !isOwn {
			s.addForeignReservation(*reserved)
		}
		switch {
		case err != nil:
			return err
		case known != nil && known.payment.State.IsOpen():
			if isExecuted {
				known.duplicate = receipt
			}
		case known == nil || isExecuted && known.payment.State != StateFinal:
			s.trackReceipt(*reference, receipt)
		}
	}
	if position.nonce <= s.nonces.Recorded && !s.hasUnstoredDuplicate() {
		s.nonces.Recorded = max(s.nonces.Recorded, endNonce)
	}
	if len(s.changes) > 0 { // the history may be pruned before the next payment would store this progress
		s.changes[len(s.changes)-1].nonces = s.nonces
	}
	return nil
}

// hasUnstoredDuplicate reports whether an open payment has a duplicate that a restart would forget. One with a replacement
// closes only by a scan, which finds the duplicate again. The caller holds the mutex.
func (s *Sender) hasUnstoredDuplicate() bool {
	for _, t := range s.byNonce {
		if t.duplicate != nil && t.replacement == nil {
			return true
		}
	}
	return false
}

// closeReplacedPayments runs only after a whole scan, because another device may have paid the same order under any
// of the scanned nonces, which are below endNonce.
func (s *Sender) closeReplacedPayments(endNonce uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isReserved := s.checkForeignReservations() != nil
	for _, t := range s.byNonce {
		next, replacement := t.payment, t.replacement
		if t.replacement = nil; replacement == nil {
			continue
		}
		var err error
		if t.duplicate == nil {
			t.duplicate, err = s.findExecutedForm(next.IdempotencyKey)
		}
		switch {
		case t.duplicate != nil && haveSameIntent(&t.duplicate.Proof.Transfer, &next.Transfer):
			next.setReceipt(t.duplicate)
		case isReserved && !t.isInternal():
			continue // the other device may be about to pay the order
		case t.duplicate == nil && err == nil && s.canSignAgain(t, replacement, endNonce):
			next, t.preparation, t.searchTime = *s.signRequest(&t.request, noExpiryLimit), preparation{}, time.Time{}
		default:
			next.State, next.Replacement = StateReplaced, replacement
		}
		t.setPayment(next)
	}
}

// canSignAgain reports whether a replaced payment gets a new nonce. The caller must not get a failure because the sender
// saved the read of the nonce, or because another device ran a batch. The caller holds the mutex.
func (s *Sender) canSignAgain(t *tracker, replacement *Receipt, endNonce uint64) bool {
	isRetryable := t.isNonceAssumed || t.request.IdempotencyKey != "" && parseReservation(t.payment.ChainID, &replacement.Proof.Transfer) != nil
	isProvablyUnpaid := endNonce == s.nonces.Next && (!t.request.needsHistory() || s.advanceRecordedNonce() >= endNonce) && s.checkSameTerms(&t.request) == nil
	return isRetryable && isProvablyUnpaid && !s.hasHighFee(&t.request) && (s.canPipeline() || len(s.byNonce) == 1)
}

func haveSameIntent(a, b *protocol.Transfer) bool {
	return a.Recipient == b.Recipient && a.Amount == b.Amount && getMemoText(a) == getMemoText(b)
}
