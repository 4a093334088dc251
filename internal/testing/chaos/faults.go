package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
)

// applyToNodes returns a step that calls action concurrently with the index of each peer.
func applyToNodes(action func(index int) error, peers []wire.Peer) step {
	return func(context.Context) error {
		return runForEach(peers, func(peer wire.Peer) error { return action(int(peer)) })
	}
}

// chainSteps returns a step that runs steps in order, up to the first error.
func chainSteps(steps ...step) step {
	return func(ctx context.Context) error {
		for _, next := range steps {
			if err := next(ctx); err != nil {
				return err
			}
		}
		return nil
	}
}

func (n *nodeSet) removeData(index int) error { return os.RemoveAll(n.getNode(index).DataDirectory) }

// getFileSize returns 0 for a missing file.
func getFileSize(path string) int {
	if info, err := os.Stat(path); err == nil {
		return int(info.Size())
	}
	return 0
}

// followLog returns a function that reads what peer logs from now on, without the run's directory in paths.
func (n *nodeSet) followLog(peer wire.Peer) (readNewLog func() string) {
	path := n.getNode(int(peer)).LogFile
	offset := getFileSize(path)
	return func() string {
		log, _ := os.ReadFile(path) // an unreadable log matches no expectation
		return strings.ReplaceAll(string(log[min(offset, len(log)):]), n.directory, "")
	}
}

// newKillFault sends SIGKILL, and restarts the nodes on their disks.
func (n *nodeSet) newKillFault(peers ...wire.Peer) fault {
	return fault{inject: applyToNodes(n.Network.KillNode, peers), heal: applyToNodes(n.Network.StartNode, peers)}
}

// newDiskFault is newKillFault with a call of editDisk while each node is down.
func (n *nodeSet) newDiskFault(editDisk func(index int) error, peers ...wire.Peer) fault {
	f := n.newKillFault(peers...)
	f.inject = chainSteps(f.inject, applyToNodes(editDisk, peers))
	return f
}

// newPauseFault sends SIGSTOP, and checks that the nodes do not answer.
func (n *nodeSet) newPauseFault(peers ...wire.Peer) fault {
	check := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		return runForEach(peers, func(peer wire.Peer) error {
			if err := n.GetEndpoint(peer).CheckHealth(ctx); !errors.Is(err, context.DeadlineExceeded) {
				return errors.Join(fmt.Errorf("the health check of paused node %s did not time out", n.GetName(peer)), err)
			}
			return nil
		})
	}
	return fault{inject: applyToNodes(n.Network.PauseNode, peers), check: check, heal: applyToNodes(n.Network.ResumeNode, peers)}
}

// newInjectedFault gives faults to the nodes, and removes them again.
func (n *nodeSet) newInjectedFault(faults byzantine.Faults, peers ...wire.Peer) fault {
	return fault{
		inject: func(ctx context.Context) error { return n.SetFaults(ctx, faults, peers...) },
		heal:   func(ctx context.Context) error { return n.SetFaults(ctx, byzantine.Faults{}, peers...) },
	}
}

// newLinkFault applies link at each of peers, and checks that it dropped or delayed a message.
// A link without peers leads to every other node.
func (n *nodeSet) newLinkFault(link byzantine.LinkFault, peers ...wire.Peer) fault {
	if link.Peers == nil {
		link.Peers = excludePeers(n.listAllNodes(), peers...)
	}
	countMessages := func(ctx context.Context) (uint64, error) {
		report, err := n.CollectReports(ctx, peers...)
		return report.Counts[byzantine.CountDroppedMessages] + report.Counts[byzantine.CountDelayedMessages], err
	}
	var earlierCount uint64
	f := n.newInjectedFault(byzantine.Faults{Links: []byzantine.LinkFault{link}}, peers...)
	f.inject = chainSteps(func(ctx context.Context) (err error) {
		earlierCount, err = countMessages(ctx)
		return err
	}, f.inject)
	f.check = func(ctx context.Context) error {
		count, err := countMessages(ctx)
		if err == nil && count == earlierCount {
			return fmt.Errorf("the link fault %+v at peers %v affected no message", link, peers)
		}
		return err
	}
	return f
}

// newFatalFault gives faults to the nodes and waits until each has exited with cause in its new log lines.
func (n *nodeSet) newFatalFault(faults byzantine.Faults, cause string, peers ...wire.Peer) fault {
	injectAt := func(ctx context.Context, peer wire.Peer) error {
		readNewLog := n.followLog(peer)
		if err := n.SetFaults(ctx, faults, peer); err != nil {
			return err
		}
		err := WaitUntil(ctx, n.GetName(peer)+" to exit", func() bool { return !n.Network.IsRunning(int(peer)) })
		if err == nil && !strings.Contains(readNewLog(), cause) {
			return fmt.Errorf("%s exited without %q in its log", n.GetName(peer), cause)
		}
		return err
	}
	return fault{
		inject: func(ctx context.Context) error {
			return runForEach(peers, func(peer wire.Peer) error { return injectAt(ctx, peer) })
		},
		heal: chainSteps(n.newInjectedFault(faults, peers...).heal, applyToNodes(n.Network.StartNode, peers)),
	}
}

// newStorageFault expects that each node exits with the storage error.
func (n *nodeSet) newStorageFault(storage byzantine.StorageFault, peers ...wire.Peer) fault {
	cause := map[byzantine.StorageFault]error{byzantine.DiskFull: syscall.ENOSPC, byzantine.SyncFails: syscall.EIO}[storage]
	return n.newFatalFault(byzantine.Faults{Storage: storage}, cause.Error(), peers...)
}

func excludePeers(peers []wire.Peer, excluded ...wire.Peer) []wire.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(peer wire.Peer) bool { return slices.Contains(excluded, peer) })
}

// lacksSigners returns a test for a certificate without a first-draw vote from any of hosts.
func (n *nodeSet) lacksSigners(hosts []wire.Peer) func(*FinalBlock) bool {
	return func(block *FinalBlock) bool {
		return !slices.ContainsFunc(block.Signers.Indexes(), func(checker uint32) bool {
			return slices.Contains(hosts, byzantine.GetCheckerPeer(n.Chain, checker))
		})
	}
}

func newSleepStep(duration time.Duration) step {
	return func(ctx context.Context) error { return Sleep(ctx, duration) }
}
