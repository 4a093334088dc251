package producer

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

const (
	// LogFileName is the name of the write-ahead log in the producer's file system.
	LogFileName = "ordering.log"
	// logVersion starts each record. An encoded wire.Ordering follows.
	logVersion = 1
	// maxLogSize is the size above which the first record of a new height replaces the log.
	maxLogSize = 1 << 20
)

// CreateLog creates the empty write-ahead log of a producer whose keys have never signed.
// A producer that starts without a log assumes that it has forgotten its votes.
func CreateLog(fileSystem storage.FileSystem) error {
	log, err := storage.CreateLog(fileSystem, LogFileName)
	if err != nil {
		return err
	}
	return log.Close()
}

// orderingLog makes ordering messages durable before they are sent. Only the last height's records matter:
// a height starts after the previous one's outcome is durable.
type orderingLog struct {
	fileSystem storage.FileSystem
	loop       eventloop.Loop
	onFailure  func(error)
	// file is nil while the log is lost. The first write creates it, so a restart before then still finds none.
	file *storage.FileLog
	size int
	// lastHeight is the height of the last appended record. restored holds its messages as they were on disk at start.
	lastHeight, writtenHeight uint64
	restored                  []wire.OrderingMessage

	pending   [][]byte
	callbacks []func()
	isWriting bool
}

func openLog(fileSystem storage.FileSystem, loop eventloop.Loop, logger *slog.Logger, onFailure func(error)) (*orderingLog, error) {
	l := &orderingLog{fileSystem: fileSystem, loop: loop, onFailure: onFailure}
	file, records, err := storage.OpenLog(fileSystem, LogFileName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		logger.Warn("write-ahead log is missing; the undecided height gets no vote from this producer")
		return l, nil
	case errors.Is(err, storage.ErrCorrupt):
		logger.Error("write-ahead log is corrupt and counts as lost", "error", err)
		return l, fileSystem.Rename(LogFileName, LogFileName+".corrupt")
	case err != nil:
		return nil, err
	}
	l.file = file
	for _, record := range records {
		messages, err := decodeLogRecord(record)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		if messages.Height != l.lastHeight {
			l.lastHeight, l.writtenHeight, l.restored = messages.Height, messages.Height, nil
		}
		l.restored, l.size = append(l.restored, messages.Messages...), l.size+len(record)
	}
	return l, nil
}

func decodeLogRecord(record []byte) (*wire.Ordering, error) {
	if len(record) > 0 && record[0] == logVersion {
		message, _ := wire.Decode(record[1:])
		if messages, isOrdering := message.(*wire.Ordering); isOrdering {
			return messages, nil
		}
	}
	return nil, fmt.Errorf("%w: %s has a record that is not version %d", storage.ErrFormat, LogFileName, logVersion)
}

// append runs onDurable once messages are synced. Callbacks run in the order of the calls. Heights must not decrease.
func (l *orderingLog) append(messages *wire.Ordering, onDurable func()) {
	if messages.Height > l.lastHeight {
		// Nothing of the finished height that is still pending has been sent.
		l.lastHeight, l.restored, l.pending, l.callbacks = messages.Height, nil, nil, nil
	}
	l.pending, l.callbacks = append(l.pending, append([]byte{logVersion}, wire.Encode(messages)...)), append(l.callbacks, onDurable)
	l.flush()
}

func (l *orderingLog) flush() {
	if l.isWriting || len(l.pending) == 0 {
		return
	}
	file, records, callbacks := l.file, l.pending, l.callbacks
	isReplaced := l.size > maxLogSize && l.lastHeight > l.writtenHeight
	if isReplaced {
		l.size = 0
	}
	for _, record := range records {
		l.size += len(record)
	}
	l.isWriting, l.writtenHeight, l.pending, l.callbacks = true, l.lastHeight, nil, nil
	l.loop.Go(func() func() {
		var err error
		switch {
		case file == nil:
			file, err = storage.CreateLog(l.fileSystem, LogFileName, records...)
		case isReplaced:
			err = file.Replace(records...)
		default:
			err = file.Append(records...)
		}
		if err != nil {
			return func() { l.onFailure(fmt.Errorf("writing %s: %w", LogFileName, err)) }
		}
		return func() {
			l.file = file
			for _, callback := range callbacks {
				callback()
			}
			l.isWriting = false
			l.flush()
		}
	})
}
