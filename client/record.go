package client

import (
	"encoding/json"
	"fmt"
)

// recordVersion is the version of every JSON record in a Store.
const recordVersion = 1

// envelope is the stored form of a record.
type envelope[T any] struct {
	Version int `json:"version"`
	Record  *T  `json:"record"`
}

// loadRecord returns nil if key has no value. A damaged record is an error, never an empty one.
func loadRecord[T any](store Store, key string) (*T, error) {
	encoded, err := store.Load(key)
	if err != nil || encoded == nil {
		return nil, err
	}
	var stored envelope[T]
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return nil, fmt.Errorf("stored record %s is damaged: %w", key, err)
	}
	if stored.Version != recordVersion || stored.Record == nil {
		return nil, fmt.Errorf("stored record %s is empty or has version %d, expected %d", key, stored.Version, recordVersion)
	}
	return stored.Record, nil
}

func saveRecord[T any](store Store, key string, record *T) error {
	encoded, err := json.Marshal(envelope[T]{Version: recordVersion, Record: record})
	if err == nil {
		err = store.Save(key, encoded)
	}
	if err != nil {
		return fmt.Errorf("saving record %s: %w", key, err)
	}
	return nil
}
