package pebbledb

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A manifest that has lost its last records is a valid older one. So after each sync of a manifest, an empty file is
// named for the synced size. That file is not synced: after a power loss it may name an earlier size or manifest.
const (
	manifestPrefix = "MANIFEST-"
	// sizeFilePrefix is followed by the manifest's number, a period and the size.
	sizeFilePrefix = "synced-manifest-size."
)

// readSyncedManifestSize returns a size up to which the manifest at manifestPath was synced, which may be 0.
func readSyncedManifestSize(fileSystem vfs.FS, manifestPath string) (syncedSize int, _ error) {
	names, err := fileSystem.List(fileSystem.PathDir(manifestPath))
	for _, name := range names {
		var size int
		if _, err := fmt.Sscanf(name, getSizeFilePrefix(fileSystem, manifestPath)+"%d", &size); err == nil {
			syncedSize = max(syncedSize, size)
		}
	}
	return syncedSize, err
}

func getSizeFilePrefix(fileSystem vfs.FS, manifestPath string) string {
	return sizeFilePrefix + strings.TrimPrefix(fileSystem.PathBase(manifestPath), manifestPrefix) + "."
}

// sizeRecordingFileSystem writes the size file of each manifest that it creates.
type sizeRecordingFileSystem struct{ vfs.FS }

func (f sizeRecordingFileSystem) Unwrap() vfs.FS { return f.FS }

func (f sizeRecordingFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(f.PathBase(path), manifestPrefix) {
		return file, err
	}
	names, err := f.List(f.PathDir(path))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	manifest := &manifestFile{File: file, fileSystem: f.FS, path: path}
	for _, name := range names {
		if strings.HasPrefix(name, sizeFilePrefix) {
			manifest.sizeFileNames = append(manifest.sizeFileNames, name)
		}
	}
	return manifest, nil
}

// manifestFile is used by one goroutine at a time.
type manifestFile struct {
	vfs.File
	fileSystem vfs.FS
	path       string
	// sizeFileNames holds the size files that the next one replaces.
	sizeFileNames []string
}

func (m *manifestFile) Sync() error {
	info, err := m.Stat()
	if err := errors.Join(err, m.File.Sync()); err != nil {
		return err
	}
	directory, name := m.fileSystem.PathDir(m.path), fmt.Sprint(getSizeFilePrefix(m.fileSystem, m.path), info.Size())
	file, err := m.fileSystem.Create(m.fileSystem.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for _, oldName := range m.sizeFileNames {
		if oldName == name {
			continue
		}
		if removeErr := m.fileSystem.Remove(m.fileSystem.PathJoin(directory, oldName)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	m.sizeFileNames = []string{name}
	return errors.Join(err, file.Close())
}
