package pebbledb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A manifest is a sequence of chunks, none of which crosses a multiple of manifestBlockSize:
//
//	chunk = checksum of the type and payload (4) | payload size (2) | type (1) | payload
const (
	manifestBlockSize = 32 << 10
	chunkTypeOffset   = 6
	sectorSize        = 512
)

// checkManifest fails if the manifest of the database at path is damaged or truncated. Pebble takes any invalid chunk
// for a torn write, and would delete every table that the later chunks add.
func checkManifest(fileSystem vfs.FS, path string) error {
	description, err := pebble.Peek(path, fileSystem)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	} else if !description.Exists {
		return checkUnused(fileSystem, path)
	}
	manifest, err := readDatabaseFile(fileSystem, description.ManifestFilename)
	if err != nil {
		return err
	}
	offset, isDamaged := findManifestDamage(manifest)
	if isDamaged {
		return fmt.Errorf("%s is damaged at offset %d", description.ManifestFilename, offset)
	}
	syncedSize, err := readSyncedManifestSize(fileSystem, description.ManifestFilename)
	if offset < syncedSize {
		return fmt.Errorf("%s is truncated at offset %d, and was synced up to offset %d", description.ManifestFilename, offset, syncedSize)
	}
	return err
}

// checkUnused fails if the directory at path, which has no manifest marker, holds data. Pebble would delete its tables.
func checkUnused(fileSystem vfs.FS, path string) error {
	names, err := fileSystem.List(path)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log") }) {
		return errors.New("the empty file marker.manifest.* is missing; create marker.manifest.000001.MANIFEST-N, with the highest N of the MANIFEST files")
	}
	return err
}

func readDatabaseFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// findManifestDamage returns the end of the valid chunks, and whether an invalid one follows that no crash can have torn.
// A crash leaves a chunk that ends early, at the end of the file or in zeros that begin with the chunk or with a sector.
func findManifestDamage(manifest []byte) (offset int, isDamaged bool) {
	nonzeroSize := len(bytes.TrimRight(manifest, "\x00"))
	writtenSize := min(len(manifest), (nonzeroSize+sectorSize-1)/sectorSize*sectorSize)
	for offset < nonzeroSize && offset+chunkTypeOffset < writtenSize {
		blockEnd := (offset/manifestBlockSize + 1) * manifestBlockSize
		if offset+chunkTypeOffset >= blockEnd {
			offset = blockEnd
			continue
		}
		checksum, size := binary.LittleEndian.Uint32(manifest[offset:]), 1+int(binary.LittleEndian.Uint16(manifest[offset+4:]))
		start := offset + chunkTypeOffset
		if end := start + size; end <= min(blockEnd, len(manifest)) && maskChecksum(crc32.Checksum(manifest[start:end], checksumTable)) == checksum {
			offset = end
			continue
		}
		hasWrongSize := findChecksummedSize(manifest[start:], 1, func(int) uint32 { return checksum }) > 0
		return offset, start+size <= writtenSize || start+size > blockEnd || hasWrongSize
	}
	return offset, false
}
