package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

// ErrInjected is the error of an operation that a test made fail.
var ErrInjected = errors.New("injected storage failure")

// MemoryFileSystem is a FileSystem for tests, which can fail operations and lose unsynced writes.
type MemoryFileSystem struct {
	mutex       sync.Mutex
	files       map[string]*memoryFile
	syncedFiles map[string]*memoryFile // The directory as of the last SyncDirectory.
	faults      faultInjector
}

type memoryFile struct {
	owner      *MemoryFileSystem
	content    []byte
	syncedSize int
	// syncedPrefix holds the start of the file as of the last sync, as far as WriteAt has changed it since.
	syncedPrefix []byte
}

// faultInjector fails every operation after a set number have succeeded.
type faultInjector struct {
	isEnabled      bool
	remainingCount int
}

func (f *faultInjector) checkOperation() error {
	if f.isEnabled && f.remainingCount == 0 {
		return ErrInjected
	}
	f.remainingCount--
	return nil
}

// NewMemoryFileSystem returns an empty file system.
func NewMemoryFileSystem() *MemoryFileSystem {
	return &MemoryFileSystem{files: map[string]*memoryFile{}, syncedFiles: map[string]*memoryFile{}}
}

// FailAfter lets operationCount more opens, writes, syncs and renames succeed, and fails the later ones until Crash.
func (m *MemoryFileSystem) FailAfter(operationCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults = faultInjector{isEnabled: true, remainingCount: operationCount}
}

// Crash simulates a power loss. Unsynced directory changes and overwrites may be lost, and each file keeps a random prefix of its
// unsynced bytes, possibly with one of them damaged. Files that were open no longer affect the file system.
func (m *MemoryFileSystem) Crash(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	survivors, keepsChanges := m.syncedFiles, random.IntN(2) == 0
	if keepsChanges {
		survivors = m.files
	}
	m.files = map[string]*memoryFile{}
	for _, name := range slices.Sorted(maps.Keys(survivors)) {
		file := survivors[name]
		keptSize := random.IntN(len(file.content) - file.syncedSize + 1)
		content := bytes.Clone(file.content[:file.syncedSize+keptSize])
		if !keepsChanges {
			copy(content[:file.syncedSize], file.syncedPrefix)
		}
		if keptSize > 0 && random.IntN(2) == 0 {
			content[file.syncedSize+random.IntN(keptSize)] ^= 0xff
		}
		m.files[name] = &memoryFile{owner: m, content: content, syncedSize: len(content)}
	}
	m.syncedFiles, m.faults = maps.Clone(m.files), faultInjector{}
}

// Clone returns an independent, fully synced copy, like a backup.
func (m *MemoryFileSystem) Clone() *MemoryFileSystem {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemoryFileSystem()
	for name, file := range m.files {
		clone.files[name] = &memoryFile{owner: clone, content: bytes.Clone(file.content), syncedSize: len(file.content)}
	}
	clone.syncedFiles = maps.Clone(clone.files)
	return clone
}

// apply runs operation under the mutex, unless a failure is injected.
func (m *MemoryFileSystem) apply(operation func()) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.faults.checkOperation(); err != nil {
		return err
	}
	operation()
	return nil
}

// ReadFile implements FileSystem.
func (m *MemoryFileSystem) ReadFile(name string) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file := m.files[name]
	if file == nil {
		return nil, fmt.Errorf("read %s: %w", name, fs.ErrNotExist)
	}
	return bytes.Clone(file.content), nil
}

// OpenFile implements FileSystem. size must not exceed the file's size.
func (m *MemoryFileSystem) OpenFile(name string, size int64) (opened File, err error) {
	err = m.apply(func() {
		if m.files[name] == nil {
			m.files[name] = &memoryFile{owner: m}
		}
		file := m.files[name]
		file.content, file.syncedSize = file.content[:size], min(file.syncedSize, int(size))
		opened = file
	})
	return opened, err
}

// OpenReader implements FileSystem.
func (m *MemoryFileSystem) OpenReader(name string) (Reader, int64, error) {
	content, err := m.ReadFile(name)
	return struct {
		io.ReaderAt
		io.Closer
	}{bytes.NewReader(content), io.NopCloser(nil)}, int64(len(content)), err
}

// ListFiles implements FileSystem.
func (m *MemoryFileSystem) ListFiles() ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Sorted(maps.Keys(m.files)), nil
}

// Remove implements FileSystem.
func (m *MemoryFileSystem) Remove(name string) error {
	return m.apply(func() { delete(m.files, name) })
}

// Rename implements FileSystem. oldName must exist.
func (m *MemoryFileSystem) Rename(oldName, newName string) error {
	return m.apply(func() {
		m.files[newName] = m.files[oldName]
		delete(m.files, oldName)
	})
}

// SyncDirectory implements FileSystem.
func (m *MemoryFileSystem) SyncDirectory() error {
	return m.apply(func() { m.syncedFiles = maps.Clone(m.files) })
}

func (f *memoryFile) Write(data []byte) (int, error) {
	if err := f.owner.apply(func() { f.content = append(f.content, data...) }); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.owner.apply(func() {
		if end := int(offset) + len(data); end > len(f.syncedPrefix) {
			f.syncedPrefix = append(f.syncedPrefix, f.content[len(f.syncedPrefix):end]...)
		}
		count = copy(f.content[offset:], data)
	})
	return count, err
}

func (f *memoryFile) Sync() error {
	return f.owner.apply(func() { f.syncedSize, f.syncedPrefix = len(f.content), nil })
}

func (f *memoryFile) Close() error { return nil }
