//go:build !purego

package ed25519vector

import (
	"crypto/rand"
	"math/big"
	mathrand "math/rand/v2"
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/protocol/internal/multihash"
)

// Batch holds signatures of messages that consist of one prefix and a 32-byte suffix each. Call Reset, Add, Decode and
// then CheckEquation. The zero value is ready for Reset. A Batch is not safe for concurrent use.
type Batch struct {
	multiplier // first, so that its vectors are aligned
	decompressor
	keys, rs, suffixes [][32]byte
	ss                 []scalar
	// challenges holds k = SHA-512(R || A || message), and is padded to whole vectors.
	challenges           [][64]byte
	isDecoded            []bool
	keyAddends, rAddends []addend
	keyDigits, rDigits   []digitRow
	preimages            []byte
	random               mathrand.ChaCha8 // a cryptographic generator
}

var getBaseAddends = sync.OnceValue(func() []addend {
	y := new(big.Int).Mul(big.NewInt(4), new(big.Int).ModInverse(big.NewInt(5), prime))
	addends := make([]addend, 1)
	new(decompressor).decompress(addends, [][32]byte{*encodeInteger(y.Mod(y, prime))}, []bool{true})
	return addends
})

// Reset removes all signatures.
func (b *Batch) Reset() {
	b.keys, b.rs, b.suffixes, b.ss, b.isDecoded = b.keys[:0], b.rs[:0], b.suffixes[:0], b.ss[:0], b.isDecoded[:0]
}

// Add appends the signature R || S by key.
func (b *Batch) Add(key *[32]byte, signature *[64]byte, suffix *[32]byte) {
	s := decodeScalar((*[32]byte)(signature[32:]))
	_, borrow := subtractScalars(s, order)
	b.keys, b.rs, b.suffixes = append(b.keys, *key), append(b.rs, [32]byte(signature[:32])), append(b.suffixes, *suffix)
	b.ss, b.isDecoded = append(b.ss, s), append(b.isDecoded, borrow == 1)
}

// Decode decompresses the points and hashes the messages prefix || suffix.
func (b *Batch) Decode(prefix []byte) {
	vectorCount := (len(b.keys) + laneCount - 1) / laneCount
	b.keyAddends, b.rAddends = resize(b.keyAddends, vectorCount), resize(b.rAddends, vectorCount)
	b.decompress(b.keyAddends, b.keys, b.isDecoded)
	b.decompress(b.rAddends, b.rs, b.isDecoded)
	b.computeChallenges(prefix, vectorCount)
	var seed [32]byte
	rand.Read(seed[:])
	b.random.Seed(seed)
}

// IsDecoded reports whether the key and R of a signature are points, and its S is below l.
func (b *Batch) IsDecoded(index int) bool { return b.isDecoded[index] }

func (b *Batch) computeChallenges(prefix []byte, vectorCount int) {
	suffixOffset := 64 + len(prefix)
	paddedSize := multihash.GetPaddedSize512(suffixOffset + 32)
	b.preimages, b.challenges = resize(b.preimages, laneCount*paddedSize), resize(b.challenges, laneCount*vectorCount)
	for preimage := range slices.Chunk(b.preimages, paddedSize) {
		copy(preimage[64:], prefix)
		multihash.Pad(preimage, suffixOffset+32)
	}
	for start := 0; start < len(b.keys); start += laneCount {
		for index := start; index < min(start+laneCount, len(b.keys)); index++ {
			preimage := b.preimages[(index-start)*paddedSize:]
			*(*[32]byte)(preimage), *(*[32]byte)(preimage[32:]) = b.rs[index], b.keys[index]
			*(*[32]byte)(preimage[suffixOffset:]) = b.suffixes[index]
		}
		multihash.Sum512((*[laneCount][64]byte)(b.challenges[start:]), b.preimages, suffixOffset+32)
	}
}

// CheckEquation reports whether, over the decoded signatures from start to before end, with new random coefficients z,
//
//	[8]( sum of [z]R + sum of [z k]A - [sum of z S]B ) = 0.
//
// That always holds if all of them are valid, and otherwise with a probability of at most 2^-128.
// start must be a multiple of 8, and below end.
func (b *Batch) CheckEquation(start, end int) bool {
	if start%laneCount != 0 || start >= end || end > len(b.keys) {
		panic("ed25519vector: the range is empty, out of bounds or not aligned to a vector")
	}
	w := selectWindow(end - start)
	b.keyDigits, b.rDigits = resize(b.keyDigits, end-start), resize(b.rDigits, end-start)
	var products productSum
	for offset := range end - start {
		index := start + offset
		if !b.isDecoded[index] {
			b.keyDigits[offset].setScalar(w, scalar{})
			b.rDigits[offset].setScalar(w, scalar{})
			continue
		}
		z, biasedLow, biasedHigh := drawCoefficient(&b.random, w)
		low, high := decodeScalar((*[32]byte)(b.challenges[index][:32])), decodeScalar((*[32]byte)(b.challenges[index][32:]))
		b.keyDigits[offset].setScalar(w, z.multiplyWide(&low, &high))
		b.rDigits[offset].setBiased(w, biasedLow, biasedHigh)
		products.add(z, &b.ss[index])
	}
	var baseDigits [1]digitRow
	baseDigits[0].setScalar(w, negateScalar(products.reduce()))
	return b.isSumSmallOrder(w, terms{b.keyAddends[start/laneCount:], b.keyDigits, 256},
		terms{b.rAddends[start/laneCount:], b.rDigits, 128}, terms{getBaseAddends(), baseDigits[:], 256})
}

// resize returns a slice of length elements with arbitrary contents.
func resize[T any](slice []T, length int) []T { return slices.Grow(slice[:0], length)[:length] }
