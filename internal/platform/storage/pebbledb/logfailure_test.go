package pebbledb

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Pebble panics if the directory's sync fails after it has created a manifest's marker.
func TestFailedDirectorySyncDuringOpenExitsProcessWithCause(t *testing.T) {
	const variable = "STORAGE_TEST_DIRECTORY_SYNC"
	if os.Getenv(variable) != "" {
		var hasMarker atomic.Bool
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "marker.manifest") {
				hasMarker.Store(true)
			}
			if hasMarker.Load() && operation.Kind == errorfs.OpFileSync && strings.HasSuffix(operation.Path, "database") {
				return syscall.EIO
			}
			return nil
		}))
		_, err := Open(fileSystem, "database", defaultProfile, slog.Default())
		t.Log(err)
		return
	}
	requireExitWithIOError(t, variable+"=1")
}

// A pebble.Open that fails after its flush closes the file cache under a running compaction, which then panics.
func TestFailedWriteAfterTheFlushOfOpenExitsProcessWithCause(t *testing.T) {
	const variable = "STORAGE_TEST_FAILED_OPERATION"
	operations := map[string]errorfs.Op{
		"log creation":     {Kind: errorfs.OpCreate, Path: ".log"},
		"options creation": {Kind: errorfs.OpCreate, Path: optionsSuffix},
		"options write":    {Kind: errorfs.OpFileWrite, Path: optionsSuffix},
		"options sync":     {Kind: errorfs.OpFileSync, Path: optionsSuffix},
		"options rename":   {Kind: errorfs.OpRename, Path: optionsSuffix},
	}
	if failing, isChild := operations[os.Getenv(variable)]; isChild {
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == failing.Kind && strings.HasSuffix(operation.Path, failing.Path) {
				return syscall.EIO
			}
			return nil
		}))
		_, err := Open(fileSystem, "database", defaultProfile, slog.Default())
		t.Log(err)
		return
	}
	for name := range operations {
		requireExitWithIOError(t, variable+"="+name)
	}
}

// requireExitWithIOError runs the calling test in a child process with the environment entry setting.
func requireExitWithIOError(t *testing.T, setting string) {
	t.Helper()
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), setting)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), syscall.EIO.Error()) {
		t.Errorf("with %s the process ends with %v, expected status 1 and the cause:\n%.500s", setting, err, output)
	}
}
