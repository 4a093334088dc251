package devnet

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// stopTimeout is the time between SIGTERM and SIGKILL.
const stopTimeout = 15 * time.Second

// coreShareFactor is how many equal shares of the cores a node may use at once, because the stages of a block are bursts.
const coreShareFactor = 4

// computeCoreLimit returns the GOMAXPROCS of one of nodeCount nodes on coreCount cores. A node that assumes every
// core cuts its work into more and smaller batches, which cost more in total (journal/throughput.md).
func computeCoreLimit(coreCount, nodeCount int) int {
	return min(coreCount, coreShareFactor*max(coreCount, nodeCount)/nodeCount)
}

// child is one started process.
type child struct {
	process *os.Process
	// exited is closed once the process is reaped. exitError is valid from then on.
	exited    chan struct{}
	exitError error
}

// startChild starts the node's command with its output appended to its log file.
func startChild(node Node, environment []string) (*child, error) {
	logFile, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(node.Command[0], node.Command[1:]...)
	command.Env = environment
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newChildAttributes()
	started, startError := &child{exited: make(chan struct{})}, make(chan error)
	go func() {
		runtime.LockOSThread() // the parent death signal follows this thread, which must live as long as the child
		defer runtime.UnlockOSThread()
		err := command.Start()
		started.process = command.Process
		if startError <- err; err == nil {
			started.exitError = command.Wait()
			close(started.exited)
		}
	}()
	if err := <-startError; err != nil {
		return nil, fmt.Errorf("start %s: %w", node.Name, err)
	}
	return started, nil
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// kill sends SIGKILL and waits for the exit.
func (c *child) kill() error {
	if err := c.process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-c.exited
	return nil
}

// stop sends SIGTERM, then SIGKILL after stopTimeout, and waits for the exit.
func (c *child) stop() error {
	_ = c.process.Signal(syscall.SIGTERM) // fails only if the process has exited
	_ = c.process.Signal(syscall.SIGCONT) // a paused process handles no signal
	select {
	case <-c.exited:
		return nil
	case <-time.After(stopTimeout):
		return errors.Join(fmt.Errorf("process %d did not exit within %s of SIGTERM and was killed", c.process.Pid, stopTimeout), c.kill())
	}
}

// readLogTail returns the last lines of the log file at path.
func readLogTail(path string) string {
	const tailSize = 2048
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-tailSize, io.SeekEnd) // fails for a shorter file, which is then read whole
	tail, _ := io.ReadAll(io.LimitReader(file, tailSize))
	return strings.TrimSpace(string(tail))
}
