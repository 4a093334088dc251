package pebbledb

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// warningChannel receives log lines, and drops those that exceed its capacity.
type warningChannel chan string

func (c warningChannel) Write(line []byte) (int, error) {
	select {
	case c <- string(line):
	default:
	}
	return len(line), nil
}

// Pebble reports an operation that has taken 5 s.
func TestStalledDiskIsLoggedWhileTheWriteWaits(t *testing.T) {
	t.Parallel()
	warnings, resumed, synced := make(warningChannel, 1), make(chan struct{}), make(chan error, 1)
	stall := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".log") {
			<-resumed
		}
		return nil
	})}
	logger := slog.New(slog.NewTextHandler(warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	database, err := Open(errorfs.Wrap(vfs.NewMem(), stall), "database", defaultProfile, logger)
	requireNoError(t, err)
	defer database.Close()
	stall.On()
	requireNoError(t, database.Write(storage.Entry{Key: []byte("key"), Value: []byte("value")}))
	go func() { synced <- database.Sync() }()
	var line string
	select {
	case line = <-warnings:
	case <-time.After(30 * time.Second):
	}
	close(resumed)
	requireNoError(t, <-synced)
	if !strings.Contains(line, `msg="the disk is stalled"`) || !strings.Contains(line, ".log") {
		t.Fatalf("the warning is %q, expected one that names the stall and the file", line)
	}
}
