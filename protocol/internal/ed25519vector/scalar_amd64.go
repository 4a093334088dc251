//go:build !purego

package ed25519vector

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"math/rand/v2"
)

// scalar is a little-endian integer of at most 2l, where l = 2^252 + orderOffset is the order of the base point.
// It need not be reduced, because the equation is multiplied by the cofactor 8, and [8l]P = 0 for every point P.
type scalar [4]uint64

// wideScalar holds a sum of products before its reduction.
type wideScalar [10]uint64

var (
	orderOffset, _ = new(big.Int).SetString("27742317777372353535851937790883648493", 10)
	orderInteger   = new(big.Int).Add(new(big.Int).Lsh(big.NewInt(1), 252), orderOffset)
	order          = decodeScalar(encodeInteger(orderInteger))
	twiceOrder     = decodeScalar(encodeInteger(new(big.Int).Lsh(orderInteger, 1)))
	// wordWeights[i] is 2^(64 (i + 4)) mod l.
	wordWeights = func() (weights [6]scalar) {
		for index := range weights {
			weights[index] = decodeScalar(encodeInteger(new(big.Int).Exp(big.NewInt(2), big.NewInt(int64(64*(index+4))), orderInteger)))
		}
		return weights
	}()
)

func decodeScalar(encoded *[32]byte) scalar {
	read := binary.LittleEndian.Uint64
	return scalar{read(encoded[0:]), read(encoded[8:]), read(encoded[16:]), read(encoded[24:])}
}

func addScalars(a, b scalar) (sum scalar) {
	var carry uint64
	sum[0], carry = bits.Add64(a[0], b[0], 0)
	sum[1], carry = bits.Add64(a[1], b[1], carry)
	sum[2], carry = bits.Add64(a[2], b[2], carry)
	sum[3], _ = bits.Add64(a[3], b[3], carry)
	return sum
}

func subtractScalars(a, b scalar) (difference scalar, borrow uint64) {
	difference[0], borrow = bits.Sub64(a[0], b[0], 0)
	difference[1], borrow = bits.Sub64(a[1], b[1], borrow)
	difference[2], borrow = bits.Sub64(a[2], b[2], borrow)
	difference[3], borrow = bits.Sub64(a[3], b[3], borrow)
	return difference, borrow
}

// addProduct adds factor * value to sum[:5], and the carry to sum[5].
func addProduct(sum *[6]uint64, value *scalar, factor uint64) {
	high0, low0 := bits.Mul64(value[0], factor)
	high1, low1 := bits.Mul64(value[1], factor)
	high2, low2 := bits.Mul64(value[2], factor)
	high3, low3 := bits.Mul64(value[3], factor)
	low1, carry := bits.Add64(low1, high0, 0)
	low2, carry = bits.Add64(low2, high1, carry)
	low3, carry = bits.Add64(low3, high2, carry)
	high3, _ = bits.Add64(high3, 0, carry)
	sum[0], carry = bits.Add64(sum[0], low0, 0)
	sum[1], carry = bits.Add64(sum[1], low1, carry)
	sum[2], carry = bits.Add64(sum[2], low2, carry)
	sum[3], carry = bits.Add64(sum[3], low3, carry)
	sum[4], carry = bits.Add64(sum[4], high3, carry)
	sum[5], _ = bits.Add64(sum[5], 0, carry)
}

// reduce returns a scalar below 2l that is congruent to w.
func (w *wideScalar) reduce() scalar {
	sum := [6]uint64{w[0], w[1], w[2], w[3]}
	for index := range wordWeights {
		addProduct(&sum, &wordWeights[index], w[index+4])
	}
	// The sum is below 2^256 + 6 * 2^64 * l < 2^320, and 2^252 = -orderOffset modulo l. The excess is below
	// 2^68 * 2^125, so the result is between l - 2^193 and l + 2^252.
	offset, excess := scalar{order[0], order[1]}, [7]uint64{}
	addProduct((*[6]uint64)(excess[:]), &offset, sum[3]>>60|sum[4]<<4)
	addProduct((*[6]uint64)(excess[1:]), &offset, sum[4]>>60)
	result, _ := subtractScalars(addScalars(scalar{sum[0], sum[1], sum[2], sum[3] & (1<<60 - 1)}, order), scalar(excess[:4]))
	return result
}

func negateScalar(value scalar) scalar {
	negated, _ := subtractScalars(twiceOrder, value)
	return negated
}

// coefficient is a signed random factor with 2^128 possible values.
type coefficient struct {
	low, high  uint64 // the magnitude
	isNegative bool
}

// drawCoefficient returns a coefficient whose signed digits are uniformly random, and those digits with their bias.
// It is uniform over 2^128 consecutive integers, which are distinct modulo l.
func drawCoefficient(random *rand.ChaCha8, w window) (z coefficient, biasedLow, biasedHigh uint64) {
	biasedLow, biasedHigh = random.Uint64(), random.Uint64()
	return removeBias(biasedLow, biasedHigh, w), biasedLow, biasedHigh
}

func removeBias(biasedLow, biasedHigh uint64, w window) coefficient {
	low, borrow := bits.Sub64(biasedLow, w.getBias(), 0)
	high, borrow := bits.Sub64(biasedHigh, w.getBias(), borrow)
	low, carry := bits.Add64(low^-borrow, borrow, 0) // a two's complement negation if borrow is 1
	return coefficient{low, (high ^ -borrow) + carry, borrow == 1}
}

// multiplyWide returns the coefficient times the 512-bit integer low + 2^256 high.
func (z coefficient) multiplyWide(low, high *scalar) scalar {
	var product [11]uint64 // In this order, each step's carry goes to a word that holds at most earlier carries.
	addProduct((*[6]uint64)(product[0:]), low, z.low)
	addProduct((*[6]uint64)(product[1:]), low, z.high)
	addProduct((*[6]uint64)(product[4:]), high, z.low)
	var top [6]uint64
	addProduct(&top, high, z.high)
	var carry uint64
	for index := range 5 {
		product[5+index], carry = bits.Add64(product[5+index], top[index], carry)
	}
	result := (*wideScalar)(product[:10]).reduce()
	if z.isNegative {
		return negateScalar(result)
	}
	return result
}

// productSum accumulates products of coefficients and scalars, by sign and by the coefficient's word.
// Each product is below 2^320, so 2^64 of them fit.
type productSum [2][2][6]uint64

func (s *productSum) add(z coefficient, value *scalar) {
	sums := &s[0]
	if z.isNegative {
		sums = &s[1]
	}
	addProduct(&sums[0], value, z.low)
	addProduct(&sums[1], value, z.high)
}

func (s *productSum) reduce() scalar {
	var totals [2]scalar
	for sign, sums := range s {
		total, carry := wideScalar{sums[0][0]}, uint64(0)
		for index := range 5 {
			total[index+1], carry = bits.Add64(sums[0][index+1], sums[1][index], carry)
		}
		total[6] = sums[1][5] + carry
		totals[sign] = total.reduce()
	}
	var difference wideScalar
	*(*scalar)(difference[:4]) = addScalars(totals[0], negateScalar(totals[1]))
	return difference.reduce()
}
