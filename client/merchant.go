package client

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// Expectation is the payment that a merchant asked for.
type Expectation struct {
	Recipient protocol.Address
	Amount    uint64
	// Memo is compared if it is not nil. A memo that is unique to the order stops a payer from showing an old receipt.
	Memo *string
}

// ErrUnexpectedPayment is wrapped by the error for a genuine receipt that does not prove the expected payment.
var ErrUnexpectedPayment = errors.New("the receipt does not prove the expected payment")

// Check returns nil if receipt proves that exactly the expected amount reached the recipient.
func (e *Expectation) Check(receipt *Receipt) error {
	switch transfer := &receipt.Proof.Transfer; {
	case receipt.Proof.Result != protocol.ResultExecuted:
		return fmt.Errorf("%w: the result is %s, so no money moved", ErrUnexpectedPayment, receipt.Proof.Result)
	case transfer.Recipient != e.Recipient:
		return fmt.Errorf("%w: the recipient is %s, expected %s", ErrUnexpectedPayment, transfer.Recipient, e.Recipient)
	case transfer.Amount != e.Amount:
		return fmt.Errorf("%w: the amount is %d, expected %d", ErrUnexpectedPayment, transfer.Amount, e.Amount)
	case e.Memo != nil && transfer.Memo != *e.Memo:
		return fmt.Errorf("%w: the memo is %q, expected %q", ErrUnexpectedPayment, transfer.Memo, *e.Memo)
	}
	return nil
}

// VerifyReceipt checks an encoded receipt of any result, without a request.
func (c *Client) VerifyReceipt(encoded []byte) (*Receipt, error) {
	receipt, err := c.verifier.VerifyReceipt(encoded)
	if err = cmp.Or(c.saveProgress(), err); err != nil {
		return nil, err
	}
	return receipt, nil
}

// VerifyPayment checks, without a request, that an encoded receipt proves the expected payment.
// One receipt verifies any number of times, so a merchant must accept each Receipt.ID only once.
func (c *Client) VerifyPayment(encoded []byte, expected Expectation) (*Receipt, error) {
	receipt, err := c.VerifyReceipt(encoded)
	if err == nil {
		err = expected.Check(receipt)
	}
	if err != nil {
		return nil, err
	}
	return receipt, nil
}
