//go:build !purego

package ed25519vector

import (
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

const maxCarriedLimb, maxProductLimb = 1<<51 + 1<<18 - 1, 1<<59 - 1

func requireSupport(t testing.TB) {
	if !IsSupported {
		t.Skip("the processor lacks AVX2")
	}
}

func convertWords(words []uint64, wordBits uint) *big.Int {
	sum := new(big.Int)
	for index, word := range words {
		sum.Add(sum, new(big.Int).Lsh(new(big.Int).SetUint64(word), wordBits*uint(index)))
	}
	return sum
}

func convertLimbs(value limbs) *big.Int { return convertWords(value[:], limbBits) }

// drawVector prefers limbs at which a carry or a reduction changes, and lanes whose upper limbs are equal.
func drawVector(t *rapid.T, maxLimb uint64) (v vector) {
	limb := rapid.OneOf(rapid.SampledFrom([]uint64{0, 1, limbMask - 19, limbMask - 18, limbMask - 17, limbMask, limbMask + 1, maxLimb}), rapid.Uint64Range(0, maxLimb))
	for lane := range laneCount {
		value := limbs(rapid.SliceOfN(limb, 5, 5).Draw(t, "limbs"))
		if lane%2 == 0 {
			value[2], value[3], value[4] = value[1], value[1], value[1]
		}
		v.setLane(lane, value)
	}
	return v
}

func checkFieldOperations(t *rapid.T) {
	for _, operation := range []struct {
		name    string
		maxLimb uint64
		apply   func(output, a, b []vector)
		model   func(output, a, b *big.Int) *big.Int
	}{
		{"add", maxProductLimb, add, (*big.Int).Add},
		{"subtract", maxProductLimb, subtract, (*big.Int).Sub},
		{"multiply", maxCarriedLimb, multiply, (*big.Int).Mul},
		{"square", maxCarriedLimb, func(output, a, _ []vector) { square(output, a, 1) }, func(output, a, _ *big.Int) *big.Int { return output.Mul(a, a) }},
		{"square 3 times", maxCarriedLimb, func(output, a, _ []vector) { square(output, a, 3) }, func(output, a, _ *big.Int) *big.Int { return output.Exp(a, big.NewInt(8), nil) }},
		{"copy", maxCarriedLimb, func(output, a, _ []vector) { copy(output, a) }, func(_, a, _ *big.Int) *big.Int { return a }},
	} {
		a, output := []vector{drawVector(t, operation.maxLimb), drawVector(t, operation.maxLimb)}, make([]vector, 2)
		b := []vector{a[1], a[0]}
		operation.apply(output, a, b)
		for index := range 2 * laneCount {
			row, lane := index/laneCount, index%laneCount
			expected := operation.model(new(big.Int), convertLimbs(a[row].getLane(lane)), convertLimbs(b[row].getLane(lane)))
			expected.Mod(expected, prime)
			if value := output[row].getCanonical(lane); value != decodeLimbs(encodeInteger(expected)) || output[row].isZero(lane) != (expected.Sign() == 0) {
				t.Fatalf("%s gives %x, expected %x", operation.name, convertLimbs(value), expected)
			}
			for _, limb := range output[row].getLane(lane) {
				if limb > maxCarriedLimb {
					t.Fatalf("%s gives the limb %#x, which is not carried", operation.name, limb)
				}
			}
		}
	}
}

func TestFieldOperationsAgreeWithBigIntegers(t *testing.T) {
	requireSupport(t)
	rapid.Check(t, checkFieldOperations)
}

func FuzzFieldOperations(f *testing.F) {
	requireSupport(f)
	f.Fuzz(rapid.MakeFuzz(checkFieldOperations))
}
