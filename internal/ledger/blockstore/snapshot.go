package blockstore

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// snapshotFileName holds formatVersion, a certificate's size, the certificate and the state after its block.
	snapshotFileName = "state.snapshot"
	// snapshotSyncSize bounds the unsynced bytes, so that a snapshot never queues much I/O before a vote's sync.
	snapshotSyncSize = 4 << 20

	// A snapshot is due after max(minSnapshotTransfers, accounts/snapshotAccountRatio) transfers, which bounds the
	// replay after a restart, or after the blocks of maxSnapshotAge.
	minSnapshotTransfers = 100_000
	snapshotAccountRatio = 4
	maxSnapshotAge       = 4096 * time.Second
	// minSnapshotAgePerAccount limits the snapshots of a busy chain to 5 MB/s.
	minSnapshotAgePerAccount = 10 * time.Microsecond
	// blockReplayCost is the count of transfers that the replay of a block itself counts as.
	blockReplayCost = 25
)

// Progress counts what a restart would replay on top of the stored snapshot.
type Progress struct {
	BlockCount, TransferCount uint64
}

// IsSnapshotDue reports whether a state with accountCount accounts should be saved, to bound the replay or to let
// pruning proceed. It does no I/O.
func (s *Store) IsSnapshotDue(progress Progress, accountCount int) bool {
	current, _ := s.getView()
	isPruningBlocked := s.RetentionBlocks > 0 && progress.BlockCount > s.RetentionBlocks ||
		s.isOverByteLimit(&current) && current.First >= s.snapshotNumber.Load()
	age := time.Duration(progress.BlockCount) * s.Chain.BlockInterval()
	isReplayLong := progress.TransferCount+blockReplayCost*progress.BlockCount >= uint64(max(minSnapshotTransfers, accountCount/snapshotAccountRatio))
	return isPruningBlocked || age >= maxSnapshotAge || isReplayLong && age >= time.Duration(accountCount)*minSnapshotAgePerAccount
}

// syncingWriter syncs file after each write.
type syncingWriter struct{ file storage.File }

func (w syncingWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	if err == nil {
		err = w.file.Sync()
	}
	return count, err
}

// WriteSnapshot atomically and durably replaces the stored snapshot, unless that one is newer.
// certificate belongs to the snapshot's block.
func (s *Store) WriteSnapshot(certificate *protocol.Certificate, snapshot *state.Snapshot) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if snapshot.Number <= s.snapshotNumber.Load() {
		return nil
	}
	if err := s.replaceSnapshotFile(protocol.Encode(certificate), snapshot); err != nil {
		return fmt.Errorf("writing the snapshot of number %d: %w", snapshot.Number, err)
	}
	s.snapshotNumber.Store(snapshot.Number)
	return nil
}

func (s *Store) replaceSnapshotFile(certificate []byte, snapshot *state.Snapshot) error {
	const temporaryName = snapshotFileName + ".tmp"
	file, err := s.FileSystem.OpenFile(temporaryName, 0)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(syncingWriter{file}, snapshotSyncSize)
	_, headerErr := writer.Write(append(binary.BigEndian.AppendUint32([]byte{formatVersion}, uint32(len(certificate))), certificate...))
	_, stateErr := snapshot.WriteTo(writer)
	if err := errors.Join(headerErr, stateErr, writer.Flush(), file.Close()); err != nil {
		return err
	}
	if err := s.FileSystem.Rename(temporaryName, snapshotFileName); err != nil {
		return err
	}
	return s.FileSystem.SyncDirectory()
}

func decodeSnapshotFile(data []byte) (*protocol.Certificate, *state.State, error) {
	const headerSize = 1 + 4
	if len(data) < headerSize || data[0] != formatVersion {
		return nil, nil, fmt.Errorf("%w: expected version %d", storage.ErrFormat, formatVersion)
	}
	end := headerSize + int64(binary.BigEndian.Uint32(data[1:]))
	if end > int64(len(data)) {
		return nil, nil, fmt.Errorf("%w: the certificate ends at byte %d of %d", ErrCorrupt, end, len(data))
	}
	certificate := &protocol.Certificate{}
	if err := protocol.Decode(data[headerSize:end], certificate); err != nil {
		return nil, nil, err
	}
	accounts, err := state.ReadSnapshot(bytes.NewReader(data[end:]))
	return certificate, accounts, err
}

// LoadState returns the state after the head: the stored snapshot, or the genesis state, with later blocks replayed.
func (s *Store) LoadState(loadGenesisState func() (*state.State, error)) (*state.State, Progress, error) {
	certificate := s.Chain.GenesisCertificate()
	var accounts *state.State
	data, err := s.FileSystem.ReadFile(snapshotFileName)
	if errors.Is(err, fs.ErrNotExist) {
		accounts, err = loadGenesisState()
	} else if err == nil {
		if certificate, accounts, err = decodeSnapshotFile(data); err != nil {
			err = fmt.Errorf("%s: %w", snapshotFileName, err)
		}
	}
	if err != nil {
		return nil, Progress{}, fmt.Errorf("loading the state: %w", err)
	}
	header := &certificate.Header
	if number, root := accounts.GetHead(); header.ChainID != s.Chain.ID || number != header.Number || root != header.StateRoot {
		return nil, Progress{}, fmt.Errorf("%w: the loaded state is not that of number %d of chain %s", ErrCorrupt, header.Number, s.Chain.ID)
	}
	s.snapshotNumber.Store(header.Number)
	if header.Number > s.GetHead().Header.Number {
		// The process ended between WriteSnapshot and Rebase.
		return accounts, Progress{}, s.Rebase(certificate)
	}
	progress, err := s.replayBlocks(accounts, certificate)
	return accounts, progress, err
}

// replayBlocks applies the blocks after head to accounts. It truncates the store before the first damaged one.
func (s *Store) replayBlocks(accounts *state.State, head *protocol.Certificate) (progress Progress, err error) {
	replay := accounts.NewReplay()
	for number := head.Header.Number + 1; number <= s.metadata.Head; number++ {
		final, err := s.GetFinal(number)
		if err != nil && ignoreMissingBlock(err) == nil && number >= s.metadata.First {
			return progress, errors.Join(s.truncate(head), replay.Flush())
		}
		head = final.Certificate
		if err == nil {
			err = replay.AddBlock(number, final.Block.Header.StateRoot, final.Block.Transfers)
		}
		if err != nil {
			return progress, fmt.Errorf("replaying number %d: %w", number, err)
		}
		progress.BlockCount++
		progress.TransferCount += uint64(len(final.Block.Transfers))
	}
	return progress, replay.Flush()
}
