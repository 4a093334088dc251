package pebbledb

import (
	"errors"
	"regexp"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// sizeMismatchPattern matches Pebble's error about one table, which is its only report of the size in the manifest.
var sizeMismatchPattern = regexp.MustCompile(`object size mismatch \((.*)\): \d+ \(disk\) != (\d+) \(MANIFEST\)`)

// openWithPaddedTables is pebble.Open, which refuses a table that has lost its end. Such a table is first extended with
// zeros, so that it is repaired like any other with a damaged footer.
func (p *Database) openWithPaddedTables() (*pebble.DB, error) {
	database, openErr := pebble.Open(p.path, p.options)
	if openErr == nil {
		return database, nil
	}
	mismatches := sizeMismatchPattern.FindAllStringSubmatch(openErr.Error(), -1)
	if len(mismatches) == 0 {
		return nil, openErr
	}
	for _, mismatch := range mismatches {
		size, _ := strconv.Atoi(mismatch[2]) // The pattern has only digits there.
		if err := p.padTruncatedTable(mismatch[1], size); err != nil {
			return nil, errors.Join(openErr, err)
		}
	}
	return pebble.Open(p.path, p.options)
}

// padTruncatedTable leaves a longer file unchanged, and also a complete table, which must be from another database.
func (p *Database) padTruncatedTable(path string, size int) error {
	table, err := readDatabaseFile(p.options.FS, path)
	if err != nil || len(table) >= size || p.listDataBlockOffsets(table) != nil {
		return err
	}
	p.logger.Error("extending a truncated database table with zeros", "file", path, "size", len(table), "expected_size", size)
	file, err := p.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, size-len(table)), int64(len(table)))
	return errors.Join(err, file.Sync(), file.Close())
}
