package blockstore

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestVoidCertificateFromBeforeAMigrationIsIgnored(t *testing.T) {
	migrated := testNetwork.Migrate(testNetwork.GenesisBlock, time.Hour)
	f := newFixture(t, 1, func(config *Config) { config.Chain = migrated.Chain })
	for _, signers := range []*testchain.Network{testNetwork, migrated} {
		f.check(f.store.PutVoid(signers.Void(&signers.BuildBlock(signers.GenesisBlock).Header)))
		if void, err := f.store.GetVoid(); err != nil || (void != nil) != (signers == migrated) {
			t.Errorf("version %d gives the void certificate %v and error %v", signers.Chain.GetLatestEpoch().GetVersion(), void, err)
		}
	}
}
