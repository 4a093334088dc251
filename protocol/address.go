package protocol

import (
	"errors"
	"fmt"
	"strings"

	"github.com/btcsuite/btcd/btcutil/bech32"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

const (
	// addressPrefix is the human-readable part of an address in bech32m.
	addressPrefix = "bkt"
	// addressLength counts the prefix, the separator, 52 data characters and 6 checksum characters.
	addressLength = len(addressPrefix) + 1 + 52 + 6
)

// ErrNoChecksum is wrapped by the error of ParseChecksummedAddress for an address in hex.
var ErrNoChecksum = errors.New("hex has no checksum, so a mistyped digit or a public key would lose the money")

// Address identifies an account. String returns bech32m, for people. JSON holds hex, which /v1 clients parse.
type Address [32]byte

// Address returns the account that the key controls.
func (k PublicKey) Address() Address { return Address(hashTagged(tagAddress, k[:])) }

// ParseAddress decodes bech32m, or 64 hex digits with an optional 0x. It ignores surrounding white space.
// A recipient that a person supplies needs ParseChecksummedAddress.
func ParseAddress(text string) (Address, error) {
	if address, err := parseHexAddress(text); err == nil {
		return address, nil
	}
	return ParseChecksummedAddress(text)
}

func parseHexAddress(text string) (Address, error) {
	hash, err := ParseHash(strings.TrimPrefix(strings.TrimSpace(text), "0x"))
	return Address(hash), err
}

// ParseChecksummedAddress decodes bech32m in lower or upper case. It ignores surrounding white space.
func ParseChecksummedAddress(text string) (Address, error) {
	if _, err := parseHexAddress(text); err == nil {
		return Address{}, fmt.Errorf("%w: %w", ErrMalformed, ErrNoChecksum)
	}
	if text = strings.TrimSpace(text); len(text) != addressLength || !strings.HasPrefix(strings.ToLower(text), addressPrefix+"1") {
		return Address{}, fmt.Errorf("%w: %d characters that start with %.4q, expected %d that start with \"%s1\"", ErrMalformed, len(text), text, addressLength, addressPrefix)
	}
	// The library also accepts the bech32 checksum, which the comparison excludes.
	_, data, err := bech32.DecodeToBase256(text)
	if err != nil || len(data) != len(Address{}) || Address(data).String() != strings.ToLower(text) {
		// The library's error states the matching checksum, which would help a person to complete a mistyped address.
		return Address{}, fmt.Errorf("%w: the bech32m checksum does not match, so a character is wrong", ErrMalformed)
	}
	return Address(data), nil
}

// TrieKey returns the account's path in the state trie. A sender chooses recipient addresses freely,
// so they are hashed again to keep the trie balanced.
func (a Address) TrieKey() trie.Key { return trie.Key(hashTagged(tagAccountKey, a[:])) }

// String returns the bech32m form.
func (a Address) String() string {
	// Both calls fail only for other group sizes.
	groups, _ := bech32.ConvertBits(a[:], 8, 5, true)
	text, _ := bech32.EncodeM(addressPrefix, groups)
	return text
}

// Hex returns the 64 hex digits.
func (a Address) Hex() string { return Hash(a).String() }

// MarshalText implements encoding.TextMarshaler with hex.
func (a Address) MarshalText() ([]byte, error) { return Hash(a).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler with ParseAddress.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}
