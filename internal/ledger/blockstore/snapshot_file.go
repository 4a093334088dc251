package blockstore

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A snapshot file holds formatVersion, a certificate's size, the certificate and the state after its block.
	snapshotFileName = "state.snapshot"
	downloadFileName = snapshotFileName + ".download"
	// snapshotSyncSize bounds the unsynced bytes, so that a snapshot never queues much I/O before a vote's sync.
	snapshotSyncSize = 4 << 20
)

// syncingWriter syncs file after each write.
type syncingWriter struct{ file storage.File }

func (w syncingWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	if err == nil {
		err = w.file.Sync()
	}
	return count, err
}

// EncodeSnapshotPrefix returns the bytes of a snapshot file that precede the state.
func EncodeSnapshotPrefix(certificate *protocol.Certificate) []byte {
	return state.AppendFileRecord([]byte{formatVersion}, protocol.Encode(certificate))
}

// writeSnapshotFile atomically and durably replaces the file name. The caller holds snapshotMutex.
func (s *Store) writeSnapshotFile(name string, certificate *protocol.Certificate, snapshot *state.Snapshot) error {
	const temporaryName = snapshotFileName + ".tmp"
	file, err := s.FileSystem.OpenFile(temporaryName, 0)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(syncingWriter{file}, snapshotSyncSize)
	_, prefixErr := writer.Write(EncodeSnapshotPrefix(certificate))
	_, stateErr := snapshot.WriteTo(writer)
	if err := errors.Join(prefixErr, stateErr, writer.Flush(), file.Close()); err != nil {
		return err
	}
	return s.renameDurably(temporaryName, name)
}

func (s *Store) renameDurably(oldName, newName string) error {
	if err := s.FileSystem.Rename(oldName, newName); err != nil {
		return err
	}
	return s.FileSystem.SyncDirectory()
}

func (s *Store) readSnapshotFile(name string) (*protocol.Certificate, *state.State, error) {
	file, size, err := s.FileSystem.OpenReader(name)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	certificate, accounts, err := decodeSnapshotFile(io.NewSectionReader(file, 0, size), math.MaxUint64)
	if err == nil {
		err = s.checkState(accounts, &certificate.Header)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", name, err)
	}
	return certificate, accounts, nil
}

// decodeSnapshotFile returns no state if the certificate's number is above maxNumber.
func decodeSnapshotFile(reader io.Reader, maxNumber uint64) (*protocol.Certificate, *state.State, error) {
	var header [1 + 4]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil || header[0] != formatVersion {
		return nil, nil, errors.Join(fmt.Errorf("%w: expected version %d", storage.ErrFormat, formatVersion), err)
	}
	certificate := &protocol.Certificate{}
	encoded, err := io.ReadAll(io.LimitReader(reader, int64(binary.BigEndian.Uint32(header[1:]))))
	if err := cmp.Or(err, protocol.Decode(encoded, certificate)); err != nil || certificate.Header.Number > maxNumber {
		return certificate, nil, err
	}
	accounts, err := state.ReadSnapshot(reader)
	return certificate, accounts, err
}

func (s *Store) checkState(accounts *state.State, header *protocol.Header) error {
	if header.ChainID != s.Chain.ID || !accounts.IsAfter(header) {
		return fmt.Errorf("%w: the loaded state is not that of number %d of chain %s", ErrCorrupt, header.Number, s.Chain.ID)
	}
	return nil
}
