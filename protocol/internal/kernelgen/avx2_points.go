package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// splitPoint holds X, Y, Z and T. Unlike the IFMA kernels, these read and write only carried coordinates.
type splitPoint [4]splitElement

// The formulas are those of generatePoints.
func generatePointsAVX2() {
	generateAddAVX2()
	generateDoubleAVX2()
	generateLoadAccumulatorsAVX2()
	generateAccumulateAVX2()
}

func (f *splitFrame) loadPoint(source Mem) (point splitPoint) {
	for index := range point {
		point[index] = f.load(source.Offset(index*elementSize), carriedBounds)
	}
	return point
}

func (p *splitPoint) store(destination Mem) {
	for index := range p {
		p[index].store(destination.Offset(index * elementSize))
	}
}

// finishPoint overwrites output with (EF, GH, FG, EH). F is the largest value, so it is never the factor of 19.
func finishPoint(e, f, g, h splitElement, output splitPoint) splitPoint {
	for index, factors := range [][2]splitElement{{f, e}, {g, h}, {f, g}, {e, h}} {
		output[index] = multiplyRoutine.call(factors[0], factors[1], output[index].address)
	}
	return output
}

// addToPoint overwrites point. The other point is given as y + x, y - x and 2dt, and z is the product of both Z.
func (f *splitFrame) addToPoint(point splitPoint, sum, difference, product, z splitElement) splitPoint {
	x, y, t := point[0], point[1], point[3]
	differences, sums, doubleZ := f.subtract(y, x), f.add(y, x), f.add(z, z)
	a, b, c := f.multiply(differences, difference), f.multiply(sums, sum), f.multiply(t, product)
	return finishPoint(f.subtract(b, a), f.subtract(doubleZ, c), f.add(doubleZ, c), f.add(b, a), point)
}

func generateAddAVX2() {
	TEXT("addPointsAVX2", 0, "func(output, a, b, twoD *uint64)")
	f, output, twoD := newSplitFrame(), loadHalfPointer("output", reg.RDI), loadHalfPointer("twoD", reg.RCX)
	left, right := loadHalfPointer("a", reg.RAX), loadHalfPointer("b", reg.RBX)
	forEachHalf(func() {
		a, b := f.loadPoint(left), f.loadPoint(right)
		sum := f.addToPoint(a, f.add(b[1], b[0]), f.subtract(b[1], b[0]), f.multiply(b[3], f.load(twoD, carriedBounds)), f.multiply(a[2], b[2]))
		sum.store(output)
	})
	VZEROUPPER()
	RET()
}

func generateDoubleAVX2() {
	TEXT("doublePointsAVX2", 0, "func(point *uint64, repeatCount int)")
	f, source := newSplitFrame(), loadHalfPointer("point", reg.RDI)
	forEachHalf(func() {
		var point splitPoint
		for index := range point {
			point[index] = f.loadLoopVariable(source.Offset(index * elementSize))
		}
		repeatCount := Load(Param("repeatCount"), reg.RCX)
		Label("nextRepeat")
		xx, yy, zz, sumSquare := f.square(point[0]), f.square(point[1]), f.square(point[2]), f.square(f.add(point[0], point[1]))
		h, g := f.add(xx, yy), f.subtract(xx, yy)
		doubled := finishPoint(f.carry(f.subtract(h, sumSquare)), f.add(f.add(zz, zz), g), g, h, point)
		for index := range point {
			point[index].requireInvariant(doubled[index])
		}
		DECQ(repeatCount)
		JNZ(LabelRef("nextRepeat"))
		doubled.store(source)
	})
	VZEROUPPER()
	RET()
}

// gatherLimbs transposes 4 accumulators, and passes each of their limbs to use.
func gatherLimbs(accumulators [halfLaneCount]Mem, use func(index int, limb reg.VecPhysical)) {
	for index := 0; index < pointLimbCount; index += 2 {
		VMOVDQU(accumulators[0].Offset(8*index), reg.X0)
		VMOVDQU(accumulators[1].Offset(8*index), reg.X1)
		VINSERTI128(U8(1), accumulators[2].Offset(8*index), reg.Y0, reg.Y0)
		VINSERTI128(U8(1), accumulators[3].Offset(8*index), reg.Y1, reg.Y1)
		VPUNPCKLQDQ(reg.Y1, reg.Y0, reg.Y2)
		VPUNPCKHQDQ(reg.Y1, reg.Y0, reg.Y3)
		use(index, reg.Y2)
		use(index+1, reg.Y3)
	}
}

func (p *splitPoint) scatter(accumulators [halfLaneCount]Mem) {
	for index := 0; index < pointLimbCount; index += 2 {
		p[index/limbCount].loadLimb(index%limbCount, reg.Y2)
		p[(index+1)/limbCount].loadLimb((index+1)%limbCount, reg.Y3)
		VPUNPCKLQDQ(reg.Y3, reg.Y2, reg.Y0)
		VPUNPCKHQDQ(reg.Y3, reg.Y2, reg.Y1)
		VMOVDQU(reg.X0, accumulators[0].Offset(8*index))
		VMOVDQU(reg.X1, accumulators[1].Offset(8*index))
		VEXTRACTI128(U8(1), reg.Y0, accumulators[2].Offset(8*index))
		VEXTRACTI128(U8(1), reg.Y1, accumulators[3].Offset(8*index))
	}
}

func generateLoadAccumulatorsAVX2() {
	TEXT("loadAccumulatorsAVX2", NOSPLIT, "func(output, row *uint64)")
	output, row := loadHalfPointer("output", reg.RDI), Load(Param("row"), reg.RAX)
	forEachHalf(func() {
		var accumulators [halfLaneCount]Mem
		for lane := range accumulators {
			accumulators[lane] = Mem{Base: row, Disp: lane * accumulatorSize}
		}
		gatherLimbs(accumulators, func(index int, limb reg.VecPhysical) { VMOVDQU(limb, output.Offset(index*vectorSize)) })
		ADDQ(U32(halfLaneCount*accumulatorSize), row)
	})
	VZEROUPPER()
	RET()
}

// loadAddend broadcasts one addend, and negates it in the lanes that isNegative selects.
func (f *splitFrame) loadAddend(source Mem, isNegative reg.VecPhysical) (sum, difference, product splitElement) {
	sum, difference, product = f.newElement(), f.newElement(), f.newElement()
	for index := range limbCount {
		limb := source.Offset(index * vectorSize)
		VPBROADCASTQ(limb.Offset(addendSum), reg.Y0)
		VPBROADCASTQ(limb.Offset(addendDifference), reg.Y1)
		VBLENDVPD(isNegative, reg.Y1, reg.Y0, reg.Y2)
		VBLENDVPD(isNegative, reg.Y0, reg.Y1, reg.Y3)
		sum.setLimb(index, reg.Y2, carriedBounds[index])
		difference.setLimb(index, reg.Y3, carriedBounds[index])
		requireAtMost(carriedBounds[index], getLimbBias(index))
		VPBROADCASTQ(limb.Offset(addendProduct), reg.Y0)
		VMOVDQU(constants[getLimbBias(index)], reg.Y1)
		VPSUBQ(reg.Y0, reg.Y1, reg.Y1)
		VBLENDVPD(isNegative, reg.Y1, reg.Y0, reg.Y2)
		product.setLimb(index, reg.Y2, getLimbBias(index))
	}
	return sum, difference, product
}

func generateAccumulateAVX2() {
	TEXT("accumulatePointsAVX2", 0, "func(rows, addends *uint64, digits *byte, count int, digitBias uint64)")
	f, addend, digits, count := newSplitFrame(), Load(Param("addends"), reg.RSI), Load(Param("digits"), reg.RDI), Load(Param("count"), reg.R12)
	rows, _ := Param("rows").Resolve()
	digitBias, _ := Param("digitBias").Resolve()
	addendLane, firstAccumulator, negated := reg.R13, reg.R8, reg.R9
	XORQ(addendLane, addendLane)
	Label("nextAddend")
	forEachHalf(func() {
		IMUL3Q(U32(halfLaneCount*accumulatorSize/halfVectorSize), halfOffset, firstAccumulator)
		ADDQ(rows.Addr, firstAccumulator)
		var accumulators [halfLaneCount]Mem
		for lane, offset := range []reg.Register{reg.RAX, reg.RBX, reg.RCX, reg.RDX} {
			MOVBQZX(Mem{Base: digits, Disp: lane}, offset)
			SUBQ(digitBias.Addr, offset)
			MOVQ(offset, negated)
			NEGQ(negated)
			CMOVQPL(negated, offset)
			IMUL3Q(U32(laneCount*accumulatorSize), offset, offset)
			ADDQ(firstAccumulator, offset)
			accumulators[lane] = Mem{Base: offset, Disp: lane * accumulatorSize}
		}
		VPMOVZXBQ(Mem{Base: digits}, reg.Y0)
		VPBROADCASTQ(digitBias.Addr, reg.Y1)
		VPCMPGTQ(reg.Y0, reg.Y1, reg.Y4)
		sum, difference, product := f.loadAddend(Mem{Base: addend, Index: addendLane, Scale: 8}, reg.Y4)
		point := splitPoint{f.newElement(), f.newElement(), f.newElement(), f.newElement()}
		gatherLimbs(accumulators, func(index int, limb reg.VecPhysical) {
			point[index/limbCount].setLimb(index%limbCount, limb, carriedBounds[index%limbCount])
		})
		point = f.addToPoint(point, sum, difference, product, point[2])
		point.scatter(accumulators)
		ADDQ(U8(halfLaneCount), digits)
	})
	ADDQ(U8(digitRowSize-laneCount), digits)
	INCQ(addendLane)
	ANDQ(U8(laneCount-1), addendLane)
	JNZ(LabelRef("sameVector"))
	ADDQ(U32(addendSize), addend)
	Label("sameVector")
	DECQ(count)
	JNZ(LabelRef("nextAddend"))
	VZEROUPPER()
	RET()
}
