package client

import (
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// IsWrongAnswer reports whether err shows that an endpoint sent something that no honest node sends.
func IsWrongAnswer(err error) bool {
	_, isConflict := errors.AsType[*ConflictError](err)
	return isConflict || errors.Is(err, ErrBadResponse) || errors.Is(err, protocol.ErrInvalid) || errors.Is(err, protocol.ErrMalformed)
}

// Receipt is a verified final result. Money moved only if Proof.Result is protocol.ResultExecuted.
type Receipt struct {
	ID protocol.Hash
	// Certificate is shared and immutable.
	Certificate *protocol.Certificate
	Proof       protocol.TransactionProof
}

// Encode returns the canonical protocol.Receipt, which a payer can show to a merchant.
func (r *Receipt) Encode() []byte {
	return protocol.Encode(&protocol.Receipt{Certificate: *r.Certificate, Proof: r.Proof})
}

// Account is an account's verified state at a final block.
type Account struct {
	Address protocol.Address
	Exists  bool
	Balance uint64
	// Nonce is the nonce of the account's next transfer.
	Nonce uint64
	// SponsoredCount is the count of transfers that the account has sponsored.
	SponsoredCount uint64
	// Certificate is shared and immutable.
	Certificate *protocol.Certificate
	Proof       protocol.AccountProof
	// isStale is the endpoint's claim that the block is too old.
	isStale bool
}

// GetCompleteNumber returns the last block whose transactions the state reflects in full.
func (a *Account) GetCompleteNumber() uint64 {
	if a.Proof.IsAfterBucket {
		return a.Certificate.Header.Number - 1
	}
	return a.Certificate.Header.Number
}

// VerifyAccount checks that answer proves the state of address. It does not check that the block is recent.
func (v *Verifier) VerifyAccount(address protocol.Address, answer *api.Account) (*Account, error) {
	account := &Account{Address: address}
	if err := protocol.Decode(answer.Proof, &account.Proof); err != nil {
		return nil, err
	}
	if account.Proof.Address != address {
		return nil, fmt.Errorf("%w: the proof is of account %s, expected %s", protocol.ErrInvalid, account.Proof.Address, address)
	}
	certificate, err := v.VerifyCertificate(answer.Certificate)
	if err != nil {
		return nil, err
	}
	slot, err := v.chain.VerifyAccountProof(&certificate.Header, &account.Proof)
	if err != nil {
		return nil, err
	}
	account.Certificate = certificate
	account.setState(slot)
	return account, nil
}

func (a *Account) setState(slot trie.Slot) {
	a.Exists, a.Balance, a.Nonce, a.SponsoredCount = slot.Exists, slot.Balance, slot.Nonce, slot.SponsoredCount
}

// VerifyReceipt checks an encoded protocol.Receipt. The caller must check that it is of the expected transfer.
func (v *Verifier) VerifyReceipt(encoded []byte) (*Receipt, error) {
	var decoded protocol.Receipt
	if err := protocol.Decode(encoded, &decoded); err != nil {
		return nil, err
	}
	certificate, err := v.VerifyCertificate(protocol.Encode(&decoded.Certificate))
	if err != nil {
		return nil, err
	}
	id, err := v.chain.VerifyTransactionProof(&certificate.Header, &decoded.Proof)
	if err != nil {
		return nil, err
	}
	return &Receipt{ID: id, Certificate: certificate, Proof: decoded.Proof}, nil
}

// VerifyResults returns a receipt for each result that claims to be final, and nil for the others.
// It checks the result's ID and status against its proof. The caller must check that the IDs are the expected ones.
func (v *Verifier) VerifyResults(list *api.TransactionList) ([]*Receipt, error) {
	if len(list.Certificates) > len(list.Results)+min(len(list.AccountProof), 1) {
		return nil, fmt.Errorf("%w: %d certificates for %d results", ErrBadResponse, len(list.Certificates), len(list.Results))
	}
	certificates := make(map[uint64]*protocol.Certificate, len(list.Certificates))
	for _, answer := range list.Certificates {
		certificate, err := v.VerifyCertificate(answer.Certificate)
		if err != nil {
			return nil, err
		}
		certificates[certificate.Header.Number] = certificate
	}
	receipts := make([]*Receipt, len(list.Results))
	for index := range list.Results {
		result := &list.Results[index]
		if result.Status == api.StatusPending || result.Status == api.StatusListed || result.Status == api.StatusRefused {
			continue
		}
		receipt := &Receipt{ID: result.ID, Certificate: certificates[result.Number]}
		if receipt.Certificate == nil {
			return nil, fmt.Errorf("%w: transaction %s has no certificate of number %d", ErrBadResponse, result.ID, result.Number)
		}
		if err := protocol.Decode(result.Proof, &receipt.Proof); err != nil {
			return nil, err
		}
		id, err := v.chain.VerifyTransactionProof(&receipt.Certificate.Header, &receipt.Proof)
		if err != nil {
			return nil, err
		}
		if id != result.ID || string(result.Status) != receipt.Proof.Result.String() {
			return nil, fmt.Errorf("%w: the proof shows %s as %s, the answer claims %s as %.20q", protocol.ErrInvalid, id, receipt.Proof.Result, result.ID, result.Status)
		}
		receipts[index] = receipt
	}
	return receipts, nil
}

// VerifySubmission is VerifyResults for the answer to a submission of the transfers with the given IDs.
func (v *Verifier) VerifySubmission(ids []protocol.Hash, list *api.TransactionList) ([]*Receipt, error) {
	if len(list.Results) != len(ids) {
		return nil, fmt.Errorf("%w: %d results for %d transactions", ErrBadResponse, len(list.Results), len(ids))
	}
	for index, id := range ids {
		if list.Results[index].ID != id {
			return nil, fmt.Errorf("%w: result %d is of transaction %s, expected %s", ErrBadResponse, index, list.Results[index].ID, id)
		}
	}
	return v.VerifyResults(list)
}
