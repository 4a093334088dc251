package client

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// senderRecord is a sender's durable state. One write adds a signed transfer and takes its nonce.
type senderRecord struct {
	// NextNonce is a proven lower bound of the account's nonce, valid if IsNonceKnown.
	NextNonce    uint64           `json:"next_nonce,string"`
	IsNonceKnown bool             `json:"nonce_known"`
	Account      *accountRecord   `json:"account,omitempty"`
	Open         []*paymentRecord `json:"open"`
}

// paymentRecord is the stored form of a Payment. Its proofs were verified before they were stored.
type paymentRecord struct {
	// IdempotencyKey is bytes because JSON would alter a string that is not UTF-8.
	IdempotencyKey []byte         `json:"idempotency_key"`
	ChainID        protocol.Hash  `json:"chain_id"`
	Transfer       []byte         `json:"transfer"`
	State          State          `json:"state"`
	List           []byte         `json:"list,omitempty"`
	Receipt        []byte         `json:"receipt,omitempty"`
	Replacement    []byte         `json:"replacement,omitempty"`
	ExpiryProof    *accountRecord `json:"expiry_proof,omitempty"`
}

type accountRecord struct {
	Exists      bool   `json:"exists"`
	Balance     uint64 `json:"balance,string"`
	Nonce       uint64 `json:"nonce,string"`
	Certificate []byte `json:"certificate"`
	Proof       []byte `json:"proof"`
}

func formatSenderKey(address protocol.Address) string { return "sender-" + address.Hex() }

// formatPaymentKey names the record of a payment that is no longer open. It does not depend on the chain,
// so that an idempotency key holds across a successor genesis.
func formatPaymentKey(address protocol.Address, idempotencyKey string) string {
	digest := sha256.Sum256(append(address[:], idempotencyKey...))
	return "payment-" + hex.EncodeToString(digest[:])
}

func encodeAccount(account *Account) *accountRecord {
	if account == nil {
		return nil
	}
	return &accountRecord{account.Exists, account.Balance, account.Nonce, protocol.Encode(account.Certificate), protocol.Encode(&account.Proof)}
}

func decodeAccount(record *accountRecord) (*Account, error) {
	if record == nil {
		return nil, nil
	}
	account := &Account{Exists: record.Exists, Balance: record.Balance, Nonce: record.Nonce, Certificate: &protocol.Certificate{}}
	err := errors.Join(protocol.Decode(record.Certificate, account.Certificate), protocol.Decode(record.Proof, &account.Proof))
	account.Address = account.Proof.Address
	return account, err
}

func decodeReceipt(encoded []byte, chainID protocol.Hash) (*Receipt, error) {
	if encoded == nil {
		return nil, nil
	}
	var receipt protocol.Receipt
	err := protocol.Decode(encoded, &receipt)
	return &Receipt{ID: receipt.Proof.Transfer.ComputeID(chainID), Certificate: &receipt.Certificate, Proof: receipt.Proof}, err
}

func encodePayment(payment *Payment) *paymentRecord {
	record := &paymentRecord{
		IdempotencyKey: []byte(payment.IdempotencyKey), ChainID: payment.ChainID, Transfer: protocol.Encode(&payment.Transfer),
		State: payment.State, ExpiryProof: encodeAccount(payment.ExpiryProof),
	}
	if payment.List != nil {
		record.List = protocol.Encode(payment.List)
	}
	if payment.Receipt != nil {
		record.Receipt = payment.Receipt.Encode()
	}
	if payment.Replacement != nil {
		record.Replacement = payment.Replacement.Encode()
	}
	return record
}

func decodePayment(record *paymentRecord) (*Payment, error) {
	if record == nil {
		return nil, errors.New("a stored payment is empty")
	}
	payment := &Payment{IdempotencyKey: string(record.IdempotencyKey), ChainID: record.ChainID, State: record.State}
	var errs [5]error
	errs[0] = protocol.Decode(record.Transfer, &payment.Transfer)
	payment.ID = payment.Transfer.ComputeID(record.ChainID)
	payment.Receipt, errs[1] = decodeReceipt(record.Receipt, record.ChainID)
	payment.Replacement, errs[2] = decodeReceipt(record.Replacement, record.ChainID)
	payment.ExpiryProof, errs[3] = decodeAccount(record.ExpiryProof)
	if record.List != nil {
		payment.List = &protocol.InclusionList{}
		errs[4] = protocol.Decode(record.List, payment.List)
	}
	if err := errors.Join(errs[:]...); err != nil {
		return nil, fmt.Errorf("stored payment %q is damaged: %w", record.IdempotencyKey, err)
	}
	return payment, nil
}

// loadClosedPayment returns nil if the store has no payment with idempotencyKey whose tracking has ended.
func (s *Sender) loadClosedPayment(idempotencyKey string) (*Payment, error) {
	record, err := loadRecord[paymentRecord](s.client.config.Store, formatPaymentKey(s.address, idempotencyKey))
	if err != nil || record == nil {
		return nil, err
	}
	return decodePayment(record)
}

// loadState restores the nonce and returns the open payments. It runs before any tracker starts.
func (s *Sender) loadState() (open []*Payment, err error) {
	record, err := loadRecord[senderRecord](s.client.config.Store, formatSenderKey(s.address))
	if err != nil || record == nil {
		return nil, err
	}
	s.nextNonce, s.isNonceKnown = record.NextNonce, s.isNonceKnown || record.IsNonceKnown
	if s.account, err = decodeAccount(record.Account); err != nil {
		return nil, err
	}
	if s.account != nil && s.account.Certificate.Header.ChainID != s.client.chain.ID {
		s.account = nil
	}
	for _, stored := range record.Open {
		payment, err := decodePayment(stored)
		if err != nil {
			return nil, err
		}
		// A crash can fall between the two writes that close a payment.
		closed, err := s.loadClosedPayment(payment.IdempotencyKey)
		if err != nil {
			return nil, err
		}
		if closed != nil {
			s.consumeNonce(closed)
		} else {
			open = append(open, payment)
		}
	}
	return open, nil
}

// saveState writes the sender's record. The caller holds the mutex. A failure stops the sender,
// because the write may or may not have taken effect.
func (s *Sender) saveState() error {
	record := &senderRecord{NextNonce: s.nextNonce, IsNonceKnown: s.isNonceKnown, Account: encodeAccount(s.account)}
	for _, open := range s.trackers {
		record.Open = append(record.Open, encodePayment(&open.payment))
	}
	err := saveRecord(s.client.config.Store, formatSenderKey(s.address), record)
	if err != nil {
		s.stop(err)
	}
	return err
}
