package pebbledb

import (
	"log/slog"
	"slices"
	"testing"
)

func TestTruncatedTableKeepsItsIntactDataBlocks(t *testing.T) {
	// The older table has 80 values of 1,000 bytes, and a data block has at most 4.
	for removedSize, maxLostCount := range map[int]int{1: 0, 100: 0, 10_000: 14, 1 << 20: 80} {
		fileSystem := newLayeredDatabase(t)
		name := listDatabaseFiles(t, fileSystem, ".sst")[0]
		table := getFileBuffer(t, fileSystem, name)
		replaceDatabaseFile(t, fileSystem, name, table[:max(0, len(table)-removedSize)])
		for range 2 {
			database := openTestDatabase(t, fileSystem)
			if lost := listLostKeys(t, database); len(lost) > maxLostCount {
				t.Errorf("without the last %d bytes, the keys %v are lost, expected at most %d", removedSize, lost, maxLostCount)
			}
			requireNoError(t, database.Close())
		}
	}
}

func TestMissingOrForeignTableIsRefused(t *testing.T) {
	for _, isMissing := range []bool{false, true} {
		fileSystem := newLayeredDatabase(t)
		names := listDatabaseFiles(t, fileSystem, ".sst")
		foreign := getFileBuffer(t, fileSystem, names[1])
		if replaceDatabaseFile(t, fileSystem, names[0], foreign); isMissing {
			requireNoError(t, fileSystem.Remove("database/"+names[0]))
		}
		if database, err := Open(fileSystem, "database", defaultProfile, slog.New(slog.DiscardHandler)); err == nil {
			requireNoError(t, database.Close())
			t.Errorf("the database opens; the table is missing: %t", isMissing)
		} else if !isMissing && !slices.Equal(getFileBuffer(t, fileSystem, names[0]), foreign) {
			t.Error("the foreign table has changed")
		}
	}
}
