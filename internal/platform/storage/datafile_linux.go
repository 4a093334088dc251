package storage

import (
	"os"
	"syscall"
)

// dataFile syncs without the file's timestamps, so an overwrite needs no commit of the file system's journal.
type dataFile struct{ *os.File }

func (f dataFile) Sync() error {
	return os.NewSyscallError("fdatasync", syscall.Fdatasync(int(f.Fd())))
}
