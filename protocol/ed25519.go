package protocol

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// Ed25519Signature is the signature of a sender or a node.
type Ed25519Signature [64]byte

// zip215Options selects the rules under which batch and single verification always agree.
var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// PrivateKey is the Ed25519 key of a sender or a node.
type PrivateKey struct{ key ed25519.PrivateKey }

// NewPrivateKey expands an RFC 8032 seed.
func NewPrivateKey(seed [32]byte) PrivateKey { return PrivateKey{key: ed25519.NewKeyFromSeed(seed[:])} }

// Seed returns the RFC 8032 seed.
func (k PrivateKey) Seed() [32]byte { return [32]byte(k.key[:32]) }

// PublicKey returns the matching public key.
func (k PrivateKey) PublicKey() PublicKey { return PublicKey(k.key[32:]) }

// Sign signs a message from BuildMessage.
func (k PrivateKey) Sign(message []byte) Ed25519Signature {
	return Ed25519Signature(ed25519.Sign(k.key, message))
}

// Verify reports whether signature is the key's signature of message under ZIP-215.
func (k PublicKey) Verify(message []byte, signature Ed25519Signature) bool {
	return ed25519.VerifyWithOptions(k[:], message, signature[:], zip215Options)
}
