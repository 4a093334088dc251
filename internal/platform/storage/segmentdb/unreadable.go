package segmentdb

import (
	"errors"
	"io"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// This file turns a sector that the disk cannot read into zeros, which the checksums then report as damage.

// sectorSize is the unit in which the operating system fails a read.
const sectorSize = 4 << 10

// readAroundErrors is file.ReadAt with zeros for each sector whose read fails with EIO. It calls onError for each.
func readAroundErrors(file io.ReaderAt, data []byte, offset int64, onError func()) (total int, err error) {
	if total, err = file.ReadAt(data, offset); !errors.Is(err, syscall.EIO) {
		return total, err
	}
	for total = 0; total < len(data); {
		start := offset + int64(total)
		sector := data[total:min(len(data), total+int(sectorSize-start%sectorSize))]
		count, err := file.ReadAt(sector, start)
		if errors.Is(err, syscall.EIO) {
			clear(sector)
			onError()
		} else if count < len(sector) {
			return total + count, err
		}
		total += len(sector)
	}
	return total, nil
}

// segmentFileSystem holds the segments, whose readers use readAroundErrors.
type segmentFileSystem struct {
	storage.FileSystem
	hasReadError atomic.Bool
}

func (f *segmentFileSystem) OpenReader(name string) (storage.Reader, int64, error) {
	reader, size, err := f.FileSystem.OpenReader(name)
	return segmentReader{reader, f}, size, err
}

type segmentReader struct {
	storage.Reader
	fileSystem *segmentFileSystem
}

func (r segmentReader) ReadAt(data []byte, offset int64) (int, error) {
	return readAroundErrors(r.Reader, data, offset, func() { r.fileSystem.hasReadError.Store(true) })
}

// Open returns a file whose ReadAt uses readAroundErrors.
func (f indexFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return indexFile{file}, nil
}

type indexFile struct{ vfs.File }

func (f indexFile) ReadAt(data []byte, offset int64) (int, error) {
	return readAroundErrors(f.File, data, offset, func() {})
}
