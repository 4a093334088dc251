package protocol

import (
	"fmt"

	"github.com/sitarapay/bucketchain/protocol/bls"
)

// Point is a decompressed signature of one Scheme. It is immutable and opaque.
type Point any

// Residual is the immutable difference between a Point and the valid signature of a SignerGroup. For one message,
// the residual of an aggregate is the sum of the residuals of its parts.
type Residual interface {
	// IsZero reports whether the signature is valid.
	IsZero() bool
	// Subtract returns the residual of an aggregate without the part whose residual is part.
	Subtract(part Residual) Residual
}

// SignerGroup is a message with the checkers that signed it. Checkers must be distinct, in range and not empty.
type SignerGroup struct {
	Message  []byte
	Checkers []uint32
}

// SealShare is one producer's share of a seal.
type SealShare struct {
	Producer  int
	Signature Signature
}

// Scheme is a chain's aggregate and threshold signature scheme, bound to its public keys.
// It is safe for concurrent use. Opening a genesis always gives BLS; the simulator substitutes a cheaper one.
type Scheme interface {
	// DecodeSignature decompresses a signature.
	DecodeSignature(signature Signature) (Point, error)
	// ComputeHint returns bytes that spare the receivers of signature most of the cost of decoding it, or nil.
	ComputeHint(signature Signature) []byte
	// DecodeHinted returns the same result as DecodeSignature. hint is untrusted and may be nil.
	DecodeHinted(signature Signature, hint []byte) (Point, error)
	// EncodeSignature compresses a signature.
	EncodeSignature(point Point) Signature
	// Aggregate sums one or more signatures.
	Aggregate(points []Point) Point
	// VerifyCheckers reports whether point aggregates the signatures of exactly these groups.
	VerifyCheckers(point Point, groups ...SignerGroup) bool
	// ComputeResidual costs as much as VerifyCheckers. It returns nil for an invalid point that has no residual.
	ComputeResidual(point Point, group SignerGroup) Residual
	// VerifySeal reports whether seal is the producers' threshold signature of message.
	VerifySeal(message []byte, seal Signature) bool
	// VerifySealShare reports whether share is its producer's share of the signature of message.
	VerifySealShare(message []byte, share SealShare) bool
	// CombineSealShares interpolates a quorum of shares from distinct producers. It does not verify them.
	CombineSealShares(shares []SealShare) (Signature, error)
}

// CheckerKeys signs for one host's checkers. It is safe for concurrent use.
type CheckerKeys interface {
	// Sign returns the aggregate signature of message by checkers, which are distinct pool indexes of this host.
	Sign(message []byte, checkers []uint32) Signature
}

// SealKey signs a producer's seal shares. *bls.SecretKey implements it.
type SealKey interface {
	Sign(message []byte) [bls.SignatureSize]byte
}

// BLSCheckerKeys implements CheckerKeys. It signs once with the sum of the keys, which equals the aggregate.
type BLSCheckerKeys struct {
	// FirstChecker is the pool index of Keys[0].
	FirstChecker uint32
	Keys         []*bls.SecretKey
}

// Sign implements CheckerKeys.
func (k *BLSCheckerKeys) Sign(message []byte, checkers []uint32) Signature {
	keys := make([]*bls.SecretKey, len(checkers))
	for index, checker := range checkers {
		keys[index] = k.Keys[checker-k.FirstChecker]
	}
	return bls.SumSecretKeys(keys).Sign(message)
}

type blsScheme struct {
	// registry is a *bls.Registry, or a *pool that loads one on demand.
	registry interface {
		SumKeys(indexes []uint32) *bls.PublicKey
	}
	sealKey   *bls.PublicKey
	shareKeys []*bls.PublicKey
}

func newBLSScheme(spec *Spec, checkerKeys []byte) (*blsScheme, error) {
	registry, err := bls.ParseRegistry(checkerKeys)
	if err != nil {
		return nil, newInvalidError("checker keys: %v", err)
	}
	scheme, err := newSealScheme(spec.SealKey, spec.Producers)
	if err != nil {
		return nil, err
	}
	scheme.registry = registry
	return scheme, nil
}

// newSealScheme returns a scheme that still lacks its registry.
func newSealScheme(sealKey BLSKey, producers []Producer) (*blsScheme, error) {
	scheme := &blsScheme{shareKeys: make([]*bls.PublicKey, len(producers))}
	var err error
	if scheme.sealKey, err = bls.ParsePublicKey(sealKey[:]); err != nil {
		return nil, newInvalidError("seal key: %v", err)
	}
	for index := range producers {
		if scheme.shareKeys[index], err = bls.ParsePublicKey(producers[index].SealShareKey[:]); err != nil {
			return nil, newInvalidError("seal share key of producer %d: %v", index, err)
		}
	}
	return scheme, nil
}

func (s *blsScheme) DecodeSignature(signature Signature) (Point, error) {
	return s.DecodeHinted(signature, nil)
}

func (s *blsScheme) ComputeHint(signature Signature) []byte {
	point, err := bls.ParsePoint(signature)
	if err != nil {
		return nil
	}
	return point.GetHint()
}

func (s *blsScheme) DecodeHinted(signature Signature, hint []byte) (Point, error) {
	point, err := bls.ParseHintedPoint(signature, hint)
	if err != nil {
		return nil, newInvalidError("signature: %v", err)
	}
	return point, nil
}

func (s *blsScheme) EncodeSignature(point Point) Signature { return point.(*bls.Point).Bytes() }

func (s *blsScheme) Aggregate(points []Point) Point {
	terms := make([]*bls.Point, len(points))
	for index, point := range points {
		terms[index] = point.(*bls.Point)
	}
	return bls.SumPoints(terms)
}

func (s *blsScheme) VerifyCheckers(point Point, groups ...SignerGroup) bool {
	keys, messages := make([]*bls.PublicKey, len(groups)), make([][]byte, len(groups))
	for index, group := range groups {
		keys[index], messages[index] = s.registry.SumKeys(group.Checkers), group.Message
	}
	return point.(*bls.Point).Verify(keys, messages)
}

func (s *blsScheme) ComputeResidual(point Point, group SignerGroup) Residual {
	residual := point.(*bls.Point).ComputeResidual(s.registry.SumKeys(group.Checkers), group.Message)
	if residual == nil {
		return nil
	}
	return blsResidual{residual}
}

type blsResidual struct{ *bls.Residual }

func (r blsResidual) Subtract(part Residual) Residual {
	return blsResidual{r.Residual.Subtract(part.(blsResidual).Residual)}
}

func (s *blsScheme) VerifySeal(message []byte, seal Signature) bool {
	return s.sealKey.Verify(message, seal)
}

func (s *blsScheme) VerifySealShare(message []byte, share SealShare) bool {
	return s.shareKeys[share.Producer].Verify(message, share.Signature)
}

func (s *blsScheme) CombineSealShares(shares []SealShare) (Signature, error) {
	indexes, points := make([]int, len(shares)), make([]*bls.Point, len(shares))
	for position, share := range shares {
		point, err := bls.ParsePoint(share.Signature)
		if err != nil {
			return Signature{}, newInvalidError("seal share of producer %d: %v", share.Producer, err)
		}
		indexes[position], points[position] = share.Producer, point
	}
	return bls.CombineSignatures(indexes, points).Bytes(), nil
}

// VerifyCheckerSignature checks that signature aggregates the signatures of exactly these groups.
func (e *Epoch) VerifyCheckerSignature(signature Signature, groups ...SignerGroup) error {
	point, err := e.Scheme.DecodeSignature(signature)
	if err != nil {
		return err
	}
	if !e.Scheme.VerifyCheckers(point, groups...) {
		return newInvalidError("aggregate signature is not that of the named checkers")
	}
	return nil
}

// QuorumSignature is the aggregate signature of one message by a pool quorum.
type QuorumSignature struct {
	Signers   Bitmap
	Signature Signature
}

func (q *QuorumSignature) transcode(c *codec) {
	q.Signers.transcode(c)
	c.codeFixed(q.Signature[:])
}

// VerifyQuorumSignature checks that a pool quorum signed message.
func (e *Epoch) VerifyQuorumSignature(message []byte, quorum *QuorumSignature) error {
	signers, err := quorum.Signers.checkQuorum(int(e.CheckerCount))
	if err != nil {
		return fmt.Errorf("pool quorum: %w", err)
	}
	return e.VerifyCheckerSignature(quorum.Signature, SignerGroup{Message: message, Checkers: signers})
}
