//go:build !purego

package ed25519vector

// chunkSize is the count of vectors in one pass. They hide each other's latency, and their temporaries fit the L1 cache.
const chunkSize = 8

// addend holds 8 affine points as y + x, y - x and 2dxy.
type addend struct{ sum, difference, product vector }

type decompressor struct {
	temporaries [7][chunkSize]vector
}

// decompress fills addends from encodings by the ZIP-215 rules: y may be p or above, and x = 0 may have either sign
// bit. It clears isPoint[i] if encodings[i] is no point, and that lane of addends is then arbitrary but carried.
func (d *decompressor) decompress(addends []addend, encodings [][32]byte, isPoint []bool) {
	for start := 0; start < len(encodings); start += chunkSize * laneCount {
		end := min(start+chunkSize*laneCount, len(encodings))
		d.decompressChunk(addends[start/laneCount:], encodings[start:end], isPoint[start:end])
	}
}

func (d *decompressor) decompressChunk(addends []addend, encodings [][32]byte, isPoint []bool) {
	count := (len(encodings) + laneCount - 1) / laneCount
	temporary := func(index int) []vector { return d.temporaries[index][:count] }
	x, y, u, v, a, b, c := temporary(0), temporary(1), temporary(2), temporary(3), temporary(4), temporary(5), temporary(6)
	y[count-1] = ones[0]
	for index := range encodings {
		y[index/laneCount].setLane(index%laneCount, decodeLimbs(&encodings[index]))
	}
	// The curve equation is v x^2 = u, with u = y^2 - 1 and v = d y^2 + 1. v is never 0, because -1/d is no square.
	square(a, y, 1)
	subtract(u, a, ones)
	multiply(v, a, curveDs)
	add(v, v, ones)
	// x = u (uv)^((p - 5) / 8) gives v x^2 = u (uv)^((p - 1) / 4), which is u or -u exactly if u/v is a square.
	multiply(x, u, v)
	raiseToRootExponent(x, a, b, c)
	multiply(x, x, u)
	square(a, x, 1)
	multiply(a, a, v)
	add(b, a, u)
	subtract(a, a, u)
	multiply(c, x, minusOneRoots)
	for index := range encodings {
		if row, lane := index/laneCount, index%laneCount; !a[row].isZero(lane) {
			if !b[row].isZero(lane) {
				isPoint[index] = false
			}
			x[row].setLane(lane, c[row].getLane(lane))
		}
	}
	subtract(c, zeros, x)
	for index := range encodings {
		if row, lane := index/laneCount, index%laneCount; byte(x[row].getCanonical(lane)[0])&1 != encodings[index][31]>>7 {
			x[row].setLane(lane, c[row].getLane(lane))
		}
	}
	add(a, y, x)
	subtract(b, y, x)
	multiply(c, x, y)
	multiply(c, c, twoDs)
	for index := range count {
		addends[index].sum, addends[index].difference, addends[index].product = a[index], b[index], c[index]
	}
}

// raiseToRootExponent replaces x with x^((p - 5) / 8) = x^(2^252 - 3). a, b and c are temporaries.
func raiseToRootExponent(x, a, b, c []vector) {
	// With f(n) = x^(2^n - 1), f(n + m) = f(n)^(2^m) f(m).
	extend := func(output, fn []vector, m int, fm []vector) {
		square(c, fn, m)
		multiply(output, c, fm)
	}
	extend(a, x, 1, x)   // f(2)
	extend(a, a, 2, a)   // f(4)
	extend(a, a, 1, x)   // f(5)
	extend(a, a, 5, a)   // f(10)
	extend(b, a, 10, a)  // f(20)
	extend(b, b, 20, b)  // f(40)
	extend(a, b, 10, a)  // f(50)
	extend(b, a, 50, a)  // f(100)
	extend(b, b, 100, b) // f(200)
	extend(b, b, 50, a)  // f(250)
	extend(x, b, 2, x)
}
