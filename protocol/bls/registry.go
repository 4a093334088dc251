package bls

import (
	"fmt"

	blst "github.com/supranational/blst/bindings/go"
)

// Registry is an immutable list of public keys that sums any subset quickly.
type Registry struct {
	keys blst.P1Affines
	// prefixSums[i] is the sum of keys[:i].
	prefixSums blst.P1Affines
}

// ParseRegistry decodes one or more concatenated uncompressed public keys.
func ParseRegistry(data []byte) (*Registry, error) {
	if len(data) == 0 || len(data)%PublicKeySize != 0 {
		return nil, fmt.Errorf("key list has %d bytes, expected a positive multiple of %d", len(data), PublicKeySize)
	}
	keys := make(blst.P1Affines, len(data)/PublicKeySize)
	for index := range keys {
		key, err := ParsePublicKey(data[index*PublicKeySize : (index+1)*PublicKeySize])
		if err != nil {
			return nil, fmt.Errorf("key %d: %w", index, err)
		}
		keys[index] = key.point
	}
	return &Registry{keys: keys, prefixSums: computePrefixSums(keys)}, nil
}

func computePrefixSums(keys blst.P1Affines) blst.P1Affines {
	var sum, infinity blst.P1
	sums, affineSums := make(blst.P1s, 0, 512), make(blst.P1Affines, 1, len(keys)+1)
	for index := range keys {
		sum.AddAssign(&keys[index])
		// A batch shares one inversion, which the point at infinity would spoil.
		isInfinity := sum.Equals(&infinity)
		if !isInfinity {
			sums = append(sums, sum)
		}
		if len(sums) > 0 && (isInfinity || len(sums) == cap(sums) || index == len(keys)-1) {
			affineSums, sums = append(affineSums, sums.ToAffine()...), sums[:0]
		}
		if isInfinity {
			affineSums = append(affineSums, blst.P1Affine{})
		}
	}
	return affineSums
}

// SumKeys returns the sum of the keys at indexes, which must be distinct, in range and not empty.
// A run of consecutive indexes costs two additions, and a run or a gap of one index costs one.
func (r *Registry) SumKeys(indexes []uint32) *PublicKey {
	var bounds []uint32 // The start and the end of each run.
	for _, index := range indexes {
		if last := len(bounds) - 1; last > 0 && bounds[last] == index {
			bounds[last]++
		} else {
			bounds = append(bounds, index, index+1)
		}
	}
	const negative, positive = 0, 1 // A start's prefix sum is subtracted, and an end's is added.
	terms := [2][]*blst.P1Affine{{&r.prefixSums[0]}, {&r.prefixSums[0]}}
	for position := 0; position < len(bounds); position++ {
		sign, term := position%2, &r.prefixSums[bounds[position]]
		if position+1 < len(bounds) && bounds[position+1] == bounds[position]+1 {
			sign, term = 1-sign, &r.keys[bounds[position]]
			position++
		}
		terms[sign] = append(terms[sign], term)
	}
	return &PublicKey{point: *blst.P1AffinesAdd(terms[positive]).SubAssign(blst.P1AffinesAdd(terms[negative])).ToAffine()}
}
