package client

import (
	"errors"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// segment is one write of a journal: the payments that changed, and the sender's state after them.
type segment struct {
	// Previous is the journal's digest of all earlier segments. It is nil in version 2.
	Previous *protocol.Hash                        `json:"previous,omitempty"`
	Nonces   nonceState                            `json:"nonces"`
	Account  *accountRecord                        `json:"account,omitempty"`
	Payments map[protocol.Reference]*paymentRecord `json:"payments"`
	// Certificates holds, by number, the certificates of the payments' receipts.
	Certificates map[uint64][]byte `json:"certificates,omitempty"`
	// checksum is set once the segment is stored.
	checksum shortChecksum
}

func newSegment(changes []change, account *Account) *segment {
	built := &segment{Account: encodeAccount(account), Payments: map[protocol.Reference]*paymentRecord{}, Certificates: map[uint64][]byte{}}
	for _, next := range changes {
		if built.Nonces = next.nonces; next.tracker != nil && next.payment.State != stateWithdrawn {
			built.Payments[next.tracker.reference] = encodePayment(&next.payment, built.Certificates)
		}
	}
	return built
}

// paymentRecord is the stored form of a Payment. Its proofs were verified before they were stored.
type paymentRecord struct {
	// IdempotencyKey is bytes because JSON would alter a string that is not UTF-8.
	IdempotencyKey []byte        `json:"idempotency_key"`
	ChainID        protocol.Hash `json:"chain_id"`
	Transfer       []byte        `json:"transfer"`
	State          State         `json:"state"`
	List           []byte        `json:"list,omitempty"`
	// Receipt follows the segment's certificate of Number. In version 1 it is whole.
	Number          uint64         `json:"number,omitempty"`
	Receipt         []byte         `json:"receipt,omitempty"`
	Replacement     []byte         `json:"replacement,omitempty"`
	ExpiryProof     *accountRecord `json:"expiry_proof,omitempty"`
	BoundReferences []byte         `json:"bound_references,omitempty"`
}

type accountRecord struct {
	Exists         bool   `json:"exists"`
	Balance        uint64 `json:"balance,string"`
	Nonce          uint64 `json:"nonce,string"`
	SponsoredCount uint64 `json:"sponsored_count,string,omitzero"`
	Certificate    []byte `json:"certificate"`
	Proof          []byte `json:"proof"`
}

func encodeAccount(account *Account) *accountRecord {
	if account == nil {
		return nil
	}
	return &accountRecord{account.Exists, account.Balance, account.Nonce, account.SponsoredCount, protocol.Encode(account.Certificate), protocol.Encode(&account.Proof)}
}

func decodeAccount(record *accountRecord) (*Account, error) {
	if record == nil {
		return nil, nil
	}
	account := &Account{Exists: record.Exists, Balance: record.Balance, Nonce: record.Nonce, SponsoredCount: record.SponsoredCount, Certificate: &protocol.Certificate{}}
	err := errors.Join(protocol.Decode(record.Certificate, account.Certificate), protocol.Decode(record.Proof, &account.Proof))
	account.Address = account.Proof.Address
	return account, err
}

func decodeReceipt(encoded []byte, chainID protocol.Hash) (*Receipt, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	var receipt protocol.Receipt
	err := protocol.Decode(encoded, &receipt)
	return &Receipt{ID: receipt.Proof.Transfer.ComputeID(chainID), Certificate: &receipt.Certificate, Proof: receipt.Proof}, err
}

func encodePayment(payment *Payment, certificates map[uint64][]byte) *paymentRecord {
	record := &paymentRecord{
		IdempotencyKey: []byte(payment.IdempotencyKey), ChainID: payment.ChainID, Transfer: protocol.Encode(&payment.Transfer),
		State: payment.State, ExpiryProof: encodeAccount(payment.ExpiryProof), BoundReferences: []byte(payment.boundReferences),
	}
	if payment.List != nil {
		record.List = protocol.Encode(payment.List)
	}
	if receipt := payment.Receipt; receipt != nil {
		record.Number, record.Receipt = receipt.Certificate.Header.Number, protocol.Encode(&receipt.Proof)
		if certificates[record.Number] == nil {
			certificates[record.Number] = protocol.Encode(receipt.Certificate)
		}
	}
	if payment.Replacement != nil {
		record.Replacement = payment.Replacement.Encode()
	}
	return record
}

func decodePayment(record *paymentRecord, certificates map[uint64][]byte) (*Payment, error) {
	if record == nil {
		return nil, errors.New("a payment is missing")
	}
	payment := &Payment{IdempotencyKey: string(record.IdempotencyKey), ChainID: record.ChainID, State: record.State, boundReferences: string(record.BoundReferences)}
	var errs [5]error
	errs[0] = protocol.Decode(record.Transfer, &payment.Transfer)
	payment.ID = payment.Transfer.ComputeID(record.ChainID)
	payment.Receipt, errs[1] = decodeReceipt(slices.Concat(certificates[record.Number], record.Receipt), record.ChainID)
	payment.Replacement, errs[2] = decodeReceipt(record.Replacement, record.ChainID)
	payment.ExpiryProof, errs[3] = decodeAccount(record.ExpiryProof)
	if record.List != nil {
		payment.List = &protocol.InclusionList{}
		errs[4] = protocol.Decode(record.List, payment.List)
	}
	return payment, errors.Join(errs[:]...)
}
