// Package pebbledb opens the databases of releases up to 0.3.0, which kept their values in Pebble. Only a migration and
// the commands that read a predecessor's data use it. It salvages damaged tables, so that a migration loses no intact value.
package pebbledb

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// Database implements storage.Database on Pebble. It repairs a damaged table when a read or a compaction finds it.
type Database struct {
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

// Open opens or creates the database in the directory at path. It exits the process as NewOptions describes.
func Open(fileSystem vfs.FS, path string, profile Profile, logger *slog.Logger) (*Database, error) {
	p := &Database{path: path, logger: logger}
	p.options = newOptions(sizeRecordingFileSystem{fileSystem}, logger, profile, p.isClosing.Load)
	p.options.EventListener.DataCorruption = p.scheduleRepair
	p.options.EnsureDefaults()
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

// Get implements storage.Database.
func (p *Database) Get(key []byte) (value []byte, err error) {
	err = p.View(key, func(stored []byte) { value = append([]byte{}, stored...) })
	return value, err
}

// View implements storage.Database.
func (p *Database) View(key []byte, visit func(value []byte)) error {
	return p.readWithRepair(func() error {
		p.repairMutex.RLock()
		defer p.repairMutex.RUnlock()
		return p.visitValue(key, visit)
	})
}

func (p *Database) visitValue(key []byte, visit func(value []byte)) error {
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

// Scan implements storage.Database.
func (p *Database) Scan(start, end []byte, visit func(key, value []byte) bool) error {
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

// Write implements storage.Database.
func (p *Database) Write(entries ...storage.Entry) error {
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

// ExciseRange durably deletes the keys in [start, end) except storage.RepairKey, and frees the tables within that range.
// end must be a key that a Scan has visited: Pebble drops the rest of a table, without an error, if its block at end is damaged.
func (p *Database) ExciseRange(start, end []byte) error {
	for _, span := range []pebble.KeyRange{
		{Start: start, End: []byte(min(string(end), storage.RepairKey))}, {Start: []byte(max(string(start), storage.RepairKey+"\x00")), End: end},
	} {
		if bytes.Compare(span.Start, span.End) >= 0 {
			continue
		}
		if err := p.readWithRepair(func() error {
			p.repairMutex.RLock()
			defer p.repairMutex.RUnlock()
			return p.database.Excise(context.Background(), span)
		}); err != nil {
			return err
		}
	}
	return nil
}

// Sync implements storage.Database.
func (p *Database) Sync() error { return p.database.LogData(nil, pebble.Sync) }

// Close syncs and closes the database. No other call may be in progress or follow.
// It leaves no data in the write-ahead log, where damage to the last writes looks like a torn write.
func (p *Database) Close() error {
	p.repairMutex.Lock()
	defer p.repairMutex.Unlock()
	p.isClosed = true
	flushErr := p.flushBeforeClose()
	p.isClosing.Store(true)
	return errors.Join(flushErr, p.database.Close())
}

// checkWritable creates, syncs and removes a file in the database's directory.
func (p *Database) checkWritable() error {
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
func (p *Database) flushBeforeClose() error {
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
