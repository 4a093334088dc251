package storage

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

// A log file is a header, one frame written by Replace, one frame per Append, and reserved space:
//
//	header = logMagic | version (1) | synced size (8) | reserved size (8) | CRC-32C of both sizes (4)
//	frame  = marker (8) | CRC-32C of the other fields (4) | body size (8) | body
//	body   = { record size (8) | record }
//
// Integers are big-endian. The synced size is overwritten after each sync, within one sector, and the next sync
// makes it durable. So it covers every acknowledged frame, or after a power loss at least all but the last.
// A missing or invalid frame is corrupt if it starts below the synced size or another marker follows, and is
// otherwise torn. The marker is random per file, so that record content cannot imitate it.
//
// Reserved space is zeros and then logTrailer, which ends at the reserved size. Frames overwrite it, so that their
// sync writes no file system metadata (journal/pipeline.md).
//
// The header of version 1 ends after the version. A later version must keep the header's size, and end it with the
// CRC-32C of all its other bytes, so that this version can tell it from a damaged one. Version 3 is in mirroredlog.go.
const (
	logMagic             = "bucketchain log\n"
	logTrailer           = "end of log\n"
	logVersion           = 2
	syncedSizeOffset     = len(logMagic) + 1
	headerChecksumOffset = syncedSizeOffset + 16
	logHeaderSize        = headerChecksumOffset + 4
	markerSize           = 8
	checksumEnd          = markerSize + 4
	frameHeaderSize      = checksumEnd + 8
)

type frameMarker [markerSize]byte

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(frame []byte) uint32 {
	return crc32.Update(crc32.Checksum(frame[:markerSize], checksumTable), checksumTable, frame[checksumEnd:])
}

// encodeLog returns a log with spareSize bytes of reserved space, and the size of the part before that.
func encodeLog(version byte, records [][]byte, spareSize int) (marker frameMarker, content []byte, size int) {
	_, _ = rand.Read(marker[:]) // Read never fails.
	content = appendFrame(make([]byte, logHeaderSize), marker, records)
	size = len(content)
	content = append(content, encodeReservedSpace(spareSize)...)
	copy(content, encodeLogHeader(version, size, len(content)))
	return marker, content, size
}

func encodeReservedSpace(spareSize int) []byte {
	return append(make([]byte, spareSize, spareSize+len(logTrailer)), logTrailer...)
}

func encodeLogHeader(version byte, syncedSize, reservedSize int) []byte {
	header := binary.BigEndian.AppendUint64(append([]byte(logMagic), version), uint64(syncedSize))
	header = binary.BigEndian.AppendUint64(header, uint64(reservedSize))
	return binary.BigEndian.AppendUint32(header, computeHeaderChecksum(header))
}

func computeHeaderChecksum(header []byte) uint32 {
	if header[len(logMagic)] > logVersion {
		return crc32.Checksum(header[:headerChecksumOffset], checksumTable)
	}
	return crc32.Checksum(header[syncedSizeOffset:headerChecksumOffset], checksumTable)
}

func hasValidHeaderChecksum(content []byte) bool {
	return computeHeaderChecksum(content) == binary.BigEndian.Uint32(content[headerChecksumOffset:])
}

// decodeLogHeader returns the offset of the first frame and a size up to which frames cannot be torn.
func decodeLogHeader(content []byte) (firstOffset, syncedSize int, err error) {
	if len(content) < logHeaderSize+markerSize || !bytes.HasPrefix(content, []byte(logMagic)) {
		return 0, 0, fmt.Errorf("%w: invalid file header", ErrCorrupt)
	}
	if isLogVersion1(content) {
		return syncedSizeOffset, syncedSizeOffset + frameHeaderSize, nil // The first frame is synced before the file gets its name.
	}
	switch version := content[len(logMagic)]; {
	case !hasValidHeaderChecksum(content):
		return 0, 0, fmt.Errorf("%w: invalid checksum of a header with version %d", ErrCorrupt, version)
	case version > logVersion:
		return 0, 0, fmt.Errorf("%w: log version %d is not supported for this file", ErrFormat, version)
	}
	syncedSize, err = decodeSizes(content)
	return logHeaderSize, syncedSize, err
}

// decodeSizes returns the header's synced size, and checks the trailer at its reserved size.
func decodeSizes(content []byte) (syncedSize int, err error) {
	reservedSize := int(binary.BigEndian.Uint64(content[syncedSizeOffset+8:]))
	if reservedSize < 0 || reservedSize > len(content) || !bytes.HasSuffix(content[:reservedSize], []byte(logTrailer)) {
		return 0, fmt.Errorf("%w: missing trailer before offset %d", ErrCorrupt, reservedSize)
	}
	return int(binary.BigEndian.Uint64(content[syncedSizeOffset:])), nil
}

func isLogVersion1(content []byte) bool { return content[len(logMagic)] == 1 }

func appendFrame(buffer []byte, marker frameMarker, records [][]byte) []byte {
	bodySize := 0
	for _, record := range records {
		bodySize += 8 + len(record)
	}
	start := len(buffer)
	buffer = append(slices.Grow(buffer, frameHeaderSize+bodySize), marker[:]...)
	buffer = binary.BigEndian.AppendUint64(append(buffer, 0, 0, 0, 0), uint64(bodySize))
	for _, record := range records {
		buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(len(record))), record...)
	}
	binary.BigEndian.PutUint32(buffer[start+markerSize:], computeChecksum(buffer[start:]))
	return buffer
}

// decodeLog returns the records, which alias content, without those of a torn last frame.
func decodeLog(content []byte) (records [][]byte, err error) {
	offset, syncedSize, err := decodeLogHeader(content)
	if err != nil {
		return nil, err
	}
	marker := frameMarker(content[offset:])
	records, offset, err = decodeFrames(offset, syncedSize, marker, content)
	if err == nil && isLogVersion1(content) && !isWithinOneFrame(content[offset:], marker) {
		return nil, fmt.Errorf("%w: invalid frame at offset %d of %d", ErrCorrupt, offset, len(content))
	}
	return records, err
}

// decodeFrames returns the records from offset on, and the end of their last frame. It takes each frame from the first of
// copies in which it is valid.
func decodeFrames(offset, syncedSize int, marker frameMarker, copies ...[]byte) (records [][]byte, end int, err error) {
	getTail := func(content []byte) []byte { return content[min(offset, len(content)):] }
	for index := 0; index < len(copies); {
		if frameRecords, frameSize := decodeFrame(getTail(copies[index]), marker); frameSize > 0 {
			records, offset, index = append(records, frameRecords...), offset+frameSize, 0
		} else {
			index++
		}
	}
	if offset < syncedSize || slices.ContainsFunc(copies, func(content []byte) bool { return bytes.LastIndex(getTail(content), marker[:]) > 0 }) {
		return nil, 0, fmt.Errorf("%w: missing or invalid frame at offset %d of %d", ErrCorrupt, offset, max(syncedSize, len(copies[0])))
	}
	return records, offset, nil
}

// isWithinOneFrame reports whether tail is too short for a frame, or starts with a frame header that covers all of it.
func isWithinOneFrame(tail []byte, marker frameMarker) bool {
	return len(tail) < frameHeaderSize || frameMarker(tail) == marker && binary.BigEndian.Uint64(tail[checksumEnd:]) >= uint64(len(tail)-frameHeaderSize)
}

// decodeFrame returns a frameSize of 0 if content does not start with a valid frame.
func decodeFrame(content []byte, marker frameMarker) (records [][]byte, frameSize int) {
	if len(content) < frameHeaderSize || frameMarker(content) != marker {
		return nil, 0
	}
	body, _, isValid := cutSized(content[checksumEnd:])
	frameSize = frameHeaderSize + len(body)
	if !isValid || computeChecksum(content[:frameSize]) != binary.BigEndian.Uint32(content[markerSize:]) {
		return nil, 0
	}
	for len(body) > 0 {
		var record []byte
		if record, body, isValid = cutSized(body); !isValid {
			return nil, 0
		}
		records = append(records, record)
	}
	return records, frameSize
}

func cutSized(content []byte) (value, rest []byte, isValid bool) {
	if len(content) < 8 || binary.BigEndian.Uint64(content) > uint64(len(content)-8) {
		return nil, nil, false
	}
	end := 8 + binary.BigEndian.Uint64(content)
	return content[8:end:end], content[end:], true
}
