package membership

import (
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// The chain and the roster only append epochs, and each changed pool has its own hosts and handles.
func TestKnownBugRunningNodeKeepsTheHostsOfEveryChangedPool(t *testing.T) {
	const changeCount, maxPoolCount = 30, 3 * admittedEpochCount
	changes := newPoolChanges()
	directory := NewChainDirectory(changes.Live)
	for range changeCount {
		changes.AddEpoch(changes.CopyBonds()[1:])
	}
	poolCount := 0
	for _, epoch := range directory.getRoster().epochs {
		if epoch.Base == epoch && epoch.HasKnownHosts() && len(epoch.HostPeers) > 0 {
			poolCount++
		}
	}
	var violation error
	if poolCount > maxPoolCount {
		violation = fmt.Errorf("the directory has the hosts of %d pools after %d changes, expected at most %d", poolCount, changeCount, maxPoolCount)
	}
	knownbug.ExpectFailure(t, violation)
}
