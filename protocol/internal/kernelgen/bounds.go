package main

import (
	"log"
	"math/bits"
)

// The generator proves the kernels' limb bounds by interval arithmetic. Each value carries the maximum of each limb,
// and generation fails if any input within a kernel's contract could overflow a 64-bit lane, underflow in a
// subtraction, lose bits in the 52-bit multiplier, or leave an output outside the contract.

// bounds holds the maximum of each limb.
type bounds [limbCount]uint64

const (
	multiplierBits     = 52
	maxMultiplierInput = 1<<multiplierBits - 1
)

var (
	// carriedBounds is the contract of a value that can be multiplied.
	carriedBounds = repeatBound(1<<limbBits + 1<<18 - 1)
	// productBounds is the contract of a point's coordinates, which are stored without a carry.
	productBounds = repeatBound(1<<59 - 1)
	// biasLimbs is 2^10 p. A subtraction adds it to the minuend.
	biasLimbs = bounds{(limbMask - 18) << 10, limbMask << 10, limbMask << 10, limbMask << 10, limbMask << 10}
)

func repeatBound(maximum uint64) bounds { return bounds{maximum, maximum, maximum, maximum, maximum} }

func (b bounds) requireWithin(limits bounds) {
	for index := range b {
		requireAtMost(b[index], limits[index])
	}
}

func requireAtMost(maximum, limit uint64) {
	if maximum > limit {
		log.Panicf("a limb can reach %#x, and its limit is %#x", maximum, limit)
	}
}

func addBounds(a, b uint64) uint64 {
	sum, carry := bits.Add64(a, b, 0)
	if carry != 0 {
		log.Panicf("%#x + %#x overflows a lane", a, b)
	}
	return sum
}

func multiplyBounds(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	if high != 0 {
		log.Panicf("%#x * %#x overflows a lane", a, b)
	}
	return low
}

// boundHighHalf returns the maximum that VPMADD52HUQ adds for factors of at most a and b.
func boundHighHalf(a, b uint64) uint64 {
	requireAtMost(max(a, b), maxMultiplierInput)
	high, low := bits.Mul64(a, b)
	return high<<(64-multiplierBits) | low>>multiplierBits
}

// boundLowHalf returns the maximum that VPMADD52LUQ adds for factors of at most a and b.
func boundLowHalf(a, b uint64) uint64 {
	requireAtMost(max(a, b), maxMultiplierInput)
	return maxMultiplierInput
}
