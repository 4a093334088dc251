//go:build !purego

package ed25519vector

import (
	"math"
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

func drawWords(t *rapid.T, count int) []uint64 {
	edges := []uint64{0, 1, math.MaxUint64, math.MaxUint64, 1 << 63, order[0], order[1], order[3], window(4).getBias(), window(8).getBias()}
	return rapid.SliceOfN(rapid.OneOf(rapid.SampledFrom(edges), rapid.Uint64()), count, count).Draw(t, "words")
}

func convertDigits(row *digitRow, w window, bitCount int) *big.Int {
	sum := new(big.Int)
	for index := bitCount/int(w) - 1; index >= 0; index-- {
		sum.Lsh(sum, uint(w)).Add(sum, big.NewInt(int64(row[index])-1<<(w-1)))
	}
	return sum
}

func checkScalar(t *rapid.T, value scalar, expected *big.Int) {
	integer := convertWords(value[:], 64)
	if difference := new(big.Int).Sub(integer, expected); difference.Mod(difference, orderInteger).Sign() != 0 || integer.Cmp(convertWords(twiceOrder[:], 64)) > 0 {
		t.Fatalf("scalar is %x, expected at most 2l and congruent to %x", integer, expected)
	}
	for _, w := range []window{4, 8} {
		var row digitRow
		if row.setScalar(w, value); convertDigits(&row, w, 256).Cmp(integer) != 0 {
			t.Fatalf("the %d-bit digits of %x are %v", w, integer, row)
		}
	}
}

func checkScalarOperations(t *rapid.T) {
	wide := wideScalar(drawWords(t, 10))
	checkScalar(t, wide.reduce(), convertWords(wide[:], 64))
	var products productSum
	expectedSum := new(big.Int)
	for range 8 {
		w, biased, factor := rapid.SampledFrom([]window{4, 8}).Draw(t, "window"), drawWords(t, 2), drawWords(t, 8)
		// The coefficient of a key and of S must be the integer whose digits multiply R.
		var row digitRow
		row.setBiased(w, biased...)
		z, integer := removeBias(biased[0], biased[1], w), convertDigits(&row, w, 128)
		checkScalar(t, z.multiplyWide((*scalar)(factor), (*scalar)(factor[4:])), new(big.Int).Mul(integer, convertWords(factor, 64)))
		products.add(z, (*scalar)(factor))
		expectedSum.Add(expectedSum, new(big.Int).Mul(integer, convertWords(factor[:4], 64)))
		checkScalar(t, negateScalar(products.reduce()), new(big.Int).Neg(expectedSum))
	}
}

func TestScalarOperationsAgreeWithBigIntegers(t *testing.T) { rapid.Check(t, checkScalarOperations) }

func FuzzScalarOperations(f *testing.F) { f.Fuzz(rapid.MakeFuzz(checkScalarOperations)) }
