package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

// A mirrored log is one file with two copies of a log (logformat.go), interleaved in blocks: block i of the copies is
// at blocks 2i and 2i+1 of the file. No sector holds bytes of both, and one sync makes both durable. Each copy
// alone therefore has every acknowledged frame, and cannot be older than the other.
const (
	mirroredLogVersion = 3
	mirrorBlockSize    = 4096
)

// CreateMirroredLog is CreateLog for a log that survives damage to one of its two copies.
func CreateMirroredLog(fileSystem FileSystem, name string, records ...[]byte) (*FileLog, error) {
	log := &FileLog{fileSystem: fileSystem, name: name, version: mirroredLogVersion}
	if err := log.createFile(records); err != nil {
		return nil, err
	}
	return log, nil
}

// OpenMirroredLog is OpenLog for a mirrored log, and converts any other log to one.
// isRepaired reports that a copy was damaged, and that the other had the missing part.
func OpenMirroredLog(fileSystem FileSystem, name string) (log *FileLog, records [][]byte, isRepaired bool, err error) {
	log = &FileLog{fileSystem: fileSystem, name: name, version: mirroredLogVersion}
	records, err = log.loadFile(func(content []byte) (decoded [][]byte, err error) {
		decoded, isRepaired, err = decodeMirroredLog(content)
		return decoded, err
	})
	if err != nil {
		return nil, nil, false, err
	}
	return log, records, isRepaired, nil
}

type fileWrite struct {
	offset int
	data   []byte
}

// mirroredFile writes both copies. The offsets of WriteAt are those within a copy.
type mirroredFile struct{ File }

// WriteAt implements File.
func (f mirroredFile) WriteAt(data []byte, offset int64) (int, error) {
	for _, write := range listMirroredWrites(data, int(offset)) {
		if _, err := f.File.WriteAt(write.data, int64(write.offset)); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// listMirroredWrites returns the file's writes, at most three and in ascending order, that put data at offset in both copies.
func listMirroredWrites(data []byte, offset int) (writes []fileWrite) {
	for len(data) > 0 {
		part := data[:min(len(data), mirrorBlockSize-offset%mirrorBlockSize)]
		firstOffset := offset + offset/mirrorBlockSize*mirrorBlockSize
		for _, fileOffset := range [...]int{firstOffset, firstOffset + mirrorBlockSize} {
			if last := len(writes) - 1; last >= 0 && writes[last].offset+len(writes[last].data) == fileOffset {
				writes[last].data = append(writes[last].data, part...)
			} else {
				writes = append(writes, fileWrite{fileOffset, slices.Clip(part)})
			}
		}
		data, offset = data[len(part):], offset+len(part)
	}
	return writes
}

// interleaveCopies returns the content of the file in which both copies are log.
func interleaveCopies(log []byte) []byte {
	content := make([]byte, 0, 2*len(log)+mirrorBlockSize)
	for block := range slices.Chunk(log, mirrorBlockSize) {
		content = append(append(append(content, block...), make([]byte, mirrorBlockSize-len(block))...), block...)
	}
	return content
}

func splitCopies(content []byte) [][]byte {
	copies := make([][]byte, 2)
	for index, block := range slices.Collect(slices.Chunk(content, mirrorBlockSize)) {
		copies[index%2] = append(copies[index%2], block...)
	}
	return copies
}

// decodeMirroredLog is decodeLog for the file of a log of any version.
func decodeMirroredLog(content []byte) (records [][]byte, isRepaired bool, err error) {
	copies := splitCopies(content)
	if !slices.ContainsFunc(copies, hasMirroredHeader) {
		records, err = decodeLog(content)
		return records, false, err
	}
	if records, err = decodeCopies(copies...); err != nil {
		return nil, false, err
	}
	_, firstErr := decodeCopies(copies[0])
	_, secondErr := decodeCopies(copies[1])
	return records, cmp.Or(firstErr, secondErr) != nil, nil
}

func hasMirroredHeader(content []byte) bool {
	return len(content) >= logHeaderSize && bytes.HasPrefix(content, []byte(logMagic)) && content[len(logMagic)] == mirroredLogVersion && hasValidHeaderChecksum(content)
}

// decodeCopies needs one copy with a valid header and trailer, and takes each frame from any copy in which it is valid.
func decodeCopies(copies ...[]byte) ([][]byte, error) {
	var syncedSizes []int
	var markers []frameMarker
	for _, content := range copies {
		if len(content) < logHeaderSize+markerSize {
			continue
		}
		if size, err := decodeSizes(content); err == nil && hasMirroredHeader(content) {
			syncedSizes = append(syncedSizes, size)
		}
		marker := frameMarker(content[logHeaderSize:])
		if _, frameSize := decodeFrame(content[logHeaderSize:], marker); frameSize > 0 {
			markers = append(markers, marker)
		}
	}
	// Different markers mean that one copy has blocks of another file.
	if markers = slices.Compact(markers); len(syncedSizes) == 0 || len(markers) != 1 {
		return nil, fmt.Errorf("%w: %d copies have a valid header and trailer, and the valid first frames have %d markers", ErrCorrupt, len(syncedSizes), len(markers))
	}
	records, _, err := decodeFrames(logHeaderSize, slices.Max(syncedSizes), markers[0], copies...)
	return records, err
}
