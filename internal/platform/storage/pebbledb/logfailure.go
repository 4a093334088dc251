package pebbledb

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// optionsSuffix ends the name of the temporary file to which pebble.Open writes its options, when a compaction may already run.
const optionsSuffix = ".dbtmp"

// logFailureFileSystem passes the result of each write to a write-ahead log or the options through check, and that of each directory sync through checkDirectory.
// Pebble panics after most such failures, in some cases beyond recovery.
type logFailureFileSystem struct {
	vfs.FS
	check, checkDirectory func(error) error
}

func (f logFailureFileSystem) Unwrap() vfs.FS { return f.FS }

func (f logFailureFileSystem) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, f.check(err)
	}
	return checkedFile{file, f.check}, nil
}

func (f logFailureFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(path, ".log") && !strings.HasSuffix(path, optionsSuffix) {
		return f.FS.Create(path, category)
	}
	return f.wrapFile(f.FS.Create(path, category))
}

// ReuseForWrite is called only for a write-ahead log.
func (f logFailureFileSystem) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldPath, newPath, category))
}

func (f logFailureFileSystem) Rename(oldPath, newPath string) error {
	if !strings.HasSuffix(oldPath, optionsSuffix) {
		return f.FS.Rename(oldPath, newPath)
	}
	return f.check(f.FS.Rename(oldPath, newPath))
}

func (f logFailureFileSystem) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return checkedFile{directory, f.checkDirectory}, nil
}

type checkedFile struct {
	vfs.File
	check func(error) error
}

func (f checkedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.check(err)
}

func (f checkedFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.check(err)
}

func (f checkedFile) Sync() error     { return f.check(f.File.Sync()) }
func (f checkedFile) SyncData() error { return f.check(f.File.SyncData()) }
func (f checkedFile) Close() error    { return f.check(f.File.Close()) }

// newLogFailureFileSystem exits after each failure. While Pebble closes the database, it reports a failure of the log to
// its caller, but it still panics after one of the directory.
func newLogFailureFileSystem(fileSystem vfs.FS, logger pebbleLogger, isClosing func() bool) vfs.FS {
	return logFailureFileSystem{
		FS: fileSystem,
		check: func(err error) error {
			if err != nil && !isClosing() {
				logger.Fatalf("write-ahead log or options: %v", err)
			}
			return err
		},
		checkDirectory: func(err error) error {
			if err != nil {
				logger.Fatalf("syncing the directory: %v", err)
			}
			return err
		},
	}
}
