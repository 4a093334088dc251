package main

import (
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/platform/storage/segmentdb"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
)

// readStoredData returns the content of each file of a data directory, and the value of each key of its database.
func readStoredData(t *testing.T, path string) map[string]string {
	content := map[string]string{}
	entries, err := os.ReadDir(path)
	requireSuccess(t, err)
	for _, entry := range entries {
		if !entry.IsDir() {
			content[entry.Name()] = readFile(t, filepath.Join(path, entry.Name()))
		}
	}
	database, err := segmentdb.OpenWithoutMigration(path, slog.New(slog.DiscardHandler))
	requireSuccess(t, err)
	defer database.Close()
	requireSuccess(t, database.Scan(nil, nil, func(key, value []byte) bool {
		content["database/"+string(key)] = string(value)
		return true
	}))
	return content
}

func TestPredecessorDataOfEveryReleaseIsNotConverted(t *testing.T) {
	archives, err := filepath.Glob("testdata/release-*.zip")
	requireSuccess(t, err)
	otherChain := testchain.New(testchain.NewOptions()).Chain
	for _, archive := range archives {
		directory := filepath.Join(extractArchive(t, archive), "network")
		_, chain, err := genesis.Load(filepath.Join(directory, genesis.FileName))
		requireSuccess(t, err)
		for _, name := range []string{"producer-0", "host-0"} {
			path := filepath.Join(directory, name, "data")
			expectedSegments, _ := filepath.Glob(filepath.Join(path, "segments*"))
			expected := readStoredData(t, path)
			if _, err := node.ReadStoredFinality(path, otherChain); err == nil {
				t.Errorf("%s of %s passes for a node of another chain", name, archive)
			}
			if stored, err := node.ReadStoredFinality(path, chain); err != nil || stored.Latest.Header.Number == 0 {
				t.Errorf("%s of %s has no final block: %v", name, archive, err)
			}
			if !maps.Equal(readStoredData(t, path), expected) {
				t.Errorf("%s of %s has changed", name, archive)
			}
			if segments, _ := filepath.Glob(filepath.Join(path, "segments*")); !slices.Equal(segments, expectedSegments) {
				t.Errorf("%s of %s was migrated to %q", name, archive, segments)
			}
		}
	}
}
