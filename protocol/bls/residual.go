package bls

import blst "github.com/supranational/blst/bindings/go"

// Residual is the pairing of the difference between a point and the valid signature. It is written additively: the
// residual of a sum of points, for the sum of their keys, is the sum of their residuals.
type Residual struct {
	// The value is a fraction, because the binding has no inversion.
	numerator, denominator blst.Fp12
}

// ComputeResidual costs as much as Verify. It returns nil for the points and keys that Verify always rejects,
// for which the pairing is not linear.
func (p *Point) ComputeResidual(key *PublicKey, message []byte) *Residual {
	return p.computeResidual([]*PublicKey{key}, []*blst.P2Affine{hashMessage(message)})
}

func (p *Point) computeResidual(keys []*PublicKey, hashes []*blst.P2Affine) *Residual {
	if len(keys) == 0 || !p.point.SigValidate(true) {
		return nil
	}
	pairing := blst.PairingCtx(true, nil)
	for index, key := range keys {
		if key.point == (blst.P1Affine{}) {
			return nil
		}
		blst.PairingRawAggregate(pairing, hashes[index], &key.point)
	}
	// As one more pair, the signature shares the Miller loop of the keys.
	blst.PairingRawAggregate(pairing, &p.point, negatedGenerator)
	residual := &Residual{numerator: *blst.PairingAsFp12(pairing), denominator: blst.Fp12One()}
	residual.numerator.FinalExp()
	return residual
}

// IsZero reports whether the signature is valid.
func (r *Residual) IsZero() bool { return r.numerator.Equals(&r.denominator) }

// Subtract returns r minus other, without a pairing.
func (r *Residual) Subtract(other *Residual) *Residual {
	difference := *r
	difference.numerator.MulAssign(&other.denominator)
	difference.denominator.MulAssign(&other.numerator)
	return &difference
}
