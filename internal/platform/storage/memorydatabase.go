package storage

import (
	"bytes"
	"slices"
	"sync"
)

// MemoryDatabase is a Database for tests, which can fail operations and lose unsynced writes.
// An insertion takes time linear in the number of keys.
type MemoryDatabase struct {
	mutex  sync.Mutex
	rows   []Entry   // Sorted by key. Keys and values are immutable.
	undo   [][]Entry // For each unsynced write, the entries that revert it when applied in reverse order.
	faults faultInjector
}

// NewMemoryDatabase returns an empty database.
func NewMemoryDatabase() *MemoryDatabase { return &MemoryDatabase{} }

func (m *MemoryDatabase) findRow(key []byte) (index int, exists bool) {
	return slices.BinarySearchFunc(m.rows, key, func(row Entry, key []byte) int { return bytes.Compare(row.Key, key) })
}

// findRange returns the indexes of the rows in [start, end). A nil end means no upper bound.
func (m *MemoryDatabase) findRange(start, end []byte) (startIndex, endIndex int) {
	startIndex, _ = m.findRow(start)
	if end == nil {
		return startIndex, len(m.rows)
	}
	endIndex, _ = m.findRow(end)
	return startIndex, max(startIndex, endIndex)
}

// Get implements Database.
func (m *MemoryDatabase) Get(key []byte) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index, exists := m.findRow(key); exists {
		return bytes.Clone(m.rows[index].Value), nil
	}
	return nil, nil
}

// View implements Database.
func (m *MemoryDatabase) View(key []byte, visit func(value []byte)) error {
	value, err := m.Get(key)
	if value != nil {
		visit(value)
		clear(value) // A test then fails if visit has retained value.
	}
	return err
}

// Scan implements Database.
func (m *MemoryDatabase) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	m.mutex.Lock()
	startIndex, endIndex := m.findRange(start, end)
	rows := slices.Clone(m.rows[startIndex:endIndex])
	m.mutex.Unlock()
	for _, row := range rows {
		// Overwriting the copies exposes a caller that retains them, as Pebble would.
		key, value := bytes.Clone(row.Key), bytes.Clone(row.Value)
		if !visit(key, value) {
			break
		}
		clear(key)
		clear(value)
	}
	return nil
}

// Write implements Database.
func (m *MemoryDatabase) Write(entries ...Entry) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.faults.checkOperation(); err != nil {
		return err
	}
	var undo []Entry
	for _, entry := range entries {
		undo = append(undo, m.applyEntry(entry)...)
	}
	m.undo = append(m.undo, undo)
	return nil
}

// applyEntry returns the entries that revert entry.
func (m *MemoryDatabase) applyEntry(entry Entry) (undo []Entry) {
	end, inserted := entry.End, []Entry(nil)
	if end == nil {
		key := bytes.Clone(entry.Key)
		end = append(slices.Clip(key), 0)
		if entry.Value != nil {
			inserted = []Entry{{Key: key, Value: bytes.Clone(entry.Value)}}
		}
	}
	startIndex, endIndex := m.findRange(entry.Key, end)
	undo = slices.Clone(m.rows[startIndex:endIndex])
	if len(inserted) > len(undo) {
		undo = []Entry{{Key: inserted[0].Key}}
	}
	m.rows = slices.Replace(m.rows, startIndex, endIndex, inserted...)
	return undo
}

// Sync implements Database.
func (m *MemoryDatabase) Sync() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.faults.checkOperation(); err != nil {
		return err
	}
	m.undo = nil
	return nil
}

// FailAfter lets operationCount more writes and syncs succeed, and fails the later ones until Crash.
func (m *MemoryDatabase) FailAfter(operationCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults = faultInjector{isEnabled: true, remainingCount: operationCount}
}

// CountUnsyncedWrites returns the number of Write calls since the last Sync.
func (m *MemoryDatabase) CountUnsyncedWrites() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.undo)
}

// Crash simulates a power loss that keeps only the first keptWriteCount unsynced writes.
func (m *MemoryDatabase) Crash(keptWriteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, undo := range slices.Backward(m.undo[min(keptWriteCount, len(m.undo)):]) {
		for _, entry := range slices.Backward(undo) {
			m.applyEntry(entry)
		}
	}
	m.undo, m.faults = nil, faultInjector{}
}

// CloneSynced returns an independent copy without the unsynced writes, which is the least that a power loss leaves.
func (m *MemoryDatabase) CloneSynced() *MemoryDatabase {
	m.mutex.Lock()
	clone := &MemoryDatabase{rows: slices.Clone(m.rows), undo: m.undo}
	m.mutex.Unlock()
	clone.Crash(0)
	return clone
}

// Clone returns an independent, fully synced copy, like a backup.
func (m *MemoryDatabase) Clone() *MemoryDatabase {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &MemoryDatabase{rows: slices.Clone(m.rows)}
}
