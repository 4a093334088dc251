package durablefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// CreateDirectory is os.MkdirAll that also syncs the parent of each directory that it creates. Without that, a
// power loss can remove a new directory together with its synced files.
func CreateDirectory(path string, mode fs.FileMode) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == "" {
		return os.MkdirAll(path, mode) // fails unless path is a directory
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := CreateDirectory(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
