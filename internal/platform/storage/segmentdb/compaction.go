package segmentdb

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// The index is scanned for obsolete values after minCensusInterval, and for at most 1% of the time.
	minCensusInterval = 5 * time.Second
	censusPauseRatio  = 100
	// A segment is replaced once at most 1 in smallRatio of its bytes is live. Its remaining values mostly expire soon, so
	// it is replaced earlier only if 1 in obsoleteRatio of the bytes is obsolete, both in it and in the whole database.
	// It is small below 1 in smallRatio of Profile.SegmentSize, and smallRatio adjacent small ones are merged.
	obsoleteRatio = 4
	smallRatio    = 8
	maxInputCount = 16
	// maxCopiedFrameSize bounds the values that a damaged directory loses, in a compaction's or a migration's output.
	maxCopiedFrameSize = 64 << 10
	// compactionSyncSize bounds the unsynced bytes, so that a compaction never queues much I/O before a vote's sync.
	compactionSyncSize = 4 << 20
)

var errInterrupted = errors.New("the compaction was interrupted")

// getStoredSize approximates the bytes that a value takes with its directory entry.
func getStoredSize(key []byte, source location) int64 { return int64(len(key)) + source.size + 8 }

func (d *Database) runBackgroundWork() {
	var censusAppendCount uint64
	for interval, isDue := minCensusInterval, true; ; {
		select {
		case <-d.closing:
			return
		case <-d.wakeups:
			if err := d.repairIndex(); err != nil {
				d.logger.Error("cannot rebuild the database's index", "error", err)
			}
		case <-time.After(interval):
			if appendCount := d.log.appendCount.Load(); isDue || appendCount != censusAppendCount {
				censusDuration, err := d.compactSegments()
				if isDue = err != nil; isDue && !errors.Is(err, errInterrupted) {
					d.logger.Warn("cannot delete obsolete data", "error", err)
				}
				interval, censusAppendCount = max(minCensusInterval, censusPauseRatio*censusDuration), appendCount
			}
		}
	}
}

func (d *Database) checkInterruption() error {
	select {
	case <-d.closing:
		return errInterrupted
	default:
	}
	if d.isIndexDamaged.Load() {
		return errInterrupted
	}
	return d.indexFailure
}

// compactSegments runs every compaction that is due, and returns the time that it took to find them.
func (d *Database) compactSegments() (censusDuration time.Duration, _ error) {
	d.compactionMutex.Lock()
	defer d.compactionMutex.Unlock()
	start, sealed := time.Now(), d.sealed.Load()
	// A reader may have cached a file after its removal, which would keep its space.
	for _, marker := range d.readers.Keys() {
		if _, exists := d.sealed.Load().byMarker[marker]; !exists {
			d.readers.Remove(marker)
		}
	}
	if len(sealed.ordered) == 0 {
		return 0, nil
	}
	liveSizes, err := d.countLiveBytes()
	if censusDuration = time.Since(start); err != nil {
		return censusDuration, d.checkIndexError(err)
	}
	for _, inputs := range selectCompactions(sealed.ordered, liveSizes, d.profile.SegmentSize) {
		if err := d.runCompaction(inputs); err != nil {
			return censusDuration, d.checkIndexError(err)
		}
	}
	return censusDuration, nil
}

// countLiveBytes returns, by marker, the bytes that a compaction of each segment would keep.
func (d *Database) countLiveBytes() (map[uint64]int64, error) {
	liveSizes, err := maps.Clone(d.overheads), d.checkInterruption()
	if err != nil {
		return nil, err
	}
	scanErr := d.index.scanLocations([]byte{keyTag}, []byte{keyTag + 1}, func(indexKey []byte, source location) bool {
		liveSizes[source.marker] += getStoredSize(indexKey[1:], source)
		err = d.checkInterruption()
		return err == nil
	})
	return liveSizes, errors.Join(scanErr, err)
}

func isSparse(size, liveSize int64) bool { return (size-liveSize)*obsoleteRatio >= size }

// selectCompactions returns disjoint groups of adjacent segments, each of which is due to become one segment.
func selectCompactions(segments []sizedSegment, liveSizes map[uint64]int64, segmentSize int64) (groups [][]sizedSegment) {
	var databaseSize, databaseLiveSize int64
	for _, next := range segments {
		databaseSize, databaseLiveSize = databaseSize+next.size, databaseLiveSize+liveSizes[next.marker]
	}
	isCandidate := func(size, liveSize int64) bool {
		return size < segmentSize/smallRatio || liveSize <= size/smallRatio || isSparse(size, liveSize) && isSparse(databaseSize, databaseLiveSize)
	}
	for start, end := 0, 0; start < len(segments); start = max(end, start+1) {
		var totalSize, liveSize int64
		for end = start; end < len(segments) && end-start < maxInputCount; end++ {
			next, nextLiveSize := segments[end], liveSizes[segments[end].marker]
			isAdjacent := end == start || next.first == segments[end-1].last+1 && liveSize+nextLiveSize <= segmentSize
			if !isAdjacent || !isCandidate(next.size, nextLiveSize) {
				break
			}
			totalSize, liveSize = totalSize+next.size, liveSize+nextLiveSize
		}
		// A lone small segment is not worth a rewrite, and an empty one would be rewritten without end.
		if end-start >= smallRatio || totalSize >= segmentSize/smallRatio && isSparse(totalSize, liveSize) {
			groups = append(groups, segments[start:end])
		}
	}
	return groups
}

// compaction replaces adjacent segments with one that has the same effect in a replay: it holds their deletions and
// their live values in the same order. The values that it omits were replaced or deleted by a later write.
type compaction struct {
	*Database
	output segmentWriter
	// hasOlderSegments is false if the deletions have nothing left to delete.
	hasOlderSegments bool
	// hasDroppedValue belongs to the current input.
	hasDroppedValue bool
	// pending is the next frame, and moves has the locations of the earlier ones.
	pending                           []operation
	pendingSize, liveSize, syncedSize int64
	moves                             indexBatch
}

// runCompaction replaces inputs. The caller holds compactionMutex.
//
// The output is synced under a temporary name, then the index is flushed, then the output is renamed, and then the
// inputs are removed. The flush syncs the log, and with it every write that made a value obsolete. After a crash,
// listSegments keeps the output if it has its final name or if the index names it, and otherwise the inputs.
func (d *Database) runCompaction(inputs []sizedSegment) error {
	generation := uint64(0)
	for _, input := range inputs {
		generation = max(generation, input.generation+1)
	}
	c := &compaction{Database: d, hasOlderSegments: inputs[0].first > 1, moves: d.index.newBatch()}
	defer c.moves.Close()
	c.output.segment = newSegment(inputs[0].first, inputs[len(inputs)-1].last, generation)
	d.setConcurrentChanges(new(pebble.Batch))
	defer d.setConcurrentChanges(nil)
	temporaryName := c.output.getName() + temporarySuffix
	if err := c.writeOutput(temporaryName, inputs); err != nil {
		return errors.Join(err, ignoreMissingFile(d.files.Remove(temporaryName)))
	}
	if err := c.commitOutput(inputs); err != nil {
		return err
	}
	if err := c.publishOutput(); err != nil {
		// The index already names the output, which only the next start can put in place.
		d.log.failure.CompareAndSwap(nil, &err)
		return err
	}
	d.overheads[c.output.marker] = c.output.size - c.liveSize
	for _, input := range inputs {
		d.readers.Remove(input.marker)
		delete(d.overheads, input.marker)
		if err := ignoreMissingFile(d.files.Remove(input.getName())); err != nil {
			return err
		}
	}
	return nil
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *Database) setConcurrentChanges(changes *pebble.Batch) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	d.concurrentChanges = changes
}

func (c *compaction) writeOutput(name string, inputs []sizedSegment) (err error) {
	if c.output.file, err = c.files.OpenFile(name, 0); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.output.file.Close()) }()
	for _, input := range inputs {
		if err := c.copySegment(input); err != nil {
			return err
		}
	}
	if err := c.writePending(); err != nil {
		return err
	}
	return errors.Join(c.output.appendFrame([]operation{{kind: kindSeal}}, 0), c.output.file.Sync(), c.files.SyncDirectory())
}

func (c *compaction) copySegment(input sizedSegment) error {
	dropped, err := c.index.listDroppedValues(input.segment)
	if err != nil {
		return err
	}
	for source := range dropped {
		_ = c.moves.Delete(makeDroppedKey(source.marker, uint64(source.offset)), nil)
	}
	c.hasDroppedValue = false
	isComplete, isSealed := true, false
	var scanned []frame
	err = scanFrames(c.files, input, 0, func(file io.ReaderAt, next *frame, followsDamage bool) error {
		isComplete, isSealed, scanned = isComplete && !followsDamage, next.isSeal(), append(scanned, frame{start: next.start, end: next.end})
		for _, copied := range next.operations {
			if dropped[copied.location] { // Without a deletion, a replay would yield the key's earlier value.
				copied = operation{kind: kindDelete, key: copied.key}
			}
			if err := c.copyOperation(file, copied); err != nil {
				return err
			}
		}
		return c.checkInterruption()
	})
	if err = ignoreMissingFile(err); err == nil && (!isComplete || !isSealed) {
		err = c.copyUnscannedValues(input, scanned)
	}
	if err != nil || isComplete && isSealed && !c.hasDroppedValue {
		return err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.reportDamage(input.segment, errDamaged)
}

// copyUnscannedValues copies the values of input that the index locates outside scanned, its readable frames.
// They are live, so no later operation of input affects them.
func (c *compaction) copyUnscannedValues(input sizedSegment, scanned []frame) error {
	var unscanned []operation
	if err := c.index.scanLocations([]byte{keyTag}, []byte{keyTag + 1}, func(indexKey []byte, source location) bool {
		if source.marker == input.marker {
			// A value is after its frame's start, and an empty one can be at its end.
			if position := sort.Search(len(scanned), func(position int) bool { return scanned[position].end >= source.offset }); position == len(scanned) || scanned[position].start >= source.offset {
				unscanned = append(unscanned, operation{kind: kindSet, key: bytes.Clone(indexKey[1:]), location: source})
			}
		}
		return true
	}); err != nil {
		return err
	}
	var file io.ReaderAt = bytes.NewReader(nil)
	if reader, _, err := c.files.OpenReader(input.getName()); err == nil {
		defer reader.Close()
		file = reader
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, copied := range unscanned {
		if err := c.copyOperation(file, copied); err != nil {
			return err
		}
	}
	return nil
}

// copyOperation omits an obsolete value, and replaces a damaged one with a deletion.
func (c *compaction) copyOperation(file io.ReaderAt, copied operation) error {
	if copied.kind == kindSet {
		current, _, err := c.index.getLocation(makeIndexKey(copied.key))
		if err != nil || current != copied.location {
			return err
		}
		if copied.value, err = readValue(file, current, nil); errors.Is(err, errDamaged) {
			c.hasDroppedValue, copied = true, operation{kind: kindDelete, key: copied.key}
			c.moves.addOperations(copied)
		} else if err != nil {
			return err
		}
	}
	return c.addOperation(copied)
}

func (c *compaction) addOperation(copied operation) error {
	if copied.kind == kindSeal || copied.kind != kindSet && !c.hasOlderSegments {
		return nil
	}
	copied.key = bytes.Clone(copied.key) // It would retain its whole directory.
	c.pending, c.pendingSize = append(c.pending, copied), c.pendingSize+getStoredSize(copied.key, copied.location)
	if c.pendingSize < maxCopiedFrameSize {
		return nil
	}
	return c.writePending()
}

func (c *compaction) writePending() error {
	if err := c.output.appendFrame(c.pending, 0); err != nil {
		return err
	}
	for _, written := range c.pending {
		if written.kind == kindSet {
			c.moves.addOperations(written)
			c.liveSize += getStoredSize(written.key, written.location)
		}
	}
	if c.pending, c.pendingSize = c.pending[:0], 0; c.output.size < c.syncedSize+compactionSyncSize {
		return nil
	}
	c.syncedSize = c.output.size
	return c.output.file.Sync()
}

// commitOutput atomically points the index at the output. The concurrent changes follow the moves, and so override them.
func (c *compaction) commitOutput(inputs []sizedSegment) error {
	for _, input := range inputs {
		c.moves.removeSealed(input.segment)
	}
	c.moves.addSealed(c.output.sizedSegment)
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.moves.Apply(c.concurrentChanges, nil); err != nil {
		return err
	}
	c.concurrentChanges = nil
	ordered := c.sealed.Load().ordered
	position := slices.Index(ordered, inputs[0])
	c.unpublished.Store(&c.output.segment)
	c.setSealed(slices.Concat(ordered[:position], []sizedSegment{c.output.sizedSegment}, ordered[position+len(inputs):]))
	return c.moves.Commit(pebble.NoSync)
}

// publishOutput gives the output its final name, once the index that names it is durable.
func (c *compaction) publishOutput() error {
	if err := errors.Join(c.log.sync(), c.flushIndex()); err != nil {
		return err
	}
	c.writeMutex.Lock()
	err := c.files.Rename(c.output.getName()+temporarySuffix, c.output.getName())
	if err == nil {
		c.unpublished.Store(nil)
	}
	c.writeMutex.Unlock()
	return errors.Join(err, c.files.SyncDirectory())
}
