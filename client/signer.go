package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// ErrBadSignature reports a signature from a Signer, a Sponsor or a PreparedPayment that does not verify.
var ErrBadSignature = errors.New("the signature is invalid")

// Signer is an Ed25519 key that may be outside the process, as in a hardware module. It must be safe for concurrent use.
type Signer interface {
	PublicKey() protocol.PublicKey
	// Sign returns the signature of request.Message. It may wait for a person, and must return when ctx ends.
	// After an error, nobody may receive a signature of that message from this call.
	Sign(ctx context.Context, request SigningRequest) (protocol.Ed25519Signature, error)
}

// SigningRequest is a message with the values that it commits to, which a device can show and hash by itself.
type SigningRequest struct {
	Message  []byte
	ChainID  protocol.Hash
	Transfer protocol.Transfer
	// IsSponsorshipRequest marks the signature that proves the sender to a sponsor. It cannot execute the transfer.
	IsSponsorshipRequest bool
}

type keySigner struct{ key protocol.PrivateKey }

// NewKeySigner returns the Signer of a key in memory.
func NewKeySigner(key protocol.PrivateKey) Signer { return keySigner{key} }

func (k keySigner) PublicKey() protocol.PublicKey { return k.key.PublicKey() }

func (k keySigner) Sign(_ context.Context, request SigningRequest) (protocol.Ed25519Signature, error) {
	return k.key.Sign(request.Message), nil
}

// requestSignature verifies what an external signer returns, because an invalid transfer would hold its nonce until its expiry.
func requestSignature(ctx context.Context, signer Signer, chainID protocol.Hash, transfer *protocol.Transfer, isSponsorshipRequest bool) (protocol.Ed25519Signature, error) {
	buildMessage := transfer.BuildSenderMessage
	if isSponsorshipRequest {
		buildMessage = transfer.BuildSponsorshipRequestMessage
	}
	signature, err := signer.Sign(ctx, SigningRequest{buildMessage(chainID), chainID, *transfer, isSponsorshipRequest})
	if _, isInMemory := signer.(keySigner); err == nil && !isInMemory && !transfer.Sender.Verify(buildMessage(chainID), signature) {
		err = ErrBadSignature
	}
	if err != nil {
		return protocol.Ed25519Signature{}, fmt.Errorf("the signer of %s: %w", transfer.Sender.Address(), err)
	}
	return signature, nil
}
