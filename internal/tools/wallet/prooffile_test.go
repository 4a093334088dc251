package wallet_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

func TestProofFilesWithoutAProofAreRefused(t *testing.T) {
	for _, content := range []string{"", "null", "{}", "[]", `{"receipt":"","proof":"","fraud_proofs":[]}`, `{"receipt":"!","proof":"!"}`} {
		_, receiptError := wallet.ParseReceiptFile([]byte(content))
		_, proofError := wallet.ParseFraudProofFile([]byte(content))
		if receiptError == nil || proofError == nil {
			t.Errorf("%q gave %v and %v, expected two errors", content, receiptError, proofError)
		}
	}
}

func TestReceiptFileMayBeWrappedBase64(t *testing.T) {
	if encoded, err := wallet.ParseReceiptFile([]byte("\ufeff  AQID \r\n\t\u00a0BA== \r\n")); err != nil || !bytes.Equal(encoded, []byte{1, 2, 3, 4}) {
		t.Fatalf("the receipt is %v, expected the bytes 1 to 4: %v", encoded, err)
	}
}

func FuzzProofFiles(f *testing.F) {
	for _, seed := range []string{"\x01\x02", `{"receipt":"AQI=","proof":"AQI="}`, `{"fraud_proofs":[{"proof":"AQI="}]}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		original := slices.Clone(content)
		if receipt, err := wallet.ParseReceiptFile(content); (err == nil) != (len(receipt) > 0) {
			t.Fatalf("the receipt has %d bytes and the error is %v", len(receipt), err)
		}
		if proofs, err := wallet.ParseFraudProofFile(content); (err == nil) != (len(proofs) > 0) {
			t.Fatalf("there are %d proofs and the error is %v", len(proofs), err)
		}
		if !bytes.Equal(content, original) {
			t.Fatal("a parser changed its input")
		}
	})
}
