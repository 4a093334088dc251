package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// defaultPreparedExpiry leaves time to carry a payment to its key and back.
const defaultPreparedExpiry = 12 * time.Hour

var (
	// ErrOutdatedPayment reports a PreparedPayment that can no longer execute, and whose order is unpaid. Build it again.
	ErrOutdatedPayment = errors.New("the prepared payment is outdated")
	// ErrEarlierPaymentMissing reports a PreparedPayment whose BuildOptions.After has not been submitted.
	ErrEarlierPaymentMissing = errors.New("an earlier prepared payment has not been submitted")
	// ErrAlreadyPrepared reports an order that BuildPayment has given another nonce, at which its transfer can still execute.
	ErrAlreadyPrepared = errors.New("the order is prepared with another nonce")
	// ErrMissingSponsor reports a sponsored PreparedPayment without SubmitOptions.Sponsor.
	ErrMissingSponsor = errors.New("the payment needs its sponsor")

	errBuilt      = errors.New("the transfer is built")
	errKeyOffline = errors.New("its key is offline, and the sender needs another transfer first")
)

// PreparedPayment carries a transfer from Client.BuildPayment to the key, and from there to Client.SubmitPayment.
// Its JSON form is the file of the wallet commands and of the TypeScript client.
type PreparedPayment struct {
	ChainID        protocol.Hash
	IdempotencyKey string
	// Transfer has a zero Signature until Sign.
	Transfer protocol.Transfer
	// requestSignature is the SponsorshipRequest.Signature of a signed, sponsored transfer.
	requestSignature protocol.Ed25519Signature
}

// IsSigned reports whether the payment has the sender's signature.
func (p *PreparedPayment) IsSigned() bool { return p.Transfer.Signature != protocol.Ed25519Signature{} }

// Sign needs no network. Show Transfer to the key's owner first, because the machine that built it chose every field.
func (p *PreparedPayment) Sign(ctx context.Context, signer Signer) (err error) {
	if signer.PublicKey() != p.Transfer.Sender {
		return fmt.Errorf("the payment is from %s, and the key is that of %s", p.Transfer.Sender.Address(), signer.PublicKey().Address())
	}
	if p.Transfer.Kind() == protocol.KindSponsored {
		if p.requestSignature, err = requestSignature(ctx, signer, p.ChainID, &p.Transfer, true); err != nil {
			return err
		}
	}
	p.Transfer.Signature, err = requestSignature(ctx, signer, p.ChainID, &p.Transfer, false)
	return err
}

// checkKey binds IdempotencyKey to the transfer, whose reference other devices search for.
func (p *PreparedPayment) checkKey() error {
	_, reference := protocol.SplitMemo(p.Transfer.Memo)
	if reference == nil || *reference != protocol.DeriveReference(p.Transfer.Sender, canonicalizeText(p.IdempotencyKey)) {
		return fmt.Errorf("the transfer does not have the reference of the idempotency key %q", p.IdempotencyKey)
	}
	return nil
}

// functionSigner is the Signer of a sender whose key is offline.
type functionSigner struct {
	publicKey protocol.PublicKey
	sign      func(SigningRequest) (protocol.Ed25519Signature, error)
}

func (f functionSigner) PublicKey() protocol.PublicKey { return f.publicKey }

func (f functionSigner) Sign(_ context.Context, request SigningRequest) (protocol.Ed25519Signature, error) {
	return f.sign(request)
}

// BuildOptions are the optional inputs of BuildPayment.
type BuildOptions struct {
	// Sponsor is named in the transfer, and signs in SubmitPayment.
	Sponsor Sponsor
	// After is a payment of the same account that will be submitted first. Without it, a payment takes the account's next nonce,
	// so only one of those that are built together can execute.
	After *PreparedPayment
}

// BuildPayment makes every check of Sender.Send for the account of publicKey, and returns the transfer that Send would sign.
// It stores no payment, but the transfer's nonce: while that transfer can execute, the store signs the idempotency key at no other.
// If the idempotency key has one that is not to be retried, it returns only that, as existing.
// The default expiry spans 12 hours.
func (c *Client) BuildPayment(ctx context.Context, publicKey protocol.PublicKey, request PaymentRequest, options BuildOptions) (prepared *PreparedPayment, existing *Payment, _ error) {
	built := &PreparedPayment{ChainID: c.chain.ID, IdempotencyKey: request.IdempotencyKey}
	if after := options.After; after != nil && (after.ChainID != c.chain.ID || after.Transfer.Sender != publicKey || canonicalizeText(after.IdempotencyKey) == canonicalizeText(request.IdempotencyKey)) {
		return nil, nil, fmt.Errorf("the earlier payment %q of %s is not another payment of this account and chain", after.IdempotencyKey, after.Transfer.Sender.Address())
	}
	request.defaultLifetime = defaultPreparedExpiry
	if options.After != nil {
		request.minNonce = options.After.Transfer.Nonce + 1
	}
	sender, err := c.OpenSenderWithSigner(ctx, functionSigner{publicKey, func(signing SigningRequest) (protocol.Ed25519Signature, error) {
		if candidate := (PreparedPayment{IdempotencyKey: request.IdempotencyKey, Transfer: signing.Transfer}); candidate.checkKey() != nil {
			return protocol.Ed25519Signature{}, errKeyOffline
		}
		built.Transfer = signing.Transfer
		return protocol.Ed25519Signature{}, errBuilt
	}}, SenderOptions{Sponsor: options.Sponsor})
	if err != nil {
		return nil, nil, err
	}
	defer sender.Close()
	payment, err := sender.Start(ctx, request)
	if err == nil {
		return nil, &payment, nil
	} else if !errors.Is(err, errBuilt) {
		return nil, nil, err
	}
	built.Transfer.Nonce = max(built.Transfer.Nonce, request.minNonce)
	if err := sender.preparedNonces.saveTransfer(built); err != nil {
		return nil, nil, err
	}
	return built, nil, nil
}

// SubmitOptions are the optional inputs of SubmitPayment. Each has the meaning of its namesake in PaymentRequest or SenderOptions.
type SubmitOptions struct {
	IsNewKey, AllowSameTerms bool
	// Sponsor is required if the transfer names one.
	Sponsor  Sponsor
	OnUpdate func(Payment)
}

// SubmitPayment is Sender.Send for a signed payment. It returns the payment that the idempotency key already has, unless
// that is another transfer whose state IsDead. Otherwise it sends the transfer only if that has the account's next nonce.
// If that nonce is used and no endpoint proves by which transfer, the error is ErrUnresolved.
func (c *Client) SubmitPayment(ctx context.Context, prepared *PreparedPayment, options SubmitOptions) (Payment, error) {
	transfer := prepared.Transfer
	switch err := prepared.checkKey(); {
	case err != nil:
		return Payment{}, err
	case prepared.ChainID != c.chain.ID:
		return Payment{}, fmt.Errorf("the payment is for chain %s, expected %s", prepared.ChainID, c.chain.ID)
	case !prepared.IsSigned():
		return Payment{}, errors.New("the payment is not signed")
	case transfer.Kind() != protocol.KindSponsored:
		options.Sponsor = nil
	case options.Sponsor == nil:
		return Payment{}, fmt.Errorf("%w %s", ErrMissingSponsor, transfer.GetPayer().Address())
	}
	id := transfer.ComputeID(c.chain.ID)
	sender, err := c.OpenSenderWithSigner(ctx, functionSigner{transfer.Sender, func(signing SigningRequest) (protocol.Ed25519Signature, error) {
		if signing.Transfer.ComputeID(c.chain.ID) != id {
			return protocol.Ed25519Signature{}, errKeyOffline
		} else if signing.IsSponsorshipRequest {
			return prepared.requestSignature, nil
		}
		return transfer.Signature, nil
	}}, SenderOptions{Sponsor: options.Sponsor, OnUpdate: options.OnUpdate})
	if err != nil {
		return Payment{}, err
	}
	defer sender.Close()
	memo, _ := protocol.SplitMemo(transfer.Memo)
	request := PaymentRequest{
		IdempotencyKey: prepared.IdempotencyKey, IsNewKey: options.IsNewKey, AllowSameTerms: options.AllowSameTerms, Recipient: transfer.Recipient,
		Amount: transfer.Amount, Fee: transfer.Fee, IsFeeExact: true, AllowHighFee: true, Memo: memo, prepared: &transfer,
	}
	if deposit, isDeposit := transfer.GetDeposit(); isDeposit {
		request.Deposit = &deposit
	}
	return sender.Send(ctx, request)
}
