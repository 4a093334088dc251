package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
)

// waitTimeout only ends a test that would otherwise hang.
const waitTimeout = 2 * time.Minute

// binaryPath is the bucketchain binary that TestMain builds.
var binaryPath string

var smallSizeFlags = []string{"--checkers", "40", "--buckets", "2", "--accounts", "100", "--block-interval", "200ms"}

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "bucketchain-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "bucketchain")
	if output, err := exec.Command("go", "build", "-o", binaryPath, ".").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// process is a started command whose output goes to files. The test's cleanup kills its process group.
type process struct {
	*exec.Cmd
	stdoutPath, stderrPath string
	exited                 chan struct{}
}

func startCommand(t *testing.T, command *exec.Cmd) *process {
	t.Helper()
	directory := t.TempDir()
	p := &process{Cmd: command, stdoutPath: filepath.Join(directory, "stdout"), stderrPath: filepath.Join(directory, "stderr"), exited: make(chan struct{})}
	stdout, err := os.Create(p.stdoutPath)
	requireSuccess(t, err)
	defer stdout.Close()
	stderr, err := os.Create(p.stderrPath)
	requireSuccess(t, err)
	defer stderr.Close()
	p.Stdout, p.Stderr, p.SysProcAttr = stdout, stderr, &syscall.SysProcAttr{Setpgid: true}
	requireSuccess(t, p.Start())
	go func() {
		_ = p.Wait() // ProcessState has the outcome
		close(p.exited)
	}()
	t.Cleanup(func() {
		if !p.hasExited() {
			_ = p.Process.Signal(syscall.SIGTERM)
			select {
			case <-p.exited:
			case <-time.After(waitTimeout):
			}
		}
		_ = syscall.Kill(-p.Process.Pid, syscall.SIGKILL)
		if t.Failed() {
			log := readFile(t, p.stderrPath)
			t.Logf("the end of the standard error of %.80q:\n%s", p.Args, log[max(0, len(log)-2000):])
		}
	})
	return p
}

func startBinary(t *testing.T, arguments ...string) *process {
	t.Helper()
	return startCommand(t, exec.Command(binaryPath, arguments...))
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// requireExit waits for the exit, checks its status and returns the standard output.
func (p *process) requireExit(t *testing.T, expectedStatus int) string {
	t.Helper()
	waitUntil(t, "the process exits", p.hasExited)
	if status := p.ProcessState.ExitCode(); status != expectedStatus {
		t.Fatalf("exit status is %d, expected %d; standard output:\n%s", status, expectedStatus, readFile(t, p.stdoutPath))
	}
	return readFile(t, p.stdoutPath)
}

func (p *process) terminate(t *testing.T) {
	t.Helper()
	requireSuccess(t, p.Process.Signal(syscall.SIGTERM))
	p.requireExit(t, 0)
}

func runBinary(t *testing.T, arguments ...string) string {
	t.Helper()
	return startBinary(t, arguments...).requireExit(t, 0)
}

// runJSON decodes the whole standard output as one object.
func runJSON(t *testing.T, result any, arguments ...string) {
	t.Helper()
	requireSuccess(t, json.Unmarshal([]byte(runBinary(t, append(arguments, "--json")...)), result))
}

func requireRefusal(t *testing.T, expectedMessage string, arguments ...string) {
	t.Helper()
	p := startBinary(t, arguments...)
	if stdout := p.requireExit(t, 1); stdout != "" || !strings.Contains(readFile(t, p.stderrPath), expectedMessage) {
		t.Fatalf("%q printed %q, expected only an error with %q", arguments, stdout, expectedMessage)
	}
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	requireSuccess(t, err)
	return string(bytes.TrimSpace(data))
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	deadline, ticks := time.After(waitTimeout), time.Tick(20*time.Millisecond)
	for !isDone() {
		select {
		case <-deadline:
			t.Fatalf("timed out waiting until %s", description)
		case <-ticks:
		}
	}
}

// waitForNumber waits until the node is ready with a final number above previousNumber, and returns that number.
func waitForNumber(t *testing.T, apiURL string, previousNumber uint64) (number uint64) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("%s is ready above number %d", apiURL, previousNumber), func() bool {
		status, err := client.NewEndpoint(apiURL, nil).GetStatus(t.Context())
		if err == nil && status.Ready {
			number = status.FinalNumber
		}
		return number > previousNumber
	})
	return number
}

func startDevnet(t *testing.T, directory string, flags ...string) (p *process, manifest *devnet.Manifest) {
	t.Helper()
	p = startBinary(t, append([]string{"devnet", "--dir", directory, "--json"}, flags...)...)
	waitUntil(t, "the devnet prints its manifest", func() bool {
		if p.hasExited() {
			t.Fatal("the devnet exited")
		}
		return json.Valid([]byte(readFile(t, p.stdoutPath)))
	})
	manifest, err := devnet.LoadManifest(directory)
	requireSuccess(t, err)
	return p, manifest
}

// reserveConsecutivePorts returns the first of count consecutive free ports. count is at most 31.
func reserveConsecutivePorts(t *testing.T, count int) int {
	for {
		reservation, err := devnet.ReservePorts(count, nil)
		requireSuccess(t, err)
		t.Cleanup(reservation.Release)
		if first := reservation.Ports[0]; reservation.Ports[count-1] == first+count-1 {
			return first
		}
	}
}

// stopDevnet ends the devnet and reserves its block of ports again, so that no concurrent test takes those that the nodes reuse.
func stopDevnet(t *testing.T, network *process, manifest *devnet.Manifest) {
	t.Helper()
	network.terminate(t)
	reservation, err := devnet.ReservePorts(2*len(manifest.Nodes), []int{devnet.ParsePort(strings.TrimPrefix(manifest.Nodes[0].APIURL, "http://"))})
	requireSuccess(t, err)
	t.Cleanup(reservation.Release)
}
