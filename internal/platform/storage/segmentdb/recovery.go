package segmentdb

import (
	"cmp"
	"encoding/hex"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// recoverLog opens the segments after any crash or damage, and brings the index up to date with them.
func (d *Database) recoverLog() error {
	var indexed coverage
	indexErr := d.openIndex()
	if indexErr == nil {
		indexed, indexErr = d.index.readCoverage()
	}
	segments, err := listSegments(d.files, indexed.sealedSizes)
	if err != nil {
		return err
	}
	segments, isActiveDamaged, err := d.openNewestSegment(segments, indexed)
	if err != nil {
		return err
	}
	active := d.log.getActive()
	d.setSealed(segments)
	position := indexed.findCheckpoint(append(slices.Clip(segments), active))
	if position >= 0 && !d.isIndexDamaged.Load() {
		err = d.replaySegments(position, indexed.checkpoint.size)
	} else {
		if len(segments) > 0 || active.size > 0 {
			d.logger.Warn("rebuilding the database's index, which is missing, damaged or does not match the segments", "error", indexErr)
		}
		err = d.rebuildIndex()
	}
	if err == nil && position < 0 && indexed.hasCheckpoint {
		err = d.reportDamage(active.segment, errors.New("the segments differ from those that the index has seen"))
	}
	if err == nil && isActiveDamaged {
		// Only the newest segment is verified at each start, so the next one does not report this damage again.
		err = errors.Join(d.rotateLog(), d.reportDamage(active.segment, errors.New("the newest writes are unreadable, or their segments are missing")))
	}
	return err
}

// openNewestSegment opens the log at the end of segments. It returns the sealed ones, and whether that end is damaged or missing.
func (d *Database) openNewestSegment(segments []sizedSegment, indexed coverage) (sealed []sizedSegment, isDamaged bool, _ error) {
	count := len(segments)
	if count == 0 {
		return nil, false, d.log.openSegment(sizedSegment{segment: newSegment(1, 1, 0)})
	}
	// An interrupted rotation is undone, because its seal may be absent, torn or not yet synced.
	var unused *sizedSegment
	if count > 1 && isRotationInterrupted(segments[count-2], segments[count-1], indexed) {
		unused, count = &segments[count-1], count-1
	}
	newest := segments[count-1]
	end, err := segmentEnd{hasSeal: true}, error(nil) // A compaction's output is always sealed.
	if newest.generation == 0 {
		if end, err = findEnd(d.files, newest, indexed.checkpoint); err != nil {
			return nil, false, err
		}
	}
	// Either the later segments are missing, or this one has unreadable sectors. Those may be readable again later, so it is not truncated.
	if end.hasSeal && unused == nil || d.files.hasReadError.Load() {
		return segments[:count], true, d.log.openSegment(*cmp.Or(unused, &sizedSegment{segment: newSegment(newest.last+1, newest.last+1, 0)}))
	}
	if err = d.log.openSegment(sizedSegment{newest.segment, end.size}); err == nil && unused != nil {
		err = errors.Join(d.files.Remove(unused.getName()), d.files.SyncDirectory())
	}
	return segments[:count-1], end.isDamaged, err
}

func isRotationInterrupted(previous, newest sizedSegment, indexed coverage) bool {
	_, isSealIndexed := indexed.sealedSizes[previous.marker]
	return newest.size == 0 && newest.first == previous.last+1 && newest.generation == 0 && previous.generation == 0 && !isSealIndexed
}

// segmentEnd describes the newest segment.
type segmentEnd struct {
	// size excludes a torn tail and a seal. isDamaged describes the bytes below it.
	size               int64
	isDamaged, hasSeal bool
}

// findEnd verifies the newest segment.
// Invalid bytes are torn unless a later frame or the index's checkpoint proves that they were synced.
func findEnd(files storage.FileSystem, newest sizedSegment, checkpoint location) (found segmentEnd, err error) {
	var syncedSize, end int64
	var invalidStarts []int64
	var value []byte
	if checkpoint.marker == newest.marker {
		syncedSize = checkpoint.size
	}
	err = scanFrames(files, newest, 0, func(file io.ReaderAt, next *frame, followsDamage bool) (err error) {
		if followsDamage {
			invalidStarts = append(invalidStarts, end)
		}
		if syncedSize, end = max(syncedSize, next.syncedSize), next.end; end > newest.size {
			end = next.start
			return nil
		}
		for _, set := range next.operations {
			if err == nil && set.kind == kindSet {
				value, err = readValue(file, set.location, value)
			}
		}
		if found.hasSeal = next.isSeal(); found.hasSeal || errors.Is(err, errDamaged) {
			invalidStarts, err = append(invalidStarts, next.start), nil
		}
		return err
	})
	for _, start := range invalidStarts {
		if start >= syncedSize {
			found.size = start
			return found, err
		}
		found.isDamaged = true
	}
	found.size, found.isDamaged = end, found.isDamaged || end < syncedSize
	return found, err
}

// rebuildIndex replaces the index. The caller holds every mutex, or has not shared the database.
func (d *Database) rebuildIndex() error {
	if err := d.resetIndex(); err != nil {
		return err
	}
	return d.replaySegments(0, 0)
}

// replaySegments indexes the frames from the offset start of the segment at position on.
func (d *Database) replaySegments(position int, start int64) error {
	const maxBatchSize = 128 << 10
	segments, batch := append(slices.Clip(d.sealed.Load().ordered), d.log.getActive()), d.index.newBatch()
	defer func() { _ = batch.Close() }() // Close only releases memory.
	var damaged []segment
	commit := func(checkpoint sizedSegment) error {
		// After a crash before the damage is reported, the next start must find it again.
		if batch.setCheckpoint(checkpoint); len(damaged) > 0 {
			_ = batch.Delete([]byte(checkpointKey), nil)
		}
		err := batch.Commit(pebble.NoSync)
		batch.Reset()
		return err
	}
	for ; position < len(segments); position, start = position+1, 0 {
		current, isSealed := segments[position], position == len(segments)-1
		skipDamage := func() {
			damaged = append(damaged, current.segment)
			batch.addOperations(operation{kind: kindDelete, key: []byte(storage.MetadataKey)})
		}
		if position == 0 && current.first != 1 || position > 0 && current.first != segments[position-1].last+1 {
			skipDamage()
		}
		if err := scanFrames(d.files, current, start, func(_ io.ReaderAt, next *frame, followsDamage bool) error {
			if followsDamage {
				skipDamage()
			}
			batch.addOperations(next.operations...)
			if isSealed = isSealed || next.isSeal(); batch.Len() < maxBatchSize || next.isSeal() {
				return nil
			}
			return commit(sizedSegment{current.segment, next.end})
		}); err != nil {
			return err
		}
		if !isSealed {
			skipDamage()
		}
		if position < len(segments)-1 {
			batch.addSealed(current)
		}
	}
	err := commit(segments[len(segments)-1])
	for _, source := range damaged {
		err = errors.Join(err, d.reportDamage(source, errors.New("frames in or before the segment are missing or unreadable")))
	}
	return cmp.Or(err, d.updateIndex(func(batch indexBatch) { batch.setCheckpoint(d.log.getActive()) }))
}

// reportDamage changes storage.RepairKey. It logs and syncs once for each segment. The caller holds writeMutex.
func (d *Database) reportDamage(source segment, cause error) error {
	active := d.log.getActive()
	position := location{marker: active.marker, offset: active.size}
	if err := d.appendOperations([]operation{newSetOperation([]byte(storage.RepairKey), hex.AppendEncode(nil, position.encode()))}); err != nil || d.damagedMarkers[source.marker] {
		return err
	}
	d.damagedMarkers[source.marker] = true
	d.logger.Error("a database segment is damaged, and its unreadable values are dropped", "file", source.getName(), "cause", cause)
	return d.log.sync()
}

// reportIndexDamage must not block, because Pebble calls it.
func (d *Database) reportIndexDamage() {
	d.isIndexDamaged.Store(true)
	select {
	case d.wakeups <- struct{}{}:
	default:
	}
}

// retryWithNewIndex calls use, and once more after a rebuild if the index is damaged. The caller holds no mutex.
func (d *Database) retryWithNewIndex(use func() error) error {
	if err := use(); !pebble.IsCorruptionError(err) {
		return err
	}
	if err := d.repairIndex(); err != nil {
		return err
	}
	return use()
}

// repairIndex rebuilds a damaged index. Reads and writes wait meanwhile. After a failure, all of them fail.
func (d *Database) repairIndex() error {
	d.compactionMutex.Lock()
	defer d.compactionMutex.Unlock()
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	d.indexMutex.Lock()
	defer d.indexMutex.Unlock()
	if d.indexFailure == nil && d.isIndexDamaged.Load() {
		d.logger.Error("rebuilding the database's index, which is damaged")
		d.indexFailure = d.rebuildIndex()
	}
	return d.indexFailure
}

// checkIndexError returns err, and notes any damage that it reports. The caller holds a mutex that keeps the index in place.
func (d *Database) checkIndexError(err error) error {
	if pebble.IsCorruptionError(err) {
		d.reportIndexDamage()
	}
	return err
}
