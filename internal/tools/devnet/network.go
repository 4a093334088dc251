package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

// Network is a running devnet. It never restarts a node by itself. It is safe for concurrent use.
// A node's index is its index in Manifest.Nodes.
type Network struct {
	Chain *protocol.Chain

	options Options
	lock    *flock.Flock
	ports   *PortReservation

	// mutex guards the fields below.
	mutex                  sync.Mutex
	manifest               Manifest
	children               []*child
	isPublished, isStopped bool
}

// GetManifest returns the current content of devnet.json.
func (n *Network) GetManifest() *Manifest {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return &Manifest{Genesis: n.manifest.Genesis, Nodes: slices.Clone(n.manifest.Nodes)}
}

// StartNode starts a node that has exited, on its previous ports, and updates devnet.json.
// It does not wait until the node is ready.
func (n *Network) StartNode(index int) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	node := n.manifest.Nodes[index]
	if n.isStopped {
		return fmt.Errorf("cannot start %s: the devnet has stopped", node.Name)
	}
	if previous := n.children[index]; previous != nil && !previous.hasExited() {
		return fmt.Errorf("cannot start %s: it is running as process %d", node.Name, node.PID)
	}
	environment := os.Environ()
	if n.options.SharesCores && os.Getenv("GOMAXPROCS") == "" {
		environment = append(environment, fmt.Sprint("GOMAXPROCS=", computeCoreLimit(runtime.GOMAXPROCS(0), len(n.manifest.Nodes))))
	}
	started, err := startChild(node, environment)
	if err != nil {
		return err
	}
	n.children[index], n.manifest.Nodes[index].PID = started, started.process.Pid
	go n.reportExit(node, started)
	return n.writeManifest()
}

// AddNode starts a host that the genesis lacks, and returns its index, which follows the gateways'.
func (n *Network) AddNode(node Node) (index int, _ error) {
	n.mutex.Lock()
	index, n.manifest.Nodes, n.children = len(n.children), append(n.manifest.Nodes, node), append(n.children, nil)
	n.mutex.Unlock()
	return index, n.StartNode(index)
}

func (n *Network) reportExit(node Node, started *child) {
	<-started.exited
	n.mutex.Lock()
	isExpected := n.isStopped || !n.isPublished
	n.mutex.Unlock()
	if !isExpected {
		n.options.ReportProgress("%s exited (%s) and is not restarted; its log is %s", node.Name, describeExit(started.exitError), node.LogFile)
	}
}

func describeExit(exitError error) string {
	if exitError == nil {
		return "exit status 0"
	}
	return exitError.Error()
}

func (n *Network) getChild(index int) *child {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.children[index]
}

// IsRunning reports whether the node's process has not exited. A paused node is running.
func (n *Network) IsRunning(index int) bool { return !n.getChild(index).hasExited() }

// KillNode sends SIGKILL and waits for the exit. It does nothing if the node has exited.
func (n *Network) KillNode(index int) error { return n.getChild(index).kill() }

// StopNode shuts the node down gracefully and waits for the exit. It does nothing if the node has exited.
func (n *Network) StopNode(index int) error { return n.getChild(index).stop() }

// PauseNode sends SIGSTOP.
func (n *Network) PauseNode(index int) error {
	return n.getChild(index).process.Signal(syscall.SIGSTOP)
}

// ResumeNode sends SIGCONT.
func (n *Network) ResumeNode(index int) error {
	return n.getChild(index).process.Signal(syscall.SIGCONT)
}

// Stop removes devnet.json, stops every node that this Network started, and releases the directory and the ports.
// Later calls do nothing.
func (n *Network) Stop() error {
	n.mutex.Lock()
	wasStopped := n.isStopped
	n.isStopped = true
	n.mutex.Unlock()
	if wasStopped {
		return nil
	}
	err := n.stopNodes()
	n.ports.Release()
	return errors.Join(err, n.lock.Unlock())
}

// stopNodes removes devnet.json and stops every running node.
func (n *Network) stopNodes() error {
	n.mutex.Lock()
	children := slices.Clone(n.children)
	n.isPublished = false
	n.mutex.Unlock()
	removeError, stopErrors := n.removeManifest(), make([]error, len(children))
	var group sync.WaitGroup
	for index, started := range children {
		if started != nil {
			group.Go(func() { stopErrors[index] = started.stop() })
		}
	}
	group.Wait()
	return errors.Join(removeError, errors.Join(stopErrors...))
}

// writeManifest does nothing before the first final block. The caller holds mutex.
func (n *Network) writeManifest() error {
	if !n.isPublished {
		return nil
	}
	return durablefile.Replace(filepath.Join(n.options.Directory, ManifestFileName), durablefile.Public, durablefile.JSON{Value: n.manifest})
}

func (n *Network) removeManifest() error {
	if err := os.Remove(filepath.Join(n.options.Directory, ManifestFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
