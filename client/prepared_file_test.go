package client_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/sitarapay/bucketchain/client"
)

// describePreparedFile returns the ID and the key of the payment in text, or "refused".
func describePreparedFile(text string) string {
	var prepared client.PreparedPayment
	if json.Unmarshal([]byte(text), &prepared) != nil {
		return "refused"
	}
	return fmt.Sprintf("%s %s", prepared.Transfer.ComputeID(prepared.ChainID), prepared.IdempotencyKey)
}

// The TypeScript client reads the same vectors, and must reach the same results and the same digest.
func TestPreparedFilesMatchTheSharedVectors(t *testing.T) {
	var vectors struct {
		Files []struct{ Name, Text, Result string }
		// Digest covers the results for the first file with each of Edits in place of and before each of its characters.
		Edits  []string
		Digest string
	}
	content, err := os.ReadFile("testdata/prepared_payments.json")
	if err != nil || json.Unmarshal(content, &vectors) != nil {
		t.Fatalf("the vectors are unreadable: %v", err)
	}
	for _, file := range vectors.Files {
		if result := describePreparedFile(file.Text); result != file.Result {
			t.Errorf("%s: got %s, expected %s", file.Name, result, file.Result)
		}
	}
	text, hasher := vectors.Files[0].Text, sha256.New()
	for index := range text {
		for _, edit := range vectors.Edits {
			fmt.Fprintln(hasher, describePreparedFile(text[:index]+edit+text[index+1:]), describePreparedFile(text[:index]+edit+text[index:]))
		}
	}
	if digest := fmt.Sprintf("%x", hasher.Sum(nil)); digest != vectors.Digest {
		t.Errorf("the digest of the edits is %s, expected %s", digest, vectors.Digest)
	}
}
