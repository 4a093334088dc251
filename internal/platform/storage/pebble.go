package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Profile sizes the memory of a PebbleDatabase.
type Profile struct {
	CacheSize      int64
	MemTableSize   uint64
	MaxCompactions int
	// SplitKeys, in ascending order, are the keys that no table spans.
	SplitKeys []string
	// MaxOpenFiles is 0 for 1,000.
	MaxOpenFiles int
}

var (
	// HostProfile uses at most about 20 MB.
	HostProfile = Profile{CacheSize: 4 << 20, MemTableSize: 4 << 20, MaxCompactions: 1}
	// ProducerProfile uses at most about 270 MB. A smaller cache would have only 4 shards on 8 cores (journal/block-storage.md).
	// It keeps bodies, final records, certificates and votes in their own tables:
	// their keys ascend, so those tables overlap no other, and compactions move them without a rewrite.
	ProducerProfile = Profile{CacheSize: 128 << 20, MemTableSize: 32 << 20, MaxCompactions: 3, SplitKeys: []string{"pc", "pg", "rc", "rd", "rv", "rw"}}
)

// PebbleDatabase implements Database on Pebble. It repairs a damaged table when a read or a compaction finds it.
type PebbleDatabase struct {
	database *pebble.DB
	options  *pebble.Options
	path     string
	logger   *slog.Logger
	// repairMutex is held for writing during a repair and Close, and for reading during a Write or a lookup, which could
	// otherwise miss a key of the range that a repair replaces. It guards isClosed.
	repairMutex     sync.RWMutex
	isClosed        bool
	isRepairPending atomic.Bool
	// isClosing is set before Pebble's Close.
	isClosing atomic.Bool
}

// OpenDatabase opens or creates the database in the directory at path.
//
// Pebble cannot return an error from a failed log write, and it stalls writers while it retries a flush that the
// disk refuses. In both cases the database logs the cause to logger and exits the process with status 1.
func OpenDatabase(path string, profile Profile, logger *slog.Logger) (*PebbleDatabase, error) {
	return openDatabase(vfs.Default, path, profile, logger)
}

func openDatabase(fileSystem vfs.FS, path string, profile Profile, logger *slog.Logger) (*PebbleDatabase, error) {
	adapter := pebbleLogger{logger.With("database", path)}
	p := &PebbleDatabase{path: path, logger: adapter.logger}
	options := &pebble.Options{
		FS:                          vfs.OnDiskFull(logFailureFileSystem{sizeRecordingFileSystem{fileSystem}, p.exitAfterLogFailure, p.exitAfterDirectoryFailure}, func() { adapter.Fatalf("no space left on device") }),
		Logger:                      adapter,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   profile.CacheSize,
		MemTableSize:                profile.MemTableSize,
		MaxOpenFiles:                profile.MaxOpenFiles,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       1000, // A write stall would stop finality; slower reads do not.
		CompactionConcurrencyRange:  func() (int, int) { return 1, profile.MaxCompactions },
	}
	options.TargetFileSizes[0] = int64(profile.MemTableSize / 2)
	options.Experimental.SpanPolicyFunc = func(start []byte) (policy pebble.SpanPolicy, end []byte, _ error) {
		if index := slices.IndexFunc(profile.SplitKeys, func(key string) bool { return key > string(start) }); index >= 0 {
			end = []byte(profile.SplitKeys[index])
		}
		return policy, end, nil
	}
	for index := range options.Levels {
		options.Levels[index].FilterPolicy = bloom.FilterPolicy(10)
		// The data is mostly hashes, keys and signatures.
		options.Levels[index].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	p.options = options
	options.EventListener = &pebble.EventListener{
		DataCorruption: p.scheduleRepair,
		DiskSlow:       func(info pebble.DiskSlowInfo) { p.logger.Warn("the disk is stalled", "detail", info.String()) },
		FlushEnd: func(info pebble.FlushInfo) {
			if errno := syscall.Errno(0); errors.As(info.Err, &errno) && !errno.Temporary() {
				adapter.Fatalf("flush: %v", info.Err)
			}
		},
	}
	options.WithFSDefaults()
	options.EnsureDefaults()
	p.repairMutex.Lock()
	defer p.repairMutex.Unlock()
	err := errors.Join(checkManifest(fileSystem, path), checkWriteAheadLog(fileSystem, path))
	if err == nil {
		p.database, err = p.openWithPaddedTables()
	}
	if err != nil {
		p.isClosed = true
		return nil, fmt.Errorf("open database %s: %w", path, err)
	}
	// Pebble writes a database's first log in an older format, without the synced offsets. A flush starts the next log.
	if err := p.database.Flush(); err != nil {
		p.isClosed = true
		return nil, errors.Join(fmt.Errorf("flush database %s: %w", path, err), p.database.Close())
	}
	return p, nil
}

// Get implements Database.
func (p *PebbleDatabase) Get(key []byte) (value []byte, err error) {
	err = p.View(key, func(stored []byte) { value = append([]byte{}, stored...) })
	return value, err
}

// View implements Database.
func (p *PebbleDatabase) View(key []byte, visit func(value []byte)) error {
	return p.readWithRepair(func() error {
		p.repairMutex.RLock()
		defer p.repairMutex.RUnlock()
		return p.visitValue(key, visit)
	})
}

func (p *PebbleDatabase) visitValue(key []byte, visit func(value []byte)) error {
	value, closer, err := p.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	defer closer.Close()
	visit(value)
	return nil
}

// Scan implements Database.
func (p *PebbleDatabase) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return nil
	}
	nextKey := bytes.Clone(start)
	return p.readWithRepair(func() error {
		p.repairMutex.RLock()
		iterator, err := p.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		p.repairMutex.RUnlock()
		if err != nil {
			return err
		}
		for isValid := iterator.SeekGE(bytes.Clone(nextKey)); isValid; isValid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil || !visit(iterator.Key(), value) {
				break
			}
			nextKey = append(append(nextKey[:0], iterator.Key()...), 0)
		}
		return iterator.Close() // Close returns the iterator's accumulated error.
	})
}

// Write implements Database.
func (p *PebbleDatabase) Write(entries ...Entry) error {
	// A batch that grows copies its content at each doubling.
	const batchHeaderSize, maxEntryHeaderSize = 12, 11
	size := batchHeaderSize
	for _, entry := range entries {
		size += maxEntryHeaderSize + len(entry.Key) + len(entry.Value) + len(entry.End)
	}
	batch := p.database.NewBatchWithSize(size)
	defer batch.Close()
	for _, entry := range entries {
		var err error
		switch {
		case entry.End != nil:
			if bytes.Compare(entry.Key, entry.End) < 0 {
				err = batch.DeleteRange(entry.Key, entry.End, nil)
			}
		case entry.Value == nil:
			err = batch.Delete(entry.Key, nil)
		default:
			err = batch.Set(entry.Key, entry.Value, nil)
		}
		if err != nil {
			return err
		}
	}
	p.repairMutex.RLock()
	defer p.repairMutex.RUnlock()
	return batch.Commit(pebble.NoSync)
}

// Sync implements Database.
func (p *PebbleDatabase) Sync() error { return p.database.LogData(nil, pebble.Sync) }

// Close syncs and closes the database. No other call may be in progress or follow.
// It leaves no data in the write-ahead log, where damage to the last writes looks like a torn write.
func (p *PebbleDatabase) Close() error {
	p.repairMutex.Lock()
	defer p.repairMutex.Unlock()
	p.isClosed = true
	flushErr := p.flushBeforeClose()
	p.isClosing.Store(true)
	return errors.Join(flushErr, p.database.Close())
}

// checkWritable creates, syncs and removes a file in the database's directory.
func (p *PebbleDatabase) checkWritable() error {
	path := p.options.FS.PathJoin(p.path, "close.tmp")
	file, err := p.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Sync(), file.Close(), p.options.FS.Remove(path))
}

// flushBeforeClose leaves the data in the write-ahead log if the disk fails. Pebble would panic beyond recovery if it
// cannot start the next log, and it retries a failing table write without end.
func (p *PebbleDatabase) flushBeforeClose() error {
	const closeFlushTimeout = 10 * time.Second
	if err := p.checkWritable(); err != nil {
		return fmt.Errorf("flush database %s: %w", p.path, err)
	}
	if err := p.Sync(); err != nil {
		return err
	}
	flushed, err := p.database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-time.After(closeFlushTimeout):
		p.logger.Warn("closing the database before its flush has finished", "timeout", closeFlushTimeout)
	}
	return nil
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.logger.Error("exiting after a database failure", "error", fmt.Sprintf(format, arguments...))
	os.Exit(1)
}
