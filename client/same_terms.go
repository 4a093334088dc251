package client

import (
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// ErrSameTerms reports an executed transfer of the account that has the request's recipient, amount and memo but no
// reference, as one of version 0.1 has. Only the user knows which order it paid. See PaymentRequest.AllowSameTerms.
var ErrSameTerms = errors.New("a transfer without a reference may have paid the order")

// deriveTermsReference returns the reference under which the store keeps an executed transfer that has none.
func (p *paymentIndex) deriveTermsReference(recipient protocol.Address, amount uint64, memo string) protocol.Reference {
	return protocol.DeriveReference(p.sender.publicKey, fmt.Sprintf("%sterms/%s/%d/%s", GapKeyPrefix, recipient.Hex(), amount, normalizeText(memo)))
}

// checkSameTerms returns ErrSameTerms if the history that was read has such a transfer. The caller holds the mutex.
func (p *paymentIndex) checkSameTerms(request *PaymentRequest) error {
	if !request.needsHistory() || request.AllowSameTerms {
		return nil
	}
	found, err := p.findByReference(p.deriveTermsReference(request.Recipient, request.Amount, request.Memo))
	if found != nil {
		return fmt.Errorf("%w: transfer %s with nonce %d has the same recipient, amount and memo", ErrSameTerms, found.payment.ID, found.payment.Transfer.Nonce)
	}
	return err
}
