package storage

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

// A log file is logMagic, a version byte, one frame written by Replace, and one frame per Append:
//
//	frame = marker (8) | CRC-32C of the other fields (4) | body size (8) | body
//	body  = { record size (8) | record }
//
// Integers are big-endian. A frame is written only after the previous one is synced, so a damaged frame is torn
// if it is the last, and corrupt if another marker follows. The marker is random per file, so that record
// content cannot imitate it. Damage confined to the last appended frame is indistinguishable from a torn write.
const (
	logMagic        = "bucketchain log\n"
	logVersion      = 1
	markerSize      = 8
	checksumEnd     = markerSize + 4
	frameHeaderSize = checksumEnd + 8
)

type frameMarker [markerSize]byte

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(frame []byte) uint32 {
	return crc32.Update(crc32.Checksum(frame[:markerSize], checksumTable), checksumTable, frame[checksumEnd:])
}

func encodeLog(records [][]byte) (marker frameMarker, content []byte) {
	_, _ = rand.Read(marker[:]) // Read never fails.
	return marker, appendFrame(append([]byte(logMagic), logVersion), marker, records)
}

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
	const firstOffset = len(logMagic) + 1
	if len(content) < firstOffset+frameHeaderSize || !bytes.HasPrefix(content, []byte(logMagic)) {
		return marker, nil, 0, fmt.Errorf("%w: invalid file header", ErrCorrupt)
	}
	if version := content[len(logMagic)]; version != logVersion {
		return marker, nil, 0, fmt.Errorf("%w: log version %d, expected %d", ErrFormat, version, logVersion)
	}
	marker = frameMarker(content[firstOffset:])
	offset := firstOffset
	for offset < len(content) {
		frameRecords, frameSize := decodeFrame(content[offset:], marker)
		if frameSize == 0 {
			// The first frame is synced before the file gets its name, so it cannot be torn.
			if offset == firstOffset || bytes.Contains(content[offset+1:], marker[:]) {
				return marker, nil, 0, fmt.Errorf("%w: invalid frame at offset %d of %d", ErrCorrupt, offset, len(content))
			}
			break
		}
		records = append(records, frameRecords...)
		offset += frameSize
	}
	return marker, records, offset, nil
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
