package proposal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// A body file is: CRC-32C of the next three fields (4) | version (1) | record size (4) | bodyRecord in CBOR | unused bytes.
// It is overwritten in place once its height has an outcome, so a sync rarely writes file system metadata. The frames
// of a storage.FileLog would write a large body twice.
const (
	// BodyFilePrefix, followed by a decimal index, names a body file. These files stay with the write-ahead log.
	BodyFilePrefix  = "ordering.log.body-"
	bodyFileVersion = 1
	bodyHeaderSize  = 9
	// listCountSize is the size of the count that starts a protocol.TransferList.
	listCountSize = 4
	// bodyChunkSize is the count of transfers in one write.
	bodyChunkSize = 2048
	// maxSpareFileCount bounds the files that are kept for reuse after a height with many rounds.
	maxSpareFileCount = 4
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type bodyRecord struct {
	// Sequence orders the records, because a header's invalid body may precede its valid one.
	Sequence  uint64
	Body      *blockstore.Body
	Transfers protocol.TransferList
}

type bodyFile struct {
	name string
	// size is 0 until the directory entry is durable.
	size int
	// height is that of the body, or 0 if the file has none.
	height    uint64
	isWriting bool
}

// BodyLog holds a second copy, outside the database, of each body whose height has no synced outcome. The write-ahead
// log names only hashes, so without it a lost database would leave producers locked on a block that nobody has.
// Its methods run on the loop.
type BodyLog struct {
	environment *environment.Environment
	fileSystem  storage.FileSystem
	files       []*bodyFile
	// firstHeight is the lowest height whose bodies are needed.
	firstHeight, nextIndex, nextSequence uint64
}

// OpenBodyLog puts the bodies from firstHeight on into store, if it lacks them, and writes the files of those that
// only store has. It ignores a torn or damaged file.
func OpenBodyLog(environment *environment.Environment, fileSystem storage.FileSystem, store *blockstore.Store, firstHeight uint64) (*BodyLog, error) {
	l := &BodyLog{environment: environment, fileSystem: fileSystem, firstHeight: firstHeight}
	names, err := fileSystem.ListFiles()
	if err != nil {
		return nil, err
	}
	var records []*bodyRecord
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, BodyFilePrefix)
		index, err := strconv.ParseUint(suffix, 10, 32)
		if !hasPrefix || err != nil {
			continue
		}
		content, err := fileSystem.ReadFile(name)
		if errors.Is(err, syscall.EIO) { // The file counts as damaged.
			content = nil
		} else if err != nil {
			return nil, err
		}
		record, err := decodeBodyFile(content)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		file := &bodyFile{name: name}
		l.files, l.nextIndex = append(l.files, file), max(l.nextIndex, index+1)
		if record != nil && record.Body.Header.ChainID == environment.Chain.ID {
			file.height, l.nextSequence, records = record.Body.Header.Height, max(l.nextSequence, record.Sequence+1), append(records, record)
		}
	}
	slices.SortFunc(records, func(a, b *bodyRecord) int { return cmp.Compare(b.Sequence, a.Sequence) })
	for _, record := range records {
		if header := &record.Body.Header; header.Height >= firstHeight && !slices.Contains(store.ListBodies(header.Height), header.Hash()) {
			environment.Logger.Info("restoring a proposed block that the database lacks", "height", header.Height, "hash", header.Hash())
			if err := store.PutBody(record.Body); err != nil {
				return nil, err
			}
		}
	}
	return l, l.writeMissingFiles(store, records)
}

// writeMissingFiles covers the data of release 0.2.0, and damaged files. An instance stores its bodies again when it
// opens, but a pipelined one stays closed during a stall.
func (l *BodyLog) writeMissingFiles(store *blockstore.Store, records []*bodyRecord) error {
	for height := l.firstHeight; height <= l.firstHeight+protocol.MaxPipelineDepth; height++ {
		for _, hash := range store.ListBodies(height) {
			if slices.ContainsFunc(records, func(record *bodyRecord) bool { return record.Body.Header.Hash() == hash }) {
				continue
			}
			body, err := store.GetBody(height, hash)
			if errors.Is(err, blockstore.ErrCorrupt) {
				continue
			} else if err != nil {
				return err
			}
			file, record := l.assignFile(body)
			if file.size, err = l.writeRecord(file.name, file.size, record); err != nil {
				return err
			}
		}
	}
	return nil
}

// decodeBodyFile returns nil if the checksum does not match.
func decodeBodyFile(content []byte) (*bodyRecord, error) {
	if len(content) < bodyHeaderSize {
		return nil, nil
	}
	end := bodyHeaderSize + int(binary.BigEndian.Uint32(content[5:]))
	if end > len(content) || crc32.Checksum(content[4:end], checksumTable) != binary.BigEndian.Uint32(content) {
		return nil, nil
	}
	record := &bodyRecord{}
	if content[4] != bodyFileVersion || cbor.Unmarshal(content[bodyHeaderSize:end], record) != nil || record.Body == nil {
		return nil, fmt.Errorf("%w: the body is not of version %d", storage.ErrFormat, bodyFileVersion)
	}
	record.Body.Transfers = record.Transfers
	return record, nil
}

// writeTo writes the record's file, and returns its size. The transfers pass through one buffer that stays in the
// cache, because the vote waits for this write and a large block has 100 MB (journal/transfer-cost.md).
func (r *bodyRecord) writeTo(file io.WriterAt) (size int, err error) {
	// The transfers are the last field, a byte string that starts with their count.
	const emptyListSize, byteStringHead = 1 + listCountSize, 0x5a
	outline, _ := cbor.Marshal(&bodyRecord{Sequence: r.Sequence, Body: r.Body}) // Encoding cannot fail.
	listSize := listCountSize
	for index := range r.Transfers {
		listSize += r.Transfers[index].Size()
	}
	outline = binary.BigEndian.AppendUint32(append(outline[:len(outline)-emptyListSize], byteStringHead), uint32(listSize))
	prefix := binary.BigEndian.AppendUint32([]byte{0, 0, 0, 0, bodyFileVersion}, uint32(len(outline)+listSize))
	prefix = binary.BigEndian.AppendUint32(append(prefix, outline...), uint32(len(r.Transfers)))
	checksum := crc32.Checksum(prefix[crc32.Size:], checksumTable)
	size = len(prefix)
	var buffer []byte
	for chunk := range slices.Chunk(r.Transfers, bodyChunkSize) {
		buffer, _ = chunk.AppendBinary(buffer[:0])
		data := buffer[listCountSize:]
		if _, err := file.WriteAt(data, int64(size)); err != nil {
			return 0, err
		}
		checksum, size = crc32.Update(checksum, checksumTable, data), size+len(data)
	}
	binary.BigEndian.PutUint32(prefix, checksum)
	_, err = file.WriteAt(prefix, 0)
	return size, err
}

func (l *BodyLog) isSpare(file *bodyFile) bool { return !file.isWriting && file.height < l.firstHeight }

// assignFile returns a spare or new file for body, and the record to write there.
func (l *BodyLog) assignFile(body *blockstore.Body) (*bodyFile, *bodyRecord) {
	index := slices.IndexFunc(l.files, l.isSpare)
	if index < 0 {
		index, l.files = len(l.files), append(l.files, &bodyFile{name: BodyFilePrefix + strconv.FormatUint(l.nextIndex, 10)})
		l.nextIndex++
	}
	file, record := l.files[index], &bodyRecord{Sequence: l.nextSequence, Body: body, Transfers: body.Transfers}
	file.height = body.Header.Height
	l.nextSequence++
	return file, record
}

// putBody runs onDurable once body is synced.
func (l *BodyLog) putBody(body *blockstore.Body, onDurable func()) {
	file, record := l.assignFile(body)
	file.isWriting = true
	name, size := file.name, file.size
	l.environment.Write(func() (err error) {
		size, err = l.writeRecord(name, size, record)
		return err
	}, func() {
		file.size, file.isWriting = size, false
		onDurable()
	})
}

// writeRecord runs outside the loop. It takes and returns bodyFile.size.
func (l *BodyLog) writeRecord(name string, size int, record *bodyRecord) (int, error) {
	recordSize, err := l.overwriteFile(name, size, record)
	if err != nil {
		return size, fmt.Errorf("writing %s: %w", name, err)
	}
	return max(size, recordSize), nil
}

func (l *BodyLog) overwriteFile(name string, size int, record *bodyRecord) (recordSize int, err error) {
	file, err := l.fileSystem.OpenFile(name, int64(size))
	if err != nil {
		return 0, err
	}
	if recordSize, err = record.writeTo(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil || size > 0 {
		return recordSize, err
	}
	return recordSize, l.fileSystem.SyncDirectory()
}

// Release runs once the outcome of every height below firstHeight is synced.
func (l *BodyLog) Release(firstHeight uint64) {
	l.firstHeight = max(l.firstHeight, firstHeight)
	spareCount := 0
	l.files = slices.DeleteFunc(l.files, func(file *bodyFile) bool {
		if !l.isSpare(file) {
			return false
		}
		if spareCount++; spareCount > maxSpareFileCount {
			l.environment.Write(func() error { return l.fileSystem.Remove(file.name) }, nil)
		}
		return spareCount > maxSpareFileCount
	})
}
