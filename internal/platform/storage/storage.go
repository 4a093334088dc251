// Package storage defines a node's durable storage and implements its files and logs. Package segmentdb implements its database.
//
// Every call blocks, so nodes call the methods that sync from eventloop.Loop.Go.
package storage

// Entry is one operation of an atomic write. A nil Value deletes Key. With End set, it deletes the range [Key, End).
type Entry struct {
	Key, Value, End []byte
}

// RepairKey is the database key whose value changes whenever a repair may have lost other keys.
const RepairKey = "repair"

// MetadataKey is the one database key that a repair deletes rather than revert it to an earlier value.
const MetadataKey = "pm"

// Database is an ordered key-value store. It is safe for concurrent use. Damage undoes the writes that it makes
// unreadable: such a key ceases to exist, or has an earlier value again.
type Database interface {
	// Get returns a copy of the value, or nil if the key does not exist.
	Get(key []byte) ([]byte, error)
	// View calls visit once with the value if the key exists, without a copy. visit must not retain value or use the database.
	View(key []byte, visit func(value []byte)) error
	// Scan visits the keys in [start, end) in ascending order until visit returns false.
	// key and value are valid only during the call. It may see a concurrent Write in part.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
	// Write applies the entries atomically. A crash keeps a prefix of the unsynced writes.
	Write(entries ...Entry) error
	// Sync makes every earlier write durable.
	Sync() error
}
