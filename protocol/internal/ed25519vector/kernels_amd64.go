//go:build !purego

package ed25519vector

import (
	"golang.org/x/sys/cpu"

	"github.com/sitarapay/bucketchain/protocol/internal/multihash"
)

var (
	// HasIFMA selects the AVX-512 kernels over the AVX2 kernels. GODEBUG=cpu.avx512f=off clears it.
	HasIFMA = multihash.HasVectorKernels && cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ
	// IsSupported reports whether the processor can run a Batch. GODEBUG=cpu.avx512f=off,cpu.avx2=off clears it.
	IsSupported = HasIFMA || cpu.X86.HasAVX2
)

func multiplyVectors(output, a, b *vector, count int) {
	if HasIFMA {
		multiplyVectorsIFMA(output, a, b, count)
	} else {
		multiplyVectorsAVX2(output, a, b, count)
	}
}

//go:noescape
func multiplyVectorsIFMA(output, a, b *vector, count int)

//go:noescape
func multiplyVectorsAVX2(output, a, b *vector, count int)

func addVectors(output, a, b *vector, count int) {
	if HasIFMA {
		addVectorsIFMA(output, a, b, count)
	} else {
		addVectorsAVX2(output, a, b, count)
	}
}

//go:noescape
func addVectorsIFMA(output, a, b *vector, count int)

//go:noescape
func addVectorsAVX2(output, a, b *vector, count int)

func subtractVectors(output, a, b *vector, count int) {
	if HasIFMA {
		subtractVectorsIFMA(output, a, b, count)
	} else {
		subtractVectorsAVX2(output, a, b, count)
	}
}

//go:noescape
func subtractVectorsIFMA(output, a, b *vector, count int)

//go:noescape
func subtractVectorsAVX2(output, a, b *vector, count int)

func squareVectors(output, a *vector, count, repeatCount int) {
	if HasIFMA {
		squareVectorsIFMA(output, a, count, repeatCount)
	} else {
		squareVectorsAVX2(output, a, count, repeatCount)
	}
}

//go:noescape
func squareVectorsIFMA(output, a *vector, count, repeatCount int)

//go:noescape
func squareVectorsAVX2(output, a *vector, count, repeatCount int)

func addPoints(output, a, b *point, twoD *vector) {
	if HasIFMA {
		addPointsIFMA(output, a, b, twoD)
	} else {
		addPointsAVX2(output, a, b, twoD)
	}
}

//go:noescape
func addPointsIFMA(output, a, b *point, twoD *vector)

//go:noescape
func addPointsAVX2(output, a, b *point, twoD *vector)

func doublePoints(point *point, repeatCount int) {
	if HasIFMA {
		doublePointsIFMA(point, repeatCount)
	} else {
		doublePointsAVX2(point, repeatCount)
	}
}

//go:noescape
func doublePointsIFMA(point *point, repeatCount int)

//go:noescape
func doublePointsAVX2(point *point, repeatCount int)

func loadAccumulators(output *point, row *accumulatorRow) {
	if HasIFMA {
		loadAccumulatorsIFMA(output, row)
	} else {
		loadAccumulatorsAVX2(output, row)
	}
}

//go:noescape
func loadAccumulatorsIFMA(output *point, row *accumulatorRow)

//go:noescape
func loadAccumulatorsAVX2(output *point, row *accumulatorRow)

// accumulatePoints adds count addends, each to the row of its digit's magnitude in each lane. It reads 8 digits of each
// digitRow, which must be below 2 digitBias, and accesses digitBias + 1 rows.
func accumulatePoints(rows *accumulatorRow, addends *addend, digits *byte, count int, digitBias uint64) {
	if HasIFMA {
		accumulatePointsIFMA(rows, addends, digits, count, digitBias)
	} else {
		accumulatePointsAVX2(rows, addends, digits, count, digitBias)
	}
}

//go:noescape
func accumulatePointsIFMA(rows *accumulatorRow, addends *addend, digits *byte, count int, digitBias uint64)

//go:noescape
func accumulatePointsAVX2(rows *accumulatorRow, addends *addend, digits *byte, count int, digitBias uint64)

// multiplyWords and squareWords are subroutines of the AVX2 kernels, with arguments in registers.

func multiplyWords() //nolint:unused // Assembly calls it.
func squareWords()   //nolint:unused // Assembly calls it.
