package cli

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// "genesis successor", "genesis verify" and "audit" all start with checkPredecessorVersion.
func TestKnownBugChainOfVersion3HasNoSuccessor(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	knownbug.ExpectFailure(t, checkPredecessorVersion(testchain.New(options).Chain))
}
