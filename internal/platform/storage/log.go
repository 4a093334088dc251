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
	size    int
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
	log := &FileLog{fileSystem: fileSystem, name: name, marker: marker, size: validSize}
	if isLogVersion1(content) {
		if err := log.Replace(records...); err != nil {
			return nil, nil, err
		}
		return log, records, nil
	}
	if log.file, err = fileSystem.OpenFile(name, int64(validSize)); err != nil {
		return nil, nil, fmt.Errorf("open log %s: %w", name, err)
	}
	// A process that was killed before its sync leaves readable records that a power loss would still remove.
	if err := errors.Join(log.appendAndSync(nil), fileSystem.SyncDirectory()); err != nil {
		return nil, nil, fmt.Errorf("sync log %s: %w", name, errors.Join(err, log.file.Close()))
	}
	return log, records, nil
}

func (l *FileLog) appendAndSync(frame []byte) error {
	if err := writeAndSync(l.file, frame); err != nil {
		return err
	}
	l.size += len(frame)
	_, err := l.file.WriteAt(encodeSyncedSize(l.size), int64(syncedSizeOffset))
	return err
}

// Append implements Log. A crash keeps all the records of one call or none.
func (l *FileLog) Append(records ...[]byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		return l.failure
	}
	if err := l.appendAndSync(appendFrame(nil, l.marker, records)); err != nil {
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
	l.file, l.marker, l.size = file, marker, len(content)
	return nil
}

// Close closes the file. Every later write fails.
func (l *FileLog) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failure = fmt.Errorf("write to log %s: %w", l.name, fs.ErrClosed)
	return l.file.Close()
}
