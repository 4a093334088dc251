package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	laneCount       = 8
	pointLimbCount  = 4 * limbCount
	pointSize       = 4 * elementSize
	accumulatorSize = 3 * vectorSize // One point's 20 limbs, padded to 24.
	digitRowSize    = 64
)

// The coordinates of an extended point, whose limbs are products.
const (
	coordinateX = iota * elementSize
	coordinateY
	coordinateZ
	coordinateT
)

// The coordinates of an affine addend, whose limbs are carried.
const (
	addendSum        = iota * elementSize // y + x
	addendDifference                      // y - x
	addendProduct                         // 2dxy
	addendSize
)

// The intermediate values of the addition and doubling formulas.
const (
	valueE = iota * elementSize
	valueF
	valueG
	valueH
)

func (f *field) storeSumAndDifference(a, b element, sum, difference Mem) {
	f.store(f.carry(f.add(a, b)), sum)
	f.store(f.carry(f.subtract(a, b)), difference)
}

// finishPoint stores (EF, GH, FG, EH). It reads only values, so output may alias an input of the kernel.
func (f *field) finishPoint(values, output Mem) {
	for _, step := range [][3]int{{coordinateX, valueE, valueF}, {coordinateT, valueE, valueH}, {coordinateY, valueG, valueH}, {coordinateZ, valueF, valueG}} {
		f.storeOutput(f.multiply(f.load(values.Offset(step[1])), f.load(values.Offset(step[2]))), output.Offset(step[0]), productBounds)
	}
}

func (f *field) loadSum(point Mem) element {
	return f.carry(f.add(f.load(point.Offset(coordinateY)), f.load(point.Offset(coordinateX))))
}

func (f *field) loadDifference(point Mem) element {
	return f.carry(f.subtract(f.load(point.Offset(coordinateY)), f.load(point.Offset(coordinateX))))
}

func (f *field) loadCarried(source Mem) element { return f.carry(f.load(source)) }

// gatherPoints transposes the accumulator of each lane into point.
func gatherPoints(accumulators [laneCount]Mem, point Mem) {
	for first := 0; first < pointLimbCount; first += laneCount {
		rows := make([]reg.VecVirtual, laneCount)
		for lane := range rows {
			rows[lane] = loadVector(accumulators[lane].Offset(8 * first))
		}
		transpose64(rows)
		for index := range min(laneCount, pointLimbCount-first) {
			VMOVDQU64(rows[index], point.Offset((first+index)*vectorSize))
		}
	}
}

func scatterPoints(point Mem, accumulators [laneCount]Mem) {
	for first := 0; first < pointLimbCount; first += laneCount {
		rows := make([]reg.VecVirtual, laneCount)
		for index := range rows {
			rows[index] = loadVector(point.Offset(min(first+index, pointLimbCount-1) * vectorSize))
		}
		transpose64(rows)
		for lane := range rows {
			VMOVDQU64(rows[lane], accumulators[lane].Offset(8*first))
		}
	}
}

// The formulas are those of Hisil, Wong, Carter and Dawson for a = -1 (RFC 8032, section 5.1.4). They are complete:
// they hold for all points of the curve, including equal points and those of small order.
func generatePoints() {
	generateAdd()
	generateDouble()
	generateLoadAccumulators()
	generateAccumulate()
}

func generateAdd() {
	TEXT("addPointsIFMA", 0, "func(output, a, b, twoD *uint64)")
	output, a, b := Mem{Base: loadParameter("output")}, Mem{Base: loadParameter("a")}, Mem{Base: loadParameter("b")}
	f, values := newField(), allocateAligned(pointSize)
	twoD := Mem{Base: loadParameter("twoD")}
	f.declareInput(a, 4, productBounds)
	f.declareInput(b, 4, productBounds)
	f.declareInput(twoD, 1, carriedBounds)
	product := f.multiply(f.loadCarried(a.Offset(coordinateT)), f.load(twoD))
	f.store(f.carry(product), values.Offset(valueF))
	f.store(f.multiply(f.loadDifference(a), f.loadDifference(b)), values.Offset(valueE))
	f.storeSumAndDifference(f.multiply(f.loadSum(a), f.loadSum(b)), f.load(values.Offset(valueE)), values.Offset(valueH), values.Offset(valueE))
	f.store(f.multiply(f.load(values.Offset(valueF)), f.loadCarried(b.Offset(coordinateT))), values.Offset(valueF))
	product = f.multiply(f.loadCarried(a.Offset(coordinateZ)), f.loadCarried(b.Offset(coordinateZ)))
	f.storeSumAndDifference(f.add(product, product), f.load(values.Offset(valueF)), values.Offset(valueG), values.Offset(valueF))
	f.finishPoint(values, output)
	VZEROUPPER()
	RET()
}

func generateDouble() {
	TEXT("doublePointsIFMA", 0, "func(point *uint64, repeatCount int)")
	point, repeatCount := Mem{Base: loadParameter("point")}, loadParameter("repeatCount")
	f, values := newField(), allocateAligned(pointSize)
	f.declareInput(point, 4, productBounds)
	Label("nextRepeat")
	f.storeSumAndDifference(f.square(f.loadCarried(point.Offset(coordinateX))), f.square(f.loadCarried(point.Offset(coordinateY))),
		values.Offset(valueH), values.Offset(valueG))
	product := f.square(f.loadSum(point))
	f.store(f.carry(f.subtract(f.load(values.Offset(valueH)), product)), values.Offset(valueE))
	product = f.square(f.loadCarried(point.Offset(coordinateZ)))
	f.store(f.carry(f.add(f.add(product, product), f.load(values.Offset(valueG)))), values.Offset(valueF))
	f.finishPoint(values, point)
	DECQ(repeatCount)
	JNZ(LabelRef("nextRepeat"))
	VZEROUPPER()
	RET()
}

func generateLoadAccumulators() {
	TEXT("loadAccumulatorsIFMA", NOSPLIT, "func(output, row *uint64)")
	var accumulators [laneCount]Mem
	row := loadParameter("row")
	for lane := range accumulators {
		accumulators[lane] = Mem{Base: row, Disp: lane * accumulatorSize}
	}
	gatherPoints(accumulators, Mem{Base: loadParameter("output")})
	VZEROUPPER()
	RET()
}

// generateAccumulate adds each addend to one accumulator of each lane. Lanes are different windows, so they never collide.
func generateAccumulate() {
	TEXT("accumulatePointsIFMA", 0, "func(rows, addends *uint64, digits *byte, count int, digitBias uint64)")
	addend, digits, count := loadParameter("addends"), loadParameter("digits"), loadParameter("count")
	f, values := newField(), allocateAligned(2*pointSize)
	point, digitBias := values.Offset(pointSize), ZMM()
	VPBROADCASTQ(loadParameter("digitBias"), digitBias)
	addendLane := GP64()
	XORQ(addendLane, addendLane)
	Label("nextAddend")
	var accumulators [laneCount]Mem
	for lane := range accumulators {
		offset, negated := GP64(), GP64()
		MOVBQZX(Mem{Base: digits, Disp: lane}, offset)
		biasAddress, _ := Param("digitBias").Resolve()
		SUBQ(biasAddress.Addr, offset)
		MOVQ(offset, negated)
		NEGQ(negated)
		CMOVQPL(negated, offset)
		IMUL3Q(U32(laneCount*accumulatorSize), offset, offset)
		rowsAddress, _ := Param("rows").Resolve()
		ADDQ(rowsAddress.Addr, offset)
		accumulators[lane] = Mem{Base: offset, Disp: lane * accumulatorSize}
	}
	isNegative := K()
	VPCMPUQ(U8(1), digitBias, emit(VPMOVZXBQ, Mem{Base: digits}), isNegative)
	// Negation swaps y + x with y - x, and negates 2dxy.
	broadcastAddend := func(offset, negativeOffset int) (result element) {
		source := Mem{Base: addend, Index: addendLane, Scale: 8}
		result.bounds = carriedBounds
		for index := range result.limbs {
			result.limbs[index] = emit(VPBROADCASTQ, source.Offset(offset+index*vectorSize))
			if negativeOffset != offset {
				VPBROADCASTQ(source.Offset(negativeOffset+index*vectorSize), isNegative, result.limbs[index])
			}
		}
		return result
	}
	gatherPoints(accumulators, point)
	f.declareInput(point, 4, productBounds)
	f.store(f.multiply(f.loadDifference(point), broadcastAddend(addendDifference, addendSum)), values.Offset(valueE))
	f.store(f.multiply(f.loadSum(point), broadcastAddend(addendSum, addendDifference)), values.Offset(valueH))
	product := f.multiply(f.loadCarried(point.Offset(coordinateT)), broadcastAddend(addendProduct, addendProduct))
	f.storeSumAndDifference(f.load(values.Offset(valueH)), f.load(values.Offset(valueE)), values.Offset(valueH), values.Offset(valueE))
	product = f.negateLanes(product, isNegative)
	z := f.load(point.Offset(coordinateZ))
	f.storeSumAndDifference(f.add(z, z), product, values.Offset(valueG), values.Offset(valueF))
	f.finishPoint(values, point)
	scatterPoints(point, accumulators)
	ADDQ(U32(digitRowSize), digits)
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
