package blockstore

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A snapshot file holds snapshotVersion, a certificate's size, the certificate, its CRC-32 and the state after its block.
	// Version 1 has no checksum.
	snapshotVersion  = 2
	snapshotFileName = "state.snapshot"
	downloadFileName = snapshotFileName + ".download"
	// snapshotSyncSize bounds the unsynced bytes, so that a snapshot never queues much I/O before a vote's sync.
	snapshotSyncSize = 4 << 20
)

// snapshotFiles reads and writes the snapshot files of one chain.
type snapshotFiles struct {
	fileSystem storage.FileSystem
	chainID    protocol.Hash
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

// EncodeSnapshotPrefix returns the bytes of a snapshot file that precede the state.
func EncodeSnapshotPrefix(certificate *protocol.Certificate) []byte {
	encoded := protocol.Encode(certificate)
	return binary.BigEndian.AppendUint32(state.AppendFileRecord([]byte{snapshotVersion}, encoded), crc32.ChecksumIEEE(encoded))
}

// writeSnapshotFile atomically and durably replaces the file name. The caller holds snapshotMutex.
func (f snapshotFiles) writeSnapshotFile(name string, certificate *protocol.Certificate, snapshot *state.Snapshot) error {
	return f.replaceFile(name, func(writer io.Writer) error {
		_, prefixErr := writer.Write(EncodeSnapshotPrefix(certificate))
		_, stateErr := snapshot.WriteTo(writer)
		return errors.Join(prefixErr, stateErr)
	})
}

// copySnapshotFile is writeSnapshotFile for the stored snapshot.
func (f snapshotFiles) copySnapshotFile(name string) error {
	file, size, err := f.fileSystem.OpenReader(snapshotFileName)
	if err != nil {
		return err
	}
	defer file.Close()
	return f.replaceFile(name, func(writer io.Writer) error {
		_, err := io.Copy(writer, io.NewSectionReader(file, 0, size))
		return err
	})
}

func (f snapshotFiles) replaceFile(name string, write func(io.Writer) error) error {
	const temporaryName = snapshotFileName + ".tmp"
	file, err := f.fileSystem.OpenFile(temporaryName, 0)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(syncingWriter{file}, snapshotSyncSize)
	if err := errors.Join(write(writer), writer.Flush(), file.Close()); err != nil {
		return err
	}
	return f.renameDurably(temporaryName, name)
}

func (f snapshotFiles) renameDurably(oldName, newName string) error {
	if err := f.fileSystem.Rename(oldName, newName); err != nil {
		return err
	}
	return f.fileSystem.SyncDirectory()
}

func (f snapshotFiles) readSnapshotFile(name string) (*protocol.Certificate, *state.State, error) {
	file, size, err := f.fileSystem.OpenReader(name)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	certificate, accounts, err := decodeSnapshotFile(io.NewSectionReader(file, 0, size), math.MaxUint64)
	if err == nil {
		err = f.checkState(accounts, &certificate.Header)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", name, err)
	}
	return certificate, accounts, nil
}

// hasCertificateChecksum reports whether the stored snapshot's version has one.
func (f snapshotFiles) hasCertificateChecksum() bool {
	file, _, err := f.fileSystem.OpenReader(snapshotFileName)
	if err != nil {
		return false
	}
	defer file.Close()
	var version [1]byte
	_, err = file.ReadAt(version[:], 0)
	return err == nil && version[0] > 1
}

// decodeSnapshotFile returns no state if the certificate's number is above maxNumber.
func decodeSnapshotFile(reader io.Reader, maxNumber uint64) (*protocol.Certificate, *state.State, error) {
	var header [1 + 4]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil || header[0] < 1 || header[0] > snapshotVersion {
		return nil, nil, errors.Join(fmt.Errorf("%w: expected version 1 to %d", storage.ErrFormat, snapshotVersion), err)
	}
	certificate := &protocol.Certificate{}
	encoded, err := io.ReadAll(io.LimitReader(reader, int64(binary.BigEndian.Uint32(header[1:]))))
	if err == nil && header[0] > 1 {
		var checksum uint32
		if err = binary.Read(reader, binary.BigEndian, &checksum); err == nil && checksum != crc32.ChecksumIEEE(encoded) {
			err = fmt.Errorf("%w: the certificate fails its checksum", ErrCorrupt)
		}
	}
	if err := cmp.Or(err, protocol.Decode(encoded, certificate)); err != nil || certificate.Header.Number > maxNumber {
		return certificate, nil, err
	}
	accounts, err := state.ReadSnapshot(reader)
	return certificate, accounts, err
}

func (f snapshotFiles) checkState(accounts *state.State, header *protocol.Header) error {
	if header.ChainID != f.chainID || !accounts.IsAfter(header) {
		return fmt.Errorf("%w: the loaded state is not that of number %d of chain %s", ErrCorrupt, header.Number, f.chainID)
	}
	return nil
}

// WriteDownload durably writes a part of a downloaded snapshot file, and truncates the file after it.
func (f snapshotFiles) WriteDownload(offset int64, data []byte) error {
	file, err := f.fileSystem.OpenFile(downloadFileName, offset)
	if err != nil {
		return err
	}
	_, err = syncingWriter{file}.Write(data)
	return errors.Join(err, file.Close())
}

func (f snapshotFiles) removeDownload() error {
	if err := f.fileSystem.Remove(downloadFileName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
