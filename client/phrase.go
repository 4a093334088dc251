package client

import (
	"crypto/hmac"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/blinklabs-io/go-bip39"
	"golang.org/x/text/unicode/norm"

	"github.com/sitarapay/bucketchain/protocol"
)

// GenerateRecoveryPhrase returns 24 random words of BIP-39's English list.
func GenerateRecoveryPhrase() string {
	// Both calls fail only for another size.
	entropy, _ := bip39.NewEntropy(256)
	phrase, _ := bip39.NewMnemonic(entropy)
	return phrase
}

// NormalizeRecoveryPhrase checks a BIP-39 phrase in any case, with any separators or numbering, and returns its
// words in lower case between single spaces. Its errors quote no word.
func NormalizeRecoveryPhrase(phrase string) (string, error) {
	words := strings.FieldsFunc(strings.ToLower(norm.NFKD.String(phrase)), func(character rune) bool { return !unicode.IsLetter(character) })
	if !slices.Contains([]int{12, 15, 18, 21, 24}, len(words)) {
		return "", fmt.Errorf("the recovery phrase has %d words, expected 12, 15, 18, 21 or 24", len(words))
	}
	for index, word := range words {
		if _, exists := bip39.GetWordIndex(word); !exists {
			return "", fmt.Errorf("word %d of the recovery phrase is not in the English BIP-39 list", index+1)
		}
	}
	if phrase = strings.Join(words, " "); !bip39.IsMnemonicValid(phrase) {
		return "", errors.New("the checksum of the recovery phrase does not match: a word is wrong or out of order")
	}
	return phrase, nil
}

// DeriveKeyFromPhrase returns the SLIP-0010 Ed25519 key at m/44'/7337'/0' of a phrase with an empty BIP-39 passphrase.
func DeriveKeyFromPhrase(phrase string) (protocol.PrivateKey, error) {
	phrase, err := NormalizeRecoveryPhrase(phrase)
	if err != nil {
		return protocol.PrivateKey{}, err
	}
	const hardened = 1 << 31
	// A node is a key followed by its chain code.
	node := computeHMAC([]byte("ed25519 seed"), bip39.NewSeed(phrase, ""))
	for _, index := range []uint32{44, 7337, 0} {
		node = computeHMAC(node[32:], binary.BigEndian.AppendUint32(append([]byte{0}, node[:32]...), hardened+index))
	}
	return protocol.NewPrivateKey([32]byte(node[:32])), nil
}

func computeHMAC(key, message []byte) []byte {
	mac := hmac.New(sha512.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}
