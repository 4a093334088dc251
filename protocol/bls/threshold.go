package bls

import (
	"crypto/sha256"
	"encoding/binary"

	blst "github.com/supranational/blst/bindings/go"
)

// The share with index i is the value of a secret polynomial at x = i+1. The group key is its value at 0.

// DealShares splits a new key into shareCount shares, any threshold of which can sign.
// Whoever knows entropy knows the group's secret key, so this is only for test networks.
func DealShares(entropy [32]byte, threshold, shareCount int) (*PublicKey, []*SecretKey) {
	coefficients := make([]*SecretKey, threshold)
	for degree := range coefficients {
		coefficients[degree] = DeriveSecretKey(sha256.Sum256(binary.BigEndian.AppendUint32(entropy[:], uint32(degree))))
	}
	shares := make([]*SecretKey, shareCount)
	for index := range shares {
		share := &SecretKey{}
		for degree := threshold - 1; degree >= 0; degree-- {
			share.scalar.MulAssign(newShareCoordinate(index))
			share.scalar.AddAssign(&coefficients[degree].scalar)
		}
		shares[index] = share
	}
	return coefficients[0].PublicKey(), shares
}

// CombineSignatures interpolates the group's signature from a threshold of shares with distinct indexes.
func CombineSignatures(indexes []int, shares []*Point) *Point {
	var sum blst.P2
	for position, share := range shares {
		var term blst.P2
		term.FromAffine(&share.point)
		sum.AddAssign(term.MultAssign(computeLagrangeCoefficient(indexes, position)))
	}
	return &Point{point: *sum.ToAffine()}
}

// CombinePublicKeys interpolates the group's key from a threshold of share keys with distinct indexes.
func CombinePublicKeys(indexes []int, shares []*PublicKey) *PublicKey {
	var sum blst.P1
	for position, share := range shares {
		var term blst.P1
		term.FromAffine(&share.point)
		sum.AddAssign(term.MultAssign(computeLagrangeCoefficient(indexes, position)))
	}
	return &PublicKey{point: *sum.ToAffine()}
}

// computeLagrangeCoefficient returns the weight at x = 0 of the share indexes[position].
func computeLagrangeCoefficient(indexes []int, position int) *blst.Scalar {
	own := newShareCoordinate(indexes[position])
	numerator, denominator := newShareCoordinate(0), newShareCoordinate(0)
	for otherPosition, index := range indexes {
		if otherPosition != position {
			other := newShareCoordinate(index)
			difference, _ := other.Sub(own)
			numerator.MulAssign(other)
			denominator.MulAssign(difference)
		}
	}
	numerator.MulAssign(denominator.Inverse())
	return numerator
}

func newShareCoordinate(index int) *blst.Scalar {
	var encoded [SecretKeySize]byte
	binary.BigEndian.PutUint32(encoded[SecretKeySize-4:], uint32(index+1))
	return new(blst.Scalar).Deserialize(encoded[:])
}
