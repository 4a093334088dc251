package storage

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// Pebble looks for proof of a later sync only from the next 32 KB block of its log on.
func TestKnownBugDamageNearTheEndOfTheWriteAheadLogDropsLaterWrites(t *testing.T) {
	const writeCount = 5
	running := vfs.NewCrashableMem()
	database := openTestDatabase(t, running)
	for index := range writeCount {
		requireNoError(t, database.Write(newTableEntry(index, 0)))
		requireNoError(t, database.Sync())
	}
	crashed := running.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, database.Close())
	getFileBuffer(t, crashed, listDatabaseFiles(t, crashed, ".log")[0])[100] ^= 1
	var violation error
	if database, err := openDatabase(crashed, "database", HostProfile, slog.New(slog.DiscardHandler)); err == nil {
		defer database.Close()
		if value, err := database.Get(newTableEntry(writeCount-1, 0).Key); value == nil && err == nil {
			violation = fmt.Errorf("the database opened without write %d, which was synced and is intact", writeCount)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
