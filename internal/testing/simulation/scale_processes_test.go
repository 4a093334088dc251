package simulation

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/protocol"
)

// These are a whole host's CPU times, from journal/vote-aggregation.md and journal/leaf-hosts.md. A job usually verifies an envelope.
const (
	messageCost  = 15 * time.Microsecond
	jobCost      = 50 * time.Microsecond
	decodingCost = 47 * time.Microsecond
	signingCost  = 500 * time.Microsecond
	pairingCost  = 1300 * time.Microsecond
	// extraGroupCost is the hash and the Miller loop of each further message in a verification.
	extraGroupCost = 550 * time.Microsecond
)

// scaleProcess is a node of a scaleNetwork across restarts.
type scaleProcess struct {
	disk disk
	// loop is nil while the node is down.
	loop      *looptest.Loop
	timedLoop eventloop.Loop
	handler   wire.Handler
	// host is nil unless the node is a whole host, which has one core that is busy until busyUntil.
	host      *checker.Host
	busyUntil time.Duration
	// slowdown, if not 0, multiplies each cost, as the other processes on that core would. cpuTime is the sum of the costs without it.
	slowdown int
	cpuTime  time.Duration
	// receivedCount is the count of the messages that the node has received.
	receivedCount int
}

// chargeCore returns the delay until the process has done its earlier work and then work of the given cost.
func (p *scaleProcess) chargeCore(now, cost time.Duration) time.Duration {
	if p.host == nil {
		return 0
	}
	p.busyUntil, p.cpuTime = max(p.busyUntil, now)+cost*time.Duration(max(p.slowdown, 1)), p.cpuTime+cost
	return p.busyUntil - now
}

// singleCoreLoop delays each completion by the cryptography of its work, and by the host's earlier work.
type singleCoreLoop struct {
	*looptest.Loop
	network *scaleNetwork
	process *scaleProcess
}

func (l singleCoreLoop) Go(work func() func()) {
	l.Loop.Go(func() func() {
		cost := &l.network.hostCost
		*cost = producerCost{}
		completion := work()
		delay := l.process.chargeCore(l.Elapsed(), jobCost+cost.cpuTime+time.Duration(cost.decodingCount)*decodingCost+time.Duration(cost.pairingCount)*pairingCost+
			time.Duration(cost.extraGroupCount)*extraGroupCost)
		if completion != nil {
			l.After(delay, completion)
		}
		return nil
	})
}

type linearCheckerKeys struct{ network *scaleNetwork }

func (k linearCheckerKeys) Sign(message []byte, checkers []uint32) protocol.Signature {
	k.network.hostCost.cpuTime += signingCost
	return encodeScalar(k.network.scheme.signGroups(protocol.SignerGroup{Message: message, Checkers: checkers}))
}

func (n *scaleNetwork) startWholeHost(peer wire.Peer, loop eventloop.Loop, network wire.Network) wire.Handler {
	p := n.processes[peer]
	if p.disk.files == nil {
		p.disk = newEmptyDisk()
		assertSuccess(signer.CreateRecord(p.disk.files, n.chain.ID, n.nodeKeys[peer].PublicKey()))
	}
	store, err := records.Open(p.disk.database, n.chain, records.NewDefaultRetention())
	assertSuccess(err)
	p.host, err = checker.New(checker.Options{
		Chain: n.chain, Directory: n.directory, Index: int(peer) - scaleProducerCount, NodeKey: n.nodeKeys[peer], Keys: linearCheckerKeys{n}, Loop: loop, Network: network, Overlay: n.overlay,
		FileSystem: p.disk.files, Database: p.disk.database, Records: store, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(n.scheduler.Random().Uint64(), 0)),
		OnFatal: assertSuccess, Settings: checker.NewDefaultSettings(),
	})
	assertSuccess(err)
	loop.Post(p.host.Start)
	return p.host
}

// listLinkedPeers returns the running nodes that have a link to peer.
func (n *scaleNetwork) listLinkedPeers(peer wire.Peer) (peers []wire.Peer) {
	candidateCount := len(n.processes)
	if n.overlay.IsLeaf(peer) {
		candidateCount = int(n.meshSize)
	}
	for other := range wire.Peer(candidateCount) {
		if (scaleLinks{n, peer}).IsConnected(other) {
			peers = append(peers, other)
		}
	}
	return peers
}

// connectNode reports the links of a node that has started to both of their ends.
func (n *scaleNetwork) connectNode(peer wire.Peer) {
	for _, other := range n.listLinkedPeers(peer) {
		for _, ends := range [][2]wire.Peer{{peer, other}, {other, peer}} {
			handler := n.processes[ends[0]].handler
			n.processes[ends[0]].loop.Post(func() { handler.HandleConnect(ends[1]) })
		}
	}
}

func (n *scaleNetwork) killNode(peer wire.Peer) {
	for _, other := range n.listLinkedPeers(peer) {
		handler := n.processes[other].handler
		n.processes[other].loop.Post(func() { handler.HandleDisconnect(peer) })
	}
	p := n.processes[peer]
	p.loop.Stop()
	p.loop, p.handler, p.host = nil, nil, nil
}

// startAllNodes starts the nodes at random times within spread, and returns at the last start.
func (n *scaleNetwork) startAllNodes(spread time.Duration) {
	for peer := range wire.Peer(len(n.processes)) {
		n.scheduler.After(n.scheduler.DrawDuration(0, spread), func() {
			n.startNode(peer)
			n.connectNode(peer)
		})
	}
	n.scheduler.RunFor(spread)
}
