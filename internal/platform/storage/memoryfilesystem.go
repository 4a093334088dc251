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
	owner *MemoryFileSystem
	// content is synced with the unsynced writes applied.
	content, synced []byte
	unsynced        []fileWrite
}

func (w fileWrite) apply(content []byte) []byte {
	content = append(content, make([]byte, max(0, w.offset+len(w.data)-len(content)))...)
	copy(content[w.offset:], w.data)
	return content
}

func (m *MemoryFileSystem) newSyncedFile(content []byte) *memoryFile {
	return &memoryFile{owner: m, content: bytes.Clone(content), synced: bytes.Clone(content)}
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

// Crash simulates a power loss. Unsynced directory changes and writes to a log's header may be lost. Any other
// unsynced write keeps a random prefix, possibly with one byte damaged. Files that were open no longer affect the file system.
func (m *MemoryFileSystem) Crash(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	survivors, keepsChanges := m.syncedFiles, random.IntN(2) == 0
	if keepsChanges {
		survivors = m.files
	}
	m.files = map[string]*memoryFile{}
	for _, name := range slices.Sorted(maps.Keys(survivors)) {
		// One draw for each file keeps the caller's later draws independent of the count of writes.
		content, random := bytes.Clone(survivors[name].synced), rand.New(rand.NewPCG(random.Uint64(), 0))
		for _, write := range survivors[name].unsynced {
			if isHeaderWrite(write) {
				if !keepsChanges {
					continue
				}
			} else if write.data = write.data[:random.IntN(len(write.data)+1)]; len(write.data) > 0 && random.IntN(2) == 0 {
				write.data[random.IntN(len(write.data))] ^= 0xff
			}
			content = write.apply(content)
		}
		m.files[name] = m.newSyncedFile(content)
	}
	m.syncedFiles, m.faults = maps.Clone(m.files), faultInjector{}
}

// isHeaderWrite reports whether write is within the header of a log, or of the second copy in a mirrored log.
func isHeaderWrite(write fileWrite) bool {
	start := write.offset % mirrorBlockSize
	return write.offset < 2*mirrorBlockSize && start > 0 && start+len(write.data) <= logHeaderSize
}

// Clone returns an independent, fully synced copy, like a backup.
func (m *MemoryFileSystem) Clone() *MemoryFileSystem {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemoryFileSystem()
	for name, file := range m.files {
		clone.files[name] = clone.newSyncedFile(file.content)
	}
	clone.syncedFiles = maps.Clone(clone.files)
	return clone
}

// CloneSynced returns an independent copy without the unsynced changes, which is the least that a power loss leaves.
func (m *MemoryFileSystem) CloneSynced() *MemoryFileSystem {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemoryFileSystem()
	for name, file := range m.syncedFiles {
		clone.files[name] = clone.newSyncedFile(file.synced)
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
		file.content, file.synced, file.unsynced = file.content[:size], file.synced[:min(len(file.synced), int(size))], nil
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

func (f *memoryFile) Write(data []byte) (int, error) { return f.WriteAt(data, int64(len(f.content))) }

func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.owner.apply(func() {
		write := fileWrite{int(offset), bytes.Clone(data)}
		f.content, f.unsynced, count = write.apply(f.content), append(f.unsynced, write), len(data)
	})
	return count, err
}

func (f *memoryFile) Sync() error {
	return f.owner.apply(func() {
		for _, write := range f.unsynced {
			f.synced = write.apply(f.synced)
		}
		f.unsynced = nil
	})
}

func (f *memoryFile) Close() error { return nil }
