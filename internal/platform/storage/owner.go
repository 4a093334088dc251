package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// ErrOwner means that root would create files in a data directory that the node's own user could then not open.
var ErrOwner = errors.New("the data belongs to another user")

// CheckOwner returns ErrOwner if the process is root's, and the data directory at path is another user's. The owner of its
// format file decides, and in a new directory that of the directory itself.
func CheckOwner(path string) error {
	if _, err := os.Stat(filepath.Join(path, formatFileName)); err != nil {
		return checkOwnerOf(path, ".")
	}
	return checkOwnerOf(path, formatFileName)
}

// checkOwnerOf is CheckOwner by the file name in path. It returns nil if that file is missing.
func checkOwnerOf(path, name string) error {
	existing, err := os.Stat(filepath.Join(path, name))
	if err != nil || os.Geteuid() != 0 || getOwnerID(existing) == 0 {
		return nil // The caller reports a file that it needs and cannot read.
	}
	// A network or container file system may give root's files that same owner.
	probe, err := os.CreateTemp(path, "owner-*.tmp")
	if err != nil {
		return err
	}
	created, err := probe.Stat()
	if err := errors.Join(err, probe.Close(), os.Remove(probe.Name())); err != nil || getOwnerID(created) == getOwnerID(existing) {
		return err
	}
	return fmt.Errorf("%w: %s is owned by user ID %d, who could not open the files that root writes; run the command with sudo -u '#%[3]d'", ErrOwner, path, getOwnerID(existing))
}

func getOwnerID(info os.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Uid }
