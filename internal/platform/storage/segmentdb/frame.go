package segmentdb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// A segment is a sequence of frames. A frame holds one atomic write:
//
//	frame     = marker (8) | checksum (4) | directory size (4) | synced size (8) | directory | values
//	directory = { kind (1) | key size | key | (value size | CRC-32C of the value (4)) or (end size | end) or nothing }
//
// Fixed integers are big-endian, and the other sizes are varints. The checksum is the CRC-32C of the frame's offset, the
// next two fields and the directory, so a replay reads no value. The segment was durable up to the synced size when the
// frame was written. An empty frame follows each sync, so that damage to the last write differs from a torn write.
const (
	checksumOffset      = 8
	directorySizeOffset = 12
	syncedSizeOffset    = 16
	frameHeaderSize     = 24
)

// operationKind is a stored value.
type operationKind byte

const (
	kindSet operationKind = iota + 1
	kindDelete
	kindDeleteRange
	// kindSeal is the only operation of a sealed segment's last frame.
	kindSeal
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// location is the position of a value.
type location struct {
	marker       uint64
	offset, size int64
	checksum     uint32
}

// operation is an entry of a directory.
type operation struct {
	kind     operationKind
	key, end []byte
	// location belongs to kindSet, and so does value, which is nil in a frame that was read.
	location location
	value    []byte
}

type frame struct {
	operations             []operation
	start, end, syncedSize int64
}

func newSetOperation(key, value []byte) operation {
	return operation{kind: kindSet, key: key, value: value, location: location{size: int64(len(value)), checksum: crc32.Checksum(value, checksumTable)}}
}

func newOperations(entries []storage.Entry) []operation {
	operations := make([]operation, 0, len(entries))
	for _, entry := range entries {
		switch {
		case entry.End != nil:
			if bytes.Compare(entry.Key, entry.End) < 0 {
				operations = append(operations, operation{kind: kindDeleteRange, key: entry.Key, end: entry.End})
			}
		case entry.Value == nil:
			operations = append(operations, operation{kind: kindDelete, key: entry.Key})
		default:
			operations = append(operations, newSetOperation(entry.Key, entry.Value))
		}
	}
	return operations
}

func appendSized(data, field []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

func computeFrameChecksum(prefix []byte, start int64) uint32 {
	seed := crc32.Checksum(binary.BigEndian.AppendUint64(nil, uint64(start)), checksumTable)
	return crc32.Update(seed, checksumTable, prefix[directorySizeOffset:])
}

// encodePrefix returns the header and the directory in the storage of buffer. It sets f.end and the locations.
func (f *frame) encodePrefix(buffer []byte, marker uint64) []byte {
	prefix := binary.BigEndian.AppendUint64(buffer[:0], marker)
	prefix = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(prefix, 0), uint64(f.syncedSize))
	for _, next := range f.operations {
		switch prefix = appendSized(append(prefix, byte(next.kind)), next.key); next.kind {
		case kindSet:
			prefix = binary.BigEndian.AppendUint32(binary.AppendUvarint(prefix, uint64(next.location.size)), next.location.checksum)
		case kindDeleteRange:
			prefix = appendSized(prefix, next.end)
		}
	}
	binary.BigEndian.PutUint32(prefix[directorySizeOffset:], uint32(len(prefix)-frameHeaderSize))
	binary.BigEndian.PutUint32(prefix[checksumOffset:], computeFrameChecksum(prefix, f.start))
	f.locateValues(marker, len(prefix))
	return prefix
}

func (f *frame) locateValues(marker uint64, prefixSize int) {
	f.end = f.start + int64(prefixSize)
	for index := range f.operations {
		target := &f.operations[index].location
		target.marker, target.offset = marker, f.end
		f.end += target.size
	}
}

func (f *frame) isSeal() bool { return len(f.operations) == 1 && f.operations[0].kind == kindSeal }

func cutSized(data []byte) (field, rest []byte, isValid bool) {
	size, length := binary.Uvarint(data)
	if length <= 0 || size > uint64(len(data)-length) {
		return nil, nil, false
	}
	return data[length:][:size], data[length:][size:], true
}

// decodeDirectory returns operations that alias directory.
func decodeDirectory(directory []byte) (operations []operation, isValid bool) {
	const maxValueSize = 1 << 32
	for len(directory) > 0 {
		next := operation{kind: operationKind(directory[0])}
		switch next.key, directory, isValid = cutSized(directory[1:]); next.kind {
		case kindSet:
			size, length := binary.Uvarint(directory)
			if length <= 0 || size > maxValueSize || len(directory) < length+crc32.Size {
				return nil, false
			}
			next.location = location{size: int64(size), checksum: binary.BigEndian.Uint32(directory[length:])}
			directory = directory[length+crc32.Size:]
		case kindDeleteRange:
			next.end, directory, _ = cutSized(directory)
			isValid = bytes.Compare(next.key, next.end) < 0
		case kindDelete, kindSeal:
		default:
			isValid = false
		}
		if operations = append(operations, next); !isValid {
			return nil, false
		}
	}
	return operations, true
}

// errDamaged reports a value that differs from the one that was written.
var errDamaged = errors.New("checksum mismatch")

// readValue returns the verified value at source, in the storage of buffer.
func readValue(file io.ReaderAt, source location, buffer []byte) ([]byte, error) {
	value := slices.Grow(buffer[:0], int(source.size)+1)[:source.size] // An empty value must not be nil.
	if count, err := file.ReadAt(value, source.offset); count < len(value) && !errors.Is(err, io.EOF) {
		return value, err
	} else if count < len(value) || crc32.Checksum(value, checksumTable) != source.checksum {
		return value, errDamaged
	}
	return value, nil
}

// frameReader reads the frames of one segment.
type frameReader struct {
	sizedSegment
	file io.ReaderAt
	// window holds the bytes from windowStart on.
	window      []byte
	windowStart int64
}

// readRange returns size bytes from start on, or fewer at the segment's end. They are valid until the next call.
func (r *frameReader) readRange(start, size int64) ([]byte, error) {
	const readAheadSize = 8 << 10
	size = min(size, r.size-start)
	if start < r.windowStart || start+size > r.windowStart+int64(len(r.window)) {
		windowSize := int(min(max(size, readAheadSize), r.size-start))
		r.window, r.windowStart = slices.Grow(r.window[:0], windowSize)[:windowSize], start
		count, err := r.file.ReadAt(r.window, start)
		if count < windowSize && !errors.Is(err, io.EOF) {
			return nil, err
		}
		clear(r.window[count:]) // The file has been truncated.
	}
	return r.window[start-r.windowStart:][:size], nil
}

// readFrame returns nil unless a valid prefix is at start. The values may be damaged, or extend beyond the segment.
func (r *frameReader) readFrame(start int64) (*frame, error) {
	header, err := r.readRange(start, frameHeaderSize)
	if len(header) < frameHeaderSize || binary.BigEndian.Uint64(header) != r.marker {
		return nil, err
	}
	prefixSize := frameHeaderSize + int64(binary.BigEndian.Uint32(header[directorySizeOffset:]))
	if prefixSize > r.size-start {
		return nil, nil
	}
	prefix, err := r.readRange(start, prefixSize)
	if err != nil || computeFrameChecksum(prefix, start) != binary.BigEndian.Uint32(prefix[checksumOffset:]) {
		return nil, err
	}
	operations, isValid := decodeDirectory(bytes.Clone(prefix[frameHeaderSize:]))
	if !isValid {
		return nil, nil
	}
	read := &frame{operations: operations, start: start, syncedSize: int64(binary.BigEndian.Uint64(prefix[syncedSizeOffset:]))}
	read.locateValues(r.marker, len(prefix))
	return read, nil
}

// findFrame returns the first frame from start on, or nil.
func (r *frameReader) findFrame(start int64) (*frame, error) {
	const searchSize = 4 << 10
	marker := binary.BigEndian.AppendUint64(nil, r.marker)
	for start+frameHeaderSize <= r.size {
		if found, err := r.readFrame(start); found != nil || err != nil {
			return found, err
		}
		data, err := r.readRange(start+1, searchSize)
		if err != nil {
			return nil, err
		}
		if index := bytes.Index(data, marker); index >= 0 {
			start += 1 + int64(index)
		} else {
			start += int64(1 + len(data) - len(marker))
		}
	}
	return nil, nil
}

// scanFrames visits the readable frames of source from start on. followsDamage states that unreadable bytes precede one.
func scanFrames(files storage.FileSystem, source sizedSegment, start int64, visit func(file io.ReaderAt, next *frame, followsDamage bool) error) error {
	file, _, err := files.OpenReader(source.getName())
	if err != nil {
		return err
	}
	defer file.Close()
	for reader := (&frameReader{sizedSegment: source, file: file}); ; {
		next, err := reader.findFrame(start)
		if next == nil {
			return err
		}
		if err := visit(file, next, next.start != start); err != nil {
			return err
		}
		start = next.end
	}
}
