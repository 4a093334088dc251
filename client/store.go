package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
)

// Store keeps a client's state across restarts. It never receives a private key. Keys hold only lower-case
// letters, digits and hyphens. An implementation must be safe for concurrent use.
type Store interface {
	// Load returns nil if key has no value.
	Load(key string) ([]byte, error)
	// Save replaces the value atomically, and returns only when it is durable.
	Save(key string, value []byte) error
	// Lock waits until the caller is the only holder of key's lock among all users of the store.
	Lock(ctx context.Context, key string) (unlock func(), err error)
}

// KeyLister is an optional method of a Store, which only one with payments of version 0.1 needs. Without it, the
// sender takes those payments for another device's, so that a new request with the terms of one gets ErrSameTerms.
type KeyLister interface {
	// ListKeys returns the keys that start with prefix, in any order.
	ListKeys(prefix string) ([]string, error)
}

// FileStore is a Store with one private file for each key. Several processes may share its directory.
type FileStore struct{ directory string }

// OpenFileStore creates directory if it does not exist.
func OpenFileStore(directory string) (*FileStore, error) {
	if err := durablefile.CreateDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	return &FileStore{directory: directory}, nil
}

// Load implements Store.
func (s *FileStore) Load(key string) ([]byte, error) {
	value, err := os.ReadFile(filepath.Join(s.directory, key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return value, err
}

// Save implements Store.
func (s *FileStore) Save(key string, value []byte) error {
	return durablefile.Replace(filepath.Join(s.directory, key), durablefile.Private, bytes.NewReader(value))
}

// ListKeys implements KeyLister.
func (s *FileStore) ListKeys(prefix string) (keys []string, _ error) {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, prefix) && !strings.Contains(name, ".") { // locks and temporary files have a dot
			keys = append(keys, name)
		}
	}
	return keys, err
}

// Lock implements Store. The operating system releases the lock of a process that dies.
func (s *FileStore) Lock(ctx context.Context, key string) (func(), error) {
	lock := flock.New(filepath.Join(s.directory, key+".lock"))
	if _, err := lock.TryLockContext(ctx, 10*time.Millisecond); err != nil {
		return nil, fmt.Errorf("waiting for the holder of %s: %w", lock.Path(), err)
	}
	return func() { _ = lock.Unlock() }, nil
}

// MemoryStore is a Store for tests and short-lived readers. With it, a payment that is retried after a restart
// can be paid twice. The zero value is empty.
type MemoryStore struct {
	values, locks sync.Map
}

// Load implements Store.
func (s *MemoryStore) Load(key string) ([]byte, error) {
	stored, _ := s.values.Load(key)
	value, _ := stored.([]byte)
	return bytes.Clone(value), nil
}

// Save implements Store.
func (s *MemoryStore) Save(key string, value []byte) error {
	s.values.Store(key, bytes.Clone(value))
	return nil
}

// ListKeys implements KeyLister.
func (s *MemoryStore) ListKeys(prefix string) (keys []string, _ error) {
	for key := range s.values.Range {
		if key := key.(string); strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// Lock implements Store.
func (s *MemoryStore) Lock(ctx context.Context, key string) (func(), error) {
	stored, _ := s.locks.LoadOrStore(key, make(chan struct{}, 1))
	lock := stored.(chan struct{})
	select {
	case lock <- struct{}{}:
		return func() { <-lock }, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("waiting for the holder of %s: %w", key, ctx.Err())
	}
}
