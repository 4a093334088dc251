package bucketstore

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// segmentsPerLimit bounds a segment to this fraction of the retention time and of the disk limit.
// The store deletes whole segments, so that range deletions stay few.
const segmentsPerLimit = 64

// Limits bound a Store.
type Limits struct {
	// CacheSize is the bytes of whole buckets in memory.
	CacheSize int
	// Retention is the age from which a bucket expires. Both its timestamp and the intervals of the later final blocks
	// must show that age, so that neither a halt nor rushed blocks shorten it.
	Retention time.Duration
	// DiskSize is the bytes in the database. It takes precedence over Retention.
	DiskSize int
}

// segment describes the stored buckets of the heights after the previous segment's, up to lastHeight.
type segment struct {
	lastHeight uint64
	size       int
	// timestampMS is the highest of those heights. It is 0 in a record without one, which expires with the next that has one.
	timestampMS uint64
}

func decodeSegment(key, value []byte) segment {
	size, length := binary.Uvarint(value)
	timestampMS, _ := binary.Uvarint(value[max(length, 0):])
	return segment{binary.BigEndian.Uint64(key[len(key)-8:]), int(size), timestampMS}
}

// segmentList tracks the size and age of the database's buckets.
type segmentList struct {
	limits Limits
	// segments is ascending by height, and size is its total.
	segments []segment
	size     int
}

func (l *segmentList) canExtend(s segment, timestampMS uint64) bool {
	periodMS := uint64(max(l.limits.Retention.Milliseconds()/segmentsPerLimit, 1))
	return s.size < l.limits.DiskSize/segmentsPerLimit && s.timestampMS/periodMS == timestampMS/periodMS
}

// addOldest is add for heights in descending order.
func (l *segmentList) addOldest(height, timestampMS uint64, size int) []storage.Entry {
	if len(l.segments) > 0 && height < l.segments[0].lastHeight && !l.canExtend(l.segments[0], timestampMS) {
		l.segments = slices.Insert(l.segments, 0, segment{lastHeight: height})
	}
	return l.add(height, timestampMS, size)
}

// estimateRetention assumes the full retention until half of the disk limit is in use.
func (l *segmentList) estimateRetention() time.Duration {
	if 2*l.size < l.limits.DiskSize {
		return l.limits.Retention
	} else if len(l.segments) < 2 {
		return 0
	}
	first, last := l.segments[0], l.segments[len(l.segments)-1]
	spanMS := float64(last.timestampMS-min(first.timestampMS, last.timestampMS)) * float64(l.limits.DiskSize) / float64(max(l.size-first.size, 1))
	return time.Duration(min(spanMS, float64(l.limits.Retention.Milliseconds()))) * time.Millisecond
}

// add accounts for size bytes at height, and returns the database entries that record it.
func (l *segmentList) add(height, timestampMS uint64, size int) (entries []storage.Entry) {
	index, _ := slices.BinarySearchFunc(l.segments, height, func(s segment, height uint64) int { return cmp.Compare(s.lastHeight, height) })
	if index == len(l.segments) {
		if index > 0 && l.canExtend(l.segments[index-1], timestampMS) {
			index--
			entries = append(entries, storage.Entry{Key: buildHeightKey(segmentTag, l.segments[index].lastHeight)})
		} else {
			l.segments = append(l.segments, segment{})
		}
		l.segments[index].lastHeight = height
	}
	target := &l.segments[index]
	target.size, target.timestampMS, l.size = target.size+size, max(target.timestampMS, timestampMS), l.size+size
	value := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(target.size)), target.timestampMS)
	return append(entries, storage.Entry{Key: buildHeightKey(segmentTag, target.lastHeight), Value: value})
}

// prune removes the segments beyond the limits, and returns the database entries that delete them.
// isEarly reports that the disk limit removed one within the retention time.
func (l *segmentList) prune(chain *protocol.Chain, final *protocol.Header) (entries []storage.Entry, isEarly bool) {
	cutoffMS, expiredCount := final.TimestampMS-min(final.TimestampMS, uint64(l.limits.Retention.Milliseconds())), 0
	var cutoffHeight uint64
	if epochstore.HasEpoch(chain, final) {
		cutoffHeight = final.Height - min(final.Height, epochstore.CountBlocks(chain, final.Number, l.limits.Retention))
	}
	for index := 0; index < len(l.segments) && l.segments[index].timestampMS < cutoffMS && l.segments[index].lastHeight <= cutoffHeight; index++ {
		if l.segments[index].timestampMS != 0 {
			expiredCount = index + 1
		}
	}
	count := 0
	for ; count < expiredCount || l.size > l.limits.DiskSize; count++ {
		l.size -= l.segments[count].size
	}
	if count > 0 {
		for _, tag := range []byte{bucketTag, indexTag, segmentTag} {
			entries = append(entries, storage.Entry{Key: buildHeightKey(tag, 0), End: buildHeightKey(tag, l.segments[count-1].lastHeight+1)})
		}
	}
	l.segments = l.segments[count:]
	return entries, count > expiredCount
}
