package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
)

// ErrCorrupt means that a log is damaged in a part that was synced, which a crash cannot cause.
var ErrCorrupt = errors.New("log is corrupt")

// FileLog implements Log on a FileSystem.
type FileLog struct {
	fileSystem FileSystem
	name       string

	mutex   sync.Mutex // Held across write and sync, so that only the last frame can be torn.
	file    File
	marker  frameMarker
	failure error
}

// CreateLog durably creates the log name with the records. The error wraps fs.ErrExist if the log exists.
func CreateLog(fileSystem FileSystem, name string, records ...[]byte) (*FileLog, error) {
	_, err := fileSystem.ReadFile(name)
	if err == nil {
		err = fs.ErrExist
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("create log %s: %w", name, err)
	}
	log := &FileLog{fileSystem: fileSystem, name: name}
	if err := log.Replace(records...); err != nil {
		return nil, err
	}
	return log, nil
}

// OpenLog opens the log name, removes a torn last frame and returns the records, which are then durable.
// It never creates a log: the error wraps fs.ErrNotExist if there is none, and ErrCorrupt or ErrFormat if it is unreadable.
func OpenLog(fileSystem FileSystem, name string) (*FileLog, [][]byte, error) {
	content, err := fileSystem.ReadFile(name)
	if err != nil {
		return nil, nil, fmt.Errorf("open log %s: %w", name, err)
	}
	marker, records, validSize, err := decodeLog(content)
	if err != nil {
		return nil, nil, fmt.Errorf("open log %s: %w", name, err)
	}
	file, err := fileSystem.OpenFile(name, int64(validSize))
	if err != nil {
		return nil, nil, fmt.Errorf("open log %s: %w", name, err)
	}
	// A process that was killed before its sync leaves readable records that a power loss would still remove.
	if err := errors.Join(file.Sync(), fileSystem.SyncDirectory()); err != nil {
		return nil, nil, fmt.Errorf("sync log %s: %w", name, errors.Join(err, file.Close()))
	}
	return &FileLog{fileSystem: fileSystem, name: name, file: file, marker: marker}, records, nil
}

// Append implements Log. A crash keeps all the records of one call or none.
func (l *FileLog) Append(records ...[]byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		return l.failure
	}
	if err := writeAndSync(l.file, appendFrame(nil, l.marker, records)); err != nil {
		l.failure = fmt.Errorf("append to log %s: %w", l.name, err)
	}
	return l.failure
}

// Replace implements Log.
func (l *FileLog) Replace(records ...[]byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		return l.failure
	}
	marker, content := encodeLog(records)
	file, err := replaceFile(l.fileSystem, l.name, content)
	if err != nil {
		l.failure = fmt.Errorf("replace log %s: %w", l.name, err)
		return l.failure
	}
	if l.file != nil {
		_ = l.file.Close() // The file is unlinked, so its content no longer matters.
	}
	l.file, l.marker = file, marker
	return nil
}

// Close closes the file. Every later write fails.
func (l *FileLog) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failure = fmt.Errorf("write to log %s: %w", l.name, fs.ErrClosed)
	return l.file.Close()
}
