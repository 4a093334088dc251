package upstream

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// Only the predecessor's genesis can verify the signature, and a gateway does not have it.
func TestKnownBugPredecessorCertificateWithAFalseSignatureIsAccepted(t *testing.T) {
	predecessor, successor := newSuccessor()
	var violation error
	if fetched, err := fetchFrom(t.Context(), successor, serveFalseSignature(t, successor)); err == nil {
		violation = fetched.Light().VerifySuccession(predecessor.Chain, nil)
	}
	knownbug.ExpectFailure(t, violation)
}
