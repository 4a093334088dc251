package segmentdb

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/platform/storage/pebbledb"
)

// Releases up to 0.3.0 kept the values in Pebble, directly in PebbleDirectoryName. A migration moves those files to
// a subdirectory, and then moves their keys to the segments in batches: it syncs a batch before it frees that batch's
// space. Every step can be repeated after a crash, and nothing else is written before the last one.
const (
	legacyDirectoryName = "legacy"
	// lockFileName is Pebble's, so that it also excludes an earlier release.
	lockFileName = "LOCK"
	// guardFileName declares a Pebble format that no release supports. Some commands of earlier releases ignore the data
	// directory's version, and would take this directory for an empty database.
	guardFileName = "marker.format-version.999999.999"
	removedSuffix = ".removed"
	// incompleteFileName is beside the segments while legacyDirectoryName has keys that they lack.
	incompleteFileName = "migration-incomplete"
	// batchesPerSegment bounds what an interrupted migration copies twice.
	batchesPerSegment = 4
)

var errIncompleteMigration = errors.New("segments/ has only a part of the data, because a migration was interrupted and database/legacy/ is missing; " +
	"replace database/ with the original, or move segments/ away too")

var (
	legacyFilePattern = regexp.MustCompile(`^(MANIFEST-|OPTIONS-|marker\.|synced-manifest-size\.)|\.(sst|log|dbtmp)$`)
	legacyProfile     = pebbledb.Profile{CacheSize: 16 << 20, MemTableSize: 4 << 20, MaxOpenFiles: 40}
)

func isLegacyFile(name string) bool {
	return name != guardFileName && legacyFilePattern.MatchString(name)
}

// ClosableDatabase is an open database of any release.
type ClosableDatabase interface {
	storage.Database
	io.Closer
}

// OpenWithoutMigration is Open for a caller that only reads. It leaves a database of an earlier release in that format.
func OpenWithoutMigration(dataPath string, logger *slog.Logger) (ClosableDatabase, error) {
	path := filepath.Join(dataPath, PebbleDirectoryName)
	names, err := vfs.Default.List(path)
	if ignoreMissingFile(err) != nil {
		return nil, err
	}
	if !slices.Contains(names, guardFileName) && slices.ContainsFunc(names, isLegacyFile) {
		return pebbledb.Open(vfs.Default, path, legacyProfile, logger)
	}
	return Open(dataPath, HostProfile, logger)
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// removeAtomically removes the directory at path, if it exists. A crash leaves all of it there or nothing.
func removeAtomically(fileSystem vfs.FS, path string) error {
	if err := fileSystem.RemoveAll(path + removedSuffix); err != nil {
		return err
	}
	if err := fileSystem.Rename(path, path+removedSuffix); err != nil {
		return ignoreMissingFile(err)
	}
	if err := syncDirectory(fileSystem, fileSystem.PathDir(path)); err != nil {
		return err
	}
	return fileSystem.RemoveAll(path + removedSuffix)
}

// moveLegacyFiles creates the guard file, and then moves any files of an earlier release to legacyDirectoryName.
func (d *Database) moveLegacyFiles() error {
	fileSystem, legacyPath := d.fileSystem, d.fileSystem.PathJoin(d.path, legacyDirectoryName)
	names, listErr := fileSystem.List(d.path)
	segmentNames, err := d.files.ListFiles()
	if err := cmp.Or(listErr, err); err != nil {
		return err
	}
	legacyNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isLegacyFile(name) })
	if slices.Contains(segmentNames, incompleteFileName) && !slices.Contains(names, legacyDirectoryName) && len(legacyNames) == 0 {
		return errIncompleteMigration
	}
	for _, name := range segmentNames {
		if _, isSegment := parseSegmentName(name); isSegment && len(legacyNames) > 0 {
			return fmt.Errorf("%s is from an earlier release than %s; restore a backup only into an empty directory", legacyNames[0], name)
		}
	}
	if !slices.Contains(names, guardFileName) {
		guard, err := fileSystem.Create(fileSystem.PathJoin(d.path, guardFileName), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(guard.Sync(), guard.Close(), syncDirectory(fileSystem, d.path)); err != nil {
			return err
		}
	}
	// A process that was killed after its last move has not synced it.
	if len(legacyNames) == 0 && !slices.Contains(names, legacyDirectoryName) {
		return nil
	}
	if err := errors.Join(fileSystem.MkdirAll(legacyPath, 0o700), syncDirectory(fileSystem, d.path)); err != nil {
		return err
	}
	for _, name := range legacyNames {
		if err := fileSystem.Rename(fileSystem.PathJoin(d.path, name), fileSystem.PathJoin(legacyPath, name)); err != nil {
			return err
		}
	}
	return errors.Join(syncDirectory(fileSystem, legacyPath), syncDirectory(fileSystem, d.path))
}

// migrateLegacyData moves the keys in legacyDirectoryName to the segments, and removes that directory.
func (d *Database) migrateLegacyData() error {
	fileSystem, legacyPath := d.fileSystem, d.fileSystem.PathJoin(d.path, legacyDirectoryName)
	if _, err := fileSystem.Stat(legacyPath); err != nil {
		return cmp.Or(ignoreMissingFile(err), fileSystem.RemoveAll(legacyPath+removedSuffix))
	}
	d.logger.Info("migrating the database of an earlier release, which copies all its data once")
	if err := createEmptyFile(d.files, incompleteFileName); err != nil {
		return err
	}
	legacy, err := pebbledb.Open(fileSystem, legacyPath, legacyProfile, d.logger)
	if err != nil {
		return err
	}
	if err := errors.Join(d.moveKeys(legacy), legacy.Close()); err != nil {
		return err
	}
	// A repair keeps a copy of a damaged table for the operator.
	names, err := fileSystem.List(legacyPath)
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, pebbledb.CorruptSuffix) {
			err = fileSystem.Rename(fileSystem.PathJoin(legacyPath, name), fileSystem.PathJoin(d.path, name))
		}
	}
	if err != nil {
		return err
	}
	if err := errors.Join(d.files.Remove(incompleteFileName), d.files.SyncDirectory()); err != nil {
		return err
	}
	d.logger.Info("migrated the database")
	return removeAtomically(fileSystem, legacyPath)
}

// moveKeys needs extra space for one batch, and for the tables that it has moved in part.
func (d *Database) moveKeys(legacy *pebbledb.Database) error {
	for start := []byte{0}; ; { // No key is empty.
		end, err := d.copyBatch(legacy, start)
		if err != nil {
			return err
		}
		if end == nil {
			break
		}
		if err := d.Sync(); err != nil {
			return err
		}
		if err := legacy.ExciseRange(start, end); err != nil {
			return err
		}
		start = end
	}
	// A repair may have changed this key after its batch.
	repair, err := legacy.Get([]byte(storage.RepairKey))
	if repair != nil {
		err = d.Write(storage.Entry{Key: []byte(storage.RepairKey), Value: repair})
	}
	return cmp.Or(err, d.Sync())
}

// copyBatch copies keys from start on. It returns the first key that it has read but not copied, or nil if no key is left.
func (d *Database) copyBatch(legacy *pebbledb.Database, start []byte) (end []byte, err error) {
	var entries []storage.Entry
	var batchSize, frameSize int64
	scanErr := legacy.Scan(start, nil, func(key, value []byte) bool {
		if batchSize >= d.profile.SegmentSize/batchesPerSegment {
			end = bytes.Clone(key)
			return false
		}
		size := int64(len(key) + len(value))
		if frameSize+size > maxCopiedFrameSize {
			err, entries, frameSize = d.Write(entries...), entries[:0], 0
		}
		entries = append(entries, storage.Entry{Key: bytes.Clone(key), Value: append([]byte{}, value...)})
		batchSize, frameSize = batchSize+size, frameSize+size
		return err == nil
	})
	return end, cmp.Or(scanErr, err, d.Write(entries...))
}
