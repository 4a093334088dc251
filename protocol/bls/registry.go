package bls

import (
	"fmt"

	blst "github.com/supranational/blst/bindings/go"
)

// Registry is an immutable list of public keys that sums any subset quickly.
type Registry struct {
	keys  blst.P1Affines
	total blst.P1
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
	return &Registry{keys: keys, total: *keys.Add()}, nil
}

// SumKeys returns the sum of the keys at indexes, which must be distinct, in range and not empty.
// For more than half of the registry it subtracts the absent keys from the total.
func (r *Registry) SumKeys(indexes []uint32) *PublicKey {
	if len(indexes) <= len(r.keys)/2 {
		selected := make([]*blst.P1Affine, len(indexes))
		for position, index := range indexes {
			selected[position] = &r.keys[index]
		}
		return &PublicKey{point: *blst.P1AffinesAdd(selected).ToAffine()}
	}
	isPresent := make([]bool, len(r.keys))
	for _, index := range indexes {
		isPresent[index] = true
	}
	absent := make([]*blst.P1Affine, 0, len(r.keys)-len(indexes))
	for index := range r.keys {
		if !isPresent[index] {
			absent = append(absent, &r.keys[index])
		}
	}
	sum := r.total
	if len(absent) > 0 {
		sum.SubAssign(blst.P1AffinesAdd(absent))
	}
	return &PublicKey{point: *sum.ToAffine()}
}
