package bls

import (
	"math/rand/v2"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

func deriveTestKey(index int) *SecretKey {
	return DeriveSecretKey([32]byte{byte(index), byte(index >> 8)})
}

func TestSumOfKeysEqualsTheNaiveSum(t *testing.T) {
	keys := make([]*PublicKey, 1100)
	for index := range keys {
		keys[index] = deriveTestKey(index).PublicKey()
	}
	// One owner can register a key twice, or with its negation, which makes a prefix sum the point at infinity.
	keys[1] = &PublicKey{point: *new(blst.P1).SubAssign(&keys[0].point).ToAffine()}
	keys[2], keys[3], keys[5] = keys[0], keys[1], keys[4]
	var encoded []byte
	for _, key := range keys {
		encoded = append(encoded, key.point.Serialize()...)
	}
	registry, err := ParseRegistry(encoded)
	if err != nil {
		t.Fatal(err)
	}
	subsets, random := [][]uint32{{1099}, {5, 4}, {7, 5, 6}}, rand.New(rand.NewPCG(1, 2))
	for mask := 1; mask < 1<<7; mask++ {
		subsets = append(subsets, slices.DeleteFunc([]uint32{0, 1, 2, 3, 4, 5, 6}, func(index uint32) bool { return mask>>index&1 == 0 }))
	}
	for _, meanRunLength := range []int{1, 2, 3, 20, 10_000} {
		var subset []uint32
		for index, isSelected := 0, true; index < len(keys); index++ {
			if isSelected {
				subset = append(subset, uint32(index))
			}
			isSelected = isSelected != (random.IntN(meanRunLength) == 0)
		}
		subsets = append(subsets, slices.Clone(subset), subset)
		random.Shuffle(len(subset), func(i, j int) { subset[i], subset[j] = subset[j], subset[i] })
	}
	for _, subset := range subsets {
		var expected blst.P1
		for _, index := range subset {
			expected.AddAssign(&keys[index].point)
		}
		if registry.SumKeys(subset).point != *expected.ToAffine() {
			t.Fatalf("the sum of the keys %v differs from the naive sum", subset)
		}
	}
	message := []byte("message")
	point, _ := ParsePoint(deriveTestKey(6).Sign(message))
	if point.Verify([]*PublicKey{keys[6], registry.SumKeys([]uint32{0, 1})}, [][]byte{message, nil}) {
		t.Fatal("a key at infinity verifies")
	}
}

func TestSignatureEqualsTheLibrarysAndVerifiesOnlyInItsDomain(t *testing.T) {
	key := deriveTestKey(1)
	public, message := key.PublicKey(), key.PublicKey().point.Compress()
	for range 2 { // The second iteration uses recentHashes.
		signature, proof := key.Sign(message), key.ProvePossession()
		if !slices.Equal(signature[:], new(blst.P2Affine).Sign(&key.scalar, message, signatureDomain).Compress()) {
			t.Fatal("the signature differs from that of blst")
		}
		if !public.Verify(message, signature) || !public.VerifyPossession(proof) {
			t.Fatal("a valid signature or proof of possession does not verify")
		}
		if public.Verify(message, proof) || public.VerifyPossession(signature) || public.Verify(nil, signature) || deriveTestKey(2).PublicKey().Verify(message, signature) {
			t.Fatal("a signature verifies for another domain, message or key")
		}
	}
}

func TestAnyThresholdOfSharesCombinesAtEverySize(t *testing.T) {
	message, random := []byte("seal"), rand.New(rand.NewPCG(1, 2))
	for _, shareCount := range []int{1, 2, 4, 8, 8, 8, 21, 64, 64} {
		threshold := 2*shareCount/3 + 1
		groupKey, secretKeys := DealShares([32]byte{byte(shareCount)}, threshold, shareCount)
		indexes := random.Perm(shareCount)[:threshold]
		var points []*Point
		var publicKeys []*PublicKey
		for _, index := range indexes {
			point, _ := ParsePoint(secretKeys[index].Sign(message))
			points, publicKeys = append(points, point), append(publicKeys, secretKeys[index].PublicKey())
		}
		if !groupKey.Verify(message, CombineSignatures(indexes, points).Bytes()) || *CombinePublicKeys(indexes, publicKeys) != *groupKey {
			t.Errorf("the shares %v of %d do not combine to the group's signature and key", indexes, shareCount)
		}
	}
}

func TestNoHintChangesTheParsedPoint(t *testing.T) {
	valid := deriveTestKey(1).Sign(nil)
	signatures, hints := [][SignatureSize]byte{deriveTestKey(2).Sign(nil), {0xc0}, {0x80}, {}}, [][]byte{nil, {1}, make([]byte, 200)}
	for flags := range byte(8) {
		valid[0] = valid[0]&^flagBits | flags<<5
		signatures = append(signatures, valid)
	}
	for _, signature := range signatures {
		if point, err := ParsePoint(signature); err == nil {
			hints = append(hints, point.GetHint())
		}
	}
	for _, signature := range signatures {
		expected, expectedErr := ParsePoint(signature)
		for _, hint := range hints {
			if point, err := ParseHintedPoint(signature, hint); (err == nil) != (expectedErr == nil) || err == nil && *point != *expected {
				t.Errorf("signature %x parses differently with the hint %x", signature, hint)
			}
		}
	}
}
