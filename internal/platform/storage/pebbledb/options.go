package pebbledb

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Profile sizes the memory of Pebble.
type Profile struct {
	CacheSize    int64
	MemTableSize uint64
	// MaxOpenFiles is 0 for 1,000.
	MaxOpenFiles int
}

// NewOptions returns the options of every Pebble instance.
//
// Pebble cannot return an error from a failed log write, and it stalls writers while it retries a flush that the
// disk refuses. In both cases the instance logs the cause to logger and exits the process with status 1.
func NewOptions(fileSystem vfs.FS, logger *slog.Logger, profile Profile) *pebble.Options {
	return newOptions(fileSystem, logger, profile, func() bool { return false })
}

// newOptions is NewOptions for an instance with a write-ahead log. isClosing reports that Pebble's Close is running.
func newOptions(fileSystem vfs.FS, logger *slog.Logger, profile Profile, isClosing func() bool) *pebble.Options {
	adapter := pebbleLogger{logger}
	options := &pebble.Options{
		FS:                          vfs.OnDiskFull(newLogFailureFileSystem(fileSystem, adapter, isClosing), func() { adapter.Fatalf("no space left on device") }),
		Logger:                      adapter,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   profile.CacheSize,
		MemTableSize:                profile.MemTableSize,
		MaxOpenFiles:                profile.MaxOpenFiles,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       1000, // A write stall would stop finality; slower reads do not.
	}
	options.TargetFileSizes[0] = int64(profile.MemTableSize / 2)
	for index := range options.Levels {
		options.Levels[index].FilterPolicy = bloom.FilterPolicy(10)
		// The data is mostly hashes, keys and signatures.
		options.Levels[index].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	options.EventListener = &pebble.EventListener{
		DiskSlow: func(info pebble.DiskSlowInfo) { logger.Warn("the disk is stalled", "detail", info.String()) },
		FlushEnd: func(info pebble.FlushInfo) {
			if errno := syscall.Errno(0); errors.As(info.Err, &errno) && !errno.Temporary() {
				adapter.Fatalf("flush: %v", info.Err)
			}
		},
	}
	options.WithFSDefaults()
	return options
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.logger.Error("exiting after a database failure", "error", fmt.Sprintf(format, arguments...))
	os.Exit(1)
}
