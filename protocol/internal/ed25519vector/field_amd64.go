//go:build !purego

package ed25519vector

import (
	"encoding/binary"
	"math/big"
	"slices"
)

const (
	laneCount = 8
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// limbs is an integer modulo p = 2^255 - 19 in radix 2^51.
type limbs [5]uint64

// vector holds one field element in each lane. A carried element has limbs below 2^51 + 2^18, and a product has limbs
// below 2^59. kernelgen proves that each kernel keeps these bounds and cannot overflow.
type vector [5][laneCount]uint64

// The slice operations process len(output) vectors and return carried elements. output may alias an input.
// add and subtract accept products, and multiply and square need carried inputs.

func multiply(output, a, b []vector) {
	multiplyVectors(&output[0], &a[:len(output)][0], &b[:len(output)][0], len(output))
}

func add(output, a, b []vector) {
	addVectors(&output[0], &a[:len(output)][0], &b[:len(output)][0], len(output))
}

func subtract(output, a, b []vector) {
	subtractVectors(&output[0], &a[:len(output)][0], &b[:len(output)][0], len(output))
}

// square needs a positive repeatCount.
func square(output, a []vector, repeatCount int) {
	squareVectors(&output[0], &a[:len(output)][0], len(output), repeatCount)
}

func (v *vector) setLane(lane int, value limbs) {
	v[0][lane], v[1][lane], v[2][lane], v[3][lane], v[4][lane] = value[0], value[1], value[2], value[3], value[4]
}

func (v *vector) getLane(lane int) limbs {
	return limbs{v[0][lane], v[1][lane], v[2][lane], v[3][lane], v[4][lane]}
}

// getCanonical returns the lane's representative below p. The lane must be carried, so its value is below 2p,
// and the quotient of value + 19 by 2^255 is 1 exactly if the value is at least p.
func (v *vector) getCanonical(lane int) limbs {
	l0, l1, l2, l3, l4 := v[0][lane], v[1][lane], v[2][lane], v[3][lane], v[4][lane]
	quotient := (l4 + (l3+(l2+(l1+(l0+19)>>limbBits)>>limbBits)>>limbBits)>>limbBits) >> limbBits
	l0 += 19 * quotient
	l1 += l0 >> limbBits
	l2 += l1 >> limbBits
	l3 += l2 >> limbBits
	l4 += l3 >> limbBits
	return limbs{l0 & limbMask, l1 & limbMask, l2 & limbMask, l3 & limbMask, l4 & limbMask}
}

func (v *vector) isZero(lane int) bool {
	value := v.getCanonical(lane)
	return value[0]|value[1]|value[2]|value[3]|value[4] == 0
}

// decodeLimbs ignores bit 255 and accepts values of p and above.
func decodeLimbs(encoded *[32]byte) limbs {
	read := binary.LittleEndian.Uint64
	return limbs{
		read(encoded[0:]) & limbMask, read(encoded[6:]) >> 3 & limbMask, read(encoded[12:]) >> 6 & limbMask,
		read(encoded[19:]) >> 1 & limbMask, read(encoded[24:]) >> 12 & limbMask,
	}
}

func encodeInteger(value *big.Int) *[32]byte {
	encoded := value.FillBytes(make([]byte, 32))
	slices.Reverse(encoded)
	return (*[32]byte)(encoded)
}

// The curve is -x^2 + y^2 = 1 + d x^2 y^2. minusOneRoots holds 2^((p - 1) / 4), a square root of -1.
var (
	prime         = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	curveD        = new(big.Int).Mul(big.NewInt(-121665), new(big.Int).ModInverse(big.NewInt(121666), prime))
	zeros         = makeConstant(big.NewInt(0))
	ones          = makeConstant(big.NewInt(1))
	curveDs       = makeConstant(curveD)
	twoDs         = makeConstant(new(big.Int).Lsh(curveD, 1))
	minusOneRoots = makeConstant(new(big.Int).Exp(big.NewInt(2), new(big.Int).Rsh(prime, 2), prime))
)

// makeConstant returns chunkSize vectors with value in every lane.
func makeConstant(value *big.Int) []vector {
	var constant vector
	for lane := range laneCount {
		constant.setLane(lane, decodeLimbs(encodeInteger(new(big.Int).Mod(value, prime))))
	}
	return slices.Repeat([]vector{constant}, chunkSize)
}
