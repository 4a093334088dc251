package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"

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
	// MaxOpenFiles is 0 for 1,000.
	MaxOpenFiles int
}

var (
	// HostProfile uses at most about 20 MB.
	HostProfile = Profile{CacheSize: 4 << 20, MemTableSize: 4 << 20, MaxCompactions: 1}
	// ProducerProfile uses at most about 200 MB.
	ProducerProfile = Profile{CacheSize: 64 << 20, MemTableSize: 32 << 20, MaxCompactions: 3}
)

// PebbleDatabase implements Database on Pebble.
type PebbleDatabase struct {
	database *pebble.DB
}

// OpenDatabase opens or creates the database in the directory at path.
//
// Pebble cannot return an error from a failed log write, and it stalls writers while it retries a flush on a full
// disk. In both cases the database logs the cause to logger and exits the process with status 1.
func OpenDatabase(path string, profile Profile, logger *slog.Logger) (*PebbleDatabase, error) {
	return openDatabase(vfs.Default, path, profile, logger)
}

func openDatabase(fileSystem vfs.FS, path string, profile Profile, logger *slog.Logger) (*PebbleDatabase, error) {
	adapter := pebbleLogger{logger.With("database", path)}
	options := &pebble.Options{
		FS:                          vfs.OnDiskFull(fileSystem, func() { adapter.Fatalf("no space left on device") }),
		Logger:                      adapter,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   profile.CacheSize,
		MemTableSize:                profile.MemTableSize,
		MaxOpenFiles:                profile.MaxOpenFiles,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       1000, // A write stall would stop finality; slower reads do not.
		CompactionConcurrencyRange:  func() (int, int) { return 1, profile.MaxCompactions },
	}
	for index := range options.Levels {
		options.Levels[index].FilterPolicy = bloom.FilterPolicy(10)
		// The data is mostly hashes, keys and signatures.
		options.Levels[index].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	database, err := pebble.Open(path, options)
	if err != nil {
		return nil, fmt.Errorf("open database %s: %w", path, err)
	}
	return &PebbleDatabase{database: database}, nil
}

// Get implements Database.
func (p *PebbleDatabase) Get(key []byte) ([]byte, error) {
	value, closer, err := p.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

// Scan implements Database.
func (p *PebbleDatabase) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return nil
	}
	iterator, err := p.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return iterator.Close() // Close returns the iterator's accumulated error.
}

// Write implements Database.
func (p *PebbleDatabase) Write(entries ...Entry) error {
	batch := p.database.NewBatch()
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
	return batch.Commit(pebble.NoSync)
}

// Sync implements Database.
func (p *PebbleDatabase) Sync() error { return p.database.LogData(nil, pebble.Sync) }

// Close syncs and closes the database. No other call may be in progress or follow.
func (p *PebbleDatabase) Close() error { return p.database.Close() }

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
