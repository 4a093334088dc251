package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A scan starts with pages of minScanPageSize, which take up to 15 s at 128 kbit/s, because a call that ends loses its last page.
	// After a page whose bytes arrived within fastPageDuration it asks for scanPageSize.
	minScanPageSize, scanPageSize = 50, 200
	fastPageDuration              = 2 * time.Second
	// searchWriteInterval is the least time between two writes of a search's progress alone.
	searchWriteInterval = time.Second
)

var (
	errMissingNonce = errors.New("its history lacks nonce")
	// errTruncatedHistory accompanies errMissingNonce if the endpoint states that the nonce may precede its history.
	errTruncatedHistory = errors.New("it has no older blocks")
)

// searchProgress is an unfinished search: the store has the transfers from Nonce to before EndNonce, and Cursor leads to the older ones.
type searchProgress struct {
	Nonce    uint64 `json:"nonce,string"`
	EndNonce uint64 `json:"end_nonce,string"`
	Cursor   string `json:"cursor"`
}

// historyScan is one walk from below endNonce down to firstNonce.
type historyScan struct {
	firstNonce, endNonce uint64
	// minNumber is the oldest block that the walk needs.
	minNumber uint64
	// lowestOpenNonce is that of an open payment, or endNonce. The walk skips no nonce from there on.
	lowestOpenNonce uint64
	position        *scanPosition
	// earlier is the progress of an earlier search, until this one continues it. writeTime is zero unless this one stores its own.
	earlier   *searchProgress
	writeTime time.Time
	// allowsStale is set unless the walk may conclude that a nonce is pruned. Consecutive nonces prove any other result, also in a halt.
	allowsStale bool
}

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

// historyScanner reads a sender's final transfers, to find the payments and nonces that its store lacks.
type historyScanner struct {
	sender *Sender
	// scans admits one scan at a time.
	scans *sharedRequest
	// reservationScanNonce is the end of the nonces that scanForReservations has tried.
	reservationScanNonce uint64
}

// scanHistory stores the sender's final transfers from the lowest nonce of an open payment on, and closes those payments.
// With needsUnrecorded it also covers every nonce that was used outside this store.
func (h *historyScanner) scanHistory(ctx context.Context, needsUnrecorded bool) error {
	return h.runScan(ctx, func(scan *historyScan) {
		if needsUnrecorded {
			scan.firstNonce, scan.earlier, scan.writeTime = min(scan.firstNonce, h.sender.advanceRecordedNonce()), h.sender.nonces.Search, time.Now()
		}
	})
}

// scanForReservations reads the transfers of other devices as far back as a reservation lasts, which a new key would skip.
// A failure risks no double payment, so the scan has a short timeout and is not repeated for the same nonces.
func (h *historyScanner) scanForReservations(ctx context.Context) {
	s := h.sender
	s.mutex.Lock()
	isScanned := max(s.advanceRecordedNonce(), h.reservationScanNonce) >= s.nonces.Next
	s.mutex.Unlock()
	if isScanned {
		return
	}
	scanContext, cancel := context.WithTimeout(ctx, requestTimeout/4)
	defer cancel()
	var endNonce uint64
	_ = h.runScan(scanContext, func(scan *historyScan) {
		scan.firstNonce, endNonce = min(scan.firstNonce, max(s.nonces.Recorded, h.reservationScanNonce)), scan.endNonce
		if latest := s.client.getLatestNumber(); scan.lowestOpenNonce == scan.endNonce {
			scan.minNumber = latest - min(latest, s.reservations.getReservationBlocks())
		}
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() == nil {
		h.reservationScanNonce = max(h.reservationScanNonce, endNonce)
	}
}

// runScan scans the nonces of the open payments, and those that extendScan adds while it holds the mutex.
func (h *historyScanner) runScan(ctx context.Context, extendScan func(*historyScan)) error {
	s := h.sender
	return h.scans.run(ctx, -1, func(ctx context.Context) error {
		s.mutex.Lock()
		scan := &historyScan{endNonce: s.nonces.Next, lowestOpenNonce: s.nonces.Next, position: &scanPosition{nonce: s.nonces.Next}}
		for nonce := range s.byNonce {
			scan.lowestOpenNonce = min(scan.lowestOpenNonce, nonce)
		}
		scan.firstNonce = scan.lowestOpenNonce
		extendScan(scan)
		// Only a nonce that every endpoint states to precede its history is pruned. One that is down may be the archive.
		isPruned := !scan.writeTime.IsZero() && s.nonces.Recorded < s.nonces.Passed
		scan.allowsStale = !isPruned
		s.mutex.Unlock()
		defer h.closeReplacedPayments(scan.endNonce)
		endpoints := s.client.endpoints.listEndpoints(api.RoleProducer)
		hasUsedCursor, err := h.walkHistory(ctx, scan, endpoints)
		// Nothing proves a cursor. One endpoint's may have led all of them past a transfer that it omitted.
		scan.earlier = nil
		if err != nil && isPruned {
			endpoints = s.client.endpoints.listAllEndpoints(api.RoleProducer)
		}
		hasAnswer := false
		for index := 0; err != nil && (hasUsedCursor || isPruned) && index < len(endpoints) && ctx.Err() == nil; index++ {
			scan.position = &scanPosition{nonce: scan.position.nonce}
			hasNonce := isPruned && h.hasReachedNonce(ctx, endpoints[index], scan.position.nonce)
			_, retryError := h.walkHistory(ctx, scan, endpoints[index:index+1])
			if retryError == nil {
				return nil
			}
			if GetErrorCode(retryError) != api.CodeWrongRole { // a host that had not stated its role has no history
				isPruned, hasAnswer = hasNonce && errors.Is(retryError, errTruncatedHistory), true
			}
		}
		if isPruned && hasAnswer && ctx.Err() == nil {
			s.mutex.Lock()
			s.nonces.Recorded = max(s.nonces.Recorded, s.nonces.Passed)
			s.mutex.Unlock()
			return errors.Join(err, h.recordHistory(&scanPosition{nonce: scan.position.nonce}, scan.endNonce))
		}
		return err
	})
}

// hasReachedNonce reports whether endpoint proves a nonce of at least nonce. One that lags may not have a transfer yet.
func (h *historyScanner) hasReachedNonce(ctx context.Context, endpoint *Endpoint, nonce uint64) bool {
	ctx, _, cancel := withDownloadTimeout(ctx, requestTimeout)
	defer cancel()
	account, err := h.sender.client.readAccount(ctx, endpoint, h.sender.address, 0)
	return err == nil && account.Nonce >= nonce
}

// walkHistory advances scan to its end, and takes each page from any of endpoints.
func (h *historyScanner) walkHistory(ctx context.Context, scan *historyScan, endpoints []*Endpoint) (hasUsedCursor bool, err error) {
	s := h.sender
	countReceipts := func(next *scanPosition) uint64 { return uint64(len(next.receipts)) }
	for pageSize := minScanPageSize; err == nil && scan.position.nonce > scan.firstNonce && (scan.position.last == nil || scan.position.last.Certificate.Header.Number >= scan.minNumber); {
		var next *scanPosition
		if position, earlier := scan.position, scan.earlier; earlier != nil && earlier.Nonce <= position.nonce && position.nonce <= min(earlier.EndNonce, scan.lowestOpenNonce) {
			next, scan.earlier = &scanPosition{nonce: earlier.Nonce, cursor: earlier.Cursor}, nil
		} else {
			if len(endpoints) > 1 {
				endpoints = s.client.endpoints.listEndpoints(api.RoleProducer) // the order follows the failures
			}
			hasUsedCursor = hasUsedCursor || position.cursor != ""
			pageContext, getDownloadTime := withDownloadTimer(ctx)
			next, err = requestVerified(pageContext, s.client, endpoints, s.client.pageTimer, countReceipts, func(ctx context.Context, endpoint *Endpoint) (*scanPosition, error) {
				return h.scanPage(ctx, endpoint, position, pageSize, scan.firstNonce, scan.allowsStale)
			})
			if getDownloadTime() < fastPageDuration {
				pageSize = scanPageSize
			}
		}
		if next != nil {
			if err := h.recordHistory(next, scan.endNonce); err != nil {
				return false, err
			}
			if scan.position = next; err == nil {
				h.recordSearchProgress(scan)
			}
		}
	}
	return hasUsedCursor, err
}

// recordSearchProgress lets a later call, also of another process, continue a search that outlasts this one.
func (h *historyScanner) recordSearchProgress(scan *historyScan) {
	s := h.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, t := range s.byNonce {
		if t.duplicate != nil { // only a walk past it finds it again
			return
		}
	}
	if scan.writeTime.IsZero() || scan.position.nonce <= scan.firstNonce {
		return
	}
	// Only the continuation of earlier progress has no last receipt. That progress is not replaced for a short way to it.
	mustWrite := time.Since(scan.writeTime) >= searchWriteInterval || scan.position.last == nil
	if scan.earlier == nil || mustWrite {
		s.nonces.Search = &searchProgress{scan.position.nonce, scan.endNonce, scan.position.cursor}
	}
	if mustWrite {
		scan.writeTime, s.commits.changes = time.Now(), append(s.commits.changes, change{nonces: s.signing.getStorableNonces()})
		sendSignal(s.commits.signal)
	}
}

// scanPage returns the next position, together with an error if the endpoint's history cannot reach firstNonce.
func (h *historyScanner) scanPage(ctx context.Context, endpoint *Endpoint, position *scanPosition, pageSize int, firstNonce uint64, allowsStale bool) (*scanPosition, error) {
	s := h.sender
	page, err := s.client.readPaymentPage(ctx, endpoint, s.address, position.cursor, pageSize, allowsStale)
	if err != nil {
		return nil, err
	}
	next, hasGap := &scanPosition{nonce: position.nonce, cursor: page.NextCursor}, false
	for _, receipt := range page.Receipts {
		next.last = receipt
		if transfer := &receipt.Proof.Transfer; transfer.Sender == s.publicKey && transfer.Nonce < next.nonce && receipt.Proof.Result != protocol.ResultSkipped {
			if hasGap = transfer.Nonce != next.nonce-1; hasGap || next.nonce == firstNonce {
				break
			}
			next.nonce, next.receipts = transfer.Nonce, append(next.receipts, receipt)
		}
	}
	isAdvancing := next.cursor != "" && next.last != nil && (position.last == nil || next.last.IsBefore(position.last))
	if next.nonce > firstNonce && (hasGap || !isAdvancing) {
		err = fmt.Errorf("%s: %w %d", endpoint.URL, errMissingNonce, next.nonce-1)
		if page.HasPredecessor = s.client.hasPredecessor(); !hasGap && page.IsTruncated() {
			if err = fmt.Errorf("%w, and %w", err, errTruncatedHistory); page.HasPredecessor && page.FirstNumber <= 1 {
				err = fmt.Errorf("%w: that transfer is on a predecessor chain, which only a store that was used there knows", err)
			}
		}
	}
	return next, err
}

// recordHistory stores a page's transfers under their references. The scan began below endNonce.
func (h *historyScanner) recordHistory(position *scanPosition, endNonce uint64) error {
	s := h.sender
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
		if reference == nil {
			if err := s.version1.loadTransfers(); err != nil {
				return err
			}
			if !isExecuted || s.version1.transferIDs[receipt.ID] { // the store knows the key of an own transfer
				continue
			}
			reference = new(s.payments.deriveTermsReference(transfer.Recipient, transfer.Amount, transfer.Memo))
		}
		if form, exists := findKeyFormInMemo(transfer); exists { // lookups precede the write
			s.journal.addKeyForm(form)
		}
		known, err := s.payments.findByReference(*reference)
		isOwn := known != nil && known.payment.Receipt != nil && known.payment.boundReferences != ""
		if reserved := parseReservation(receipt.Certificate.Header.ChainID, transfer); reserved != nil && !isOwn {
			s.reservations.addForeignReservation(*reserved)
		}
		switch {
		case err != nil:
			return err
		case known != nil && known.payment.State.IsOpen():
			if isExecuted {
				known.duplicate = receipt
			}
		case known == nil || isExecuted && known.payment.State != StateFinal:
			s.payments.trackReceipt(*reference, receipt)
		}
	}
	if position.nonce <= s.nonces.Recorded && !h.hasUnstoredDuplicate() {
		s.nonces.Recorded, s.nonces.Search = max(s.nonces.Recorded, endNonce), nil
	}
	if len(s.commits.changes) > 0 { // the history may be pruned before the next payment would store this progress
		s.commits.changes[len(s.commits.changes)-1].nonces = s.signing.getStorableNonces()
	}
	return nil
}

// hasUnstoredDuplicate reports whether an open payment has a duplicate that a restart would forget. One with a replacement
// closes only by a scan, which finds the duplicate again. The caller holds the mutex.
func (h *historyScanner) hasUnstoredDuplicate() bool {
	for _, t := range h.sender.byNonce {
		if t.duplicate != nil && t.replacement == nil {
			return true
		}
	}
	return false
}

// closeReplacedPayments runs only after a whole scan, because another device may have paid the same order under any
// of the scanned nonces, which are below endNonce.
func (h *historyScanner) closeReplacedPayments(endNonce uint64) {
	s := h.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isReserved := s.reservations.checkForeignReservations() != nil
	for _, t := range s.byNonce {
		next, replacement := t.payment, t.replacement
		if t.replacement = nil; replacement == nil {
			continue
		}
		var err error
		if t.duplicate == nil {
			t.duplicate, err = s.payments.findExecutedForm(next.IdempotencyKey)
		}
		replaced := next
		replaced.State, replaced.Replacement = StateReplaced, replacement
		switch {
		case t.duplicate != nil && haveSameIntent(&t.duplicate.Proof.Transfer, &next.Transfer):
			next.setReceipt(t.duplicate)
		case isReserved && !t.isInternal():
			continue // the other device may be about to pay the order
		case t.duplicate == nil && err == nil && h.canSignAgain(t, replacement, endNonce):
			next, t.preparation, t.searchTime, t.replaced = *s.signRequest(&t.request, noExpiryLimit), preparation{}, time.Time{}, &replaced
		default:
			next = replaced
		}
		t.setPayment(next)
	}
}

// canSignAgain reports whether a replaced payment gets a new nonce. The caller must not get a failure because the sender
// saved the read of the nonce, or because another device ran a batch. The caller holds the mutex.
func (h *historyScanner) canSignAgain(t *tracker, replacement *Receipt, endNonce uint64) bool {
	s := h.sender
	isRetryable := t.isNonceAssumed || t.request.IdempotencyKey != "" && parseReservation(t.payment.ChainID, &replacement.Proof.Transfer) != nil
	isProvablyUnpaid := endNonce == s.nonces.Next && (!t.request.needsHistory() || s.advanceRecordedNonce() >= endNonce) && s.payments.checkSameTerms(&t.request) == nil
	return isRetryable && t.request.prepared == nil && isProvablyUnpaid && !s.hasHighFee(&t.request) && (s.confirmation.canPipeline() || len(s.byNonce) == 1)
}
