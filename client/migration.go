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

// version1Store reads a sender's records of version 1, and corrects the nonces that earlier versions stored.
type version1Store struct {
	client    *Client
	journal   *journal
	publicKey protocol.PublicKey
	address   protocol.Address
	// nonces are the sender's, and are changed only while it opens.
	nonces *nonceState
	// transferIDs are the transfers that this store signed under version 0.1. It is nil until they are needed.
	transferIDs map[protocol.Hash]bool
	// keyForms are the keys of those transfers that are not canonical.
	keyForms []string
}

// loadSender returns the open payments. It trusts no stored nonce, because that has neither a checksum nor a
// proof: the next payment reads the nonce.
func (v *version1Store) loadSender() (map[protocol.Reference]*Payment, error) {
	key, open := formatSenderKey(v.address), map[protocol.Reference]*Payment{}
	record, err := loadRecord[version1SenderRecord](v.client.config.Store, key, uncheckedVersion)
	if record == nil {
		return nil, err
	}
	*v.nonces = nonceState{Recorded: record.NextNonce}
	for _, stored := range record.Open {
		payment, err := v.verifyPayment(stored)
		if err != nil {
			return nil, newDamageError(key, err)
		}
		v.nonces.Recorded = max(v.nonces.Recorded, payment.Transfer.Nonce+1)
		// A crash could fall between the two writes that closed a payment.
		if closed, err := v.loadPayment(payment.IdempotencyKey); err != nil {
			return nil, err
		} else if closed == nil {
			open[protocol.DeriveReference(v.publicKey, payment.IdempotencyKey)] = payment
		}
	}
	return open, v.migrateNonces(record.NextNonce)
}

// migrateNonces makes the next search cover the nonces below endNonce whose receipts the store lacks.
func (v *version1Store) migrateNonces(endNonce uint64) error {
	if err := v.loadTransfers(); err != nil {
		return err
	}
	if nonce := v.journal.findNonceWithoutReceipt(0); nonce < endNonce {
		v.nonces.Recorded, v.nonces.Passed = nonce, v.nonces.Recorded
	}
	return nil
}

// limitPassedNonces ends nonces.Passed at the first unresolved payment whose nonce has no receipt.
// With IsOnlyDevice, version 0.2 passed such a nonce, although another device may have paid an order with it.
func (v *version1Store) limitPassedNonces() error {
	for sequence := uint32(0); sequence < v.journal.unindexed.End && v.nonces.Passed > v.nonces.Recorded; sequence++ {
		stored, err := v.journal.loadSegment(sequence)
		if err != nil {
			return err
		}
		for _, record := range stored.Payments {
			var transfer protocol.Transfer
			if record.State == StateUnresolved && protocol.Decode(record.Transfer, &transfer) == nil && v.journal.findNonceWithoutReceipt(transfer.Nonce) == transfer.Nonce {
				v.nonces.Passed = min(v.nonces.Passed, transfer.Nonce)
			}
		}
	}
	return nil
}

// loadTransfers sets transferIDs and keyForms, once, and tells the journal the nonces that have a receipt in those records.
// It leaves out a damaged record, so that its transfer counts as another device's. The caller holds the mutex.
func (v *version1Store) loadTransfers() error {
	if v.transferIDs != nil {
		return nil
	}
	store, ids := v.client.config.Store, map[protocol.Hash]bool{}
	addTransfer := func(record *paymentRecord) {
		if payment, err := decodePayment(record, nil); err == nil && payment.Transfer.Sender == v.publicKey {
			if key := payment.IdempotencyKey; key != foldText(key) {
				v.keyForms = append(v.keyForms, key)
			}
			if ids[payment.ID] = true; payment.Receipt != nil && payment.Receipt.ID == payment.ID {
				v.journal.addReceiptNonce(payment.Transfer.Nonce)
			}
		}
	}
	sender, err := loadRecord[version1SenderRecord](store, formatSenderKey(v.address), uncheckedVersion)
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
	v.transferIDs = ids
	return nil
}

// loadKeyForms tells the journal the keys of version 1 that are not canonical. A record saves later processes the listing.
func (v *version1Store) loadKeyForms() error {
	store, key := v.client.config.Store, "key-forms-"+v.address.Hex()
	if sender, err := store.Load(formatSenderKey(v.address)); sender == nil {
		return err
	}
	forms, _ := loadRecord[[]string](store, key, recordVersion) // a damaged one is rebuilt
	if forms == nil {
		err := v.loadTransfers()
		if _, canList := store.(KeyLister); err == nil && canList {
			err = saveRecord(store, key, v.keyForms)
		}
		if forms = &v.keyForms; err != nil {
			return err
		}
	}
	for _, form := range *forms {
		v.journal.addKeyForm(form)
	}
	return nil
}

// loadPayment returns nil if the store has no closed version 1 payment with idempotencyKey.
func (v *version1Store) loadPayment(idempotencyKey string) (*Payment, error) {
	key := fmt.Sprintf("%s%x", version1PaymentPrefix, sha256.Sum256(append(v.address[:], idempotencyKey...)))
	record, err := loadRecord[paymentRecord](v.client.config.Store, key, uncheckedVersion)
	if record == nil {
		return nil, err
	}
	record.IdempotencyKey = []byte(idempotencyKey)
	payment, err := v.verifyPayment(record)
	if err != nil {
		return nil, newDamageError(key, err)
	}
	return payment, nil
}

// verifyPayment checks the signature and the proofs in place of a checksum.
func (v *version1Store) verifyPayment(record *paymentRecord) (*Payment, error) {
	payment, err := decodePayment(record, nil)
	if err != nil {
		return nil, err
	}
	transfer := payment.Transfer
	if transfer.Sender != v.publicKey || !v.publicKey.Verify(transfer.BuildSenderMessage(payment.ChainID), transfer.Signature) {
		return nil, errors.New("the signature does not match the transfer and its chain")
	}
	chain, err := v.client.LoadChain(payment.ChainID)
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
		if chain, err = v.client.LoadChain(account.Certificate.Header.ChainID); err != nil {
			return nil, err
		}
		slot, err := chain.VerifyAccountProof(&account.Certificate.Header, &account.Proof)
		account.setState(slot)
		isProved = err == nil && chain.VerifyCertificate(account.Certificate) == nil
	}
	if !isProved {
		return nil, fmt.Errorf("its proofs do not show the state %q", payment.State)
	}
	return payment, nil
}
