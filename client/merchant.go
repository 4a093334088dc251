package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// Expectation is the payment that a merchant asked for. A receipt stays valid for ever, so an earlier order's would
// pass for a new order of the same amount: one of Memo, IdempotencyKey and AllowAnyOrder is required.
type Expectation struct {
	Recipient protocol.Address
	Amount    uint64
	// Memo is compared, without the reference, if it is not nil. It must be unique to the order, and so not empty.
	Memo *string
	// IdempotencyKey, if set, is the key that the payer had to use. It is compared through the reference.
	// Without Memo and AllowAnyOrder, the receipt's memo must be empty or this key, since it could name a second order.
	IdempotencyKey string
	// AllowAnyOrder states that the merchant itself accepts each Receipt.ID only once.
	AllowAnyOrder bool
}

// ErrNoOrder reports an Expectation that any earlier order's receipt would meet.
var ErrNoOrder = errors.New("an earlier order's receipt would pass: set Expectation.Memo, IdempotencyKey or AllowAnyOrder")

// ErrUnexpectedPayment is wrapped by the error for a genuine receipt that does not prove the expected payment.
var ErrUnexpectedPayment = errors.New("the receipt does not prove the expected payment")

// Check returns nil if receipt proves that exactly the expected amount reached the recipient.
func (e *Expectation) Check(receipt *Receipt) error {
	memo, reference := protocol.SplitMemo(receipt.Proof.Transfer.Memo)
	transfer := &receipt.Proof.Transfer
	hasReferenceOf := func(form string) bool {
		return reference != nil && *reference == protocol.DeriveReference(transfer.Sender, form)
	}
	keyForms := listKeyForms(e.IdempotencyKey)
	if getMemoText(transfer) == foldText(e.IdempotencyKey) {
		keyForms = append(keyForms, memo)
	}
	switch {
	case receipt.Proof.Result != protocol.ResultExecuted:
		return fmt.Errorf("%w: the result is %s, so no money moved", ErrUnexpectedPayment, receipt.Proof.Result)
	case transfer.Recipient != e.Recipient:
		return fmt.Errorf("%w: the recipient is %s, expected %s", ErrUnexpectedPayment, transfer.Recipient, e.Recipient)
	case transfer.Amount != e.Amount:
		return fmt.Errorf("%w: the amount is %d, expected %d, both in the smallest unit", ErrUnexpectedPayment, transfer.Amount, e.Amount)
	case e.Memo != nil && getMemoText(transfer) != foldText(*e.Memo):
		return fmt.Errorf("%w: the memo is %q, expected %q", ErrUnexpectedPayment, memo, *e.Memo)
	case e.IdempotencyKey != "" && !slices.ContainsFunc(keyForms, hasReferenceOf):
		return fmt.Errorf("%w: its reference is not that of order %q", ErrUnexpectedPayment, e.IdempotencyKey)
	case e.IdempotencyKey != "" && e.Memo == nil && !e.AllowAnyOrder && memo != "" && getMemoText(transfer) != foldText(e.IdempotencyKey):
		return fmt.Errorf("%w: its memo %q could name another order than %q; also state the memo that the order has", ErrUnexpectedPayment, memo, e.IdempotencyKey)
	case (e.Memo == nil || *e.Memo == "") && e.IdempotencyKey == "" && !e.AllowAnyOrder:
		return ErrNoOrder
	}
	return nil
}

// VerifyReceipt checks an encoded receipt of any result. It makes a request only for a receipt of an epoch that the store
// lacks. It accepts a predecessor's receipt if the pinned chain continues from that block or a later one.
func (c *Client) VerifyReceipt(encoded []byte) (*Receipt, error) {
	var decoded protocol.Receipt
	verifier, header := c.verifier, &decoded.Certificate.Header
	if protocol.Decode(encoded, &decoded) == nil && header.ChainID != c.chain.ID {
		ancestor, err := c.geneses.findReceiptChain(header)
		if err != nil {
			return nil, err
		}
		verifier = NewVerifier(ancestor, nil)
	} else if err := c.fetchEpochOf(context.Background(), header); err != nil {
		return nil, err
	}
	receipt, err := verifier.VerifyReceipt(encoded)
	if err == nil && verifier == c.verifier {
		err = c.compareWithEarlierReceipts(receipt.Certificate)
	}
	if err = cmp.Or(c.recorder.saveProgress(), err); err != nil {
		return nil, err
	}
	return receipt, nil
}

// VerifyPayment checks, like VerifyReceipt, that an encoded receipt proves the expected payment.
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
