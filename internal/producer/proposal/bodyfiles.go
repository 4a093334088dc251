package proposal

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// Release 0.3.0 kept a second copy of each undecided body in a body file:
// CRC-32C of the next three fields (4) | version (1) | record size (4) | bodyRecord in CBOR | unused bytes.
const (
	bodyFilePrefix  = "ordering.log.body-"
	bodyFileVersion = 1
	bodyHeaderSize  = 9
)

type bodyRecord struct {
	// Sequence orders the records, because a header's invalid body may precede its valid one.
	Sequence  uint64
	Body      *blockstore.Body
	Transfers protocol.TransferList
}

// ImportBodyFiles puts the bodies in the files of release 0.3.0 into store, if it lacks them, and then removes those
// files. It ignores a torn or damaged one.
func ImportBodyFiles(store *blockstore.Store) error {
	fileSystem := store.FileSystem
	names, err := fileSystem.ListFiles()
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, bodyFilePrefix) })
	var records []*bodyRecord
	for _, name := range names {
		content, err := fileSystem.ReadFile(name)
		if err != nil {
			return err
		}
		if record, err := decodeBodyFile(content); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		} else if record != nil && record.Body.Header.ChainID == store.Chain.ID {
			records = append(records, record)
		}
	}
	slices.SortFunc(records, func(a, b *bodyRecord) int { return cmp.Compare(b.Sequence, a.Sequence) })
	for _, record := range records {
		if header := &record.Body.Header; !slices.Contains(store.ListBodies(header.Height), header.Hash()) {
			err = cmp.Or(err, store.PutBody(record.Body))
		}
	}
	for _, name := range names {
		if err == nil {
			err = fileSystem.Remove(name)
		}
	}
	return err
}

// decodeBodyFile returns nil if the checksum does not match.
func decodeBodyFile(content []byte) (*bodyRecord, error) {
	if len(content) < bodyHeaderSize {
		return nil, nil
	}
	end := bodyHeaderSize + int(binary.BigEndian.Uint32(content[5:]))
	if end > len(content) || crc32.Checksum(content[4:end], crc32.MakeTable(crc32.Castagnoli)) != binary.BigEndian.Uint32(content) {
		return nil, nil
	}
	record := &bodyRecord{}
	if content[4] != bodyFileVersion || cbor.Unmarshal(content[bodyHeaderSize:end], record) != nil || record.Body == nil {
		return nil, fmt.Errorf("%w: the body is not of version %d", storage.ErrFormat, bodyFileVersion)
	}
	record.Body.Transfers = record.Transfers
	return record, nil
}
