// Package bls holds every BLS12-381 choice of the protocol: public keys in G1, signatures in G2 and the
// proof-of-possession ciphersuite of draft-irtf-cfrg-bls-signature-05.
package bls

import (
	"errors"
	"fmt"

	blst "github.com/supranational/blst/bindings/go"
)

// Encoded sizes in bytes.
const (
	SecretKeySize = 32
	// PublicKeySize is the uncompressed size. Decompressing 20,000 keys would take a phone about a minute.
	PublicKeySize = 96
	SignatureSize = 96
)

// flagBits are the compression, infinity and sign bits of an encoded point's first byte.
const flagBits = 0xe0

var negatedGenerator = new(blst.P1).SubAssign(blst.P1Generator()).ToAffine()

// ErrInvalidPoint reports bytes that do not encode a usable curve point.
var ErrInvalidPoint = errors.New("bytes do not encode a valid BLS12-381 point")

// SecretKey is a non-zero scalar.
type SecretKey struct{ scalar blst.Scalar }

// PublicKey is a point in G1.
type PublicKey struct{ point blst.P1Affine }

// Point is a decompressed signature. It is on the curve; Verify checks the subgroup.
type Point struct{ point blst.P2Affine }

// DeriveSecretKey derives a key from 32 bytes of secret entropy with the ciphersuite's KeyGen.
func DeriveSecretKey(entropy [32]byte) *SecretKey {
	return &SecretKey{scalar: *blst.KeyGen(entropy[:])}
}

// ParseSecretKey decodes a big-endian scalar.
func ParseSecretKey(data []byte) (*SecretKey, error) {
	var key SecretKey
	if key.scalar.Deserialize(data) == nil {
		return nil, fmt.Errorf("secret key of %d bytes is not a non-zero %d-byte BLS12-381 scalar", len(data), SecretKeySize)
	}
	return &key, nil
}

// SumSecretKeys returns the key whose signatures equal the aggregate of the keys' signatures.
func SumSecretKeys(keys []*SecretKey) *SecretKey {
	var sum SecretKey
	for _, key := range keys {
		sum.scalar.AddAssign(&key.scalar)
	}
	return &sum
}

// Bytes returns the big-endian scalar.
func (k *SecretKey) Bytes() []byte { return k.scalar.Serialize() }

// PublicKey returns the matching public key.
func (k *SecretKey) PublicKey() *PublicKey {
	var key PublicKey
	key.point.From(&k.scalar)
	return &key
}

// Sign returns the compressed signature of message.
func (k *SecretKey) Sign(message []byte) [SignatureSize]byte {
	return k.signPoint(hashMessage(message))
}

// ProvePossession returns the proof of possession, which prevents rogue-key attacks on aggregates.
func (k *SecretKey) ProvePossession() [SignatureSize]byte {
	return k.signPoint(k.PublicKey().hashForPossession())
}

// signPoint takes constant time in the key.
func (k *SecretKey) signPoint(hash *blst.P2Affine) [SignatureSize]byte {
	var signature blst.P2
	signature.FromAffine(hash)
	return [SignatureSize]byte(signature.MultAssign(&k.scalar).Compress())
}

// ParsePublicKey decodes an uncompressed key that is on the curve and is not the point at infinity.
// It omits the subgroup check, which Validate and VerifyPossession make when a genesis is verified.
func ParsePublicKey(data []byte) (*PublicKey, error) {
	var key PublicKey
	if len(data) != PublicKeySize || data[0]&flagBits != 0 || key.point.Deserialize(data) == nil {
		return nil, ErrInvalidPoint
	}
	return &key, nil
}

// Bytes returns the uncompressed encoding.
func (k *PublicKey) Bytes() [PublicKeySize]byte { return [PublicKeySize]byte(k.point.Serialize()) }

// Validate reports whether the key is in the prime-order subgroup and is not the point at infinity.
func (k *PublicKey) Validate() bool { return k.point.KeyValidate() }

// VerifyPossession reports whether the key is valid and proof is its proof of possession.
func (k *PublicKey) VerifyPossession(proof [SignatureSize]byte) bool {
	point, err := ParsePoint(proof)
	return err == nil && k.Validate() && point.verifyHashes([]*PublicKey{k}, []*blst.P2Affine{k.hashForPossession()})
}

// Verify reports whether signature is the key's signature of message.
func (k *PublicKey) Verify(message []byte, signature [SignatureSize]byte) bool {
	point, err := ParsePoint(signature)
	return err == nil && point.Verify([]*PublicKey{k}, [][]byte{message})
}

// ParsePoint decompresses a signature.
func ParsePoint(signature [SignatureSize]byte) (*Point, error) {
	var point Point
	if point.point.Uncompress(signature[:]) == nil {
		return nil, ErrInvalidPoint
	}
	return &point, nil
}

// GetHint returns the y coordinate, with which ParseHintedPoint needs no square root.
func (p *Point) GetHint() []byte { return p.point.Serialize()[SignatureSize:] }

// ParseHintedPoint returns the same result as ParsePoint for any hint, and is faster with the point's own.
func ParseHintedPoint(signature [SignatureSize]byte, hint []byte) (*Point, error) {
	var point Point
	var uncompressed [2 * SignatureSize]byte
	copy(uncompressed[copy(uncompressed[:], signature[:]):], hint)
	uncompressed[0] &^= flagBits
	if point.point.Deserialize(uncompressed[:]) != nil && point.Bytes() == signature {
		return &point, nil
	}
	return ParsePoint(signature)
}

// SumPoints aggregates one or more signatures.
func SumPoints(points []*Point) *Point {
	affines := make(blst.P2Affines, len(points))
	for index, point := range points {
		affines[index] = point.point
	}
	return &Point{point: *affines.Add().ToAffine()}
}

// Bytes returns the compressed signature.
func (p *Point) Bytes() [SignatureSize]byte { return [SignatureSize]byte(p.point.Compress()) }

// Verify reports whether the point is the aggregate of each key's signature of the message with the same index.
// It rejects a point outside the subgroup, the point at infinity and a key at infinity. It uses one core.
func (p *Point) Verify(keys []*PublicKey, messages [][]byte) bool {
	hashes := make([]*blst.P2Affine, len(messages))
	for index, message := range messages {
		hashes[index] = hashMessage(message)
	}
	return p.verifyHashes(keys, hashes)
}

func (p *Point) verifyHashes(keys []*PublicKey, hashes []*blst.P2Affine) bool {
	residual := p.computeResidual(keys, hashes)
	return residual != nil && residual.IsZero()
}
