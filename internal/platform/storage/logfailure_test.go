package storage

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
		_, err := openDatabase(fileSystem, "database", HostProfile, slog.Default())
		t.Log(err)
		return
	}
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1")
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), syscall.EIO.Error()) {
		t.Errorf("the process ends with %v, expected status 1 and the cause:\n%.500s", err, output)
	}
}
