//go:build !purego

package ed25519vector

import "encoding/binary"

// point holds 8 points in extended coordinates, which are products with IFMA and carried with AVX2.
type point struct{ x, y, z, t vector }

// accumulatorRow holds, for each lane, the sum of the addends whose digit in that lane's window has one magnitude.
// These are the buckets of Pippenger's method. Each is a point's 20 limbs, padded to 3 registers.
type accumulatorRow [laneCount][24]uint64

// digitRow holds a scalar's signed digits, least significant first, each increased by half of the radix.
type digitRow [64]byte

func (p *point) add(other *point) { addPoints(p, p, other, &twoDs[0]) }

func (p *point) double(repeatCount int) { doublePoints(p, repeatCount) }

// window is a digit's size in bits: 4 or 8.
type window int

// minWideWindowCount is the count of signatures from which 8-bit windows are faster.
const minWideWindowCount = 160

func selectWindow(signatureCount int) window {
	if signatureCount < minWideWindowCount {
		return 4
	}
	return 8
}

// getBias returns the word whose digits are all half of the radix.
func (w window) getBias() uint64 {
	if w == 4 {
		return 0x8888888888888888
	}
	return 0x8080808080808080
}

// setBiased stores the digits of an integer to which the bias has been added.
func (r *digitRow) setBiased(w window, words ...uint64) {
	for index, word := range words {
		if w == 8 {
			binary.LittleEndian.PutUint64(r[8*index:], word)
			continue
		}
		for digit := range 16 {
			r[16*index+digit] = byte(word>>(4*digit)) & 15
		}
	}
}

// setScalar cannot overflow, because a scalar is below 2^254 and the bias is below 2^255 + 2^252.
func (r *digitRow) setScalar(w window, value scalar) {
	bias := w.getBias()
	biased := addScalars(value, scalar{bias, bias, bias, bias})
	r.setBiased(w, biased[:]...)
}

// terms are points with one scalar each. Only the digits of the first bitCount bits are read.
type terms struct {
	addends  []addend
	digits   []digitRow
	bitCount int
}

var identityRow = func() (row accumulatorRow) {
	for lane := range row {
		row[lane][5], row[lane][10] = 1, 1
	}
	return row
}()

type multiplier struct {
	rows                        [129]accumulatorRow
	total, running, other, fold point
}

// isSumSmallOrder reports whether 8 times the sum of all terms is the identity. Each lane handles one of 8 adjacent windows.
func (m *multiplier) isSumSmallOrder(w window, termLists ...terms) bool {
	groupBits, rows := laneCount*int(w), m.rows[:1<<(w-1)+1]
	m.total = point{y: ones[0], z: ones[0]}
	for firstBit := 256 - groupBits; firstBit >= 0; firstBit -= groupBits {
		for index := range rows {
			rows[index] = identityRow
		}
		for _, list := range termLists {
			if firstBit < list.bitCount {
				accumulatePoints(&rows[0], &list.addends[0], &list.digits[0][firstBit/int(w)], len(list.digits), uint64(len(rows)-1))
			}
		}
		// Adding each running sum counts a row as often as its magnitude. Row 0 is never read.
		m.running = point{y: ones[0], z: ones[0]}
		for magnitude := len(rows) - 1; magnitude > 0; magnitude-- {
			loadAccumulators(&m.other, &rows[magnitude])
			m.running.add(&m.other)
			m.total.add(&m.running)
		}
		if firstBit > 0 {
			m.total.double(groupBits)
		}
	}
	// Lane i has the weight 2^(w i). Each step halves the count of lanes that matter.
	for distance := laneCount / 2; distance > 0; distance /= 2 {
		for lane := range distance {
			m.fold.x.setLane(lane, m.total.x.getLane(lane+distance))
			m.fold.y.setLane(lane, m.total.y.getLane(lane+distance))
			m.fold.z.setLane(lane, m.total.z.getLane(lane+distance))
			m.fold.t.setLane(lane, m.total.t.getLane(lane+distance))
		}
		m.fold.double(distance * int(w))
		m.total.add(&m.fold)
	}
	m.total.double(3)
	// No point has z = 0. Requiring that keeps an all-zero result of a defect from passing as the identity.
	values := [3]vector{m.total.x, m.total.y, m.total.z}
	subtract(values[:], values[:], []vector{{}, m.total.z, {}})
	return values[0].isZero(0) && values[1].isZero(0) && !values[2].isZero(0)
}
