package protocol

import "crypto/sha256"

// TestAccountBalance is the genesis balance of each derived account of a test network.
const TestAccountBalance = 1_000_000_000

// DeriveTestAccountKey returns the key of the derived account with the given index.
// Anyone can compute it, so only a test network may fund it.
func DeriveTestAccountKey(index uint64) PrivateKey {
	return NewPrivateKey(sha256.Sum256(append([]byte("bucketchain/v1/test-account\x00"), encodeUint64(index)...)))
}
