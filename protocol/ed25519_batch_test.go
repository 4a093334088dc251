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

// checkBatch compares batch verification with the library's single verification and returns the count of valid signatures.
func checkBatch(t rapid.TB, transfers []*Transfer) (validCount int) {
	var ids []Hash
	var validTransfers []*Transfer
	var validIDs []Hash
	for _, transfer := range transfers {
		ids = append(ids, transfer.ComputeID(batchChainID))
	}
	for index, isValid := range verifyTransferSignatures(batchChainID, transfers, ids) {
		transfer := transfers[index]
		if expected := transfer.Sender.Verify(buildTransferMessage(batchChainID, ids[index]), transfer.Signature); isValid != expected {
			t.Fatalf("signature %d of %d is valid=%t in a batch, expected %t", index, len(transfers), isValid, expected)
		}
		if isValid {
			validTransfers, validIDs = append(validTransfers, transfer), append(validIDs, ids[index])
		}
	}
	// The fallback to single verification would hide an equation that fails for valid signatures.
	batch := signatureBatch{keyIndexes: map[PublicKey]int{}}
	batch.decodeTerms(batchChainID, validTransfers, validIDs)
	if !batch.checkEquation(batch.terms) || !batch.checkEquation(batch.terms[len(batch.terms)/2:]) {
		t.Fatalf("the equation of %d valid signatures does not hold", len(validTransfers))
	}
	return len(validTransfers)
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
		transfers := make([]*Transfer, rapid.IntRange(1, 4*signatureGroupSize).Draw(t, "count"))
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
		validCount := rapid.IntRange(0, 2*signatureGroupSize).Draw(t, "validCount")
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
