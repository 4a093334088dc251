package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// Anyone who has a signed prepared payment can post it to a node, so its transfer counts as sent from the moment that it is built.
// Its order is signed at another nonce only once it has expired, or the transfer that used its nonce is known.

const (
	// maxLivePreparedCount bounds the stored transfers that can still execute, and maxEndedPreparedCount the others.
	maxLivePreparedCount  = 8192
	maxEndedPreparedCount = 1024
)

// preparedNonce stands for the transfers that BuildPayment has returned for one order, all at one nonce.
type preparedNonce struct {
	Reference protocol.Reference `json:"reference"`
	ChainID   protocol.Hash      `json:"chain_id"`
	Nonce     uint64             `json:"nonce,string"`
	Expiry    uint64             `json:"expiry,string"`
}

// usedNonceError reports that a prepared transfer may have paid an order. preparedNonceSet.resolveNonce decides that.
type usedNonceError struct {
	request PaymentRequest
	nonce   uint64
}

func (e *usedNonceError) Unwrap() error { return ErrUnresolved }

func (e *usedNonceError) Error() string {
	return fmt.Sprintf("%v: payment %q was prepared with nonce %d, which is used; repeat the request with an archive among the endpoints", ErrUnresolved, e.request.IdempotencyKey, e.nonce)
}

// preparedNonceSet holds the prepared nonces of a sender's store. The sender's mutex guards it.
type preparedNonceSet struct {
	sender *Sender
	// entries is in the order of the builds.
	entries     []preparedNonce
	byReference map[protocol.Reference]preparedNonce
	// resolvedNonces are those whose transfers resolveNonce has recorded.
	resolvedNonces map[uint64]bool
}

func (p *preparedNonceSet) formatKey() string { return "prepared-" + p.sender.address.Hex() }

func (p *preparedNonceSet) loadEntries() error {
	p.byReference, p.resolvedNonces = map[protocol.Reference]preparedNonce{}, map[uint64]bool{}
	entries, err := loadRecord[[]preparedNonce](p.sender.client.config.Store, p.formatKey(), recordVersion)
	if entries != nil {
		p.entries = *entries
	}
	for _, entry := range p.entries {
		p.byReference[entry.Reference] = entry
	}
	return err
}

func (p *preparedNonceSet) canExecute(entry preparedNonce) bool {
	s := p.sender
	return entry.ChainID == s.client.chain.ID && entry.Nonce >= s.nonces.Next && entry.Expiry > s.client.getLatestNumber()
}

// saveTransfer makes the nonce of built durable. It takes the mutex.
func (p *preparedNonceSet) saveTransfer(built *PreparedPayment) error {
	s := p.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added := preparedNonce{s.payments.deriveReference(built.IdempotencyKey), built.ChainID, built.Transfer.Nonce, built.Transfer.Expiry}
	if earlier := p.byReference[added.Reference]; p.canExecute(earlier) {
		added.Expiry = max(added.Expiry, earlier.Expiry)
	}
	kept, endedCount := []preparedNonce{added}, 0
	for _, entry := range slices.Backward(p.entries) {
		switch {
		case entry.Reference == added.Reference:
		case p.canExecute(entry):
			kept = append(kept, entry)
		case endedCount < maxEndedPreparedCount:
			kept, endedCount = append(kept, entry), endedCount+1
		}
	}
	if len(kept)-endedCount > maxLivePreparedCount {
		return fmt.Errorf("%w: %d prepared ones can still execute", ErrTooManyPayments, maxLivePreparedCount)
	}
	slices.Reverse(kept)
	return saveRecord(s.client.config.Store, p.formatKey(), kept)
}

// checkRequest fails unless request may be signed. With isFirst it takes the lowest free nonce, and otherwise a later one.
func (p *preparedNonceSet) checkRequest(request *PaymentRequest, isFirst bool) error {
	s := p.sender
	if request.prepared != nil {
		if err := p.checkPreparedTransfer(request); err != nil {
			return err
		}
	}
	if len(p.byReference) == 0 {
		return nil
	}
	entry, exists := p.byReference[s.payments.deriveReference(request.IdempotencyKey)]
	if !exists {
		return nil
	} else if !p.canExecute(entry) {
		return p.checkNonceIsResolved(request, entry.Nonce)
	}
	switch own, boundNonce := s.reservations.findBinding(request); {
	case own != nil && boundNonce == entry.Nonce, own == nil && isFirst && entry.Nonce == max(s.findFreeNonce(), request.minNonce):
		return nil
	case own == nil && s.byNonce[entry.Nonce] != nil:
		return errSenderBusy
	}
	return fmt.Errorf("%w: payment %q was built with nonce %d, and that transfer can execute until block %d; the account's next nonce is %d",
		ErrAlreadyPrepared, request.IdempotencyKey, entry.Nonce, entry.Expiry, s.findFreeNonce())
}

// checkPreparedTransfer applies the rule of every payment: all lower nonces are final and have not paid the order.
func (p *preparedNonceSet) checkPreparedTransfer(request *PaymentRequest) error {
	s, transfer := p.sender, request.prepared
	if err := p.checkNonceIsResolved(request, transfer.Nonce); err != nil {
		return err
	}
	switch account, nextNonce := s.reader.account, s.findFreeNonce(); {
	case transfer.Nonce < s.nonces.Next:
		return fmt.Errorf("%w: another payment has used its nonce %d", ErrOutdatedPayment, transfer.Nonce)
	case account != nil && account.GetCompleteNumber() >= transfer.Expiry:
		return fmt.Errorf("%w: it expired at block %d, and the latest is %d", ErrOutdatedPayment, transfer.Expiry, s.client.getLatestNumber())
	case transfer.Nonce != nextNonce:
		return fmt.Errorf("%w: this one has nonce %d, and the account's next is %d", ErrEarlierPaymentMissing, transfer.Nonce, nextNonce)
	}
	return nil
}

// checkNonceIsResolved fails if nonce is used by a transfer that the store may lack. Only IsNewKey leaves such nonces.
func (p *preparedNonceSet) checkNonceIsResolved(request *PaymentRequest, nonce uint64) error {
	s := p.sender
	if request.needsHistory() || nonce >= s.nonces.Next || nonce < s.advanceRecordedNonce() || p.resolvedNonces[nonce] || s.journal.findNonceWithoutReceipt(nonce) > nonce {
		return nil
	}
	return &usedNonceError{*request, nonce}
}

// resolveNonce records the transfer that used the nonce of used under its reference. It takes the mutex.
func (p *preparedNonceSet) resolveNonce(ctx context.Context, used *usedNonceError) error {
	s := p.sender
	if transfer := used.request.prepared; transfer == nil || transfer.Nonce != used.nonce || p.importReceipt(ctx, transfer.ComputeID(s.client.chain.ID)) != nil {
		if err := s.history.runScan(ctx, func(scan *historyScan) { scan.firstNonce = min(scan.firstNonce, used.nonce) }); err != nil {
			return fmt.Errorf("%w: %w", used, err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.resolvedNonces[used.nonce] = true
	return nil
}

func (p *preparedNonceSet) importReceipt(ctx context.Context, id protocol.Hash) error {
	s := p.sender
	receipt, err := s.client.requestReceipt(ctx, id, s.client.endpoints.listEndpoints)
	if err != nil {
		return err
	} else if receipt.Proof.Result == protocol.ResultSkipped {
		return errNotFinal
	}
	nonce := receipt.Proof.Transfer.Nonce
	return s.history.recordHistory(&scanPosition{nonce: nonce, receipts: []*Receipt{receipt}}, nonce+1)
}
