package blockstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// formatVersion starts every record.
const formatVersion = 1

// table is the second byte of a key. The first is 'p'.
type table byte

const (
	tableOldAccounts table = 'a' // the account index of layout 1
	tableBodies      table = 'b' // height, header hash -> outline; height, header hash, bucket -> transfers
	tableFinals      table = 'f' // number -> finalRecord
	tableOldIDs      table = 'i' // the ID index of layout 1
	tableLists       table = 'l' // slot, author -> certified list
	tableMetadata    table = 'm'
	tableVoid        table = 'v'
)

// tables reads and writes single records, and holds no state beyond the database.
type tables struct{ database storage.Database }

func makeKey(table table, fields ...uint64) []byte {
	key := append(make([]byte, 0, 48), 'p', byte(table))
	for _, field := range fields {
		key = binary.BigEndian.AppendUint64(key, field)
	}
	return key
}

// newRangeDeletion deletes the keys of table whose first field is below end.
func newRangeDeletion(table table, end uint64) storage.Entry {
	return storage.Entry{Key: makeKey(table), End: makeKey(table, end)}
}

// newRecordEntry encodes record, a pointer to a struct, as formatVersion and CBOR.
func newRecordEntry(key []byte, record any) storage.Entry {
	buffer := bytes.NewBuffer([]byte{formatVersion})
	if err := cbor.MarshalToBuffer(record, buffer); err != nil {
		panic(fmt.Sprintf("encoding %T: %v", record, err))
	}
	return storage.Entry{Key: key, Value: buffer.Bytes()}
}

func decodeRecord(value []byte, record any) error {
	if len(value) == 0 || value[0] != formatVersion {
		return fmt.Errorf("%w: %T does not have version %d", storage.ErrFormat, record, formatVersion)
	}
	if err := cbor.Unmarshal(value[1:], record); err != nil {
		return fmt.Errorf("%w: %T: %w", ErrCorrupt, record, err)
	}
	return nil
}

// getRecord decodes the value of key into record, and reports whether the key exists.
func (t tables) getRecord(key []byte, record any) (exists bool, err error) {
	readErr := t.database.View(key, func(value []byte) { exists, err = true, decodeRecord(value, record) })
	return exists, cmp.Or(readErr, err)
}

// requireRecord is getRecord for a key that must exist.
func (t tables) requireRecord(key []byte, record any) error {
	exists, err := t.getRecord(key, record)
	if err == nil && !exists {
		return fmt.Errorf("%w: %T with key %x is missing", ErrCorrupt, record, key)
	}
	return err
}
