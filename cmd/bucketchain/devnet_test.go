package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
)

func isGone(node devnet.Node) bool { return errors.Is(syscall.Kill(node.PID, 0), syscall.ESRCH) }

func killNode(t *testing.T, node devnet.Node) {
	t.Helper()
	requireSuccess(t, syscall.Kill(node.PID, syscall.SIGKILL))
	waitUntil(t, node.Name+" is reaped", func() bool { return isGone(node) })
}

func TestDemoPrintsAReceiptAndLeavesNoFiles(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	if output := runBinary(t, "devnet", "--demo"); !strings.Contains(output, "executed") {
		t.Fatalf("output has no executed transfer:\n%s", output)
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		t.Fatalf("%s was left in the temporary directory", entries[0].Name())
	}
}

func TestDevnetStopsCleanlyAndResumesOnOtherPorts(t *testing.T) {
	directory := t.TempDir()
	first, manifest := startDevnet(t, directory, smallSizeFlags...)
	requireRefusal(t, "another devnet is running", "devnet", "--dir", directory)
	for _, node := range manifest.Nodes {
		requireSuccess(t, syscall.Kill(node.PID, syscall.SIGHUP))
		waitUntil(t, node.Name+" logs the signal", func() bool { return strings.Contains(readFile(t, node.LogFile), "ignoring SIGHUP") })
	}
	number := waitForNumber(t, manifest.Nodes[0].APIURL, 2)
	requireSuccess(t, syscall.Kill(manifest.Nodes[1].PID, syscall.SIGSTOP))
	first.terminate(t)
	// The resumed devnet finds this port in use. A concurrent test could take it later.
	listener, err := net.Listen("tcp", strings.TrimPrefix(manifest.Nodes[0].APIURL, "http://"))
	requireSuccess(t, err)
	defer listener.Close()
	for _, node := range manifest.Nodes {
		if !isGone(node) || !strings.HasSuffix(readFile(t, node.LogFile), `msg="node stopped" node=`+node.Name) {
			t.Errorf("%s did not shut down gracefully:\n%s", node.Name, readFile(t, node.LogFile))
		}
	}
	if _, err := devnet.LoadManifest(directory); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("devnet.json outlived the devnet: %v", err)
	}
	requireRefusal(t, "--checkers is 50, but the existing network has 40", "devnet", "--dir", directory, "--checkers", "50")

	_, resumed := startDevnet(t, directory, "--buckets", "2")
	if resumedNumber := waitForNumber(t, resumed.Nodes[0].APIURL, 0); resumedNumber <= number {
		t.Fatalf("the resumed chain is at number %d, expected above %d", resumedNumber, number)
	}
}

func TestKilledDevnetLeavesNoNodeAndResumes(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent death signal")
	}
	directory := t.TempDir()
	first, manifest := startDevnet(t, directory, smallSizeFlags...)
	requireSuccess(t, syscall.Kill(manifest.Nodes[0].PID, syscall.SIGSTOP))
	requireSuccess(t, first.Process.Kill())
	for _, node := range manifest.Nodes {
		waitUntil(t, node.Name+" has ended", func() bool {
			threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", node.PID))
			return len(threads) <= 1 // an orphan stays a zombie where no init process reaps it
		})
	}
	startDevnet(t, directory)
}

func TestManifestCommandRestartsANodeAndDuplicatesAreRefused(t *testing.T) {
	_, manifest := startDevnet(t, t.TempDir(), smallSizeFlags...)
	for _, node := range []devnet.Node{manifest.Nodes[0], manifest.Nodes[4]} {
		arguments := slices.Clip(node.Command[1:])
		requireRefusal(t, "data directory is in use", arguments...)
		port := reserveConsecutivePorts(t, 2)
		requireRefusal(t, "another running process has this node's transport key", append(arguments,
			"--data-dir", t.TempDir(), "--mesh-address", devnet.FormatLoopbackAddress(port), "--api-address", devnet.FormatLoopbackAddress(port+1))...)
		number := waitForNumber(t, node.APIURL, 0)
		killNode(t, node)
		requireSuccess(t, os.RemoveAll(node.DataDirectory))
		startBinary(t, arguments...)
		waitForNumber(t, node.APIURL, number)
	}
}

func TestRecordCommandsMoveAndRecreateASigningRecord(t *testing.T) {
	_, manifest := startDevnet(t, t.TempDir(), smallSizeFlags...)
	host := manifest.Nodes[slices.IndexFunc(manifest.Nodes, func(node devnet.Node) bool { return node.Role == api.RoleChecker })]
	record := func(arguments ...string) []string {
		return slices.Concat([]string{"checker", "record"}, arguments, host.Command[2:])
	}
	requireRefusal(t, "data directory is in use", record("export")...)
	number := waitForNumber(t, host.APIURL, 2)
	killNode(t, host)
	exported, exportPath := runBinary(t, record("export")...), filepath.Join(t.TempDir(), "record.json")
	requireSuccess(t, os.WriteFile(exportPath, []byte(exported), 0o600))
	requireRefusal(t, "exist", record("create", "--accept-double-signing-risk")...)

	requireRefusal(t, "no node has run in", record("create", "--accept-double-signing-risk", "--set", "data_directory="+t.TempDir())...)

	requireSuccess(t, os.Remove(filepath.Join(host.DataDirectory, signer.FileName)))
	requireRefusal(t, "--accept-double-signing-risk", record("create")...)
	runBinary(t, record("create", "--accept-double-signing-risk")...)
	runBinary(t, record("import", exportPath)...)
	if imported := runBinary(t, record("export")...); imported != exported {
		t.Fatalf("record after the import:\n%s\nexpected:\n%s", imported, exported)
	}
	startBinary(t, host.Command[1:]...)
	waitForNumber(t, host.APIURL, number)
}
