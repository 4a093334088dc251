package pebbledb

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// A damaged table fails every compaction that includes it, so overwriting its keys does not suffice. A repair replaces
// the table's key range, on every level, with the newest readable value of each key (journal/damaged-tables.md).

const (
	// maxRepairCount ends the attempts on a disk that damages the repaired tables too.
	maxRepairCount = 64
	// CorruptSuffix names the copy of a damaged table that a repair keeps.
	CorruptSuffix = ".corrupt"
)

// readWithRepair calls read, and again after repairing each damaged table that it reports.
func (p *Database) readWithRepair(read func() error) (err error) {
	for range maxRepairCount {
		if err = read(); pebble.ExtractDataCorruptionInfo(err) == nil {
			break
		}
		p.repairTable(pebble.ExtractDataCorruptionInfo(err))
	}
	return err
}

// scheduleRepair must not block. A compaction whose report it drops fails and reports again.
func (p *Database) scheduleRepair(damage pebble.DataCorruptionInfo) {
	if p.isRepairPending.CompareAndSwap(false, true) {
		go func() {
			defer p.isRepairPending.Store(false)
			p.repairTable(&damage)
		}()
	}
}

func (p *Database) repairTable(damage *pebble.DataCorruptionInfo) {
	p.repairMutex.Lock()
	defer p.repairMutex.Unlock()
	if p.isClosed {
		return
	}
	span := getSpan(damage)
	err := p.replaceDamagedRange(damage, span)
	// A second damaged table cannot be cut at the end of the span, so the span grows to hold it.
	for count := 0; pebble.ExtractDataCorruptionInfo(err) != nil && count < maxRepairCount; count++ {
		other := getSpan(pebble.ExtractDataCorruptionInfo(err))
		span = pebble.KeyRange{Start: []byte(min(string(span.Start), string(other.Start))), End: []byte(max(string(span.End), string(other.End)))}
		err = p.replaceDamagedRange(damage, span)
	}
	if err != nil {
		p.logger.Error("cannot repair a damaged database table", "file", damage.Path, "error", err)
	}
}

func getSpan(damage *pebble.DataCorruptionInfo) pebble.KeyRange {
	return pebble.KeyRange{Start: damage.Bounds.Start, End: append(slices.Clip(damage.Bounds.End.Key), 0)}
}

func (p *Database) replaceDamagedRange(damage *pebble.DataCorruptionInfo, span pebble.KeyRange) error {
	// The flush makes storage.RepairKey durable before any key is lost, and puts every key into a table.
	if err := errors.Join(p.database.Set([]byte(storage.RepairKey), []byte(damage.Path), pebble.NoSync), p.database.Flush()); err != nil {
		return err
	}
	levels, err := p.database.SSTables(pebble.WithKeyRangeFilter(span.Start, span.End))
	if err != nil {
		return err
	}
	slices.SortFunc(levels[0], func(a, b pebble.SSTableInfo) int { return cmp.Compare(b.LargestSeqNum, a.LargestSeqNum) })
	// The files are opened at once, because a compaction may delete them. The repair then fails, and is repeated.
	var paths []string
	files := map[string]vfs.File{}
	for _, table := range slices.Concat(levels...) {
		path := p.options.FS.PathJoin(p.path, fmt.Sprintf("%s.sst", table.BackingSSTNum))
		if files[path] != nil {
			continue
		}
		if files[path], err = p.options.FS.Open(path); err != nil {
			return err
		}
		defer files[path].Close()
		paths = append(paths, path)
	}
	if files[damage.Path] == nil {
		return nil // An earlier repair has removed it.
	}
	p.logger.Error("replacing a damaged database table", "file", damage.Path, "cause", damage.Details.Error())
	var keys [][]byte
	var tables [][]sstable.ReadableFile
	for _, path := range paths {
		file := files[path]
		tableKeys, err := p.listKeys(file, span)
		if err != nil || path == damage.Path {
			if err := vfs.LinkOrCopy(p.options.FS, path, path+CorruptSuffix); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
		if err != nil {
			if file, err = p.salvageTable(file); err == nil {
				tableKeys, err = p.listKeys(file, span)
			}
		}
		if err != nil {
			return err
		}
		keys, tables = append(keys, tableKeys...), append(tables, []sstable.ReadableFile{borrowedFile{file}})
	}
	slices.SortFunc(keys, bytes.Compare)
	return p.replaceRange(span, slices.CompactFunc(keys, bytes.Equal), tables)
}

// borrowedFile ignores Close.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

// listKeys returns the keys of a table within span.
func (p *Database) listKeys(file vfs.File, span pebble.KeyRange) (keys [][]byte, _ error) {
	iterator, err := pebble.NewExternalIter(p.options, &pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End}, [][]sstable.ReadableFile{{borrowedFile{file}}})
	if err != nil {
		return nil, err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		keys = append(keys, bytes.Clone(iterator.Key()))
	}
	return keys, iterator.Close()
}

// replaceRange atomically replaces span with the current values of the sorted keys. If damage hides the current value
// of a key, it takes the newest one in tables, which are readable and in order from the newest to the oldest.
func (p *Database) replaceRange(span pebble.KeyRange, keys [][]byte, tables [][]sstable.ReadableFile) error {
	readable, err := pebble.NewExternalIter(p.options, &pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End}, tables)
	if err != nil {
		return err
	}
	defer readable.Close()
	path := p.options.FS.PathJoin(p.path, "repair.tmp")
	file, err := p.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), p.options.MakeWriterOptions(0, p.database.TableFormat()))
	err = writer.DeleteRange(span.Start, span.End) // Pebble ignores an empty table.
	for _, key := range keys {
		var setErr error
		getErr := p.visitValue(key, func(value []byte) { setErr = writer.Set(key, value) })
		if pebble.IsCorruptionError(getErr) {
			if readable.SeekGE(key) && bytes.Equal(readable.Key(), key) && string(key) != storage.MetadataKey {
				setErr = writer.Set(key, readable.Value())
			}
			getErr = readable.Error()
		}
		if setErr != nil || getErr != nil {
			return errors.Join(setErr, getErr, writer.Close())
		}
	}
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	_, err = p.database.IngestAndExcise(context.Background(), []string{path}, nil, nil, span)
	return err
}
