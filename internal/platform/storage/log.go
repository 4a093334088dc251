package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall"
)

// ErrCorrupt means that a log is damaged in a part that was synced, which a crash cannot cause.
var ErrCorrupt = errors.New("log is corrupt")

// maxSpareSize bounds the space that is reserved at once. It exceeds the size at which the users of a log replace it.
const maxSpareSize = 896 << 10

// FileLog is a checksummed append-only log of records, for state that must be durable before a signature is sent.
// It is safe for concurrent use. After one failed write or sync, every later write fails.
type FileLog struct {
	fileSystem FileSystem
	name       string
	version    byte

	mutex  sync.Mutex // Held across write and sync, so that only the last frame can be torn.
	file   File
	marker frameMarker
	// size is the end of the last frame, and reservedSize that of the file.
	size, reservedSize int
	failure            error
}

// CreateLog durably creates the log name with the records. The error wraps fs.ErrExist if the log exists.
func CreateLog(fileSystem FileSystem, name string, records ...[]byte) (*FileLog, error) {
	log := &FileLog{fileSystem: fileSystem, name: name, version: logVersion}
	if err := log.createFile(records); err != nil {
		return nil, err
	}
	return log, nil
}

func (l *FileLog) createFile(records [][]byte) error {
	_, err := l.fileSystem.ReadFile(l.name)
	if err == nil {
		err = fs.ErrExist
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("create log %s: %w", l.name, err)
	}
	return l.Replace(records...)
}

// OpenLog opens the log name, removes a torn last frame and returns the records, which are then durable.
// It never creates a log: the error wraps fs.ErrNotExist if there is none, and ErrCorrupt or ErrFormat if it is unreadable.
func OpenLog(fileSystem FileSystem, name string) (*FileLog, [][]byte, error) {
	log := &FileLog{fileSystem: fileSystem, name: name, version: logVersion}
	records, err := log.loadFile(decodeLog)
	if err != nil {
		return nil, nil, err
	}
	return log, records, nil
}

func (l *FileLog) loadFile(decode func(content []byte) ([][]byte, error)) ([][]byte, error) {
	content, err := l.fileSystem.ReadFile(l.name)
	if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open log %s: %w", l.name, err)
	}
	records, err := decode(content)
	if err != nil {
		return nil, fmt.Errorf("open log %s: %w", l.name, err)
	}
	// A process that was killed before its sync leaves readable records that a power loss would still remove.
	return records, l.Replace(records...)
}

func (l *FileLog) getSpareSize() int { return min(3*l.size, maxSpareSize) }

// writeAndSync writes data at offset, and records the new sizes in the header once it is durable.
func (l *FileLog) writeAndSync(data []byte, offset, size, reservedSize int) error {
	if _, err := l.file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	l.size, l.reservedSize = size, reservedSize
	_, err := l.file.WriteAt(encodeLogHeader(l.version, size, reservedSize)[syncedSizeOffset:], int64(syncedSizeOffset))
	return err
}

func (l *FileLog) appendAndSync(frame []byte) error {
	if l.size+len(frame)+len(logTrailer) > l.reservedSize {
		// The header must name the new trailer before a frame overwrites the old one.
		space := encodeReservedSpace(len(frame) + l.getSpareSize())
		if err := errors.Join(l.writeAndSync(space, l.reservedSize, l.size, l.reservedSize+len(space)), l.file.Sync()); err != nil {
			return err
		}
	}
	return l.writeAndSync(frame, l.size, l.size+len(frame), l.reservedSize)
}

// Append writes the records and syncs them. A crash keeps all the records of one call or none.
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

// Replace atomically and durably replaces the whole log with the records.
func (l *FileLog) Replace(records ...[]byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		return l.failure
	}
	marker, content, size := encodeLog(l.version, records, l.getSpareSize())
	reservedSize := len(content)
	if l.version == mirroredLogVersion {
		content = interleaveCopies(content)
	}
	file, err := replaceFile(l.fileSystem, l.name, content)
	if err != nil {
		l.failure = fmt.Errorf("replace log %s: %w", l.name, err)
		return l.failure
	}
	if l.file != nil {
		_ = l.file.Close() // The file is unlinked, so its content no longer matters.
	}
	if l.version == mirroredLogVersion {
		file = mirroredFile{file}
	}
	l.file, l.marker, l.size, l.reservedSize = file, marker, size, reservedSize
	return nil
}

// Close closes the file. Every later write fails.
func (l *FileLog) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failure = fmt.Errorf("write to log %s: %w", l.name, fs.ErrClosed)
	return l.file.Close()
}
