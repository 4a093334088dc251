package protocol_test

import (
	"encoding/json"
	"errors"
	"os"
	"reflect"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

// walletVectors are the examples of the encodings that wallets share. Byte slices are base64.
type walletVectors struct {
	Addresses []struct {
		Name, Text string
		// Hex and Canonical are empty if Text is not an address.
		Hex, Canonical string
		IsRecipient    bool `json:"valid_recipient"`
	}
	References []struct {
		SenderKey      protocol.PublicKey `json:"sender_key"`
		IdempotencyKey string             `json:"idempotency_key"`
		Reference      protocol.Reference
	}
	Memos []struct {
		Name       string
		Memo, Text []byte
		Reference  *protocol.Reference
	}
}

func loadWalletVectors(t *testing.T) (vectors walletVectors) {
	t.Helper()
	content, err := os.ReadFile("testdata/wallet_vectors.json")
	if err := errors.Join(err, json.Unmarshal(content, &vectors)); err != nil || len(vectors.Addresses)*len(vectors.References)*len(vectors.Memos) == 0 {
		t.Fatalf("the vectors are incomplete: %v", err)
	}
	return vectors
}

func TestAddressVectors(t *testing.T) {
	for _, test := range loadWalletVectors(t).Addresses {
		address, err := protocol.ParseAddress(test.Text)
		if (err == nil) != (test.Hex != "") || err == nil && (address.Hex() != test.Hex || address.String() != test.Canonical) {
			t.Errorf("%s: ParseAddress returned %s, %v", test.Name, address, err)
		}
		if recipient, err := protocol.ParseChecksummedAddress(test.Text); (err == nil) != test.IsRecipient || err == nil && recipient != address {
			t.Errorf("%s: ParseChecksummedAddress returned %s, %v", test.Name, recipient, err)
		}
	}
}

func TestAddressRejectsEveryChangedCharacter(t *testing.T) {
	text := protocol.DeriveTestAccountKey(1).PublicKey().Address().String()
	for index := range text {
		for character := ' '; character <= '~'; character++ {
			changed := text[:index] + string(character) + text[index+1:]
			if _, err := protocol.ParseAddress(changed); changed != text && !errors.Is(err, protocol.ErrMalformed) {
				t.Fatalf("%s: error is %v, expected ErrMalformed", changed, err)
			}
		}
	}
}

func TestAddressIsHexInJSON(t *testing.T) {
	address := protocol.DeriveTestAccountKey(1).PublicKey().Address()
	if encoded, _ := json.Marshal(address); string(encoded) != `"`+address.Hex()+`"` {
		t.Errorf("JSON is %s, expected hex", encoded)
	}
}

func TestReferenceVectors(t *testing.T) {
	vectors := loadWalletVectors(t)
	for _, test := range vectors.References {
		if actual := protocol.DeriveReference(test.SenderKey, test.IdempotencyKey); actual != test.Reference {
			t.Errorf("%q: reference is %s, expected %s", test.IdempotencyKey, actual, test.Reference)
		}
	}
	for _, test := range vectors.Memos {
		text, reference := protocol.SplitMemo(string(test.Memo))
		if text != string(test.Text) || !reflect.DeepEqual(reference, test.Reference) || reference != nil && protocol.JoinMemo(text, *reference) != string(test.Memo) {
			t.Errorf("%s: SplitMemo returned %q, %v", test.Name, text, reference)
		}
	}
}
