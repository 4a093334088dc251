package protocol

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
)

// referenceMarker precedes a reference at the end of a memo. No UTF-8 text contains the byte 0xFF.
const referenceMarker = "\xff\x01"

// MaxMemoTextSize is the most bytes of a memo that fit before a reference.
const MaxMemoTextSize = MaxMemoSize - len(referenceMarker) - len(Reference{})

// Reference identifies a payer's intent on the chain, so that two intents never share a transfer ID.
// It is a convention of wallets: execution ignores it. Its text form is hex.
type Reference [16]byte

// DeriveReference returns the reference of sender's payment with idempotencyKey.
func DeriveReference(sender PublicKey, idempotencyKey string) Reference {
	digest := sha256.Sum256(slices.Concat([]byte("bucketchain/v1/reference\x00"), sender[:], []byte(idempotencyKey)))
	return Reference(digest[:len(Reference{})])
}

// JoinMemo returns the Transfer.Memo that holds text and reference.
func JoinMemo(text string, reference Reference) string {
	return text + referenceMarker + string(reference[:])
}

// SplitMemo is the inverse of JoinMemo. For a memo without a reference it returns the whole memo and nil.
func SplitMemo(memo string) (text string, _ *Reference) {
	start := len(memo) - len(Reference{})
	text, hasMarker := strings.CutSuffix(memo[:max(start, 0)], referenceMarker)
	if !hasMarker {
		return memo, nil
	}
	return text, (*Reference)([]byte(memo[start:]))
}

func (r Reference) String() string { return hex.EncodeToString(r[:]) }

// MarshalText implements encoding.TextMarshaler.
func (r Reference) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, r[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reference) UnmarshalText(text []byte) error { return decodeHex(r[:], text) }
