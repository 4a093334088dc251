package protocol

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol/internal/multihash"
)

// Hash is a SHA-256 digest. Its text form is hex.
type Hash [32]byte

// Signature is a compressed BLS signature. Its text form is hex.
type Signature [96]byte

// BLSKey is an uncompressed BLS public key. Its text form is hex.
type BLSKey [96]byte

// PublicKey is the Ed25519 public key of a sender or a node. Its text form is hex.
type PublicKey [32]byte

// hashTag is the first byte of a hash's preimage. Tag 0 is the state trie's leaf.
type hashTag byte

const (
	tagAddress hashTag = iota + 1
	tagAccountKey
	tagTransfer
	tagResult
	tagPayload
	tagDescriptor
	tagHeader
	tagCertificate
	tagSeed
	tagDraw
	tagShuffle
	tagAuthors
	tagListProposal
	tagListSet
	tagSpec
	tagRegistry
	tagHosts
	tagSurveyNonce
	tagSurveyClaims
	tagTreasury
	tagDepositMarker
	tagEpochRecord
	tagBondTable
	tagPayouts
	tagConfiguration
	tagSponsorship
)

// hashTagged returns SHA-256(tag || parts...).
func hashTagged(tag hashTag, parts ...[]byte) (digest Hash) {
	hasher := sha256.New()
	hasher.Write([]byte{byte(tag)})
	for _, part := range parts {
		hasher.Write(part)
	}
	hasher.Sum(digest[:0])
	return digest
}

// queueTagged makes queue set digest to SHA-256(tag || value). digest may be value.
func queueTagged(queue *multihash.Queue, digest *[32]byte, tag hashTag, value *[32]byte) {
	preimage := [33]byte{byte(tag)}
	*(*[32]byte)(preimage[1:]) = *value
	queue.Add(digest, preimage[:])
}

func decodeHex(output []byte, text []byte) error {
	if len(text) != 2*len(output) {
		return fmt.Errorf("%w: %d characters, expected %d hex digits", ErrMalformed, len(text), 2*len(output))
	}
	if _, err := hex.Decode(output, text); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

// ParseHash decodes 64 hex digits.
func ParseHash(text string) (hash Hash, err error) {
	err = hash.UnmarshalText([]byte(text))
	return hash, err
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (k BLSKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *BLSKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }
