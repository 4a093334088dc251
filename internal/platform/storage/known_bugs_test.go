package storage

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// No later chunk proves that the last write was synced, so damage to it equals a torn write.
func TestKnownBugDamageToTheLastSyncedWriteDropsIt(t *testing.T) {
	const writeCount = 5
	crashed, logName := crashAfterSyncedWrites(t, writeCount, 1000)
	log, lastKey := getFileBuffer(t, crashed, logName), newTableEntry(writeCount-1, 0).Key
	log[bytes.LastIndex(log, lastKey)] ^= 1
	var violation error
	if database, err := openDatabase(crashed, "database", HostProfile, slog.New(slog.DiscardHandler)); err == nil {
		defer database.Close()
		if value, err := database.Get(lastKey); value == nil && err == nil {
			violation = errors.New("the database opened without its last synced write")
		}
	}
	knownbug.ExpectFailure(t, violation)
}
