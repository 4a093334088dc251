package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const vectorSize = 64

func loadParameter(name string) reg.Register { return Load(Param(name), GP64()) }

func loadVector(source Op) reg.VecVirtual {
	vector := ZMM()
	VMOVDQU64(source, vector)
	return vector
}

func broadcastConstant(value uint64) reg.VecVirtual {
	scalar, vector := GP64(), ZMM()
	MOVQ(U64(value), scalar)
	VPBROADCASTQ(scalar, vector)
	return vector
}

// emit calls instruction with a new destination register and returns that register.
func emit(instruction func(...Op), sources ...Op) reg.VecVirtual {
	destination := ZMM()
	instruction(append(sources, destination)...)
	return destination
}

// allocateAligned returns size bytes of the stack frame at a multiple of vectorSize.
func allocateAligned(size int) Mem {
	base := GP64()
	LEAQ(AllocLocal(size+vectorSize).Offset(vectorSize-1), base)
	ANDQ(I8(-vectorSize), base)
	return Mem{Base: base}
}

// transposeQuarters transposes the 4 x 4 matrix of 128-bit quarters in rows[first], rows[first+step], and so on.
func transposeQuarters(rows []reg.VecVirtual, first, step int) {
	for _, distance := range []int{1, 2} {
		for index := range 4 {
			if index&distance == 0 {
				a, b := &rows[first+index*step], &rows[first+(index+distance)*step]
				*a, *b = emit(VSHUFI64X2, U8(0x88), *b, *a), emit(VSHUFI64X2, U8(0xdd), *b, *a)
			}
		}
	}
}

// transpose64 transposes an 8 x 8 matrix of 64-bit elements.
func transpose64(rows []reg.VecVirtual) {
	for index := 0; index < 8; index += 2 {
		a, b := rows[index], rows[index+1]
		rows[index], rows[index+1] = emit(VPUNPCKLQDQ, b, a), emit(VPUNPCKHQDQ, b, a)
	}
	transposeQuarters(rows, 0, 2)
	transposeQuarters(rows, 1, 2)
}

// transpose32 transposes a 16 x 16 matrix of 32-bit elements.
func transpose32(rows []reg.VecVirtual) {
	for index := 0; index < 16; index += 4 {
		a, b, c, d := rows[index], rows[index+1], rows[index+2], rows[index+3]
		a, b = emit(VPUNPCKLDQ, b, a), emit(VPUNPCKHDQ, b, a)
		c, d = emit(VPUNPCKLDQ, d, c), emit(VPUNPCKHDQ, d, c)
		rows[index], rows[index+1] = emit(VPUNPCKLQDQ, c, a), emit(VPUNPCKHQDQ, c, a)
		rows[index+2], rows[index+3] = emit(VPUNPCKLQDQ, d, b), emit(VPUNPCKHQDQ, d, b)
	}
	for first := range 4 {
		transposeQuarters(rows, first, 4)
	}
}
