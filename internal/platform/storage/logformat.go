package storage

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

// A log file is a header, one frame written by Replace, and one frame per Append:
//
//	header = logMagic | version (1) | synced size (8) | CRC-32C of the synced size (4)
//	frame  = marker (8) | CRC-32C of the other fields (4) | body size (8) | body
//	body   = { record size (8) | record }
//
// Integers are big-endian. The synced size is overwritten after each sync, within one sector, and the next sync
// makes it durable. So it covers every acknowledged frame, or after a power loss at least all but the last.
// A missing or invalid frame is corrupt if it starts below the synced size or another marker follows, and is
// otherwise torn. The marker is random per file, so that record content cannot imitate it.
//
// The header of version 1 ends after the version.
const (
	logMagic         = "bucketchain log\n"
	logVersion       = 2
	syncedSizeOffset = len(logMagic) + 1
	logHeaderSize    = syncedSizeOffset + 8 + 4
	markerSize       = 8
	checksumEnd      = markerSize + 4
	frameHeaderSize  = checksumEnd + 8
)

type frameMarker [markerSize]byte

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(frame []byte) uint32 {
	return crc32.Update(crc32.Checksum(frame[:markerSize], checksumTable), checksumTable, frame[checksumEnd:])
}

func encodeLog(records [][]byte) (marker frameMarker, content []byte) {
	_, _ = rand.Read(marker[:]) // Read never fails.
	content = appendFrame(make([]byte, logHeaderSize), marker, records)
	copy(content, slices.Concat([]byte(logMagic), []byte{logVersion}, encodeSyncedSize(len(content))))
	return marker, content
}

func encodeSyncedSize(size int) []byte {
	field := binary.BigEndian.AppendUint64(nil, uint64(size))
	return binary.BigEndian.AppendUint32(field, crc32.Checksum(field, checksumTable))
}

// decodeLogHeader returns the offset of the first frame and a size up to which frames cannot be torn.
func decodeLogHeader(content []byte) (firstOffset, syncedSize int, err error) {
	if len(content) < logHeaderSize+markerSize || !bytes.HasPrefix(content, []byte(logMagic)) {
		return 0, 0, fmt.Errorf("%w: invalid file header", ErrCorrupt)
	}
	if isLogVersion1(content) {
		return syncedSizeOffset, syncedSizeOffset + frameHeaderSize, nil // The first frame is synced before the file gets its name.
	}
	if version := content[len(logMagic)]; version > logVersion {
		return 0, 0, fmt.Errorf("%w: log version %d, expected at most %d", ErrFormat, version, logVersion)
	}
	syncedSize = int(binary.BigEndian.Uint64(content[syncedSizeOffset:]))
	if !bytes.HasPrefix(content[syncedSizeOffset:], encodeSyncedSize(syncedSize)) {
		return 0, 0, fmt.Errorf("%w: invalid checksum of the synced size", ErrCorrupt)
	}
	return logHeaderSize, syncedSize, nil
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

// decodeLog returns the records, which alias content, and the size of content without a torn last frame.
func decodeLog(content []byte) (marker frameMarker, records [][]byte, validSize int, err error) {
	offset, syncedSize, err := decodeLogHeader(content)
	if err != nil {
		return marker, nil, 0, err
	}
	marker = frameMarker(content[offset:])
	for {
		frameRecords, frameSize := decodeFrame(content[offset:], marker)
		if frameSize == 0 {
			break
		}
		records, offset = append(records, frameRecords...), offset+frameSize
	}
	if tail := content[offset:]; offset < syncedSize || bytes.LastIndex(tail, marker[:]) > 0 || isLogVersion1(content) && !isWithinOneFrame(tail, marker) {
		return marker, nil, 0, fmt.Errorf("%w: missing or invalid frame at offset %d of %d", ErrCorrupt, offset, max(syncedSize, len(content)))
	}
	return marker, records, offset, nil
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
