package main

import (
	"log"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	limbCount   = 5
	limbBits    = 51
	limbMask    = 1<<limbBits - 1
	elementSize = limbCount * vectorSize
)

// element holds 8 integers modulo p = 2^255 - 19 in radix 2^51, one limb per register.
type element struct {
	limbs  [limbCount]reg.VecVirtual
	bounds bounds
}

// field holds the constant registers of one kernel, and the bounds of the elements that it has in memory.
type field struct {
	zero, mask, nineteen, lowBias, bias reg.VecVirtual
	memoryBounds                        map[Mem]bounds
}

func newField() *field {
	return &field{
		zero: broadcastConstant(0), mask: broadcastConstant(limbMask), nineteen: broadcastConstant(19),
		lowBias: broadcastConstant(biasLimbs[0]), bias: broadcastConstant(biasLimbs[1]), memoryBounds: map[Mem]bounds{},
	}
}

// declareInput states the contract of count adjacent elements that the caller provides.
func (f *field) declareInput(first Mem, count int, contract bounds) {
	for index := range count {
		f.memoryBounds[first.Offset(index*elementSize)] = contract
	}
}

func (f *field) load(source Mem) (result element) {
	var isKnown bool
	if result.bounds, isKnown = f.memoryBounds[source]; !isKnown {
		log.Panicf("%s is loaded before it is declared or stored", source.Asm())
	}
	for index := range result.limbs {
		result.limbs[index] = loadVector(source.Offset(index * vectorSize))
	}
	return result
}

func (f *field) store(value element, destination Mem) {
	f.memoryBounds[destination] = value.bounds
	for index, limb := range value.limbs {
		VMOVDQU64(limb, destination.Offset(index*vectorSize))
	}
}

// storeOutput stores a value that the caller or the loop's next iteration reads under contract.
func (f *field) storeOutput(value element, destination Mem, contract bounds) {
	value.bounds.requireWithin(contract)
	f.store(value, destination)
}

func (f *field) getBias(limbIndex int) reg.VecVirtual {
	if limbIndex == 0 {
		return f.lowBias
	}
	return f.bias
}

func (f *field) add(a, b element) (sum element) {
	for index := range limbCount {
		sum.limbs[index] = emit(VPADDQ, a.limbs[index], b.limbs[index])
		sum.bounds[index] = addBounds(a.bounds[index], b.bounds[index])
	}
	return sum
}

func (f *field) subtract(a, b element) (difference element) {
	b.bounds.requireWithin(biasLimbs)
	for index := range limbCount {
		difference.limbs[index] = emit(VPSUBQ, b.limbs[index], emit(VPADDQ, a.limbs[index], f.getBias(index)))
		difference.bounds[index] = addBounds(a.bounds[index], biasLimbs[index])
	}
	return difference
}

// negateLanes negates the lanes that mask selects, in a's registers.
func (f *field) negateLanes(a element, mask reg.OpmaskVirtual) element {
	a.bounds.requireWithin(biasLimbs)
	for index, limb := range a.limbs {
		VPSUBQ(limb, f.getBias(index), mask, limb)
	}
	return element{a.limbs, biasLimbs}
}

// carry moves each limb's bits above 51 to the next limb, and 19 times the last limb's to the first.
func (f *field) carry(a element) (result element) {
	var carries element
	for index, limb := range a.limbs {
		carries.limbs[index], result.limbs[index] = emit(VPSRLQ, U8(limbBits), limb), emit(VPANDQ, f.mask, limb)
		carries.bounds[index] = a.bounds[index] >> limbBits
	}
	wrapped := multiplyBounds(19, carries.bounds[limbCount-1])
	requireAtMost(wrapped, maxMultiplierInput) // The low half is the whole product.
	VPMADD52LUQ(f.nineteen, carries.limbs[limbCount-1], result.limbs[0])
	result.bounds[0] = addBounds(limbMask, wrapped)
	for index := 1; index < limbCount; index++ {
		VPADDQ(carries.limbs[index-1], result.limbs[index], result.limbs[index])
		result.bounds[index] = addBounds(limbMask, carries.bounds[index-1])
	}
	return result
}

// column accumulates the terms of weight 2^(51 index) of the product of a and b.
type column struct {
	a, b    element
	index   int
	sum     reg.VecVirtual
	maximum uint64
}

// termFilter selects the terms a[i] * b[j].
type termFilter func(i, j int) bool

func isAnyTerm(_, _ int) bool      { return true }
func isCrossTerm(i, j int) bool    { return i < j }
func isDiagonalTerm(i, j int) bool { return i == j }

func (c *column) addLowHalves(isIncluded termFilter) {
	c.addTerms(VPMADD52LUQ, boundLowHalf, c.index, isIncluded)
}

// addHighHalves adds the previous column's high halves. Their weight is 2^52, so the caller must double them.
func (c *column) addHighHalves(isIncluded termFilter) {
	c.addTerms(VPMADD52HUQ, boundHighHalf, c.index-1, isIncluded)
}

func (c *column) addTerms(instruction func(...Op), boundTerm func(a, b uint64) uint64, indexSum int, isIncluded termFilter) {
	for i := range limbCount {
		if j := indexSum - i; j >= 0 && j < limbCount && isIncluded(i, j) {
			instruction(c.a.limbs[i], c.b.limbs[j], c.sum)
			c.maximum = addBounds(c.maximum, boundTerm(c.a.bounds[i], c.b.bounds[j]))
		}
	}
}

func (c *column) double() {
	if c.maximum > 0 {
		VPADDQ(c.sum, c.sum, c.sum)
		c.maximum = addBounds(c.maximum, c.maximum)
	}
}

// computeProduct reduces the 10 columns that fillColumn sums, by 2^255 = 19.
func (f *field) computeProduct(a, b element, fillColumn func(*column)) (product element) {
	computeColumn := func(index int) *column {
		c := &column{a: a, b: b, index: index, sum: loadVector(f.zero)}
		fillColumn(c)
		return c
	}
	for index := range limbCount {
		high := computeColumn(index + limbCount)
		wrapped, low := emit(VPMULLQ, f.nineteen, high.sum), computeColumn(index)
		product.limbs[index] = emit(VPADDQ, wrapped, low.sum)
		product.bounds[index] = addBounds(multiplyBounds(19, high.maximum), low.maximum)
	}
	return product
}

func (f *field) multiply(a, b element) element {
	return f.computeProduct(a, b, func(c *column) {
		c.addHighHalves(isAnyTerm)
		c.double()
		c.addLowHalves(isAnyTerm)
	})
}

// square computes each cross term once, and doubles it.
func (f *field) square(a element) element {
	return f.computeProduct(a, a, func(c *column) {
		c.addHighHalves(isCrossTerm)
		c.double()
		c.addLowHalves(isCrossTerm)
		c.addHighHalves(isDiagonalTerm)
		c.double()
		c.addLowHalves(isDiagonalTerm)
	})
}

func generateField() {
	generateBinaryOperation("multiplyVectorsIFMA", carriedBounds, (*field).multiply)
	generateBinaryOperation("addVectorsIFMA", productBounds, (*field).add)
	generateBinaryOperation("subtractVectorsIFMA", productBounds, (*field).subtract)
	generateSquare()
}

func generateBinaryOperation(name string, contract bounds, apply func(f *field, a, b element) element) {
	TEXT(name, NOSPLIT, "func(output, a, b *uint64, count int)")
	output, a, b := Mem{Base: loadParameter("output")}, Mem{Base: loadParameter("a")}, Mem{Base: loadParameter("b")}
	count, f := loadParameter("count"), newField()
	f.declareInput(a, 1, contract)
	f.declareInput(b, 1, contract)
	Label("nextVector")
	f.storeOutput(f.carry(apply(f, f.load(a), f.load(b))), output, carriedBounds)
	for _, pointer := range []Mem{output, a, b} {
		ADDQ(U32(elementSize), pointer.Base)
	}
	DECQ(count)
	JNZ(LabelRef("nextVector"))
	VZEROUPPER()
	RET()
}

func generateSquare() {
	TEXT("squareVectorsIFMA", NOSPLIT, "func(output, a *uint64, count, repeatCount int)")
	output, source, repeatCount := loadParameter("output"), Mem{Base: loadParameter("a")}, loadParameter("repeatCount")
	f, destination := newField(), Mem{Base: GP64()}
	f.declareInput(source, 1, carriedBounds)
	Label("nextRepeat")
	count := loadParameter("count")
	MOVQ(output, destination.Base)
	Label("nextVector")
	f.storeOutput(f.carry(f.square(f.load(source))), destination, carriedBounds)
	ADDQ(U32(elementSize), source.Base)
	ADDQ(U32(elementSize), destination.Base)
	DECQ(count)
	JNZ(LabelRef("nextVector"))
	MOVQ(output, source.Base)
	DECQ(repeatCount)
	JNZ(LabelRef("nextRepeat"))
	VZEROUPPER()
	RET()
}
