package audit

import (
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// findFounder returns the index of the genesis host that runs the checker with key, or -1. A pool index has a meaning
// in only one epoch, and an epoch's proof names no host, so the audit identifies checkers by key.
func findFounder(chain *protocol.Chain, key protocol.BLSKey) int {
	genesis := chain.GetGenesisEpoch()
	for checker := range genesis.CheckerCount {
		if genesis.GetCheckerKey(checker) == key {
			return genesis.FindHost(checker)
		}
	}
	return -1
}

// nameCulprit returns the name of a founder's host, and otherwise the start of the checker's key.
func nameCulprit(chain *protocol.Chain, key protocol.BLSKey) string {
	if host := findFounder(chain, key); host >= 0 {
		return chain.GetGenesisEpoch().Hosts[host].Name
	}
	return fmt.Sprintf("checker-%x", key[:8])
}
