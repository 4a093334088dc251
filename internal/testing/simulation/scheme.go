package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"

	"github.com/sitarapay/bucketchain/protocol"
)

// modulus is the Mersenne prime 2^61 - 1.
const modulus = 1<<61 - 1

// scalar is an element of the field of integers modulo modulus.
type scalar uint64

func (a scalar) add(b scalar) scalar      { return (a + b) % modulus }
func (a scalar) subtract(b scalar) scalar { return (a + modulus - b) % modulus }

func (a scalar) multiply(b scalar) scalar {
	high, low := bits.Mul64(uint64(a), uint64(b))
	return scalar((high<<3|low>>61)+low&modulus) % modulus
}

// invert applies Fermat's little theorem.
func (a scalar) invert() scalar {
	result := scalar(1)
	for exponent := uint64(modulus - 2); exponent > 0; exponent /= 2 {
		if exponent%2 == 1 {
			result = result.multiply(a)
		}
		a = a.multiply(a)
	}
	return result
}

func hashToScalar(message []byte) scalar {
	digest := sha256.Sum256(message)
	return scalar(binary.BigEndian.Uint64(digest[:]) % modulus)
}

func encodeScalar(value scalar) (signature protocol.Signature) {
	binary.BigEndian.PutUint64(signature[:], uint64(value))
	return signature
}

// linearScheme implements protocol.Scheme with the algebra of BLS and none of its security: a signature is
// key * hash(message), and verification recomputes it. A wrong signer, message or share passes with probability 2^-61.
type linearScheme struct {
	checkerKeys, shareKeys []scalar
	sealKey                scalar
	// keyIndexes is nil in the scheme of all keys. Otherwise it holds the index there of each of checkerKeys.
	keyIndexes []uint32
}

// newLinearScheme deals the seal key to the producers with Shamir's scheme.
func newLinearScheme(random *rand.Rand, checkerCount, producerCount int) *linearScheme {
	drawScalars := func(count int) []scalar {
		values := make([]scalar, count)
		for index := range values {
			values[index] = scalar(1 + random.Uint64N(modulus-1))
		}
		return values
	}
	coefficients := drawScalars(protocol.Quorum(producerCount))
	scheme := &linearScheme{checkerKeys: drawScalars(checkerCount), sealKey: coefficients[len(coefficients)-1]}
	for producer := range producerCount {
		var share scalar
		for _, coefficient := range coefficients {
			share = share.multiply(scalar(producer + 1)).add(coefficient)
		}
		scheme.shareKeys = append(scheme.shareKeys, share)
	}
	return scheme
}

// selectKeys returns the scheme of a pool.
func (s *linearScheme) selectKeys(keyIndexes []uint32) *linearScheme {
	selected := &linearScheme{shareKeys: s.shareKeys, sealKey: s.sealKey, keyIndexes: keyIndexes}
	for _, index := range keyIndexes {
		selected.checkerKeys = append(selected.checkerKeys, s.checkerKeys[index])
	}
	return selected
}

// signInEpoch returns the signature of groups, which have the pool indexes of epoch.
func signInEpoch(epoch *protocol.Epoch, groups ...protocol.SignerGroup) protocol.Signature {
	return encodeScalar(epoch.Scheme.(*linearScheme).signGroups(groups...))
}

func (s *linearScheme) signGroups(groups ...protocol.SignerGroup) (sum scalar) {
	for _, group := range groups {
		var key scalar
		for _, checker := range group.Checkers {
			key = key.add(s.checkerKeys[checker])
		}
		sum = sum.add(key.multiply(hashToScalar(group.Message)))
	}
	return sum
}

func (s *linearScheme) signShare(producer int, message []byte) protocol.Signature {
	return encodeScalar(s.shareKeys[producer].multiply(hashToScalar(message)))
}

func (s *linearScheme) signSeal(message []byte) protocol.Signature {
	return encodeScalar(s.sealKey.multiply(hashToScalar(message)))
}

func (s *linearScheme) DecodeSignature(signature protocol.Signature) (protocol.Point, error) {
	value := scalar(binary.BigEndian.Uint64(signature[:]))
	if value == 0 || value >= modulus || encodeScalar(value) != signature {
		return nil, fmt.Errorf("%w: signature is not a canonical nonzero scalar", protocol.ErrInvalid)
	}
	return value, nil
}

func (s *linearScheme) ComputeHint(protocol.Signature) []byte { return nil }

func (s *linearScheme) DecodeHinted(signature protocol.Signature, _ []byte) (protocol.Point, error) {
	return s.DecodeSignature(signature)
}

func (s *linearScheme) EncodeSignature(point protocol.Point) protocol.Signature {
	return encodeScalar(point.(scalar))
}

func (s *linearScheme) Aggregate(points []protocol.Point) protocol.Point {
	var sum scalar
	for _, point := range points {
		sum = sum.add(point.(scalar))
	}
	return sum
}

func (s *linearScheme) VerifyCheckers(point protocol.Point, groups ...protocol.SignerGroup) bool {
	return point.(scalar) != 0 && point.(scalar) == s.signGroups(groups...)
}

func (s *linearScheme) ComputeResidual(point protocol.Point, group protocol.SignerGroup) protocol.Residual {
	if point.(scalar) == 0 {
		return nil
	}
	return linearResidual(point.(scalar).subtract(s.signGroups(group)))
}

type linearResidual scalar

func (r linearResidual) IsZero() bool { return r == 0 }

func (r linearResidual) Subtract(part protocol.Residual) protocol.Residual {
	return linearResidual(scalar(r).subtract(scalar(part.(linearResidual))))
}

func (s *linearScheme) VerifySeal(message []byte, seal protocol.Signature) bool {
	return seal == s.signSeal(message)
}

func (s *linearScheme) VerifySealShare(message []byte, share protocol.SealShare) bool {
	return share.Signature == s.signShare(share.Producer, message)
}

// CombineSealShares interpolates at 0.
func (s *linearScheme) CombineSealShares(shares []protocol.SealShare) (protocol.Signature, error) {
	var seal scalar
	for _, share := range shares {
		point, err := s.DecodeSignature(share.Signature)
		if err != nil {
			return protocol.Signature{}, err
		}
		numerator, denominator := point.(scalar), scalar(1)
		for _, other := range shares {
			if x := scalar(other.Producer + 1); other.Producer != share.Producer {
				numerator, denominator = numerator.multiply(x), denominator.multiply(x.subtract(scalar(share.Producer+1)))
			}
		}
		seal = seal.add(numerator.multiply(denominator.invert()))
	}
	return encodeScalar(seal), nil
}
