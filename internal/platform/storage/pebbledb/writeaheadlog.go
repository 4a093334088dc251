package pebbledb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// The write-ahead log has the blocks of a manifest, and a longer header:
//
//	chunk = checksum (4) | payload size (2) | type (1) | log number (4) | synced offset (8) | payload
const (
	logNumberOffset    = 7
	syncedOffsetOffset = 11
	logChunkHeaderSize = 19
)

// checkWriteAheadLog fails if the newest write-ahead log of the database at path is damaged. Pebble takes most damage
// there for a torn write, and would drop every later write.
func checkWriteAheadLog(fileSystem vfs.FS, path string) error {
	logs, err := wal.Scan(wal.Dir{FS: fileSystem, Dirname: path})
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(logs) == 0 {
		return nil
	} else if err != nil {
		return err
	}
	newest := logs[len(logs)-1]
	_, logPath := newest.SegmentLocation(0)
	log, err := readDatabaseFile(fileSystem, logPath)
	if err != nil {
		return err
	}
	if offset, isDamaged := findLogDamage(log, uint32(newest.Num)); isDamaged {
		return fmt.Errorf("%s is damaged at offset %d; move that file away to start without its writes", logPath, offset)
	}
	return nil
}

// findLogDamage returns the offset of the first invalid chunk, if later chunks prove that it was synced.
//
// A chunk's synced offset omits every write that filled a block, so it can stay far below the damage. But it rises only
// after a sync. The sync behind its second rise after the invalid chunk began after that chunk was written.
func findLogDamage(log []byte, logNumber uint32) (invalidOffset int, isDamaged bool) {
	invalidOffset = -1
	syncedOffsets := map[uint64]bool{}
	for blockStart := 0; blockStart < len(log); blockStart += manifestBlockSize {
		block := log[blockStart:min(len(log), blockStart+manifestBlockSize)]
		for offset := 0; offset+logChunkHeaderSize <= len(block); {
			chunk := block[offset:]
			size := logChunkHeaderSize + int(binary.LittleEndian.Uint16(chunk[4:]))
			isOfThisLog := binary.LittleEndian.Uint32(chunk[logNumberOffset:]) == logNumber
			isValid := isOfThisLog && size <= len(chunk) &&
				maskChecksum(crc32.Checksum(chunk[chunkTypeOffset:size], checksumTable)) == binary.LittleEndian.Uint32(chunk)
			if !isValid && invalidOffset < 0 {
				invalidOffset = blockStart + offset
			} else if isValid && invalidOffset >= 0 {
				syncedOffset := binary.LittleEndian.Uint64(chunk[syncedOffsetOffset:])
				if syncedOffsets[syncedOffset] = true; syncedOffset > uint64(invalidOffset) || len(syncedOffsets) > 2 {
					return invalidOffset, true
				}
			}
			if !isOfThisLog {
				break // A reused file has old content here, in which size could lead into a payload.
			}
			offset += size
		}
	}
	return 0, false
}
