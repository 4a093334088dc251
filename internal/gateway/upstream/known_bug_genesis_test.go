package upstream

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/protocol"
)

// Only the predecessor's genesis can verify the signature, and a gateway does not have it.
func TestKnownBugPredecessorCertificateWithAFalseSignatureIsAccepted(t *testing.T) {
	predecessor, successor := newSuccessor()
	var certificate protocol.Certificate
	if err := protocol.Decode(successor.Genesis.PredecessorCertificate, &certificate); err != nil {
		t.Fatal(err)
	}
	certificate.Signature = certificate.Seal
	url := serveGenesis(t, *successor.Genesis, func(g *protocol.Genesis) { g.PredecessorCertificate = protocol.Encode(&certificate) }, func() {})
	var violation error
	if fetched, err := fetchFrom(t.Context(), successor, url); err == nil {
		violation = fetched.Light().VerifySuccession(predecessor.Chain, nil)
	}
	knownbug.ExpectFailure(t, violation)
}
