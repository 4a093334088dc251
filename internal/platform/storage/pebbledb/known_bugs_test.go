package pebbledb

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// No later chunk proves that the last write was synced, so damage to it equals a torn write.
func TestKnownBugDamageToTheLastSyncedWriteDropsIt(t *testing.T) {
	const writeCount = 5
	crashed, logName := crashAfterSyncedWrites(t, writeCount, 1000)
	log, lastKey := getFileBuffer(t, crashed, logName), newTableEntry(writeCount-1, 0).Key
	log[bytes.LastIndex(log, lastKey)] ^= 1
	var violation error
	if database, err := Open(crashed, "database", defaultProfile, slog.New(slog.DiscardHandler)); err == nil {
		defer database.Close()
		if value, err := database.Get(lastKey); value == nil && err == nil {
			violation = errors.New("the database opened without its last synced write")
		}
	}
	knownbug.ExpectFailure(t, violation)
}

// Release 0.2.0 wrote no size file, and a copy may skip empty files.
func TestKnownBugTruncatedManifestWithoutASizeFileLosesTables(t *testing.T) {
	fileSystem := vfs.NewMem()
	database := openTestDatabase(t, fileSystem)
	name := listDatabaseFiles(t, fileSystem, "MANIFEST-")[0]
	size := len(getFileBuffer(t, fileSystem, name))
	writeFlushedTables(t, database, func() {})
	requireNoError(t, database.Close())
	replaceDatabaseFile(t, fileSystem, name, getFileBuffer(t, fileSystem, name)[:size])
	requireNoError(t, fileSystem.Remove("database/"+listDatabaseFiles(t, fileSystem, sizeFilePrefix)[0]))
	var violation error
	if database, err := Open(fileSystem, "database", defaultProfile, slog.New(slog.DiscardHandler)); err == nil {
		defer database.Close()
		if len(listLostKeys(t, database)) > 0 {
			violation = errors.New("the database opened without its newest tables")
		}
	}
	knownbug.ExpectFailure(t, violation)
}
