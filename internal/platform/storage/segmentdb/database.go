// Package segmentdb implements storage.Database on checksummed append-only files, the segments.
//
// A write is one frame in the newest segment, and a sync is one sync of that file. Pebble holds only an index from each
// key to its value's location, which is discarded and rebuilt if it is damaged. A background compaction deletes segments
// after it has copied the few values that outlive the rest. journal/segment-files.md has the argument and the measurements.
package segmentdb

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// The subdirectories of a data directory.
const (
	// SegmentDirectoryName holds every key and value.
	SegmentDirectoryName = "segments"
	// PebbleDirectoryName holds only derived data, once a migration has finished.
	PebbleDirectoryName = "database"
)

// CheckExistence returns an error unless the data directory at dataPath has a database of any release.
func CheckExistence(dataPath string) error {
	_, err := os.Stat(filepath.Join(dataPath, SegmentDirectoryName))
	if err != nil {
		_, err = os.Stat(filepath.Join(dataPath, PebbleDirectoryName))
	}
	return err
}

// Profile sizes a Database.
type Profile struct {
	// SegmentSize is the size from which the next write starts a new segment.
	SegmentSize int64
	// CacheSize and MemTableSize belong to the index. The operating system caches the values.
	CacheSize    int64
	MemTableSize uint64
	// MaxOpenFiles is shared by the segments and the index, and is at least 2.
	MaxOpenFiles int
}

var (
	// HostProfile uses at most about 10 MB of memory.
	HostProfile = Profile{SegmentSize: 16 << 20, CacheSize: 4 << 20, MemTableSize: 1 << 20, MaxOpenFiles: 256}
	// ProducerProfile uses at most about 150 MB. A smaller cache would have only 4 shards on 8 cores (journal/block-storage.md).
	ProducerProfile = Profile{SegmentSize: 128 << 20, CacheSize: 128 << 20, MemTableSize: 4 << 20, MaxOpenFiles: 1000}
)

// Database implements storage.Database. Locks are taken in the order of the fields, and before those of log.
type Database struct {
	// fileSystem holds Pebble's directory at path, and files holds the segments.
	fileSystem vfs.FS
	files      *segmentFileSystem
	path       string
	profile    Profile
	logger     *slog.Logger
	lock       io.Closer
	log        *log
	// readers holds open segments by marker.
	readers *lru.Cache[uint64, storage.Reader]
	// sealed and unpublished change under writeMutex. unpublished is a sealed segment that still has its temporary name, or nil.
	sealed      atomic.Pointer[segmentList]
	unpublished atomic.Pointer[segment]

	// compactionMutex is held during a compaction, and guards overheads.
	compactionMutex sync.Mutex
	overheads       map[uint64]int64
	// writeMutex keeps the changes of the index in the order of the log.
	writeMutex     sync.Mutex
	damagedMarkers map[uint64]bool
	// concurrentChanges collects the changes of the index during a compaction, and is otherwise nil.
	concurrentChanges *pebble.Batch
	// indexMutex is held for reading during a lookup. index and indexFailure change under all three mutexes.
	indexMutex     sync.RWMutex
	index          index
	indexFailure   error
	isIndexDamaged atomic.Bool

	// wakeups reports damage to the background goroutine, which ends when closing is closed.
	wakeups, closing chan struct{}
	background       sync.WaitGroup
}

// segmentList is immutable.
type segmentList struct {
	ordered []sizedSegment
	// byMarker also has the newest segment.
	byMarker map[uint64]segment
}

// Open opens or creates the database of the data directory at dataPath, and migrates one of an earlier release.
//
// Pebble retries a write of the index that the disk refuses without end. The database then logs the cause to logger and
// exits the process with status 1.
func Open(dataPath string, profile Profile, logger *slog.Logger) (*Database, error) {
	path, segmentPath := filepath.Join(dataPath, PebbleDirectoryName), filepath.Join(dataPath, SegmentDirectoryName)
	if err := errors.Join(durablefile.CreateDirectory(path, 0o700), durablefile.CreateDirectory(segmentPath, 0o700)); err != nil {
		return nil, err
	}
	d, err := openDatabase(vfs.Default, storage.NewFileSystem(segmentPath), path, profile, logger.With("database", dataPath))
	if err == nil {
		d.background.Go(d.runBackgroundWork)
	}
	return d, err
}

// openDatabase is Open without the background goroutine.
func openDatabase(fileSystem vfs.FS, files storage.FileSystem, path string, profile Profile, logger *slog.Logger) (*Database, error) {
	d := &Database{
		fileSystem: fileSystem, files: &segmentFileSystem{FileSystem: files}, path: path, profile: profile, logger: logger, log: &log{files: files, logger: logger},
		overheads: map[uint64]int64{}, damagedMarkers: map[uint64]bool{}, wakeups: make(chan struct{}, 1), closing: make(chan struct{}),
	}
	var err error
	if d.readers, err = lru.NewWithEvict(profile.MaxOpenFiles/2, func(_ uint64, reader storage.Reader) { _ = reader.Close() }); err != nil {
		return nil, err
	}
	if d.lock, err = fileSystem.Lock(fileSystem.PathJoin(path, lockFileName)); err != nil {
		return nil, fmt.Errorf("lock database %s: %w", path, err)
	}
	for _, step := range []func() error{d.moveLegacyFiles, d.recoverLog, d.flushIndex, d.migrateLegacyData} {
		if err := step(); err != nil {
			return nil, fmt.Errorf("open database %s: %w", path, errors.Join(err, d.closeFiles()))
		}
	}
	return d, nil
}

func (d *Database) setSealed(ordered []sizedSegment) {
	list := &segmentList{ordered, make(map[uint64]segment, len(ordered)+1)}
	for _, sealed := range ordered {
		list.byMarker[sealed.marker] = sealed.segment
	}
	active := d.log.getActive()
	list.byMarker[active.marker] = active.segment
	d.sealed.Store(list)
}

// Write implements storage.Database.
func (d *Database) Write(entries ...storage.Entry) error {
	operations := newOperations(entries)
	if len(operations) == 0 {
		return d.log.getFailure()
	}
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if d.indexFailure != nil {
		return d.indexFailure
	}
	return d.appendOperations(operations)
}

// The callers of the next three methods hold writeMutex.

func (d *Database) appendOperations(operations []operation) error {
	if d.log.getActive().size >= d.profile.SegmentSize {
		if err := d.rotateLog(); err != nil {
			return err
		}
	}
	active, err := d.log.appendFrame(operations)
	if err != nil {
		return err
	}
	return d.updateIndex(func(batch indexBatch) {
		batch.addOperations(operations...)
		batch.setCheckpoint(active)
	})
}

func (d *Database) rotateLog() error {
	sealed, err := d.log.rotate()
	if err != nil {
		return err
	}
	// Readers of an earlier list never see the appended element.
	d.setSealed(append(d.sealed.Load().ordered, sealed))
	if err := d.updateIndex(func(batch indexBatch) {
		batch.addSealed(sealed)
		batch.setCheckpoint(d.log.getActive())
	}); err != nil {
		return err
	}
	// The next start then replays about one segment, and notices if the new one is missing.
	_, err = d.index.AsyncFlush()
	return err
}

func (d *Database) updateIndex(edit func(indexBatch)) error {
	batch := d.index.newBatch()
	defer batch.Close()
	if edit(batch); d.concurrentChanges != nil {
		if err := d.concurrentChanges.Apply(batch.Batch, nil); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

// Sync implements storage.Database.
func (d *Database) Sync() error { return d.log.sync() }

// Close syncs and closes the database. No other call may be in progress or follow.
func (d *Database) Close() error {
	close(d.closing)
	d.background.Wait()
	err := errors.Join(d.Sync(), d.indexFailure)
	if err == nil {
		err = d.flushIndex() // Its checkpoint shows the next start whether a segment has lost its end.
	}
	return errors.Join(err, d.closeFiles())
}

func (d *Database) closeFiles() error {
	d.readers.Purge()
	return errors.Join(d.closeIndex(), d.log.close(), d.lock.Close())
}
