package client

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// A version 1 store has one record for each sender, with its open payments, and one for each closed payment.
// The first segment of the journal takes over the former. All stay in place, since a Store need not list its keys.

const version1PaymentPrefix = "payment-"

type version1SenderRecord struct {
	NextNonce    uint64           `json:"next_nonce,string"`
	IsNonceKnown bool             `json:"nonce_known"`
	Account      *accountRecord   `json:"account"`
	Open         []*paymentRecord `json:"open"`
}

// loadVersion1Sender returns the open payments. It trusts no stored nonce, because that has neither a checksum nor a
// proof: the next payment reads the nonce.
func (s *Sender) loadVersion1Sender() (map[protocol.Reference]*Payment, error) {
	key, open := formatSenderKey(s.address), map[protocol.Reference]*Payment{}
	record, err := loadRecord[version1SenderRecord](s.client.config.Store, key, uncheckedVersion)
	if record == nil {
		return nil, err
	}
	s.nonces = nonceState{Recorded: record.NextNonce}
	for _, stored := range record.Open {
		payment, err := s.verifyVersion1Payment(stored)
		if err != nil {
			return nil, newDamageError(key, err)
		}
		s.nonces.Recorded = max(s.nonces.Recorded, payment.Transfer.Nonce+1)
		// A crash could fall between the two writes that closed a payment.
		if closed, err := s.loadVersion1Payment(payment.IdempotencyKey); err != nil {
			return nil, err
		} else if closed == nil {
			open[protocol.DeriveReference(s.publicKey, payment.IdempotencyKey)] = payment
		}
	}
	return open, s.migrateNonces(record.NextNonce)
}

// migrateNonces makes the next search cover the nonces below endNonce whose receipts the store lacks.
func (s *Sender) migrateNonces(endNonce uint64) error {
	if err := s.loadVersion1Transfers(); err != nil {
		return err
	}
	if nonce := s.journal.findNonceWithoutReceipt(0); nonce < endNonce {
		s.nonces.Recorded, s.nonces.Passed = nonce, s.nonces.Recorded
	}
	return nil
}

// limitPassedNonces ends nonces.Passed at the first unresolved payment whose nonce has no receipt.
// With IsOnlyDevice, version 0.2 passed such a nonce, although another device may have paid an order with it.
func (s *Sender) limitPassedNonces() error {
	for sequence := uint32(0); sequence < s.journal.unindexed.End && s.nonces.Passed > s.nonces.Recorded; sequence++ {
		stored, err := s.journal.loadSegment(sequence)
		if err != nil {
			return err
		}
		for _, record := range stored.Payments {
			var transfer protocol.Transfer
			if record.State == StateUnresolved && protocol.Decode(record.Transfer, &transfer) == nil && s.journal.findNonceWithoutReceipt(transfer.Nonce) == transfer.Nonce {
				s.nonces.Passed = min(s.nonces.Passed, transfer.Nonce)
			}
		}
	}
	return nil
}

// loadVersion1Transfers sets version1IDs and version1KeyForms, once, and tells the journal the nonces that have a receipt in those records.
// It leaves out a damaged record, so that its transfer counts as another device's. The caller holds the mutex.
func (s *Sender) loadVersion1Transfers() error {
	if s.version1IDs != nil {
		return nil
	}
	store, ids := s.client.config.Store, map[protocol.Hash]bool{}
	addTransfer := func(record *paymentRecord) {
		if payment, err := decodePayment(record, nil); err == nil && payment.Transfer.Sender == s.publicKey {
			if key := payment.IdempotencyKey; key != canonicalizeText(key) {
				s.version1KeyForms = append(s.version1KeyForms, key)
			}
			if ids[payment.ID] = true; payment.Receipt != nil && payment.Receipt.ID == payment.ID {
				s.journal.addReceiptNonce(payment.Transfer.Nonce)
			}
		}
	}
	sender, err := loadRecord[version1SenderRecord](store, formatSenderKey(s.address), uncheckedVersion)
	if err != nil && !errors.Is(err, ErrDamagedStore) {
		return err
	}
	var keys []string
	if lister, canList := store.(KeyLister); canList && (sender != nil || err != nil) {
		if keys, err = lister.ListKeys(version1PaymentPrefix); err != nil {
			return err
		}
	}
	if sender != nil {
		for _, record := range sender.Open {
			addTransfer(record)
		}
	}
	for _, key := range keys {
		record, err := loadRecord[paymentRecord](store, key, uncheckedVersion)
		if err != nil && !errors.Is(err, ErrDamagedStore) {
			return err
		}
		addTransfer(record)
	}
	s.version1IDs = ids
	return nil
}

// loadVersion1KeyForms tells the journal the keys of version 1 that are not canonical. A record saves later processes the listing.
func (s *Sender) loadVersion1KeyForms() error {
	store, key := s.client.config.Store, "key-forms-"+s.address.Hex()
	if sender, err := store.Load(formatSenderKey(s.address)); sender == nil {
		return err
	}
	forms, _ := loadRecord[[]string](store, key, recordVersion) // a damaged one is rebuilt
	if forms == nil {
		err := s.loadVersion1Transfers()
		if _, canList := store.(KeyLister); err == nil && canList {
			err = saveRecord(store, key, s.version1KeyForms)
		}
		if forms = &s.version1KeyForms; err != nil {
			return err
		}
	}
	for _, form := range *forms {
		s.journal.addKeyForm(form)
	}
	return nil
}

// loadVersion1Payment returns nil if the store has no closed version 1 payment with idempotencyKey.
func (s *Sender) loadVersion1Payment(idempotencyKey string) (*Payment, error) {
	key := fmt.Sprintf("%s%x", version1PaymentPrefix, sha256.Sum256(append(s.address[:], idempotencyKey...)))
	record, err := loadRecord[paymentRecord](s.client.config.Store, key, uncheckedVersion)
	if record == nil {
		return nil, err
	}
	record.IdempotencyKey = []byte(idempotencyKey)
	payment, err := s.verifyVersion1Payment(record)
	if err != nil {
		return nil, newDamageError(key, err)
	}
	return payment, nil
}

// verifyVersion1Payment checks the signature and the proofs in place of a checksum.
func (s *Sender) verifyVersion1Payment(record *paymentRecord) (*Payment, error) {
	payment, err := decodePayment(record, nil)
	if err != nil {
		return nil, err
	}
	transfer := payment.Transfer
	if transfer.Sender != s.publicKey || !s.publicKey.Verify(transfer.BuildSenderMessage(payment.ChainID), transfer.Signature) {
		return nil, errors.New("the signature does not match the transfer and its chain")
	}
	chain, err := s.client.LoadChain(payment.ChainID)
	if err != nil {
		return nil, err
	}
	if payment.List != nil && chain.VerifyInclusionList(payment.List) != nil {
		payment.List = nil
	}
	isGenuine := func(receipt *Receipt) bool {
		if receipt == nil {
			return false
		}
		_, err := chain.VerifyReceipt(&protocol.Receipt{Certificate: *receipt.Certificate, Proof: receipt.Proof})
		return err == nil
	}
	isProved := payment.State.IsOpen() || payment.State == StateUnresolved
	switch account := payment.ExpiryProof; {
	case payment.State == StateFinal || payment.State == StateFailed:
		isProved = isGenuine(payment.Receipt) && payment.Receipt.ID == payment.ID
	case payment.State == StateReplaced:
		isProved = isGenuine(payment.Replacement)
	case payment.State == StateExpired && account != nil:
		// A successor may have proved the expiry.
		if chain, err = s.client.LoadChain(account.Certificate.Header.ChainID); err != nil {
			return nil, err
		}
		slot, err := chain.VerifyAccountProof(&account.Certificate.Header, &account.Proof)
		account.Exists, account.Balance, account.Nonce = slot.Exists, slot.Balance, slot.Nonce
		isProved = err == nil && chain.VerifyCertificate(account.Certificate) == nil
	}
	if !isProved {
		return nil, fmt.Errorf("its proofs do not show the state %q", payment.State)
	}
	return payment, nil
}
