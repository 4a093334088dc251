package protocol

import (
	"crypto/rand"
	"crypto/sha512"
	mathrand "math/rand/v2"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	// maxSignatureBatchSize bounds a batch's memory. The library's cost per signature stops falling at about this size.
	maxSignatureBatchSize = 2048
	// signatureGroupSize is the size of the groups in which a failed batch is checked again.
	signatureGroupSize = 32
	// coefficientSize is the bytes of a random coefficient. An equation with an invalid signature holds with
	// probability 2^-128.
	coefficientSize = 16
)

// signatureBatch checks the sum of the ZIP-215 equations of many signatures, each with a random coefficient z:
//
//	[8]( sum of [z]R + sum over keys A of [sum of z*k]A - [sum of z*S]B ) = 0, with k = SHA-512(R || A || message)
//
// Unlike the library's batch verifier, it decompresses and multiplies each distinct key once.
type signatureBatch struct {
	terms      []signatureTerm
	keys       []keyTerm
	keyIndexes map[PublicKey]int
	scalars    []*scalar.Scalar
	points     []*curve.EdwardsPoint
}

// signatureTerm is a signature whose key, R and S have valid encodings.
type signatureTerm struct {
	transferIndex, keyIndex int
	r                       curve.EdwardsPoint
	z, zk, zs               scalar.Scalar
}

type keyTerm struct {
	point   curve.EdwardsPoint
	isPoint bool
	// coefficient is the sum of z*k in the current equation, if isInEquation is set.
	coefficient  scalar.Scalar
	isInEquation bool
}

var signatureBatchPool = sync.Pool{New: func() any { return &signatureBatch{keyIndexes: map[PublicKey]int{}} }}

// verifyTransferSignatures reports which transfers have a valid signature. ids is parallel to transfers.
func verifyTransferSignatures(chainID Hash, transfers []*Transfer, ids []Hash) []bool {
	isValid := make([]bool, len(transfers))
	batch := signatureBatchPool.Get().(*signatureBatch)
	defer signatureBatchPool.Put(batch)
	batchCount := (len(transfers) + maxSignatureBatchSize - 1) / maxSignatureBatchSize
	for index := range batchCount {
		start, end := index*len(transfers)/batchCount, (index+1)*len(transfers)/batchCount
		batch.verify(chainID, transfers[start:end], ids[start:end], isValid[start:end])
	}
	return isValid
}

// verify checks all signatures at once, then the groups of a failed batch, then each signature of a failed group.
func (b *signatureBatch) verify(chainID Hash, transfers []*Transfer, ids []Hash, isValid []bool) {
	verifySingle := func(index int) bool {
		return transfers[index].Sender.Verify(buildTransferMessage(chainID, ids[index]), transfers[index].Signature)
	}
	if len(transfers) == 1 {
		isValid[0] = verifySingle(0)
		return
	}
	b.decodeTerms(chainID, transfers, ids)
	isBatchValid := b.checkEquation(b.terms)
	for group := range slices.Chunk(b.terms, signatureGroupSize) {
		isGroupValid := isBatchValid || len(group) < len(b.terms) && b.checkEquation(group)
		for index := range group {
			isValid[group[index].transferIndex] = isGroupValid || verifySingle(group[index].transferIndex)
		}
	}
}

// decodeTerms replaces the batch's contents. A signature with an invalid encoding gets no term.
func (b *signatureBatch) decodeTerms(chainID Hash, transfers []*Transfer, ids []Hash) {
	b.terms, b.keys = slices.Grow(b.terms[:0], len(transfers)), slices.Grow(b.keys[:0], len(transfers))
	clear(b.keyIndexes)
	var seed [32]byte
	rand.Read(seed[:])
	random := mathrand.NewChaCha8(seed) // a cryptographic generator
	// A transfer's message ends with its ID, so the rest is shared.
	preimage := append(make([]byte, 64), buildTransferMessage(chainID, Hash{})...)
	for index, transfer := range transfers {
		term := signatureTerm{transferIndex: index, keyIndex: b.addKey(transfer.Sender)}
		encodedR, encodedS := transfer.Signature[:32], transfer.Signature[32:]
		if !b.keys[term.keyIndex].isPoint || !scalar.ScMinimalVartime(encodedS) || !decompressPoint(&term.r, encodedR) {
			continue
		}
		copy(preimage, encodedR)
		copy(preimage[32:], transfer.Sender[:])
		copy(preimage[len(preimage)-len(Hash{}):], ids[index][:])
		digest := sha512.Sum512(preimage)
		var coefficient [scalar.ScalarSize]byte
		_, _ = random.Read(coefficient[:coefficientSize])
		requireScalar(term.z.SetBits(coefficient[:]))
		term.zk.Mul(&term.z, requireScalar(term.zk.SetBytesModOrderWide(digest[:])))
		term.zs.Mul(&term.z, requireScalar(term.zs.SetBits(encodedS)))
		b.terms = append(b.terms, term)
	}
}

// addKey returns the key's index in b.keys.
func (b *signatureBatch) addKey(key PublicKey) int {
	index, exists := b.keyIndexes[key]
	if !exists {
		index = len(b.keys)
		b.keys, b.keyIndexes[key] = append(b.keys, keyTerm{}), index
		b.keys[index].isPoint = decompressKey(&b.keys[index].point, &key)
	}
	return index
}

// checkEquation reports whether the equation of terms, a subslice of b.terms, holds.
func (b *signatureBatch) checkEquation(terms []signatureTerm) bool {
	var baseCoefficient scalar.Scalar
	b.scalars, b.points = append(b.scalars[:0], &baseCoefficient), append(b.points[:0], curve.ED25519_BASEPOINT_POINT)
	for index := range terms {
		term, key := &terms[index], &b.keys[terms[index].keyIndex]
		baseCoefficient.Add(&baseCoefficient, &term.zs)
		b.scalars, b.points = append(b.scalars, &term.z), append(b.points, &term.r)
		if key.isInEquation {
			key.coefficient.Add(&key.coefficient, &term.zk)
		} else {
			key.coefficient, key.isInEquation = term.zk, true
			b.scalars, b.points = append(b.scalars, &key.coefficient), append(b.points, &key.point)
		}
	}
	for index := range terms {
		b.keys[terms[index].keyIndex].isInEquation = false
	}
	baseCoefficient.Neg(&baseCoefficient)
	var sum curve.EdwardsPoint
	return sum.MultiscalarMulVartime(b.scalars, b.points).IsSmallOrder()
}

// decompressPoint accepts non-canonical encodings and points of small order, as ZIP-215 requires.
func decompressPoint(point *curve.EdwardsPoint, encoded []byte) bool {
	_, err := point.SetCompressedY((*curve.CompressedEdwardsY)(encoded))
	return err == nil
}

func requireScalar(value *scalar.Scalar, err error) *scalar.Scalar {
	if err != nil {
		panic(err) // Only an input of the wrong length fails.
	}
	return value
}
