//go:build !purego

package ed25519vector

import (
	"crypto/ed25519"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	libraryscalar "github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"pgregory.net/rapid"
)

// The differential tests of whole batches are in package protocol.

// The equation cannot tell apart points that differ by one of small order, so this test compares the coordinates.
func FuzzDecompressAgreesWithTheLibrary(f *testing.F) {
	requireSupport(f)
	random := make([]byte, 32*(2*chunkSize*laneCount+3))
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	f.Add(random)
	for _, center := range []*big.Int{big.NewInt(19), prime} {
		var data []byte
		for offset := range int64(38) {
			y := new(big.Int).Add(center, big.NewInt(offset-19))
			data = slices.Concat(data, encodeInteger(y)[:], encodeInteger(y.SetBit(y, 255, 1))[:])
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var encodings [][32]byte
		for ; len(data) >= 32; data = data[32:] {
			encodings = append(encodings, [32]byte(data))
		}
		addends, isPoint := make([]addend, len(encodings)/laneCount+1), slices.Repeat([]bool{true}, len(encodings))
		new(decompressor).decompress(addends, encodings, isPoint)
		for index, encoding := range encodings {
			expected, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
			if isPoint[index] != (err == nil) {
				t.Fatalf("%x is a point=%t, and the library's error is %v", encoding, isPoint[index], err)
			}
			if err == nil {
				checkAddend(t, &addends[index/laneCount], index%laneCount, expected)
			}
		}
	})
}

func checkAddend(t *testing.T, addend *addend, lane int, expected *curve.EdwardsPoint) {
	multiplyAll := func(factors ...*big.Int) *big.Int {
		product := big.NewInt(1)
		for _, factor := range factors {
			product.Mul(product, factor).Mod(product, prime)
		}
		return product
	}
	sum, difference := convertLimbs(addend.sum.getLane(lane)), convertLimbs(addend.difference.getLane(lane))
	half := new(big.Int).ModInverse(big.NewInt(2), prime)
	x, y := multiplyAll(half, new(big.Int).Sub(sum, difference)), multiplyAll(half, new(big.Int).Add(sum, difference))
	isOnCurve := multiplyAll(sum, difference).Cmp(multiplyAll(new(big.Int).Add(big.NewInt(1), multiplyAll(curveD, x, x, y, y)))) == 0
	hasProduct := convertLimbs(addend.product.getCanonical(lane)).Cmp(multiplyAll(big.NewInt(2), curveD, x, y)) == 0
	encoding := *curve.NewCompressedEdwardsY().SetEdwardsPoint(expected)
	if !isOnCurve || !hasProduct || *encodeInteger(new(big.Int).SetBit(y, 255, x.Bit(0))) != encoding {
		t.Fatalf("point is (%x, %x) with isOnCurve=%t and hasProduct=%t, expected %x", x, y, isOnCurve, hasProduct, encoding)
	}
}

// Random coefficients rarely give the extreme digits, or make many equal points meet in one accumulator.
func TestSumOfChosenDigitsAgreesWithTheLibrary(t *testing.T) {
	requireSupport(t)
	batch := &Batch{}
	rapid.Check(t, func(t *rapid.T) {
		w, count := rapid.SampledFrom([]window{4, 8}).Draw(t, "window"), rapid.IntRange(1, 20).Draw(t, "count")
		encodings, digits, sum := make([][32]byte, count+1), make([]digitRow, count+1), curve.NewEdwardsPoint().Identity()
		for index := range count {
			point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, libraryscalar.NewFromUint64(rapid.Uint64Range(0, 3).Draw(t, "logarithm")))
			point.Add(point, rapid.SampledFrom(curve.EIGHT_TORSION[:]).Draw(t, "torsion"))
			encodings[index] = *curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
			digits[index].setBiased(w, drawWords(t, 4)...)
			integer := convertDigits(&digits[index], w, 256)
			factor, err := libraryscalar.NewFromBits(encodeInteger(integer.Mod(integer, orderInteger))[:])
			if err != nil {
				t.Fatal(err)
			}
			sum.Add(sum, point.Mul(point, factor))
		}
		digits[count].setScalar(w, scalar{1})
		addends := make([]addend, count/laneCount+1)
		sum.Neg(sum)
		for _, expected := range []bool{true, false} {
			encodings[count] = *curve.NewCompressedEdwardsY().SetEdwardsPoint(sum)
			batch.decompress(addends, encodings, make([]bool, count+1))
			if batch.isSumSmallOrder(w, terms{addends, digits, 256}) != expected {
				t.Fatalf("the sum has small order=%t, expected %t", !expected, expected)
			}
			sum.Add(sum, curve.ED25519_BASEPOINT_POINT)
		}
	})
}

func addSignatures(batch *Batch, prefix []byte, count int) {
	batch.Reset()
	for index := range byte(count) {
		suffix := [32]byte{index}
		key := ed25519.NewKeyFromSeed(suffix[:])
		batch.Add((*[32]byte)(key[32:]), (*[64]byte)(ed25519.Sign(key, slices.Concat(prefix, suffix[:]))), &suffix)
	}
	batch.Decode(prefix)
}

func TestPrefixMayHaveAnySize(t *testing.T) {
	requireSupport(t)
	batch := &Batch{}
	for size := 170; size >= 0; size-- {
		if addSignatures(batch, slices.Repeat([]byte{0xa5}, size), 9); !batch.CheckEquation(0, 9) {
			t.Fatalf("the equation does not hold with a prefix of %d bytes", size)
		}
	}
}

func TestNoCoefficientRepeats(t *testing.T) {
	requireSupport(t)
	isUsed := map[digitRow]bool{}
	for range 2 {
		batch := &Batch{}
		addSignatures(batch, nil, 20)
		for range 2 {
			batch.CheckEquation(0, 20)
			for _, digits := range batch.rDigits {
				isUsed[digits] = true
			}
		}
	}
	if len(isUsed) != 80 {
		t.Fatalf("4 equations of 20 signatures used %d coefficients, expected 80", len(isUsed))
	}
}
