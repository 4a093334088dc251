package segmentdb

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

const (
	// writeBufferSize bounds one system call, unless a value is larger.
	writeBufferSize = 256 << 10
	// Zeros follow a frame that extends the file. The next frames overwrite them, so their syncs write no file system
	// metadata. After a large frame they cover only the small ones that commit its block (journal/segment-files.md).
	reservedSize, reservedSizeAfterLargeFrame = 512 << 10, 64 << 10
	minLargeFrameSize                         = 128 << 10
	stallTimeout                              = 5 * time.Second
)

// zeros is small because Linux caches a write in units of up to its size, and each later sync handles a whole unit.
var zeros [16 << 10]byte

// segmentWriter appends frames to one file.
type segmentWriter struct {
	sizedSegment
	file   storage.File
	buffer []byte
}

// appendFrame writes a frame, and sets the locations of operations.
func (w *segmentWriter) appendFrame(operations []operation, syncedSize int64) (err error) {
	next := frame{operations: operations, start: w.size, syncedSize: syncedSize}
	w.buffer = next.encodePrefix(w.buffer, w.marker)
	offset := next.start
	write := func(data []byte) {
		if err == nil && len(data) > 0 {
			_, err = w.file.WriteAt(data, offset)
		}
		offset += int64(len(data))
	}
	for _, set := range operations {
		if len(w.buffer)+len(set.value) > writeBufferSize {
			write(w.buffer)
			w.buffer = w.buffer[:0]
		}
		if len(set.value) > writeBufferSize/8 && len(w.buffer) == 0 {
			write(set.value) // A copy would cost more than the system call.
		} else {
			w.buffer = append(w.buffer, set.value...)
		}
	}
	write(w.buffer)
	w.size = next.end
	return err
}

// log appends to the newest segment. After one failed write or sync, every later one fails.
// sync and getFailure are safe for concurrent use with any method. The caller serializes the others.
type log struct {
	files  storage.FileSystem
	logger *slog.Logger

	// appendMutex guards writer and fileSize, and precedes syncMutex. writer's file changes under both.
	appendMutex sync.Mutex
	writer      segmentWriter
	fileSize    int64
	// writtenSize is the end of the last frame with operations, and appendCount counts such frames.
	writtenSize, syncedSize atomic.Int64
	appendCount             atomic.Uint64
	failure                 atomic.Pointer[error]

	syncMutex   sync.Mutex
	syncedCount uint64
}

func (l *log) getFailure() error {
	if failure := l.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// runFileOperation logs a stall while run waits, and records its failure.
func (l *log) runFileOperation(target segment, run func() error) error {
	if err := l.getFailure(); err != nil {
		return err
	}
	timer := time.AfterFunc(stallTimeout, func() { l.logger.Warn("the disk is stalled", "file", target.getName(), "timeout", stallTimeout) })
	defer timer.Stop()
	if err := run(); err != nil {
		l.failure.CompareAndSwap(nil, new(fmt.Errorf("writing %s: %w", target.getName(), err)))
	}
	return l.getFailure()
}

// openSegment creates or truncates target, syncs it and appends to it from then on.
func (l *log) openSegment(target sizedSegment) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	return l.runFileOperation(target.segment, func() error { return l.switchFile(target) })
}

func (l *log) switchFile(target sizedSegment) error {
	file, err := l.files.OpenFile(target.getName(), target.size)
	if err != nil {
		return err
	}
	if l.writer.file != nil {
		err = l.writer.file.Close()
	}
	l.writer.sizedSegment, l.writer.file, l.fileSize = target, file, target.size
	l.writtenSize.Store(target.size)
	l.syncedSize.Store(target.size)
	return errors.Join(err, file.Sync(), l.files.SyncDirectory())
}

// getActive returns the newest segment, with the size that a sync makes durable.
func (l *log) getActive() sizedSegment {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	return sizedSegment{l.writer.segment, l.writtenSize.Load()}
}

// appendFrame returns the newest segment with the size at which the frame ends.
func (l *log) appendFrame(operations []operation) (sizedSegment, error) {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	w := &l.writer
	err := l.runFileOperation(w.segment, func() error {
		start := w.size
		if err := w.appendFrame(operations, l.syncedSize.Load()); err != nil {
			return err
		}
		l.writtenSize.Store(w.size)
		l.appendCount.Add(1)
		if w.size+frameHeaderSize <= l.fileSize {
			return nil
		}
		if w.size-start >= minLargeFrameSize {
			return l.reserveSpace(reservedSizeAfterLargeFrame)
		}
		return l.reserveSpace(reservedSize)
	})
	return w.sizedSegment, err
}

func (l *log) reserveSpace(size int64) error {
	for l.fileSize = l.writer.size; l.fileSize < l.writer.size+size; {
		count, err := l.writer.file.WriteAt(zeros[l.fileSize%int64(len(zeros)):], l.fileSize)
		if l.fileSize += int64(count); err != nil {
			return err
		}
	}
	return nil
}

// sync makes the earlier frames durable. Concurrent calls share a sync of the file.
func (l *log) sync() error {
	requiredCount := l.appendCount.Load()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if l.syncedCount >= requiredCount {
		return l.getFailure()
	}
	return l.runFileOperation(l.writer.segment, func() error {
		count, size := l.appendCount.Load(), l.writtenSize.Load()
		if err := l.writer.file.Sync(); err != nil {
			return err
		}
		l.syncedCount = count
		l.syncedSize.Store(size)
		// A vote must not wait for a large write. The frame after that one records the synced size.
		if !l.appendMutex.TryLock() {
			return nil
		}
		defer l.appendMutex.Unlock()
		return l.writer.appendFrame(nil, size)
	})
}

// finishFile removes the reserved space, and durably appends a frame. The caller holds both mutexes.
func (l *log) finishFile(operations []operation) error {
	w := &l.writer
	if err := w.file.Sync(); err != nil {
		return err
	}
	l.syncedCount = l.appendCount.Load()
	truncated, err := l.files.OpenFile(w.getName(), w.size)
	if err != nil {
		return err
	}
	return errors.Join(truncated.Close(), w.appendFrame(operations, w.size), w.file.Sync())
}

// rotate creates the next segment, seals the current one, which it returns, and only then writes to the next.
// So only the newest segment with frames can be torn, and a seal proves that a later segment has existed.
func (l *log) rotate() (sealed sizedSegment, err error) {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	err = l.runFileOperation(l.writer.segment, func() error {
		next := newSegment(l.writer.last+1, l.writer.last+1, 0)
		if err := createEmptyFile(l.files, next.getName()); err != nil {
			return err
		}
		if err := l.finishFile([]operation{{kind: kindSeal}}); err != nil {
			return err
		}
		sealed = l.writer.sizedSegment
		return l.switchFile(sizedSegment{segment: next})
	})
	return sealed, err
}

// close syncs and closes the newest segment.
func (l *log) close() error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if l.writer.file == nil {
		return nil
	}
	err := l.runFileOperation(l.writer.segment, func() error { return l.finishFile(nil) })
	l.failure.CompareAndSwap(nil, new(fs.ErrClosed))
	return errors.Join(err, l.writer.file.Close())
}
