package segmentdb

import (
	"bytes"
	"errors"
	"io/fs"
	"sync"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

var valueBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Get implements storage.Database.
func (d *Database) Get(key []byte) (value []byte, err error) {
	err = d.View(key, func(stored []byte) { value = append([]byte{}, stored...) })
	return value, err
}

// View implements storage.Database.
func (d *Database) View(key []byte, visit func(value []byte)) error {
	var source location
	indexKey, exists := makeIndexKey(key), false
	if err := d.readIndex(func() (err error) {
		source, exists, err = d.index.getLocation(indexKey)
		return err
	}); !exists {
		return err
	}
	return d.visitValue(key, source, visit)
}

// Scan implements storage.Database. It reads the index in batches, so it may see a write that is concurrent with it.
func (d *Database) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	const minBatchSize, maxBatchSize = 16, 1024
	indexStart, indexEnd, isStopped := makeIndexKey(start), makeIndexKey(end), false
	if end == nil {
		indexEnd[0]++
	}
	var batch []operation
	for batchSize := minBatchSize; bytes.Compare(indexStart, indexEnd) < 0; batchSize = min(4*batchSize, maxBatchSize) {
		if err := d.readIndex(func() error {
			batch = batch[:0]
			return d.index.scanLocations(indexStart, indexEnd, func(indexKey []byte, source location) bool {
				batch = append(batch, operation{key: bytes.Clone(indexKey[1:]), location: source})
				return len(batch) < batchSize
			})
		}); err != nil || len(batch) == 0 {
			return err
		}
		indexStart = append(makeIndexKey(batch[len(batch)-1].key), 0)
		for _, next := range batch {
			if err := d.visitValue(next.key, next.location, func(value []byte) { isStopped = !visit(next.key, value) }); err != nil || isStopped {
				return err
			}
		}
		if len(batch) < batchSize {
			break
		}
	}
	return nil
}

// readIndex runs read, which may be repeated, while the index cannot be replaced.
func (d *Database) readIndex(read func() error) error {
	return d.retryWithNewIndex(func() error {
		d.indexMutex.RLock()
		defer d.indexMutex.RUnlock()
		if d.indexFailure != nil {
			return d.indexFailure
		}
		return d.checkIndexError(read())
	})
}

// visitValue calls visit with the value of key, which the index had at source, unless the key no longer exists.
func (d *Database) visitValue(key []byte, source location, visit func(value []byte)) error {
	buffer := valueBuffers.Get().(*[]byte)
	defer valueBuffers.Put(buffer)
	value, err := d.readCachedFile(source, *buffer)
	if err != nil {
		// The value is damaged, or a compaction has moved it, or its file was closed.
		err = d.retryWithNewIndex(func() (err error) {
			value, err = d.readExclusively(key)
			return err
		})
	}
	if err == nil && value != nil {
		*buffer = value
		visit(value)
	}
	return err
}

// openReader returns an error that wraps fs.ErrNotExist if no segment has marker.
func (d *Database) openReader(marker uint64) (storage.Reader, error) {
	name := d.sealed.Load().byMarker[marker].getName()
	if output := d.unpublished.Load(); output != nil && output.marker == marker {
		name += temporarySuffix
	}
	reader, _, err := d.files.OpenReader(name)
	return reader, err
}

func (d *Database) readCachedFile(source location, buffer []byte) (_ []byte, err error) {
	reader, isCached := d.readers.Get(source.marker)
	if !isCached {
		if reader, err = d.openReader(source.marker); err != nil {
			return nil, err
		}
		if isCached, _ = d.readers.ContainsOrAdd(source.marker, reader); isCached {
			defer reader.Close()
		}
	}
	return readValue(reader, source, buffer)
}

// readExclusively returns the value of key or nil, while nothing can move it. It drops a key whose value is damaged.
func (d *Database) readExclusively(key []byte) (value []byte, _ error) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if d.indexFailure != nil {
		return nil, d.indexFailure
	}
	source, exists, err := d.index.getLocation(makeIndexKey(key))
	if !exists {
		return nil, d.checkIndexError(err)
	}
	reader, err := d.openReader(source.marker)
	if err == nil {
		defer reader.Close()
		value, err = readValue(reader, source, nil)
	}
	if !errors.Is(err, errDamaged) && !errors.Is(err, fs.ErrNotExist) {
		return value, err
	}
	if err := d.reportDamage(d.sealed.Load().byMarker[source.marker], err); err != nil {
		return nil, err
	}
	if current, _, err := d.index.getLocation(makeIndexKey(key)); err != nil || current != source {
		return nil, d.checkIndexError(err) // The report has replaced storage.RepairKey.
	}
	// The log gets no deletion, so a segment that is restored from a backup yields the value again.
	return nil, d.updateIndex(func(batch indexBatch) { batch.dropValue(key, source) })
}
