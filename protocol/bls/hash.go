package bls

import (
	"crypto/sha256"

	lru "github.com/hashicorp/golang-lru/v2"
	blst "github.com/supranational/blst/bindings/go"
)

var (
	signatureDomain  = []byte("BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_")
	possessionDomain = []byte("BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_")
)

// recentHashes holds the curve points of recent messages, by SHA-256. A node verifies the messages that it has just
// signed, and verifies one vote message in several batches. New fails only for a size below 1.
var recentHashes, _ = lru.New[[sha256.Size]byte, *blst.P2Affine](64)

func hashMessage(message []byte) *blst.P2Affine {
	digest := sha256.Sum256(message)
	hash, isCached := recentHashes.Get(digest)
	if !isCached {
		hash = blst.HashToG2(message, signatureDomain).ToAffine()
		recentHashes.Add(digest, hash)
	}
	return hash
}

func (k *PublicKey) hashForPossession() *blst.P2Affine {
	return blst.HashToG2(k.point.Compress(), possessionDomain).ToAffine()
}
