package main

import (
	"math"
	"math/big"
	"math/bits"
	"slices"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// Truth tables of VPTERNLOG.
const tableXOR, tableChoose, tableMajority = 0x96, 0xca, 0xe8

// sha2 describes one word size of FIPS 180-4.
type sha2 struct {
	wordSize, roundCount                 int
	add, addBroadcast, rotate, shift     func(...Op)
	subtract, broadcast                  func(...Op)
	transpose                            func([]reg.VecVirtual)
	bigSigma0, bigSigma1, sigma0, sigma1 [3]uint8
	// The tables hold the round constants, the initial state, and the VPSHUFB indexes that reverse each word's bytes.
	constants, initial, byteOrder Mem
}

// computeRootFractions returns the first 64 fractional bits of the degree-th root of each of the first count primes.
func computeRootFractions(count int, degree int64) (fractions []uint64) {
	for prime := int64(2); len(fractions) < count; prime++ {
		if !big.NewInt(prime).ProbablyPrime(0) {
			continue
		}
		root, limit := new(big.Int), new(big.Int).Lsh(big.NewInt(prime), uint(64*degree))
		for bit := 70; bit >= 0; bit-- {
			if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(degree), nil).Cmp(limit) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		fractions = append(fractions, root.And(root, new(big.Int).SetUint64(math.MaxUint64)).Uint64())
	}
	return fractions
}

func (s *sha2) declareTable(name string, values []uint64) Mem {
	table := GLOBL(name, RODATA|NOPTR)
	for index, value := range values {
		if s.wordSize == 4 {
			DATA(4*index, U32(value>>32))
		} else {
			DATA(8*index, U64(value))
		}
	}
	return table
}

func (s *sha2) mix(value reg.VecVirtual, counts [3]uint8, last func(...Op)) reg.VecVirtual {
	result := emit(s.rotate, U8(counts[0]), value)
	VPTERNLOGD(U8(tableXOR), emit(s.rotate, U8(counts[1]), value), emit(last, U8(counts[2]), value), result)
	return result
}

// runRounds returns the working variables after the last round. If words is nil, constants includes the schedule.
func (s *sha2) runRounds(state, words []reg.VecVirtual, constants Mem) []reg.VecVirtual {
	for round := range s.roundCount {
		a, b, c, d, e, f, g, h := state[0], state[1], state[2], state[3], state[4], state[5], state[6], state[7]
		sum := emit(s.addBroadcast, constants.Offset(round*s.wordSize), h)
		if words != nil {
			if word := words[round%16]; round >= 16 {
				s.add(s.mix(words[(round-15)%16], s.sigma0, s.shift), word, word)
				s.add(words[(round-7)%16], word, word)
				s.add(s.mix(words[(round-2)%16], s.sigma1, s.shift), word, word)
			}
			s.add(words[round%16], sum, sum)
		}
		// Adding d early and subtracting it again costs one instruction, and shortens a round's dependency chain from
		// 4 instructions to 3. That chain bounds the speed where a vector instruction takes 2 cycles, as on Zen 5.
		s.add(d, sum, sum)
		choice := loadVector(e)
		VPTERNLOGD(U8(tableChoose), g, f, choice)
		s.add(choice, sum, sum)
		nextE := emit(s.add, s.mix(e, s.bigSigma1, s.rotate), sum)
		majority := loadVector(a)
		VPTERNLOGD(U8(tableMajority), c, b, majority)
		s.add(emit(s.subtract, d, nextE), majority, majority)
		state = []reg.VecVirtual{emit(s.add, s.mix(a, s.bigSigma0, s.rotate), majority), a, b, c, nextE, e, f, g}
	}
	return state
}

// computePaddingConstants returns the round constants plus the schedule of the padding block of a 64-byte message.
func computePaddingConstants(constants []uint64) (sums []uint64) {
	words := [64]uint32{0: 1 << 31, 15: 512}
	for round := range words {
		if round >= 16 {
			x, y := words[round-15], words[round-2]
			words[round] = words[round-16] + words[round-7] + (bits.RotateLeft32(x, -7) ^ bits.RotateLeft32(x, -18) ^ x>>3) +
				(bits.RotateLeft32(y, -17) ^ bits.RotateLeft32(y, -19) ^ y>>10)
		}
		sums = append(sums, constants[round]+uint64(words[round])<<32)
	}
	return sums
}

func (s *sha2) declareTables(suffix string, byteOrder []uint64) {
	s.constants = s.declareTable("constants"+suffix, computeRootFractions(s.roundCount, 3))
	s.initial = s.declareTable("initial"+suffix, computeRootFractions(8, 2))
	s.byteOrder = s.declareTable("byteOrder"+suffix, slices.Repeat(byteOrder, 4))
}

func (s *sha2) loadInitialState() (state []reg.VecVirtual) {
	for index := range 8 {
		state = append(state, emit(s.broadcast, s.initial.Offset(index*s.wordSize)))
	}
	return state
}

// loadBlocks returns the 16 words of one block of each lane. The lanes' blocks are stride bytes apart.
func (s *sha2) loadBlocks(first reg.Register, stride Op) (words []reg.VecVirtual) {
	for offset := 0; offset < 16*s.wordSize; offset += vectorSize {
		rows, address := make([]reg.VecVirtual, vectorSize/s.wordSize), GP64()
		MOVQ(first, address)
		for lane := range rows {
			rows[lane] = emit(VPSHUFB, s.byteOrder, loadVector(Mem{Base: address, Disp: offset}))
			ADDQ(stride, address)
		}
		s.transpose(rows)
		words = append(words, rows...)
	}
	return words
}

func (s *sha2) storeDigests(state []reg.VecVirtual) {
	digests, rows := Mem{Base: loadParameter("digests")}, make([]reg.VecVirtual, vectorSize/s.wordSize)
	for index := range rows {
		if index < len(state) {
			rows[index] = emit(VPSHUFB, s.byteOrder, state[index])
		} else {
			rows[index] = rows[index-len(state)]
		}
	}
	s.transpose(rows)
	for lane, digest := range rows {
		if s.wordSize == 4 {
			VMOVDQU64(digest.AsY(), digests.Offset(32*lane))
		} else {
			VMOVDQU64(digest, digests.Offset(64*lane))
		}
	}
}

// generateSum hashes one padded message of paddedSize bytes in each lane. The messages are adjacent.
func (s *sha2) generateSum(name string) {
	TEXT(name, 0, "func(digests, messages *byte, paddedSize int)")
	block, stride, remainingSize := loadParameter("messages"), loadParameter("paddedSize"), loadParameter("paddedSize")
	saved, state := allocateAligned(8*vectorSize), s.loadInitialState()
	for index, word := range state {
		VMOVDQU64(word, saved.Offset(index*vectorSize))
	}
	Label("nextBlock")
	words := s.loadBlocks(block, stride)
	for index := range state {
		state[index] = loadVector(saved.Offset(index * vectorSize))
	}
	state = s.runRounds(state, words, s.constants)
	for index, word := range state {
		s.add(saved.Offset(index*vectorSize), word, word)
		VMOVDQU64(word, saved.Offset(index*vectorSize))
	}
	ADDQ(U32(16*s.wordSize), block)
	SUBQ(U32(16*s.wordSize), remainingSize)
	JG(LabelRef("nextBlock"))
	s.storeDigests(state)
	VZEROUPPER()
	RET()
}

func generateSHA256() {
	s := &sha2{
		wordSize: 4, roundCount: 64, add: VPADDD, addBroadcast: VPADDD_BCST, rotate: VPRORD, shift: VPSRLD, subtract: VPSUBD, broadcast: VPBROADCASTD, transpose: transpose32,
		bigSigma0: [3]uint8{2, 13, 22}, bigSigma1: [3]uint8{6, 11, 25}, sigma0: [3]uint8{7, 18, 3}, sigma1: [3]uint8{17, 19, 10},
	}
	s.declareTables("256", []uint64{0x00010203 << 32, 0x04050607 << 32, 0x08090a0b << 32, 0x0c0d0e0f << 32})
	paddingConstants := s.declareTable("paddingConstants256", computePaddingConstants(computeRootFractions(64, 3)))
	s.generateSum("sum256Lanes")

	// The second block of a 64-byte message is constant, so its schedule is precomputed.
	TEXT("hashNodeLanes", 0, "func(digests, nodes *byte)")
	words := s.loadBlocks(loadParameter("nodes"), U32(64))
	state := s.runRounds(s.loadInitialState(), words, s.constants)
	for index, word := range state {
		VPADDD_BCST(s.initial.Offset(4*index), word, word)
	}
	for index, word := range s.runRounds(state, nil, paddingConstants) {
		VPADDD(word, state[index], state[index])
	}
	s.storeDigests(state)
	VZEROUPPER()
	RET()
}

func generateSHA512() {
	s := &sha2{
		wordSize: 8, roundCount: 80, add: VPADDQ, addBroadcast: VPADDQ_BCST, rotate: VPRORQ, shift: VPSRLQ, subtract: VPSUBQ, broadcast: VPBROADCASTQ, transpose: transpose64,
		bigSigma0: [3]uint8{28, 34, 39}, bigSigma1: [3]uint8{14, 18, 41}, sigma0: [3]uint8{1, 8, 7}, sigma1: [3]uint8{19, 61, 6},
	}
	s.declareTables("512", []uint64{0x0001020304050607, 0x08090a0b0c0d0e0f})
	s.generateSum("sum512Lanes")
}
