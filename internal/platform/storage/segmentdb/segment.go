package segmentdb

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

const (
	// segmentPrefix precedes the format version.
	segmentPrefix     = "segment-v"
	segmentNameFormat = segmentPrefix + "1-%010d-%010d-%d-%016x"
	temporarySuffix   = ".tmp"
)

// segment identifies a file. The order of the sequence numbers is the order of the writes.
type segment struct {
	// first and last are equal sequence numbers, until a compaction merges segments.
	first, last uint64
	// generation is 0, or exceeds that of every segment that this one replaces.
	generation uint64
	// marker starts each frame. It is random, so that no value can imitate a frame, and it names the segment in the index.
	marker uint64
}

func newSegment(first, last, generation uint64) segment {
	var marker [8]byte
	_, _ = rand.Read(marker[:]) // Read never fails.
	return segment{first, last, generation, binary.BigEndian.Uint64(marker[:])}
}

func (s segment) getName() string {
	return fmt.Sprintf(segmentNameFormat, s.first, s.last, s.generation, s.marker)
}

func parseSegmentName(name string) (s segment, isValid bool) {
	_, _ = fmt.Sscanf(name, segmentNameFormat, &s.first, &s.last, &s.generation, &s.marker) // The name is compared below.
	return s, name == s.getName()
}

// createEmptyFile durably creates or truncates the file name.
func createEmptyFile(files storage.FileSystem, name string) error {
	file, err := files.OpenFile(name, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), files.SyncDirectory())
}

// sizedSegment is a segment with the size of its frames.
type sizedSegment struct {
	segment
	size int64
}

// listSegments returns the segments in write order, after it has finished or undone an interrupted compaction.
// indexedSizes has the sealed segments that the index knows, by marker.
func listSegments(files storage.FileSystem, indexedSizes map[uint64]int64) (segments []sizedSegment, _ error) {
	names, err := files.ListFiles()
	if err != nil {
		return nil, err
	}
	var found []segment
	for _, name := range names {
		finalName, isTemporary := strings.CutSuffix(name, temporarySuffix)
		parsed, isSegment := parseSegmentName(finalName)
		_, isIndexed := indexedSizes[parsed.marker]
		switch {
		case !isSegment && strings.HasPrefix(name, segmentPrefix) && !strings.HasPrefix(name, segmentPrefix+"1-"):
			err = fmt.Errorf("%w: %s is not of version 1", storage.ErrFormat, name)
		case isSegment && isTemporary && !isIndexed:
			err = files.Remove(name)
		case isSegment && isTemporary:
			found, err = append(found, parsed), files.Rename(name, finalName)
		case isSegment:
			found = append(found, parsed)
		}
		if err != nil {
			return nil, err
		}
	}
	// The name of a compaction's output must be durable before its inputs are removed.
	if err := files.SyncDirectory(); err != nil {
		return nil, err
	}
	slices.SortFunc(found, func(a, b segment) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.generation, a.generation))
	})
	for _, next := range found {
		if count := len(segments); count > 0 && next.first <= segments[count-1].last {
			if previous := segments[count-1]; next.last > previous.last || next.generation >= previous.generation {
				return nil, fmt.Errorf("%s and %s are from different databases or backups", previous.getName(), next.getName())
			}
			if err := files.Remove(next.getName()); err != nil {
				return nil, err
			}
			continue
		}
		reader, size, err := files.OpenReader(next.getName())
		if err != nil {
			return nil, err
		}
		_ = reader.Close() // It has read nothing.
		segments = append(segments, sizedSegment{next, size})
	}
	return segments, nil
}
