package finality

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// decisions is a set of statements that heights are final or void.
type decisions struct {
	Certificates []*protocol.Certificate
	Voids        []*protocol.VoidCertificate
}

func (d decisions) hasHeader(header *protocol.Header) bool {
	return slices.ContainsFunc(d.Certificates, func(certificate *protocol.Certificate) bool { return certificate.Header == *header })
}

// findConflict returns the alarm that certificate raises together with known or with a fraud proof, or nil.
// It does no I/O and is safe for concurrent use, like the other functions of this file.
func (t *Tracker) findConflict(known decisions, certificate *protocol.Certificate) *alarm {
	for _, other := range known.Certificates {
		if first, second := &other.Header, &certificate.Header; !canShareChain(first, second) {
			return &alarm{
				Reason:   fmt.Sprintf("the final headers %s of number %d and %s of number %d are not in one chain", first.Hash(), first.Number, second.Hash(), second.Number),
				Evidence: decisions{Certificates: []*protocol.Certificate{other, certificate}},
			}
		}
	}
	for _, void := range known.Voids {
		if conflict := findVoidConflict(void, certificate); conflict != nil {
			return conflict
		}
	}
	return t.findFraudConflict(certificate)
}

// canShareChain reports whether some chain of valid headers holds both.
func canShareChain(lower, higher *protocol.Header) bool {
	if lower.Number > higher.Number {
		lower, higher = higher, lower
	}
	distance := higher.Number - lower.Number
	if distance == 0 {
		return *lower == *higher
	}
	return higher.Height >= lower.Height+distance && (distance > 1 || higher.ParentHash == lower.Hash())
}

// findVoidConflict relies on the signing rule: every height between a void height and its parent is void too.
func findVoidConflict(void *protocol.VoidCertificate, certificates ...*protocol.Certificate) *alarm {
	for _, certificate := range certificates {
		if header := &certificate.Header; header.Height == void.Height || header.Height < void.Height && header.ParentHash == void.ParentHash {
			return &alarm{
				Reason:   fmt.Sprintf("height %d is both final and void", header.Height),
				Evidence: decisions{Certificates: []*protocol.Certificate{certificate}, Voids: []*protocol.VoidCertificate{void}},
			}
		}
	}
	return nil
}

func (t *Tracker) findFraudConflict(certificates ...*protocol.Certificate) *alarm {
	for _, certificate := range certificates {
		if hash := certificate.Header.Hash(); t.options.Records.FindSealedFraudProof(hash) != nil {
			return &alarm{
				Reason:   fmt.Sprintf("the final header %s of number %d has a valid fraud proof", hash, certificate.Header.Number),
				Evidence: decisions{Certificates: []*protocol.Certificate{certificate}},
			}
		}
	}
	return nil
}
