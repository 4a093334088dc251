package segmentdb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage/pebbledb"
)

// The index has no write-ahead log. Any of its versions describes the segments up to its checkpoint, and a replay adds
// the rest. A later format must use another checkpointKey, so that each release rebuilds the index of the other.
const (
	indexDirectoryName = "index"
	// checkpointKey maps to the marker and the size of the segment with the last indexed frame.
	checkpointKey = "c1"
	// keyTag and a key map to its location.
	keyTag = 'k'
	// segmentTag and a marker map to the size of a sealed segment.
	segmentTag = 's'
	// droppedTag and a location's marker and offset mark a damaged value, whose key only the index has deleted.
	droppedTag = 'd'
)

func makeIndexKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), keyTag), key...)
}

func makeSegmentKey(marker uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{segmentTag}, marker)
}

func makeDroppedKey(marker, offset uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{droppedTag}, marker), offset)
}

const locationSize = 28

func (l location) encode() []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, locationSize), l.marker)
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, uint64(l.offset)), uint64(l.size))
	return binary.BigEndian.AppendUint32(data, l.checksum)
}

func decodeLocation(data []byte) (location, error) {
	if len(data) != locationSize {
		return location{}, fmt.Errorf("%w: a location has %d bytes, expected %d", pebble.ErrCorruption, len(data), locationSize)
	}
	return location{binary.BigEndian.Uint64(data), int64(binary.BigEndian.Uint64(data[8:])), int64(binary.BigEndian.Uint64(data[16:])), binary.BigEndian.Uint32(data[24:])}, nil
}

// indexBatch collects changes of the index. A pebble.Batch without an index of its own returns no errors.
type indexBatch struct{ *pebble.Batch }

func (b indexBatch) addOperations(operations ...operation) {
	for _, next := range operations {
		switch next.kind {
		case kindSet:
			_ = b.Set(makeIndexKey(next.key), next.location.encode(), nil)
		case kindDelete:
			_ = b.Delete(makeIndexKey(next.key), nil)
		case kindDeleteRange:
			_ = b.DeleteRange(makeIndexKey(next.key), makeIndexKey(next.end), nil)
		}
	}
}

func (b indexBatch) dropValue(key []byte, source location) {
	b.addOperations(operation{kind: kindDelete, key: key})
	_ = b.Set(makeDroppedKey(source.marker, uint64(source.offset)), source.encode(), nil)
}

func (b indexBatch) setSize(key []byte, target sizedSegment) {
	_ = b.Set(key, location{marker: target.marker, size: target.size}.encode(), nil)
}

func (b indexBatch) addSealed(sealed sizedSegment) { b.setSize(makeSegmentKey(sealed.marker), sealed) }

func (b indexBatch) removeSealed(sealed segment) { _ = b.Delete(makeSegmentKey(sealed.marker), nil) }

func (b indexBatch) setCheckpoint(active sizedSegment) { b.setSize([]byte(checkpointKey), active) }

// index maps each key to the location of its value.
type index struct{ *pebble.DB }

func (x index) newBatch() indexBatch { return indexBatch{x.NewBatch()} }

func (x index) getLocation(indexKey []byte) (found location, exists bool, _ error) {
	value, closer, err := x.Get(indexKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return found, false, nil
	} else if err != nil {
		return found, false, err
	}
	defer closer.Close()
	found, err = decodeLocation(value)
	return found, err == nil, err
}

// scanLocations visits the index keys in [start, end) until visit returns false. indexKey is valid only during the call.
func (x index) scanLocations(start, end []byte, visit func(indexKey []byte, found location) bool) error {
	iterator, err := x.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		var found location
		if found, err = decodeLocation(iterator.Value()); err != nil || !visit(iterator.Key(), found) {
			break
		}
	}
	return errors.Join(iterator.Close(), err) // Close returns the iterator's accumulated error.
}

// listDroppedValues returns the locations of dropValue in source.
func (x index) listDroppedValues(source segment) (dropped map[location]bool, _ error) {
	dropped = map[location]bool{}
	return dropped, x.scanLocations(makeDroppedKey(source.marker, 0), makeDroppedKey(source.marker, math.MaxUint64), func(_ []byte, found location) bool {
		dropped[found] = true
		return true
	})
}

// coverage is the part of the segments that an index describes. It is zero for a new index.
type coverage struct {
	sealedSizes map[uint64]int64
	// checkpoint has only a marker and a size.
	checkpoint    location
	hasCheckpoint bool
}

func (x index) readCoverage() (c coverage, err error) {
	if c.checkpoint, c.hasCheckpoint, err = x.getLocation([]byte(checkpointKey)); !c.hasCheckpoint {
		return coverage{}, err
	}
	c.sealedSizes = map[uint64]int64{}
	if err := x.scanLocations([]byte{segmentTag}, []byte{segmentTag + 1}, func(_ []byte, sealed location) bool {
		c.sealedSizes[sealed.marker] = sealed.size
		return true
	}); err != nil {
		return coverage{}, err
	}
	return c, nil
}

// findCheckpoint returns the position in segments at which a replay starts, or -1 if c describes other segments.
func (c coverage) findCheckpoint(segments []sizedSegment) int {
	for position, next := range segments {
		if next.marker == c.checkpoint.marker && next.size >= c.checkpoint.size && position == len(c.sealedSizes) {
			return position
		} else if size, isIndexed := c.sealedSizes[next.marker]; !isIndexed || size != next.size {
			break
		}
	}
	return -1
}

// indexFileSystem syncs the log before each table is written, so that a power loss leaves no index ahead of its segments.
type indexFileSystem struct {
	vfs.FS
	log *log
}

func (f indexFileSystem) Unwrap() vfs.FS { return f.FS }

func (f indexFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(path, ".sst") {
		if err := f.log.sync(); err != nil {
			return nil, err
		}
	}
	return f.FS.Create(path, category)
}

func (d *Database) getIndexPath() string { return d.fileSystem.PathJoin(d.path, indexDirectoryName) }

func (d *Database) openIndex() (err error) {
	// Pebble reserves the mutable memtable and a recycled one from the cache.
	options := pebbledb.NewOptions(indexFileSystem{d.fileSystem, d.log}, d.logger, pebbledb.Profile{
		CacheSize: d.profile.CacheSize + 2*int64(d.profile.MemTableSize), MemTableSize: d.profile.MemTableSize, MaxOpenFiles: d.profile.MaxOpenFiles / 2,
	})
	options.DisableWAL = true
	options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) { d.reportIndexDamage() }
	d.index.DB, err = pebble.Open(d.getIndexPath(), options)
	return err
}

func (d *Database) closeIndex() (err error) {
	if d.index.DB != nil {
		err, d.index.DB = d.index.Close(), nil
	}
	return err
}

// resetIndex replaces the index with an empty one.
func (d *Database) resetIndex() error {
	_ = d.closeIndex() // Its content no longer matters.
	// After a crash during the removal, Pebble could open the remaining files as an index that lacks tables.
	if err := removeAtomically(d.fileSystem, d.getIndexPath()); err != nil {
		return err
	}
	d.isIndexDamaged.Store(false)
	return d.openIndex()
}

// flushIndex makes the index durable. It fails once the log has failed, because Pebble would then retry without end.
func (d *Database) flushIndex() error {
	const failurePollInterval = 10 * time.Millisecond
	flushed, err := d.index.AsyncFlush()
	for ; err == nil; err = d.log.getFailure() {
		select {
		case <-flushed:
			return nil
		case <-time.After(failurePollInterval):
		}
	}
	return err
}
