package client

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// The versions of the JSON records in a Store. Version 1 has no checksum, so its readers verify what it holds.
const (
	uncheckedVersion = 1
	recordVersion    = 2
	// journalVersion is that of a journal's segments and index records, which are chained by their checksums.
	journalVersion = 3
)

// ErrDamagedStore is wrapped by the error for a stored record that is not what the client wrote.
var ErrDamagedStore = errors.New("the store is damaged")

func newDamageError(key string, cause error) error {
	return fmt.Errorf("%w: record %s: %w; restore the whole store from a backup, or use a new one", ErrDamagedStore, key, cause)
}

// computeChecksum covers key, so that a record under another name is damaged too.
func computeChecksum(key string, record []byte) protocol.Hash {
	return sha256.Sum256(append([]byte(key+"\n"), record...))
}

// loadRecord returns nil if key has no value. A damaged record is an error, never an empty one.
func loadRecord[T any](store Store, key string, minVersion int) (*T, error) {
	record, _, err := loadRecordWithChecksum[T](store, key, minVersion)
	return record, err
}

func loadRecordWithChecksum[T any](store Store, key string, minVersion int) (*T, protocol.Hash, error) {
	encoded, err := store.Load(key)
	if err != nil || encoded == nil {
		return nil, protocol.Hash{}, err
	}
	var envelope struct {
		Version  int             `json:"version"`
		Checksum protocol.Hash   `json:"sha256"`
		Record   json.RawMessage `json:"record"`
	}
	record := new(T)
	switch err = json.Unmarshal(encoded, &envelope); {
	case err != nil:
	case envelope.Version < minVersion || envelope.Version > journalVersion:
		err = fmt.Errorf("the version is %d, expected %d to %d", envelope.Version, minVersion, journalVersion)
	case envelope.Version != uncheckedVersion && envelope.Checksum != computeChecksum(key, envelope.Record):
		err = errors.New("the checksum does not match")
	default:
		decoder := json.NewDecoder(bytes.NewReader(envelope.Record))
		decoder.DisallowUnknownFields()
		err = decoder.Decode(record)
	}
	if err != nil {
		return nil, protocol.Hash{}, newDamageError(key, err)
	}
	return record, envelope.Checksum, nil
}

func saveRecord(store Store, key string, record any) error {
	_, err := saveRecordWithVersion(store, key, recordVersion, record)
	return err
}

func saveRecordWithVersion(store Store, key string, version int, record any) (checksum protocol.Hash, _ error) {
	encoded, err := json.Marshal(record)
	if err == nil {
		checksum = computeChecksum(key, encoded)
		err = store.Save(key, fmt.Appendf(nil, `{"version":%d,"sha256":"%s","record":%s}`, version, checksum, encoded))
	}
	if err != nil {
		return checksum, fmt.Errorf("saving record %s: %w", key, err)
	}
	return checksum, nil
}
