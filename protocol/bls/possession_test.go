package bls

import (
	"math/big"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

func makePossessions(count int) (keys, proofs []byte) {
	for index := range count {
		secret := DeriveSecretKey([32]byte{byte(index), byte(index >> 8)})
		key, proof := secret.PublicKey().Bytes(), secret.ProvePossession()
		keys, proofs = append(keys, key[:]...), append(proofs, proof[:]...)
	}
	return keys, proofs
}

func addToProof(proofs []byte, index int, offset *blst.P2) {
	proof := proofs[index*SignatureSize:][:SignatureSize]
	copy(proof, offset.Add(new(blst.P2Affine).Uncompress(proof)).Compress())
}

// The fallback to single proofs would hide an equation that fails for valid ones.
func TestBatchOfValidPossessionsPassesAtAnySize(t *testing.T) {
	keys, proofs := makePossessions(possessionBatchSize)
	for _, count := range []int{1, 2, 7, 8, 9, 31, 32, 33, possessionBatchSize} {
		if !verifyPossessionBatch(keys[:count*PublicKeySize], proofs[:count*SignatureSize]) {
			t.Errorf("the equation of %d valid proofs does not hold", count)
		}
	}
	if index := FindInvalidPossession(keys, proofs); index != -1 {
		t.Errorf("proof %d is invalid, expected none", index)
	}
}

func TestFirstInvalidPossessionIsFound(t *testing.T) {
	const count = 20
	validKeys, validProofs := makePossessions(count)
	for name, change := range map[string]func(keys, proofs []byte, index int){
		"wrong proof":       func(_, proofs []byte, index int) { addToProof(proofs, index, blst.P2Generator()) },
		"uncompressed flag": func(_, proofs []byte, index int) { proofs[index*SignatureSize] &^= 0x80 },
		"proof at infinity": func(_, proofs []byte, index int) { copy(proofs[index*SignatureSize:], new(blst.P2).Compress()) },
		"key off the curve": func(keys, _ []byte, index int) { keys[index*PublicKeySize+50] ^= 1 },
		"errors that cancel": func(_, proofs []byte, index int) {
			addToProof(proofs, index, blst.P2Generator())
			addToProof(proofs, index+1, new(blst.P2).SubAssign(blst.P2Generator()))
		},
	} {
		for _, expected := range []int{0, 9, count - 2} {
			keys, proofs := slices.Clone(validKeys), slices.Clone(validProofs)
			change(keys, proofs, expected)
			if index := FindInvalidPossession(keys, proofs); index != expected || verifyPossessionBatch(keys, proofs) {
				t.Errorf("%s: the first invalid proof is %d, expected %d and a failed equation", name, index, expected)
			}
		}
	}
}

// The pairing ignores a key's component of order 3, so only the key's own subgroup check rejects this proof.
func TestBatchRejectsAKeyOutsideTheSubgroup(t *testing.T) {
	encoded := make([]byte, PublicKeySize)
	encoded[PublicKeySize-1] = 2 // (0, 2) has order 3. The library reports that, and still decodes it.
	var torsion blst.P1Affine
	torsion.Deserialize(encoded)
	secret := DeriveSecretKey([32]byte{1})
	var sum blst.P1
	sum.FromAffine(&secret.PublicKey().point)
	key := PublicKey{point: *sum.AddAssign(&torsion).ToAffine()}
	keyBytes, proof := key.Bytes(), secret.signPoint(key.hashForPossession())
	if _, err := ParsePublicKey(keyBytes[:]); err != nil || key.Validate() {
		t.Fatalf("the key's error is %v, expected a point of the curve outside the subgroup", err)
	}
	for range 30 {
		if verifyPossessionBatch(keyBytes[:], proof[:]) {
			t.Fatal("the equation holds for a key outside the subgroup")
		}
	}
}

// One coefficient in 13 removes a component of order 13 from the sum.
func TestBatchRejectsAProofOutsideTheSubgroup(t *testing.T) {
	// The curve of G2 has cofactor * order points, and 13^2 divides the cofactor.
	cofactor, _ := new(big.Int).SetString("5d543a95414e7f1091d50792876a202cd91de4547085abaa68a205b2e5a7ddfa628f1cb4d9e82ef21537e293a6691ae1616ec6e786f0c70cf1c38e31c7238e5", 16)
	order, _ := new(big.Int).SetString("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16)
	factor := cofactor.Mul(cofactor, order).Div(cofactor, big.NewInt(13*13)).Bytes()
	slices.Reverse(factor)
	var torsion, infinity blst.P2
	for x := byte(1); torsion.Equals(&infinity); x++ {
		if point, err := ParsePoint([SignatureSize]byte{0: 0x80, SignatureSize - 1: x}); err == nil {
			torsion.FromAffine(&point.point)
			torsion.MultAssign(factor, 8*len(factor))
		}
	}
	if !torsion.Mult([]byte{13}, 8).Equals(&infinity) {
		t.Fatal("the component does not have order 13")
	}
	keys, proofs := makePossessions(1)
	addToProof(proofs, 0, &torsion)
	for range 200 {
		if verifyPossessionBatch(keys, proofs) {
			t.Fatal("the equation holds for a proof outside the subgroup")
		}
	}
}

func BenchmarkPossession(b *testing.B) {
	const count = 4 * possessionBatchSize
	keys, proofs := makePossessions(count)
	run := func(name string, verify func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				verify()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/proof")
		})
	}
	run("batch", func() { FindInvalidPossession(keys, proofs) })
	run("single", func() {
		for index := range count {
			key, _ := ParsePublicKey(keys[index*PublicKeySize:][:PublicKeySize])
			key.VerifyPossession([SignatureSize]byte(proofs[index*SignatureSize:]))
		}
	})
}
