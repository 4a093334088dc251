package agreement

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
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

// Log makes ordering messages durable before they are sent. Only the last height's records matter:
// a height starts after the previous one's outcome is durable.
type Log struct {
	fileSystem  storage.FileSystem
	environment *environment.Environment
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

// OpenLog opens the write-ahead log. One that is missing or corrupt, or that belongs to another chain or producer,
// counts as lost.
func OpenLog(environment *environment.Environment, fileSystem storage.FileSystem) (*Log, error) {
	l := &Log{fileSystem: fileSystem, environment: environment}
	file, records, err := storage.OpenLog(fileSystem, LogFileName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		environment.Logger.Warn("write-ahead log is missing; the undecided height gets no vote from this producer")
		return l, nil
	case errors.Is(err, storage.ErrCorrupt):
		return l, l.discard(err)
	case err != nil:
		return nil, err
	}
	l.file = file
	for _, record := range records {
		messages, err := decodeLogRecord(record)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		if !l.isOwnRecord(messages) {
			return l, errors.Join(file.Close(), l.discard(errors.New("its messages were signed on another chain or by another producer")))
		}
		if messages.Height != l.lastHeight {
			l.lastHeight, l.writtenHeight, l.restored = messages.Height, messages.Height, nil
		}
		l.restored, l.size = append(l.restored, messages.Messages...), l.size+len(record)
	}
	return l, nil
}

// isOwnRecord checks the record's last message. That is this producer's, unless the record is a decision's quorum.
func (l *Log) isOwnRecord(record *wire.Ordering) bool {
	last := &record.Messages[len(record.Messages)-1]
	return (len(record.Messages) > 1 || wire.Peer(last.Signer) == l.environment.Self) && isAuthentic(l.environment.Chain, record.GetInstanceID(), last)
}

func (l *Log) discard(cause error) error {
	l.environment.Logger.Error("write-ahead log is unusable and counts as lost", "file", LogFileName, "error", cause)
	*l = Log{fileSystem: l.fileSystem, environment: l.environment}
	return l.fileSystem.Rename(LogFileName, LogFileName+".corrupt")
}

// IsLost reports whether the log was lost and nothing has been written since.
func (l *Log) IsLost() bool { return l.file == nil }

// GetLastHeight returns the height of the last record. The log has no messages of earlier heights.
func (l *Log) GetLastHeight() uint64 { return l.lastHeight }

// Close closes the file. The loop must have stopped.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}

func decodeLogRecord(record []byte) (*wire.Ordering, error) {
	if len(record) > 0 && record[0] == logVersion {
		message, _ := wire.Decode(record[1:])
		if messages, isOrdering := message.(*wire.Ordering); isOrdering && len(messages.Messages) > 0 {
			return messages, nil
		}
	}
	return nil, fmt.Errorf("%w: %s has a record that is not version %d", storage.ErrFormat, LogFileName, logVersion)
}

// append runs onDurable once messages are synced. Callbacks run in the order of the calls. Heights must not decrease.
func (l *Log) append(messages *wire.Ordering, onDurable func()) {
	if messages.Height > l.lastHeight {
		// Nothing of the finished height that is still pending has been sent.
		l.lastHeight, l.restored, l.pending, l.callbacks = messages.Height, nil, nil, nil
	}
	l.pending, l.callbacks = append(l.pending, append([]byte{logVersion}, wire.Encode(messages)...)), append(l.callbacks, onDurable)
	l.flush()
}

func (l *Log) flush() {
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
	l.environment.Loop.Go(func() func() {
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
			return func() { l.environment.Fail(fmt.Errorf("writing %s: %w", LogFileName, err)) }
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
