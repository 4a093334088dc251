package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestRootIsRefusedTheDataOfAnotherUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can change the owner of a file")
	}
	path := t.TempDir()
	requireNoError(t, os.Chown(path, 12345, 12345))
	if err := CheckOwner(path); !errors.Is(err, ErrOwner) {
		t.Fatalf("check of an empty directory: error = %v, expected ErrOwner", err)
	}
	directory, err := OpenDirectory(path, "checker")
	requireNoError(t, err)
	requireNoError(t, os.Chown(filepath.Join(path, formatFileName), 12345, 12345))
	// A command that finds the node running asks it instead, and writes nothing.
	if _, err := OpenDirectory(path, "checker"); !errors.Is(err, ErrLocked) {
		t.Fatalf("open of a locked directory: error = %v, expected ErrLocked", err)
	}
	requireNoError(t, directory.Close())
	for range 2 {
		if _, err := OpenDirectory(path, "checker"); !errors.Is(err, ErrOwner) {
			t.Fatalf("error = %v, expected ErrOwner", err)
		}
		requireNoError(t, os.RemoveAll(filepath.Join(path, lockFileName)))
	}
	if names, err := directory.ListFiles(); err != nil || len(names) != 1 {
		t.Errorf("files are %v and the error is %v, expected only the format file", names, err)
	}
}
