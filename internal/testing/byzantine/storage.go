package byzantine

import (
	"fmt"
	"syscall"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// StorageFault is a way in which a node's file system and database fail.
type StorageFault string

const (
	// DiskFull fails every write with ENOSPC. A file keeps the first half of the failed write.
	DiskFull StorageFault = "disk-full"
	// SyncFails accepts writes and fails every sync with EIO.
	SyncFails StorageFault = "sync-fails"
)

// getStorageError returns the error of fault, and records it, if the node has that fault.
func (i *Injector) getStorageError(fault StorageFault) error {
	if i.current.Load().faults.Storage != fault {
		return nil
	}
	i.recordEvent(Event{Name: string(fault)})
	if fault == DiskFull {
		return fmt.Errorf("injected fault: %w", syscall.ENOSPC)
	}
	return fmt.Errorf("injected fault: %w", syscall.EIO)
}

// WrapDatabase returns database with the node's storage fault.
func (i *Injector) WrapDatabase(database storage.Database) storage.Database {
	return &faultyDatabase{database, i}
}

type faultyDatabase struct {
	storage.Database
	injector *Injector
}

func (d *faultyDatabase) Write(entries ...storage.Entry) error {
	if err := d.injector.getStorageError(DiskFull); err != nil {
		return err
	}
	return d.Database.Write(entries...)
}

func (d *faultyDatabase) Sync() error {
	if err := d.injector.getStorageError(SyncFails); err != nil {
		return err
	}
	return d.Database.Sync()
}

type faultyFileSystem struct {
	storage.FileSystem
	injector *Injector
}

func (s *faultyFileSystem) OpenFile(name string, size int64) (storage.File, error) {
	file, err := s.FileSystem.OpenFile(name, size)
	if err != nil {
		return nil, err
	}
	return &faultyFile{file, s.injector}, nil
}

func (s *faultyFileSystem) SyncDirectory() error {
	if err := s.injector.getStorageError(SyncFails); err != nil {
		return err
	}
	return s.FileSystem.SyncDirectory()
}

type faultyFile struct {
	storage.File
	injector *Injector
}

func (f *faultyFile) Write(data []byte) (int, error) {
	if err := f.injector.getStorageError(DiskFull); err != nil {
		written, _ := f.File.Write(data[:len(data)/2]) // the injected error takes precedence
		return written, err
	}
	return f.File.Write(data)
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.injector.getStorageError(DiskFull); err != nil {
		written, _ := f.File.WriteAt(data[:len(data)/2], offset) // the injected error takes precedence
		return written, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *faultyFile) Sync() error {
	if err := f.injector.getStorageError(SyncFails); err != nil {
		return err
	}
	return f.File.Sync()
}
