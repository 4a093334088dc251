package agreement

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// LogFileName is the name of the write-ahead log in the producer's file system.
	LogFileName = "ordering.log"
	// logVersion starts each record, and a logRecord in CBOR follows. Version 1 has one more byte in between.
	logVersion = 2
	// maxLogSize is the size above which the next write replaces the log with the records that are still needed.
	// It is lower for each further producer, so that they do not all do so at one height.
	maxLogSize = 768 << 10
)

// logRecord holds ordering messages of one instance. Version 1 has only Height and Messages.
type logRecord struct {
	protocol.InstanceID
	Messages []wire.OrderingMessage
	// FirstHeight is the lowest height whose outcome was not synced. The log may lack the messages of lower ones.
	FirstHeight uint64
	// NonVotingHeight is Log.NonVotingHeight.
	NonVotingHeight uint64
	// IsMigrated is set after the chain's migration to version 3, in which no earlier message counts.
	IsMigrated bool `cbor:",omitempty"`
}

// CreateLog creates the empty write-ahead log of a producer whose keys have never signed.
// A producer that starts without a log assumes that it has forgotten its votes.
func CreateLog(fileSystem storage.FileSystem) error {
	log, err := storage.CreateLog(fileSystem, LogFileName)
	if err != nil {
		return err
	}
	return log.Close()
}

// Log makes ordering messages durable before they are sent. It keeps each instance until its height's outcome is
// synced. Its methods run on the loop.
type Log struct {
	// NonVotingHeight is the highest height at which this producer may have signed messages that the log lacks.
	NonVotingHeight uint64

	fileSystem  storage.FileSystem
	environment *environment.Environment
	// file is nil while the log is lost. The first write creates it, so a restart before then still finds none.
	file *storage.FileLog
	// size is the size of the records that were appended since the log was last replaced.
	size        int
	firstHeight uint64
	// migrationHeight is that of the last block before the chain's migration, or 0.
	migrationHeight uint64
	// records holds the records from firstHeight on. pending holds the encodings of those that await a write.
	records   []*logRecord
	pending   [][]byte
	callbacks []func()
	isWriting bool
}

// OpenLog opens the write-ahead log. One that is missing or corrupt, or that belongs to another chain or producer,
// counts as lost.
func OpenLog(environment *environment.Environment, fileSystem storage.FileSystem) (*Log, error) {
	l, migration := &Log{fileSystem: fileSystem, environment: environment}, environment.Chain.GetMigration()
	if migration != nil {
		l.migrationHeight, l.NonVotingHeight = migration.Last.Header.Height, migration.Last.Header.Height
	}
	file, encodings, err := storage.OpenLog(fileSystem, LogFileName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		environment.Logger.Warn("write-ahead log is missing; the undecided heights get no vote from this producer")
		return l, nil
	case errors.Is(err, storage.ErrCorrupt):
		return l, l.discard(err)
	case err != nil:
		return nil, err
	}
	l.file = file
	var hasOwnMessage bool
	for _, encoded := range encodings {
		record, err := decodeLogRecord(encoded)
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		if l.size += len(encoded); migration != nil && !record.IsMigrated {
			continue
		}
		l.records, l.NonVotingHeight, hasOwnMessage = append(l.records, record), record.NonVotingHeight, hasOwnMessage || l.endsWithOwnMessage(record)
		l.Release(record.FirstHeight)
	}
	if slices.ContainsFunc(l.records, func(record *logRecord) bool { return l.isForeignRecord(record, hasOwnMessage) }) {
		return l, errors.Join(file.Close(), l.discard(errors.New("its messages were signed on another chain or by another producer")))
	}
	return l, nil
}

// endsWithOwnMessage needs no epoch, because the node may have lost the one of record.
func (l *Log) endsWithOwnMessage(record *logRecord) bool {
	last := &record.Messages[len(record.Messages)-1]
	return l.environment.Directory.GetMember(l.environment.Self).Key.Verify(BuildOrderingMessage(l.environment.Chain, record.InstanceID, last), last.Signature)
}

// isForeignRecord checks the record's last message. That is this producer's, unless the record is a decision's quorum.
// A quorum is checked only in a log without an own message, which holds no lock. It names no number, so any of the
// chain's producer sets may have signed it.
func (l *Log) isForeignRecord(record *logRecord, hasOwnMessage bool) bool {
	if len(record.Messages) == 1 {
		return !l.endsWithOwnMessage(record)
	}
	chain := l.environment.Chain
	return !hasOwnMessage && !slices.ContainsFunc(chain.ListEpochs(), func(epoch *protocol.Epoch) bool {
		return (epoch.Record == nil || epoch.Record.Configuration != nil) && l.environment.Directory.GetEpoch(epoch.FirstNumber).IsProducer(l.environment.Self) &&
			isAuthentic(chain, epoch, record.InstanceID, &record.Messages[len(record.Messages)-1])
	})
}

func (l *Log) discard(cause error) error {
	l.environment.Logger.Error("write-ahead log is unusable and counts as lost", "file", LogFileName, "error", cause)
	*l = Log{fileSystem: l.fileSystem, environment: l.environment, migrationHeight: l.migrationHeight, NonVotingHeight: l.migrationHeight}
	return l.fileSystem.Rename(LogFileName, LogFileName+".corrupt")
}

func decodeLogRecord(encoded []byte) (*logRecord, error) {
	record := &logRecord{}
	var err error
	if len(encoded) > 2 && encoded[0] == 1 {
		err = cbor.Unmarshal(encoded[2:], record)
		record.FirstHeight = record.Height
	} else if len(encoded) > 1 && encoded[0] == logVersion {
		err = cbor.Unmarshal(encoded[1:], record)
	}
	if err != nil || len(record.Messages) == 0 {
		return nil, fmt.Errorf("%w: %s has a record that is not of version 1 to %d", storage.ErrFormat, LogFileName, logVersion)
	}
	return record, nil
}

func (r *logRecord) encode() []byte {
	encoded, _ := cbor.Marshal(r) // Encoding cannot fail.
	return append([]byte{logVersion}, encoded...)
}

// IsLost reports whether the log was lost and nothing has been written since.
func (l *Log) IsLost() bool { return l.file == nil }

// GetFirstHeight returns the lowest height whose messages the log has kept.
func (l *Log) GetFirstHeight() uint64 { return l.firstHeight }

// GetLastHeight returns the highest height of a kept message or of the last block before a migration, or 0.
func (l *Log) GetLastHeight() uint64 {
	height := l.migrationHeight
	for _, record := range l.records {
		height = max(height, record.Height)
	}
	return height
}

// Release runs once the outcome of every height below firstHeight is synced.
func (l *Log) Release(firstHeight uint64) {
	l.firstHeight = max(l.firstHeight, firstHeight)
	l.records = slices.DeleteFunc(l.records, func(record *logRecord) bool { return record.Height < l.firstHeight })
}

// Close closes the file. The loop must have stopped.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}

func (l *Log) listMessages(instanceID protocol.InstanceID) (messages []ordering.Message) {
	for _, record := range l.records {
		if record.InstanceID == instanceID {
			messages = append(messages, decodeOrderingMessages(record.Messages)...)
		}
	}
	return messages
}

// append runs onDurable once messages are synced. Callbacks run in the order of the calls.
func (l *Log) append(messages *wire.Ordering, onDurable func()) {
	record := &logRecord{InstanceID: messages.GetInstanceID(), Messages: messages.Messages, FirstHeight: l.firstHeight, NonVotingHeight: l.NonVotingHeight}
	record.IsMigrated = l.environment.Chain.GetMigration() != nil
	l.records, l.pending, l.callbacks = append(l.records, record), append(l.pending, record.encode()), append(l.callbacks, onDurable)
	l.flush()
}

func (l *Log) flush() {
	if l.isWriting || len(l.pending) == 0 {
		return
	}
	file, encodings, callbacks := l.file, l.pending, l.callbacks
	l.isWriting, l.pending, l.callbacks = true, nil, nil
	for _, encoded := range encodings {
		l.size += len(encoded)
	}
	// A log without records would lose its first height and NonVotingHeight.
	isReplaced := l.size > maxLogSize-l.environment.GetCurrentEpoch().GetProducerIndex(l.environment.Self)<<13 && len(l.records) > 0
	if isReplaced {
		l.size, encodings = 0, nil
		for _, record := range l.records {
			encodings = append(encodings, record.encode())
		}
	}
	l.environment.Write(func() (err error) {
		switch {
		case file == nil:
			file, err = storage.CreateLog(l.fileSystem, LogFileName, encodings...)
		case isReplaced:
			err = file.Replace(encodings...)
		default:
			err = file.Append(encodings...)
		}
		if err != nil {
			return fmt.Errorf("writing %s: %w", LogFileName, err)
		}
		return nil
	}, func() {
		l.file = file
		for _, callback := range callbacks {
			callback()
		}
		l.isWriting = false
		l.flush()
	})
}
