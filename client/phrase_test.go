package client_test

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestRecoveryPhraseVectors(t *testing.T) {
	var vectors struct {
		Phrases []struct {
			Phrase string
			Seed   protocol.Hash
		} `json:"recovery_phrases"`
	}
	content, err := os.ReadFile("../protocol/testdata/wallet_vectors.json")
	if err := errors.Join(err, json.Unmarshal(content, &vectors)); err != nil || len(vectors.Phrases) == 0 {
		t.Fatalf("there are no vectors: %v", err)
	}
	for _, test := range vectors.Phrases {
		for _, typed := range []string{test.Phrase, strings.NewReplacer("fi", "\ufb01", "a", "\uff41").Replace(test.Phrase), "\ufeff1. " + strings.ReplaceAll(strings.ToUpper(test.Phrase), " ", ",\r\n2)\u00a0")} {
			if key, err := client.DeriveKeyFromPhrase(typed); err != nil || key.Seed() != test.Seed {
				t.Errorf("%q gives another key than %s: %v", typed, test.Seed, err)
			}
		}
	}
	for lastWord, expected := range map[string]string{"": "has 11 words", "abuot": "word 12", "abandon": "checksum"} {
		_, err := client.DeriveKeyFromPhrase(strings.Repeat("abandon ", 11) + lastWord)
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "ab") {
			t.Errorf("the last word %q gave %v", lastWord, err)
		}
	}
}
