// Package durablefile writes whole files that survive a crash complete or not at all, and reads versioned JSON files.
package durablefile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// File modes.
const (
	Public  fs.FileMode = 0o644
	Private fs.FileMode = 0o600
)

// Create writes a new file. The error wraps fs.ErrExist if path exists.
func Create(path string, mode fs.FileMode, content io.WriterTo) error {
	err := publish(path, mode, content, os.Link)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s: %w, and is never overwritten", path, fs.ErrExist)
	}
	return err
}

// Replace atomically creates or replaces a file.
func Replace(path string, mode fs.FileMode, content io.WriterTo) error {
	return publish(path, mode, content, os.Rename)
}

// publish syncs content to a temporary file, gives it the name path with move, and syncs the directory.
func publish(path string, mode fs.FileMode, content io.WriterTo, move func(from, to string) error) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	writer := bufio.NewWriterSize(file, 64<<10)
	_, err = content.WriteTo(writer)
	if err := errors.Join(err, writer.Flush(), file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := move(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// CheckPrivate returns an error if the group or others have any access to the file at path.
func CheckPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return fmt.Errorf("%s holds secrets but has mode %04o, which gives other users access; run 'chmod 600 %[1]s'", path, mode)
	}
	return nil
}
