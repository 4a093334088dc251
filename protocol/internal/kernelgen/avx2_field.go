package main

import (
	"fmt"
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The AVX2 kernels have the arguments of the IFMA kernels, and handle 4 of the 8 lanes at a time. The multiplier has 32
// bits, so they split each limb into words of 26 and 25 bits. Such an element exceeds the registers, so it is in the
// stack frame, and products are subroutines. Only physical registers are used, because the allocator knows neither
// these subroutines nor that AVX2 has 16 registers.
const (
	wordCount      = 2 * limbCount
	halfLaneCount  = laneCount / 2
	halfVectorSize = vectorSize / 2
	splitSize      = wordCount * halfVectorSize
)

var (
	// A subroutine reads the elements at leftPointer and rightPointer, and writes the one at productPointer, which may
	// be either. It overwrites Y0 to Y13 and the element at framePointer.
	leftPointer, rightPointer, productPointer, framePointer = reg.R8, reg.R9, reg.R10, reg.R11

	wordRegisters = [wordCount]reg.VecPhysical{reg.Y0, reg.Y1, reg.Y2, reg.Y3, reg.Y4, reg.Y5, reg.Y6, reg.Y7, reg.Y8, reg.Y9}
	// wordMasks is indexed by the parity of a word's index.
	wordMasks = [2]reg.VecPhysical{reg.Y14, reg.Y15}
	// carryOrder interleaves two chains. Both end in an even word, so that joined words are a carried limb.
	carryOrder = []int{1, 5, 2, 6, 3, 7, 4, 8, 5, 9, 0, 1}

	constants = map[uint64]Mem{}
)

func getWordBits(index int) uint8  { return uint8(26 - index%2) }
func getWordMask(index int) uint64 { return 1<<getWordBits(index) - 1 }

// getWordBias and getLimbBias return a part of 2p.
func getWordBias(index int) uint64 { return 2 * (getWordMask(index) - 18*uint64(1-min(index, 1))) }
func getLimbBias(index int) uint64 { return getWordBias(2*index) + getWordBias(2*index+1)<<26 }

// declareConstants puts each value that the kernels use in every lane of a symbol.
func declareConstants() {
	for index, value := range []uint64{19, getWordMask(0), getWordMask(1), getWordBias(0), getWordBias(1), getWordBias(2), getLimbBias(0), getLimbBias(1)} {
		constants[value] = GLOBL(fmt.Sprintf("constant%d", index), RODATA|NOPTR)
		for lane := range halfLaneCount {
			DATA(8*lane, U64(value))
		}
	}
}

// wordBounds holds the maximum of each word.
type wordBounds [wordCount]uint64

// splitElement is 4 integers modulo p in the stack frame.
type splitElement struct {
	address Mem
	bounds  wordBounds
}

func getWord(address Mem, index int) Mem { return address.Offset(index * halfVectorSize) }

// splitFrame allocates the elements of one kernel.
type splitFrame struct{ elementCount int }

func newSplitFrame() *splitFrame {
	LEAQ(AllocLocal(halfVectorSize+splitSize).Offset(halfVectorSize-1), framePointer)
	ANDQ(I8(-halfVectorSize), framePointer)
	for parity, mask := range wordMasks {
		VMOVDQU(constants[getWordMask(parity)], mask)
	}
	return &splitFrame{elementCount: 1}
}

func (f *splitFrame) newElement() splitElement {
	AllocLocal(splitSize)
	f.elementCount++
	return splitElement{address: Mem{Base: framePointer, Disp: (f.elementCount - 1) * splitSize}}
}

// setLimb stores limb, which is at most maximum, as two words. It overwrites limb and Y13.
func (e *splitElement) setLimb(index int, limb reg.VecPhysical, maximum uint64) {
	VPAND(wordMasks[0], limb, reg.Y13)
	VPSRLQ(U8(26), limb, limb)
	VMOVDQU(reg.Y13, getWord(e.address, 2*index))
	VMOVDQU(limb, getWord(e.address, 2*index+1))
	e.bounds[2*index], e.bounds[2*index+1] = getWordMask(0), maximum>>26
}

// loadLimb joins two words, which must give a carried limb.
func (e *splitElement) loadLimb(index int, limb reg.VecPhysical) {
	requireAtMost(addBounds(e.bounds[2*index], multiplyBounds(e.bounds[2*index+1], 1<<26)), carriedBounds[index])
	VMOVDQU(getWord(e.address, 2*index+1), limb)
	VPSLLQ(U8(26), limb, limb)
	VPADDQ(getWord(e.address, 2*index), limb, limb)
}

// load splits 4 lanes of the vector at source.
func (f *splitFrame) load(source Mem, contract bounds) splitElement {
	result := f.newElement()
	for index := range limbCount {
		VMOVDQU(source.Offset(index*vectorSize), reg.Y0)
		result.setLimb(index, reg.Y0, contract[index])
	}
	return result
}

func (e *splitElement) store(destination Mem) {
	for index := range limbCount {
		e.loadLimb(index, reg.Y0)
		VMOVDQU(reg.Y0, destination.Offset(index*vectorSize))
	}
}

func (f *splitFrame) add(a, b splitElement) splitElement {
	sum := f.newElement()
	for index := range wordCount {
		VMOVDQU(getWord(a.address, index), reg.Y0)
		VPADDQ(getWord(b.address, index), reg.Y0, reg.Y0)
		VMOVDQU(reg.Y0, getWord(sum.address, index))
		sum.bounds[index] = addBounds(a.bounds[index], b.bounds[index])
	}
	return sum
}

// subtract adds the lowest multiple 2^k of 2p that covers b.
func (f *splitFrame) subtract(a, b splitElement) splitElement {
	difference, shift := f.newElement(), uint8(0)
	for index := range wordCount {
		for b.bounds[index] > multiplyBounds(getWordBias(index), 1<<shift) {
			shift++
		}
	}
	for index := range wordCount {
		if VMOVDQU(constants[getWordBias(index)], reg.Y0); shift > 0 {
			VPSLLQ(U8(shift), reg.Y0, reg.Y0)
		}
		VPADDQ(getWord(a.address, index), reg.Y0, reg.Y0)
		VPSUBQ(getWord(b.address, index), reg.Y0, reg.Y0)
		VMOVDQU(reg.Y0, getWord(difference.address, index))
		difference.bounds[index] = addBounds(a.bounds[index], multiplyBounds(getWordBias(index), 1<<shift))
	}
	return difference
}

// storeCarried carries wordRegisters, and stores them.
func storeCarried(destination Mem) {
	for _, index := range carryOrder {
		word, next := wordRegisters[index], wordRegisters[(index+1)%wordCount]
		VPSRLQ(U8(getWordBits(index)), word, reg.Y10)
		VPAND(wordMasks[index%2], word, word)
		VPADDQ(reg.Y10, next, next)
		if index == wordCount-1 { // 19 is 1 + 2 + 16.
			VPSLLQ(U8(4), reg.Y10, reg.Y11)
			VPADDQ(reg.Y10, reg.Y10, reg.Y10)
			VPADDQ(reg.Y11, reg.Y10, reg.Y10)
			VPADDQ(reg.Y10, next, next)
		}
	}
	for index, word := range wordRegisters {
		VMOVDQU(word, getWord(destination, index))
	}
}

// computeCarried returns the bounds after storeCarried.
func (b wordBounds) computeCarried() wordBounds {
	for _, index := range carryOrder {
		carry, next := b[index]>>getWordBits(index), (index+1)%wordCount
		if next == 0 {
			carry = multiplyBounds(carry, 19)
		}
		b[index], b[next] = getWordMask(index), addBounds(b[next], carry)
	}
	return b
}

func (f *splitFrame) carry(a splitElement) splitElement {
	result := f.newElement()
	for index, word := range wordRegisters {
		VMOVDQU(getWord(a.address, index), word)
	}
	storeCarried(result.address)
	result.bounds = a.bounds.computeCarried()
	return result
}

// productTerm is (left word << shift) * (right word * wrapFactor), which is added to a word of the product.
type productTerm struct {
	left, right, shift int
	wrapFactor         uint64
}

func (t productTerm) getColumn() int { return (t.left + t.right) % wordCount }

// productRoutine is a subroutine. Its terms are sorted by their left word.
type productRoutine struct {
	name  string
	terms []productTerm
}

var multiplyRoutine, squareRoutine = newProductRoutine("multiplyWords", false), newProductRoutine("squareWords", true)

// newProductRoutine uses that word i has the weight 2^ceil(25.5 i), and that 2^255 = 19. A square has each cross term once.
func newProductRoutine(name string, isSquare bool) productRoutine {
	routine := productRoutine{name: name}
	for left := range wordCount {
		for right := range wordCount {
			term := productTerm{left: left, right: right, shift: left & right & 1, wrapFactor: 1}
			if left+right >= wordCount {
				term.wrapFactor = 19
			}
			if isSquare && left < right {
				term.shift++
			}
			if !isSquare || left <= right {
				routine.terms = append(routine.terms, term)
			}
		}
	}
	return routine
}

func (r productRoutine) generate() {
	TEXT(r.name, NOSPLIT|NOFRAME, "func()")
	left, right, wrapped := Mem{Base: leftPointer}, Mem{Base: rightPointer}, Mem{Base: framePointer}
	var isWrapped, isStarted [wordCount]bool
	VMOVDQU(constants[19], reg.Y10)
	for _, term := range r.terms {
		if term.wrapFactor > 1 && !isWrapped[term.right] {
			isWrapped[term.right] = true
			VPMULUDQ(getWord(right, term.right), reg.Y10, reg.Y13)
			VMOVDQU(reg.Y13, getWord(wrapped, term.right))
		}
	}
	// shifted[k] holds the left word << k, for k up to lastShift.
	shifted, lastLeft, lastShift := []reg.VecPhysical{reg.Y10, reg.Y11, reg.Y12}, -1, 0
	for _, term := range r.terms {
		if term.left != lastLeft {
			lastLeft, lastShift = term.left, 0
			VMOVDQU(getWord(left, term.left), shifted[0])
		}
		for ; lastShift < term.shift; lastShift++ {
			VPADDQ(shifted[lastShift], shifted[lastShift], shifted[lastShift+1])
		}
		factor, sum := getWord(right, term.right), wordRegisters[term.getColumn()]
		if term.wrapFactor > 1 {
			factor = getWord(wrapped, term.right)
		}
		if isStarted[term.getColumn()] {
			VPMULUDQ(factor, shifted[term.shift], reg.Y13)
			VPADDQ(reg.Y13, sum, sum)
		} else {
			isStarted[term.getColumn()] = true
			VPMULUDQ(factor, shifted[term.shift], sum)
		}
	}
	storeCarried(Mem{Base: productPointer})
	RET()
}

// call writes the carried product of a and b to destination.
func (r productRoutine) call(a, b splitElement, destination Mem) splitElement {
	var columns wordBounds
	for _, term := range r.terms {
		left, right := multiplyBounds(a.bounds[term.left], 1<<term.shift), multiplyBounds(b.bounds[term.right], term.wrapFactor)
		requireAtMost(max(left, right), math.MaxUint32)
		columns[term.getColumn()] = addBounds(columns[term.getColumn()], multiplyBounds(left, right))
	}
	LEAQ(a.address, leftPointer)
	LEAQ(b.address, rightPointer)
	LEAQ(destination, productPointer)
	CALL(LabelRef("·" + r.name + "(SB)"))
	return splitElement{destination, columns.computeCarried()}
}

func (f *splitFrame) multiply(a, b splitElement) splitElement {
	return multiplyRoutine.call(a, b, f.newElement().address)
}

func (f *splitFrame) square(a splitElement) splitElement {
	return squareRoutine.call(a, a, f.newElement().address)
}

// loadLoopVariable is load for a carried element that a loop overwrites. Its bounds are those of every iteration.
func (f *splitFrame) loadLoopVariable(source Mem) splitElement {
	variable := f.load(source, carriedBounds)
	for index := 0; index < wordCount; index += 2 {
		variable.bounds[index] += 1 << 17
	}
	return variable
}

// requireInvariant checks the result that replaces a loop variable.
func (e *splitElement) requireInvariant(result splitElement) {
	for index, maximum := range result.bounds {
		requireAtMost(maximum, e.bounds[index])
	}
}

// forEachHalf emits body once, as a loop in which halfOffset is 0 and then halfVectorSize.
func forEachHalf(body func()) {
	XORQ(halfOffset, halfOffset)
	Label("nextHalf")
	body()
	XORQ(U8(halfVectorSize), halfOffset)
	JNZ(LabelRef("nextHalf"))
}

var halfOffset = reg.R14

// loadHalfPointer returns the address of the current half of the vectors to which a parameter points.
func loadHalfPointer(name string, register reg.Register) Mem {
	return Mem{Base: Load(Param(name), register), Index: halfOffset, Scale: 1}
}

func generateFieldAVX2() {
	declareConstants()
	multiplyRoutine.generate()
	squareRoutine.generate()
	generateBinaryOperationAVX2("multiplyVectorsAVX2", carriedBounds, (*splitFrame).multiply)
	generateBinaryOperationAVX2("addVectorsAVX2", productBounds, func(f *splitFrame, a, b splitElement) splitElement { return f.carry(f.add(a, b)) })
	generateBinaryOperationAVX2("subtractVectorsAVX2", productBounds, func(f *splitFrame, a, b splitElement) splitElement { return f.carry(f.subtract(a, b)) })
	generateSquareAVX2()
}

// forEachVector emits body once, as a loop that advances pointers by one vector. It ends the kernel.
func forEachVector(pointers []Mem, body func()) {
	count := Load(Param("count"), reg.R12)
	Label("nextVector")
	body()
	for _, pointer := range pointers {
		ADDQ(U32(elementSize), pointer.Base)
	}
	DECQ(count)
	JNZ(LabelRef("nextVector"))
	VZEROUPPER()
	RET()
}

func generateBinaryOperationAVX2(name string, contract bounds, apply func(f *splitFrame, a, b splitElement) splitElement) {
	TEXT(name, 0, "func(output, a, b *uint64, count int)")
	f, output, a, b := newSplitFrame(), loadHalfPointer("output", reg.RDI), loadHalfPointer("a", reg.RAX), loadHalfPointer("b", reg.RBX)
	forEachVector([]Mem{output, a, b}, func() {
		forEachHalf(func() {
			result := apply(f, f.load(a, contract), f.load(b, contract))
			result.store(output)
		})
	})
}

// generateSquareAVX2 alternates between the halves, which hide each other's latency.
func generateSquareAVX2() {
	TEXT("squareVectorsAVX2", 0, "func(output, a *uint64, count, repeatCount int)")
	f, output, source := newSplitFrame(), Mem{Base: Load(Param("output"), reg.RDI)}, Mem{Base: Load(Param("a"), reg.RAX)}
	forEachVector([]Mem{output, source}, func() {
		halves := []splitElement{f.loadLoopVariable(source), f.loadLoopVariable(source.Offset(halfVectorSize))}
		repeatCount := Load(Param("repeatCount"), reg.RCX)
		Label("nextRepeat")
		for index, half := range halves {
			halves[index] = squareRoutine.call(half, half, half.address)
			half.requireInvariant(halves[index])
		}
		DECQ(repeatCount)
		JNZ(LabelRef("nextRepeat"))
		for index, half := range halves {
			half.store(output.Offset(index * halfVectorSize))
		}
	})
}
