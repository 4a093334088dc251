package protocol

import (
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"pgregory.net/rapid"
)

var (
	batchChainID  = Hash{1}
	groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
)

// encodedPoint is an encoding of [logarithm]B plus a point of small order.
type encodedPoint struct {
	bytes     [32]byte
	logarithm *scalar.Scalar
}

// listSmallOrderPoints returns the 14 encodings of the 8 points of small order. Six are not canonical.
func listSmallOrderPoints() (points []encodedPoint) {
	var candidates []curve.CompressedEdwardsY
	for _, point := range curve.EIGHT_TORSION {
		candidates = append(candidates, *curve.NewCompressedEdwardsY().SetEdwardsPoint(point))
	}
	for _, lowByte := range []byte{0xed, 0xee} { // y = p and y = p+1
		candidates = append(candidates, curve.CompressedEdwardsY(append([]byte{lowByte}, slices.Repeat([]byte{0xff}, 31)...)))
	}
	for _, candidate := range candidates {
		for range 2 {
			candidate[31] ^= 0x80
			if !slices.ContainsFunc(points, func(point encodedPoint) bool { return point.bytes == candidate }) {
				points = append(points, encodedPoint{candidate, scalar.New()})
			}
		}
	}
	return points
}

func deriveScalar(seed int) *scalar.Scalar {
	digest := sha512.Sum512(binary.BigEndian.AppendUint64(nil, uint64(seed)))
	return requireScalar(scalar.NewFromBytesModOrderWide(digest[:]))
}

func derivePoint(seed, torsionIndex int) encodedPoint {
	logarithm := deriveScalar(seed)
	point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, logarithm)
	return encodedPoint{*curve.NewCompressedEdwardsY().SetEdwardsPoint(point.Add(point, curve.EIGHT_TORSION[torsionIndex])), logarithm}
}

// signWithPoints returns a transfer whose signature is valid under ZIP-215 if offset, which is added to S, is zero.
func signWithPoints(key, r encodedPoint, nonce int, offset *scalar.Scalar) *Transfer {
	transfer := &Transfer{Sender: key.bytes, Nonce: uint64(nonce)}
	digest := sha512.Sum512(slices.Concat(r.bytes[:], key.bytes[:], buildTransferMessage(batchChainID, transfer.ComputeID(batchChainID))))
	s := requireScalar(scalar.NewFromBytesModOrderWide(digest[:]))
	s.Mul(s, key.logarithm).Add(s, r.logarithm).Add(s, offset)
	copy(transfer.Signature[:], r.bytes[:])
	if err := s.ToBytes(transfer.Signature[32:]); err != nil {
		panic(err)
	}
	return transfer
}

// addOrderToS makes S non-canonical without changing it modulo the group order.
func addOrderToS(transfer *Transfer, multiple int64) {
	s := transfer.Signature[32:]
	slices.Reverse(s)
	sum := new(big.Int).Mul(groupOrder, big.NewInt(multiple))
	sum.Add(sum, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
}

// listVerifiers returns the verifiers that run on this processor.
func listVerifiers() map[string]*batchVerifier {
	if fastestVerifier == portableVerifier {
		return map[string]*batchVerifier{"portable": portableVerifier}
	}
	return map[string]*batchVerifier{"portable": portableVerifier, "vector": fastestVerifier}
}

func computeBatchIDs(transfers []*Transfer) (ids []Hash) {
	for _, transfer := range transfers {
		ids = append(ids, transfer.ComputeID(batchChainID))
	}
	return ids
}

// checkBatch compares each verifier with the library's single verification and returns the count of valid signatures.
func checkBatch(t rapid.TB, transfers []*Transfer) (validCount int) {
	ids, expected, isDecodable := computeBatchIDs(transfers), make([]bool, len(transfers)), make([]bool, len(transfers))
	var validTransfers []*Transfer
	for index, transfer := range transfers {
		var point curve.EdwardsPoint
		isDecodable[index] = decompressPoint(&point, transfer.Sender[:]) && decompressPoint(&point, transfer.Signature[:32]) && scalar.ScMinimalVartime(transfer.Signature[32:])
		if expected[index] = transfer.Sender.Verify(buildTransferMessage(batchChainID, ids[index]), transfer.Signature); expected[index] {
			validTransfers = append(validTransfers, transfer)
		}
	}
	for name, verifier := range listVerifiers() {
		for index, isValid := range verifier.verify(batchChainID, transfers, ids) {
			if isValid != expected[index] {
				t.Fatalf("%s: signature %d of %d is valid=%t in a batch, expected %t", name, index, len(transfers), isValid, expected[index])
			}
		}
		// The fallback to single verification would hide an equation that fails for valid signatures.
		equation := verifier.equations.Get().(batchEquation)
		checkEquation := func(transfers []*Transfer, mustHold func(start, end int) bool) {
			equation.decode(batchChainID, transfers, computeBatchIDs(transfers))
			for _, start := range []int{0, len(transfers) / 16 * 8} {
				if holds := equation.check(start, len(transfers)); holds != mustHold(start, len(transfers)) {
					t.Fatalf("%s: the equation of signatures %d to %d holds=%t, expected the opposite", name, start, len(transfers), holds)
				}
			}
		}
		checkEquation(transfers, func(start, end int) bool { return slices.Equal(expected[start:end], isDecodable[start:end]) })
		for index := range transfers {
			if equation.isDecoded(index) != isDecodable[index] {
				t.Fatalf("%s: signature %d is decoded=%t, expected the opposite", name, index, equation.isDecoded(index))
			}
		}
		if len(validTransfers) > 0 && len(validTransfers) < len(transfers) {
			checkEquation(validTransfers, func(_, _ int) bool { return true })
		}
		verifier.equations.Put(equation)
	}
	return len(validTransfers)
}

// signBatch returns valid transfers of distinct senders.
func signBatch(count int) []*Transfer {
	transfers := make([]*Transfer, count)
	for index := range transfers {
		transfers[index] = &Transfer{Nonce: uint64(index)}
		transfers[index].Sign(batchChainID, DeriveTestAccountKey(uint64(index)))
	}
	return transfers
}

// listEdgeEncodings returns both signs of each y from 0 to 18 and from p - 19 to 2^255 - 1. About half are no points.
func listEdgeEncodings() (encodings [][32]byte) {
	for _, sign := range []byte{0, 0x80} {
		for low := range byte(19) {
			encodings = append(encodings, [32]byte{0: low, 31: sign})
		}
		for low := range byte(38) {
			encoding := [32]byte(slices.Repeat([]byte{0xff}, 32))
			encoding[0], encoding[31] = 0xff-low, 0x7f|sign
			encodings = append(encodings, encoding)
		}
	}
	return encodings
}

func TestBatchAcceptsEveryPairOfSmallOrderPoints(t *testing.T) {
	var transfers []*Transfer
	for _, key := range listSmallOrderPoints() {
		for _, r := range listSmallOrderPoints() {
			transfers = append(transfers, signWithPoints(key, r, 0, scalar.New()))
		}
	}
	if validCount := checkBatch(t, transfers); validCount != 196 {
		t.Fatalf("%d of %d signatures are valid, expected the 196 of ZIP-215", validCount, len(transfers))
	}
}

func TestBatchAgreesWithSingleVerification(t *testing.T) {
	points := rapid.OneOf(rapid.SampledFrom(listSmallOrderPoints()), rapid.Custom(func(t *rapid.T) encodedPoint {
		return derivePoint(rapid.IntRange(0, 20).Draw(t, "seed"), rapid.IntRange(0, 7).Draw(t, "torsionIndex"))
	}))
	rapid.Check(t, func(t *rapid.T) {
		transfers := make([]*Transfer, rapid.IntRange(1, 128).Draw(t, "count"))
		for index := range transfers {
			transfers[index] = signWithPoints(points.Draw(t, "key"), points.Draw(t, "r"), index%3, scalar.New())
		}
		if validCount := checkBatch(t, transfers); validCount != len(transfers) {
			t.Fatalf("%d of %d signatures are valid, expected all", validCount, len(transfers))
		}
		for _, index := range rapid.SliceOfNDistinct(rapid.IntRange(0, len(transfers)-1), 1, 4, rapid.ID).Draw(t, "changedIndexes") {
			transfer, bit := transfers[index], rapid.IntRange(0, 511).Draw(t, "bit")
			switch rapid.IntRange(0, 4).Draw(t, "change") {
			case 0:
				transfer.Signature[bit/8] ^= 1 << (bit % 8)
			case 1:
				transfer.Sender[bit/16] ^= 1 << (bit % 8)
			case 2:
				transfer.Amount++
			case 3:
				addOrderToS(transfer, int64(1+bit%14))
			case 4:
				transfer.Signature[63] |= 0x80
			}
		}
		checkBatch(t, transfers)
	})
}

// The errors of each pair cancel if its two coefficients are equal.
func TestBatchRejectsInvalidSignaturesThatCancel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key, r, offset := derivePoint(0, 0), derivePoint(1, 0), deriveScalar(rapid.Int().Draw(t, "offset"))
		transfers := []*Transfer{signWithPoints(key, r, 0, offset)}
		validCount := rapid.IntRange(0, 64).Draw(t, "validCount")
		for index := range validCount {
			transfers = append(transfers, signWithPoints(key, derivePoint(2+index, 0), 1+index, scalar.New()))
		}
		// The second signature has the same or another key, R and message.
		key, r = derivePoint(rapid.IntRange(0, 1).Draw(t, "key"), 0), derivePoint(rapid.IntRange(1, 2).Draw(t, "r"), 0)
		transfers = append(transfers, signWithPoints(key, r, rapid.IntRange(0, 1).Draw(t, "nonce"), scalar.New().Neg(offset)))
		if count := checkBatch(t, transfers); count != validCount {
			t.Fatalf("%d signatures are valid, expected %d", count, validCount)
		}
	})
}

func TestInvalidSignaturesAreFoundAcrossBatches(t *testing.T) {
	random, transfers := rand.New(rand.NewPCG(1, 2)), make([]*Transfer, maxSignatureBatchSize+1)
	for index := range transfers {
		transfers[index] = &Transfer{Nonce: uint64(index)}
		transfers[index].Sign(batchChainID, DeriveTestAccountKey(random.Uint64N(1000)))
	}
	invalidIndexes := []int{0, maxSignatureBatchSize/2 - 1, maxSignatureBatchSize / 2, maxSignatureBatchSize}
	for _, index := range invalidIndexes {
		transfers[index].Amount++
	}
	if validCount := checkBatch(t, transfers); validCount != len(transfers)-len(invalidIndexes) {
		t.Fatalf("%d of %d signatures are valid, expected all but %d", validCount, len(transfers), len(invalidIndexes))
	}
}

func TestBatchSizesNearLaneAndWindowBoundaries(t *testing.T) {
	signed := signBatch(257)
	for _, boundary := range []int{2, 5, 8, 16, 24, 32, 64, 128, 160, 256} {
		for count := boundary - 1; count <= boundary+1; count++ {
			if validCount := checkBatch(t, signed[:count]); validCount != count {
				t.Fatalf("%d of %d signatures are valid, expected all", validCount, count)
			}
			for _, index := range []int{0, count - 1} {
				signed[index].Amount++
				if validCount := checkBatch(t, signed[:count]); validCount != count-1 {
					t.Fatalf("%d of %d signatures are valid, expected all but number %d", validCount, count, index)
				}
				signed[index].Amount--
			}
		}
	}
}

func TestEquationCoversEverySignature(t *testing.T) {
	for name, verifier := range listVerifiers() {
		for _, count := range []int{17, 169} {
			transfers, equation := signBatch(count), verifier.equations.New().(batchEquation)
			ids := computeBatchIDs(transfers)
			for index := range transfers {
				ids[index][index%32] ^= 1
				if equation.decode(batchChainID, transfers, ids); equation.check(0, count) {
					t.Fatalf("%s: the equation holds although signature %d of %d is invalid", name, index, count)
				}
				ids[index][index%32] ^= 1
			}
		}
	}
}

func TestBatchDecodesEdgeEncodingsLikeTheLibrary(t *testing.T) {
	var transfers []*Transfer
	for index, encoding := range listEdgeEncodings() {
		edge := encodedPoint{encoding, scalar.New()}
		transfers = append(transfers, signWithPoints(edge, derivePoint(index, 0), 0, scalar.New()), signWithPoints(derivePoint(index, 0), edge, 0, scalar.New()))
	}
	// Ten encodings have small order: y = 0, 1, p - 1, p and p + 1, each with both signs.
	if validCount := checkBatch(t, transfers); validCount != 20 {
		t.Fatalf("%d signatures are valid, expected 20", validCount)
	}
}

// With a key of small order and R = [S]B, every S satisfies the equation, so only its range decides.
func TestBatchRequiresSBelowTheGroupOrder(t *testing.T) {
	var transfers []*Transfer
	for _, s := range []*scalar.Scalar{scalar.New(), scalar.One(), scalar.New().Neg(scalar.One())} {
		r := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
		for multiple := range int64(15) {
			transfer := signWithPoints(listSmallOrderPoints()[multiple%14], encodedPoint{*curve.NewCompressedEdwardsY().SetEdwardsPoint(r), s}, 0, scalar.New())
			addOrderToS(transfer, multiple)
			transfers = append(transfers, transfer)
		}
	}
	if validCount := checkBatch(t, transfers); validCount != 3 {
		t.Fatalf("%d signatures are valid, expected the 3 with a canonical S", validCount)
	}
}

// Each signature takes 4 bytes of program: the key, R, a change and its argument. raw supplies arbitrary encodings.
func FuzzBatchAgreesWithSingleVerification(f *testing.F) {
	points := listSmallOrderPoints()
	for _, encoding := range listEdgeEncodings() {
		points = append(points, encodedPoint{encoding, scalar.New()})
	}
	for seed := 0; len(points) < 256; seed++ {
		points = append(points, derivePoint(seed/8, seed%8))
	}
	f.Add([]byte{0, 13, 0, 0, 200, 201, 0, 0, 200, 202, 1, 7, 200, 202, 2, 7, 255, 20, 0, 0}, []byte{}, uint8(0))
	f.Add([]byte{130, 140, 3, 9, 130, 141, 4, 0, 3, 150, 5, 1, 131, 4, 6, 31, 5, 6, 7, 2}, slices.Repeat([]byte{0xfe}, 32), uint8(160))
	signed := signBatch(255)
	f.Fuzz(func(t *testing.T, program, raw []byte, validCount uint8) {
		transfers := slices.Clone(signed[:validCount])
		for program = program[:min(len(program), 256)]; len(program) >= 4; program = program[4:] {
			change, argument, offset := program[2]%16, int(program[3]), scalar.New()
			if change == 1 || change == 2 { // Opposite offsets cancel under equal coefficients.
				if offset = deriveScalar(argument % 8); change == 2 {
					offset.Neg(offset)
				}
			}
			transfer := signWithPoints(points[program[0]], points[program[1]], argument%2, offset)
			switch change {
			case 3:
				addOrderToS(transfer, int64(argument%15))
			case 4:
				copy(transfer.Sender[:], raw)
			case 5:
				copy(transfer.Signature[argument%2*32:], raw)
			case 6, 7:
				transfer.Signature[int(change-6)*32+argument/8] ^= 1 << (argument % 8)
			}
			transfers = slices.Insert(transfers, argument%(len(transfers)+1), transfer)
		}
		if len(transfers) > 0 {
			checkBatch(t, transfers)
		}
	})
}
