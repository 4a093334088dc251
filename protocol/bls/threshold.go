package bls

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"slices"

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
	terms := make([]*blst.P2, len(shares))
	for position, share := range shares {
		terms[position] = new(blst.P2).AddAssign(&share.point)
	}
	return &Point{point: *interpolate(new(blst.P2), indexes, terms).ToAffine()}
}

// CombinePublicKeys interpolates the group's key from a threshold of share keys with distinct indexes.
func CombinePublicKeys(indexes []int, shares []*PublicKey) *PublicKey {
	terms := make([]*blst.P1, len(shares))
	for position, share := range shares {
		terms[position] = new(blst.P1).AddAssign(&share.point)
	}
	return &PublicKey{point: *interpolate(new(blst.P1), indexes, terms).ToAffine()}
}

// groupElement is *blst.P1 or *blst.P2.
type groupElement[E any] interface {
	AddAssign(point any) E
	SubAssign(point any) E
	MultAssign(scalar any, bitCount ...int) E
}

// interpolate returns, in sum, the value at x = 0. It modifies shares. The Lagrange coefficients are fractions of
// small integers, so only the division by their common denominator is a full-size multiplication.
func interpolate[E groupElement[E]](sum E, indexes []int, shares []E) E {
	coefficients, denominator := make([]*big.Rat, len(shares)), big.NewRat(1, 1)
	for position := range shares {
		coefficient := big.NewRat(1, 1)
		for _, other := range indexes {
			if other != indexes[position] {
				coefficient.Mul(coefficient, big.NewRat(int64(other+1), int64(other-indexes[position])))
			}
		}
		coefficients[position] = coefficient
		denominator.Mul(denominator, new(big.Rat).SetInt(new(big.Rat).Mul(coefficient, denominator).Denom()))
	}
	for position, share := range shares {
		numerator := coefficients[position].Mul(coefficients[position], denominator).Num()
		share.MultAssign(encodeLittleEndian(numerator), numerator.BitLen())
		if numerator.Sign() > 0 {
			sum.AddAssign(share)
		} else {
			sum.SubAssign(share)
		}
	}
	return sum.MultAssign(new(blst.Scalar).FromLEndian(encodeLittleEndian(denominator.Num())).Inverse())
}

// encodeLittleEndian returns the absolute value in at least SecretKeySize bytes.
func encodeLittleEndian(value *big.Int) []byte {
	encoded := value.FillBytes(make([]byte, max(SecretKeySize, (value.BitLen()+7)/8)))
	slices.Reverse(encoded)
	return encoded
}

func newShareCoordinate(index int) *blst.Scalar {
	var encoded [SecretKeySize]byte
	binary.BigEndian.PutUint32(encoded[SecretKeySize-4:], uint32(index+1))
	return new(blst.Scalar).Deserialize(encoded[:])
}
