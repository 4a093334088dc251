package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// State is what a sender can prove about a payment.
type State string

// The states in which the transfer may still execute.
const (
	StatePending State = "pending"
	// StateListed means that the transfer is in a final block by Payment.List's deadline, or finality halts before it.
	StateListed State = "listed"
	// StateHalted means that no new block became final for Config.HaltTimeout.
	StateHalted State = "halted"
)

// The states in which tracking has ended.
const (
	// StateFinal means that Payment.Receipt proves that the money moved.
	StateFinal State = "final"
	// StateFailed means that Payment.Receipt proves that the funds were insufficient and the nonce is consumed.
	StateFailed State = "failed"
	// StateExpired means that Payment.ExpiryProof shows the nonce unused after the transfer's last block.
	StateExpired State = "expired"
	// StateReplaced means that Payment.Replacement proves that another transfer of the key consumed the nonce.
	StateReplaced State = "replaced"
	// StateUnresolved means that the nonce is consumed but no endpoint proves by which transfer.
	// The payment may have executed. Repeating the request looks for its receipt again.
	StateUnresolved State = "unresolved"
)

// IsOpen reports whether the sender still tracks a payment in this state.
func (s State) IsOpen() bool {
	return s == StatePending || s == StateListed || s == StateHalted || s == stateUnsigned
}

// IsDead reports whether the payment's transfer provably moved no money and never can. Another device may have paid the
// order under the same key, or may still, so pay it again only with PaymentRequest.AllowRetry.
func (s State) IsDead() bool { return s == StateFailed || s == StateExpired || s == StateReplaced }

// The errors of a Sender.
var (
	// ErrNotExecuted is wrapped by the error for a payment whose state IsDead. It describes one transfer, not the order.
	ErrNotExecuted = errors.New("this transfer did not execute and never can")
	// ErrUnresolved is wrapped by the error for a payment in StateUnresolved.
	ErrUnresolved = errors.New("the payment may have executed, but no endpoint serves its receipt")
	// ErrKeyReused reports an idempotency key that names a payment with another recipient, amount, memo or deposit.
	ErrKeyReused = errors.New("the idempotency key belongs to a different payment")
	// ErrIncompleteHistory reports that the store lacks final transfers of the account, and that no endpoint serves all of
	// them, so one of them may be the requested payment. See PaymentRequest.IsNewKey.
	ErrIncompleteHistory = errors.New("no endpoint proves that the order is unpaid")
	// ErrHighFee reports a fee that needs PaymentRequest.AllowHighFee.
	ErrHighFee = errors.New("the fee is implausibly high")
	// ErrTooLate reports an unpaid request whose PaymentRequest.Deadline has passed.
	ErrTooLate = errors.New("the payment request has expired")
	// ErrPaidLate accompanies a payment in StateFinal whose block is not before PaymentRequest.Deadline, as after a stall.
	ErrPaidLate = errors.New("the money moved after the payment request had expired")
	// ErrUnknownPayment reports an idempotency key that names no payment.
	ErrUnknownPayment = errors.New("no payment has the idempotency key")
	// ErrTooManyPayments reports that the sender already tracks its maximum of open payments.
	ErrTooManyPayments = errors.New("too many payments are open")
	// ErrSenderClosed reports a call after Sender.Close.
	ErrSenderClosed = errors.New("the sender is closed")
)

// PaymentRequest describes one payment.
type PaymentRequest struct {
	// IdempotencyKey names the payment, such as an order ID, and is required. A repeated request returns
	// the first one's payment and never pays again, also after a restart or from another store.
	// Keys that differ only in Unicode normal form, invisible characters or surrounding white space are one key.
	IdempotencyKey string
	// IsNewKey states that no other store learns IdempotencyKey before this call has signed it, as for a key that this
	// device has just generated. The sender then does not need the payments that were made outside its store.
	IsNewKey bool
	// AllowRetry signs one new transfer if the state of the key's payment IsDead, unless the history shows that another
	// device has paid the key. Fee and ExpiryBlocks may differ from the dead transfer's. It overrides IsNewKey.
	AllowRetry bool
	// AllowSameTerms states that the transfer which ErrSameTerms names, and any other without a reference, paid another order.
	AllowSameTerms bool
	Recipient      protocol.Address
	Amount         uint64
	// Fee is raised to the chain's min_fee. Zero selects the going fee, up to SenderOptions.MaxFee.
	Fee uint64
	// IsFeeExact makes the transfer pay Fee, even if that is zero. A Fee below min_fee is then refused.
	IsFeeExact bool
	// AllowHighFee permits a fee above 10 times min_fee that is at least Amount, or that the balance cannot cover with it.
	AllowHighFee bool
	// Memo has at most protocol.MaxMemoTextSize bytes. The transfer's memo also holds the key's reference.
	Memo string
	// ExpiryBlocks is the count of blocks after the latest that may execute the transfer. The default spans 2 minutes.
	// A payment under a reservation expires with that at the latest.
	ExpiryBlocks uint64
	// Deadline, unless zero, limits the expiry to the blocks that are due before it. The chain's timestamps decide, not
	// the local clock. If no such block is left, the error is ErrTooLate, but a payment of the key is still returned.
	Deadline time.Time
	// Start is the Invoice.Start of a request of BuildInvoiceRequest. Nothing is signed while the chain's time is before it.
	Start time.Time
	// Deposit makes the transfer the deposit of a new bond, whose owner is the sender. Recipient must then be
	// protocol.GetTreasuryAddress(), and Amount the epoch's bond_amount.
	Deposit *protocol.Deposit
	// prepared is the only transfer that a request of SubmitPayment may send.
	prepared *protocol.Transfer
	// minNonce is the least nonce that BuildPayment gives the transfer.
	minNonce uint64
	// defaultLifetime, if set, replaces defaultExpiry.
	defaultLifetime time.Duration
}

// buildTransfer returns the fields of the transfer that the request fixes, with its kind.
func (r *PaymentRequest) buildTransfer() protocol.Transfer {
	transfer := protocol.Transfer{Recipient: r.Recipient, Amount: r.Amount, Memo: r.Memo}
	if r.Deposit != nil {
		transfer.SetDeposit(*r.Deposit)
	}
	return transfer
}

// needsHistory reports whether a transfer from outside the store may have paid the request.
func (r *PaymentRequest) needsHistory() bool { return !r.IsNewKey || r.AllowRetry }

// needsTransfer reports whether the request is to be signed, given the payment of its key or nil.
func (r *PaymentRequest) needsTransfer(found *tracker) bool {
	if found == nil || !found.payment.State.IsDead() {
		return found == nil
	}
	return r.AllowRetry || r.prepared != nil && r.prepared.ComputeID(found.payment.ChainID) != found.payment.ID
}

// Payment is a snapshot of one payment. Its pointers are shared and immutable.
type Payment struct {
	IdempotencyKey string
	// ChainID differs from the client's for a payment that was signed before a successor genesis.
	ChainID  protocol.Hash
	ID       protocol.Hash
	Transfer protocol.Transfer
	State    State
	// List is the first verified inclusion list after the last skipped result, if the transfer went through checkers.
	List    *protocol.InclusionList
	Receipt *Receipt
	// SkippedReceipt proves that a block honored a list and could not execute the transfer then. It may execute later.
	SkippedReceipt *Receipt
	ExpiryProof    *Account
	Replacement    *Receipt
	// LastError is the latest reason for which producers did not accept the transfer. It proves nothing.
	LastError error
	// hasConfirmedNonce is set if this process signed the transfer while its nonce was confirmed, or has resumed an unresolved one
	// whose nonce the store has passed. It is not stored: after a backup, the transfer may have expired and left its nonce to another order.
	hasConfirmedNonce bool
	// boundReferences are, for an own reservation, the concatenated references of its keys in the order of their nonces.
	boundReferences string
}

// setReceipt closes the payment with an executed or failed receipt. If that is of another device's transfer for the
// same order, the payment takes that transfer, without a signature.
func (p *Payment) setReceipt(receipt *Receipt) {
	if receipt.ID != p.ID {
		*p = Payment{IdempotencyKey: p.IdempotencyKey, ChainID: receipt.Certificate.Header.ChainID, ID: receipt.ID, Transfer: receipt.Proof.Transfer}
	}
	if p.State, p.Receipt = StateFailed, receipt; receipt.Proof.Result == protocol.ResultExecuted {
		p.State = StateFinal
	}
}

// selectOpenState keeps a payment listed until a block is known to have skipped it under that list.
func (p *Payment) selectOpenState(isHalted bool) State {
	switch {
	case isHalted:
		return StateHalted
	case p.List == nil || p.SkippedReceipt != nil && p.SkippedReceipt.Certificate.Header.Number >= p.List.Proposal.GetFirstNumber():
		return StatePending
	}
	return StateListed
}

// checkExecuted returns nil for StateFinal, and otherwise the error for a state that is not open.
func (p *Payment) checkExecuted() error {
	switch {
	case p.State == StateFinal:
		return nil
	case p.State.IsDead():
		return fmt.Errorf("%w: transfer %s is %s", ErrNotExecuted, p.ID, p.State)
	}
	return fmt.Errorf("%w: transfer %s with nonce %d", ErrUnresolved, p.ID, p.Transfer.Nonce)
}
