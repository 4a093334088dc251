package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
)

const (
	lockFileName   = "lock"
	formatFileName = "format"
	// formatVersion 1 and 2 kept the database's values in Pebble. A release refuses any version above its own.
	formatVersion = 3
)

var (
	// ErrLocked means that another process has the data directory open.
	ErrLocked = errors.New("data directory is in use by another process")
	// ErrFormat means that stored data has a format or version that this build does not read.
	ErrFormat = errors.New("unsupported storage format")
)

// Directory is a node's data directory, locked against other processes. It implements FileSystem.
type Directory struct {
	path string
	lock *flock.Flock
}

// OpenDirectory creates the directory at path if needed, locks it until Close or process exit, and checks that
// its format file has the role, such as "producer" or "checker". It raises an earlier version to the current one.
func OpenDirectory(path, role string) (*Directory, error) { return openDirectory(path, role, true) }

// OpenDirectoryWithoutUpgrade is OpenDirectory that leaves the format file unchanged, so that an earlier release can still open the directory.
func OpenDirectoryWithoutUpgrade(path, role string) (*Directory, error) {
	return openDirectory(path, role, false)
}

func openDirectory(path, role string, raisesVersion bool) (*Directory, error) {
	if err := durablefile.CreateDirectory(path, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	directory := &Directory{path: path, lock: flock.New(filepath.Join(path, lockFileName))}
	// A node may start as root in another user's empty volume. ErrLocked precedes ErrOwner, unless locking would create a file.
	ownerErr := checkOwnerOf(path, formatFileName)
	if _, err := os.Stat(directory.lock.Path()); err != nil && ownerErr != nil {
		return nil, ownerErr
	}
	isLocked, err := directory.lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", path, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("%w: %s", ErrLocked, path)
	}
	if err = ownerErr; err == nil {
		err = directory.checkFormat(role, raisesVersion)
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// NewFileSystem returns the existing directory at path, without a lock or a format file.
func NewFileSystem(path string) FileSystem { return &Directory{path: path} }

func describeFormat(role string, version int) string {
	return fmt.Sprintf("bucketchain %s data, version %d", role, version)
}

func (d *Directory) checkFormat(role string, raisesVersion bool) error {
	content, err := d.ReadFile(formatFileName)
	found, expected := strings.TrimSpace(string(content)), describeFormat(role, formatVersion)
	if errors.Is(err, fs.ErrNotExist) || found == describeFormat(role, 1) || found == describeFormat(role, 2) {
		if !raisesVersion {
			return nil
		}
		file, err := replaceFile(d, formatFileName, []byte(expected+"\n"))
		if err != nil {
			return err
		}
		return file.Close()
	}
	if err != nil {
		return err
	}
	if found != expected {
		return fmt.Errorf("%w: %s has %.80q, expected %q", ErrFormat, d.GetPath(formatFileName), found, expected)
	}
	return nil
}

// GetPath returns the path of name inside the directory.
func (d *Directory) GetPath(name string) string { return filepath.Join(d.path, name) }

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Unlock() }

// ReadFile implements FileSystem.
func (d *Directory) ReadFile(name string) ([]byte, error) { return os.ReadFile(d.GetPath(name)) }

// OpenFile implements FileSystem.
func (d *Directory) OpenFile(name string, size int64) (File, error) {
	file, err := os.OpenFile(d.GetPath(name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	_, err = file.Seek(size, io.SeekStart)
	if err := errors.Join(err, file.Truncate(size)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return dataFile{file}, nil
}

// OpenReader implements FileSystem.
func (d *Directory) OpenReader(name string) (Reader, int64, error) {
	info, err := os.Stat(d.GetPath(name))
	if err != nil {
		return nil, 0, err
	}
	file, err := os.Open(d.GetPath(name))
	return file, info.Size(), err
}

// ListFiles implements FileSystem.
func (d *Directory) ListFiles() ([]string, error) { return fs.Glob(os.DirFS(d.path), "*") }

// Remove implements FileSystem.
func (d *Directory) Remove(name string) error { return os.Remove(d.GetPath(name)) }

// Rename implements FileSystem.
func (d *Directory) Rename(oldName, newName string) error {
	return os.Rename(d.GetPath(oldName), d.GetPath(newName))
}

// SyncDirectory implements FileSystem.
func (d *Directory) SyncDirectory() error { return durablefile.SyncDirectory(d.path) }
