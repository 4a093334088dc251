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

var (
	signatureDomain  = []byte("BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_")
	possessionDomain = []byte("BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_")
)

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
	return k.signInDomain(message, signatureDomain)
}

// ProvePossession returns the proof of possession, which prevents rogue-key attacks on aggregates.
func (k *SecretKey) ProvePossession() [SignatureSize]byte {
	return k.signInDomain(k.PublicKey().point.Compress(), possessionDomain)
}

func (k *SecretKey) signInDomain(message, domain []byte) [SignatureSize]byte {
	return [SignatureSize]byte(new(blst.P2Affine).Sign(&k.scalar, message, domain).Compress())
}

// ParsePublicKey decodes an uncompressed key that is on the curve and is not the point at infinity.
// It omits the subgroup check, which Validate and VerifyPossession make when a genesis is verified.
func ParsePublicKey(data []byte) (*PublicKey, error) {
	const flagBits = 0xe0 // compression, infinity and sign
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
	return err == nil && k.Validate() && point.verifyInDomain(possessionDomain, []*PublicKey{k}, [][]byte{k.point.Compress()})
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
	return p.verifyInDomain(signatureDomain, keys, messages)
}

func (p *Point) verifyInDomain(domain []byte, keys []*PublicKey, messages [][]byte) bool {
	const success = 0
	if len(keys) == 0 || !p.point.SigValidate(true) {
		return false
	}
	pairing := blst.PairingCtx(true, domain)
	for index, key := range keys {
		if blst.PairingAggregatePkInG1(pairing, &key.point, false, nil, false, messages[index]) != success {
			return false
		}
	}
	// As one more pair, the signature shares the Miller loop of the keys. The product of all pairings must be one.
	blst.PairingRawAggregate(pairing, &p.point, negatedGenerator)
	blst.PairingCommit(pairing)
	return blst.PairingFinalVerify(pairing)
}
