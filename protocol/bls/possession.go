package bls

import (
	"crypto/rand"
	"runtime"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
	"golang.org/x/sync/errgroup"
)

const (
	// possessionBatchSize makes a batch's one final exponentiation under 1% of its cost.
	possessionBatchSize = 256
	// coefficientBits gives a batch with an invalid proof a probability of 2^-128 to pass.
	coefficientBits = 128
)

// FindInvalidPossession returns the first index for which ParsePublicKey or VerifyPossession fails, or -1.
// keys holds concatenated public keys, and proofs as many concatenated proofs. It uses every core.
func FindInvalidPossession(keys, proofs []byte) int {
	isInvalid := make([]bool, len(keys)/PublicKeySize)
	batchSize := min(len(isInvalid)/runtime.GOMAXPROCS(0)+1, possessionBatchSize)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < len(isInvalid); start += batchSize {
		group.Go(func() error {
			end := min(start+batchSize, len(isInvalid))
			if verifyPossessionBatch(keys[start*PublicKeySize:end*PublicKeySize], proofs[start*SignatureSize:end*SignatureSize]) {
				return nil
			}
			for index := start; index < end; index++ {
				key, err := ParsePublicKey(keys[index*PublicKeySize:][:PublicKeySize])
				if err != nil || !key.VerifyPossession([SignatureSize]byte(proofs[index*SignatureSize:])) {
					isInvalid[index] = true
					break
				}
			}
			return nil
		})
	}
	_ = group.Wait()
	return slices.Index(isInvalid, true)
}

// verifyPossessionBatch checks e(g1, sum of [z]proof) = product of e([z]key, hash of key), for random coefficients z.
// Each point gets its own subgroup check: a component of order 3 or 13 would vanish under that share of coefficients.
func verifyPossessionBatch(encodedKeys, encodedProofs []byte) bool {
	count := len(encodedKeys) / PublicKeySize
	coefficients := make([]byte, count*coefficientBits/8)
	rand.Read(coefficients)
	keys, hashes, proofs := make([]*PublicKey, count), make([]*blst.P2Affine, count), make(blst.P2Affines, count)
	for index := range count {
		key, err := ParsePublicKey(encodedKeys[index*PublicKeySize:][:PublicKeySize])
		if err != nil || !key.Validate() {
			return false
		}
		proof, err := ParsePoint([SignatureSize]byte(encodedProofs[index*SignatureSize:]))
		if err != nil || !proof.point.SigValidate(true) {
			return false
		}
		var multiple blst.P1
		multiple.FromAffine(&key.point)
		multiple.MultAssign(coefficients[index*coefficientBits/8:][:coefficientBits/8], coefficientBits)
		keys[index], hashes[index], proofs[index] = &PublicKey{point: *multiple.ToAffine()}, key.hashForPossession(), proof.point
	}
	sum := Point{point: *proofs.Mult(coefficients, coefficientBits).ToAffine()}
	return sum.verifyHashes(keys, hashes)
}
