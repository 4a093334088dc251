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

// coefficientSize is the bytes of a random coefficient.
const coefficientSize = 16

// portableVerifier runs on every processor. A second level of groups would cost more than it saves.
var portableVerifier = &batchVerifier{
	groupSizes: []int{32}, decodesWithLibrary: true,
	equations: sync.Pool{New: func() any { return &portableEquation{keyIndexes: map[PublicKey]int{}} }},
}

// portableEquation is a batchEquation on the library's curve arithmetic.
// Unlike the library's batch verifier, it decompresses and multiplies each distinct key once.
type portableEquation struct {
	terms      []signatureTerm
	keys       []keyTerm
	keyIndexes map[PublicKey]int
	scalars    []*scalar.Scalar
	points     []*curve.EdwardsPoint
}

// signatureTerm is a signature. Its other fields are set only if isDecoded is.
type signatureTerm struct {
	isDecoded bool
	keyIndex  int
	r         curve.EdwardsPoint
	z, zk, zs scalar.Scalar
}

type keyTerm struct {
	point   curve.EdwardsPoint
	isPoint bool
	// coefficient is the sum of z*k in the current equation, if isInEquation is set.
	coefficient  scalar.Scalar
	isInEquation bool
}

func (e *portableEquation) decode(chainID Hash, transfers []*Transfer, ids []Hash) {
	e.terms, e.keys = slices.Grow(e.terms[:0], len(transfers)), slices.Grow(e.keys[:0], len(transfers))
	clear(e.keyIndexes)
	var seed [32]byte
	rand.Read(seed[:])
	random := mathrand.NewChaCha8(seed) // a cryptographic generator
	// A transfer's message ends with its ID, so the rest is shared.
	preimage := append(make([]byte, 64), buildTransferMessage(chainID, Hash{})...)
	for index, transfer := range transfers {
		e.terms = append(e.terms, signatureTerm{keyIndex: e.addKey(transfer.Sender)})
		term := &e.terms[index]
		encodedR, encodedS := transfer.Signature[:32], transfer.Signature[32:]
		if !e.keys[term.keyIndex].isPoint || !scalar.ScMinimalVartime(encodedS) || !decompressPoint(&term.r, encodedR) {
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
		term.isDecoded = true
	}
}

// addKey returns the key's index in e.keys.
func (e *portableEquation) addKey(key PublicKey) int {
	index, exists := e.keyIndexes[key]
	if !exists {
		index = len(e.keys)
		e.keys, e.keyIndexes[key] = append(e.keys, keyTerm{}), index
		e.keys[index].isPoint = decompressKey(&e.keys[index].point, &key)
	}
	return index
}

func (e *portableEquation) isDecoded(index int) bool { return e.terms[index].isDecoded }

func (e *portableEquation) check(start, end int) bool {
	terms := e.terms[start:end]
	var baseCoefficient scalar.Scalar
	e.scalars, e.points = append(e.scalars[:0], &baseCoefficient), append(e.points[:0], curve.ED25519_BASEPOINT_POINT)
	for index := range terms {
		term, key := &terms[index], &e.keys[terms[index].keyIndex]
		if !term.isDecoded {
			continue
		}
		baseCoefficient.Add(&baseCoefficient, &term.zs)
		e.scalars, e.points = append(e.scalars, &term.z), append(e.points, &term.r)
		if key.isInEquation {
			key.coefficient.Add(&key.coefficient, &term.zk)
		} else {
			key.coefficient, key.isInEquation = term.zk, true
			e.scalars, e.points = append(e.scalars, &key.coefficient), append(e.points, &key.point)
		}
	}
	for index := range terms {
		e.keys[terms[index].keyIndex].isInEquation = false
	}
	baseCoefficient.Neg(&baseCoefficient)
	var sum curve.EdwardsPoint
	return sum.MultiscalarMulVartime(e.scalars, e.points).IsSmallOrder()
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
