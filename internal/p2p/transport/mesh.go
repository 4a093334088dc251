package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// ErrDuplicateInstance means that another live process has this node's key.
var ErrDuplicateInstance = errors.New("another running process has this node's transport key")

// Handler receives a mesh's events. The calls for one peer are serial: HandleConnect, any number of HandleFrame,
// HandleDisconnect, and so on. Calls for different peers are concurrent.
type Handler interface {
	HandleConnect(peer wire.Peer)
	// HandleFrame must not retain frame. Blocking applies backpressure to the peer, and an error closes its connection.
	HandleFrame(peer wire.Peer, frame []byte) error
	HandleDisconnect(peer wire.Peer)
}

// Statistics are a mesh's cumulative counters. Byte counts are TCP payload, with TLS overhead.
type Statistics struct {
	SentBytes, ReceivedBytes, DroppedFrames, Connections uint64
	// Writes counts the batches that were written to sockets. One holds the messages that were queued together.
	Writes uint64
}

// Mesh keeps one connection to each reachable peer. It is safe for concurrent use.
type Mesh struct {
	config    Config
	self      wire.Peer
	instance  instanceID
	tlsConfig *tls.Config
	topology  atomic.Pointer[topology]
	links     wire.PeerTable[link]

	// Set by Run before it starts any goroutine.
	handler Handler
	ctx     context.Context
	stop    context.CancelCauseFunc

	taskMutex sync.RWMutex // Orders tasks.Go before tasks.Wait.
	tasks     sync.WaitGroup

	hostWriters         writerPool
	reassembly          reassemblyBudget
	unassignedLeafCount atomic.Int32
	connectedCount      atomic.Int32
	// isRefused reports that a peer has refused this node's key since the last connection began.
	isRefused atomic.Bool
	spares    spareLinks

	sentBytes, receivedBytes, droppedFrames, connections, writes atomic.Uint64
}

// link is the state of one peer.
type link struct {
	current atomic.Pointer[connection] // Written under mutex.

	mutex        sync.Mutex
	latest       *connection // The last connection installed, even if closed.
	isDialing    bool        // A dial is scheduled or in progress.
	failureCount int
	announcedState
	// hasProvedKey reports that the peer has proved its key to the current dial.
	hasProvedKey atomic.Bool
}

// NewMesh validates config and returns a mesh that connects once Run is called.
func NewMesh(config Config) (*Mesh, error) {
	key := config.Key.PublicKey()
	self, exists := config.Directory.FindPeer(key)
	if !exists {
		return nil, fmt.Errorf("node key %x is not that of a member", key[:])
	}
	mesh := &Mesh{config: config, self: self}
	mesh.topology.Store(newTopology(config.Directory, config.Overlay, self))
	mesh.hostWriters.maxWorkerCount = (runtime.GOMAXPROCS(0) + 1) / 2
	_, _ = rand.Read(mesh.instance[:]) // Read never fails.
	var err error
	mesh.tlsConfig, err = mesh.createTLSConfig()
	return mesh, err
}

// Run maintains the connections until ctx is cancelled. It then delivers the frames that were queued by that time,
// for at most flushTimeout, and returns nil after the last call to handler.
// It stops early and returns ErrDuplicateInstance if a peer proves that another process has this node's key.
func (m *Mesh) Run(ctx context.Context, handler Handler) error {
	m.handler = handler
	m.ctx, m.stop = context.WithCancelCause(ctx)
	defer m.stop(nil)
	if m.config.Listener != nil {
		m.startTask(m.acceptConnections)
	}
	for _, peer := range m.topology.Load().dialedPeers {
		m.scheduleDial(peer)
	}
	if m.config.Overlay != nil {
		m.startTask(m.followOverlay)
	}
	if <-m.ctx.Done(); m.config.Listener != nil {
		_ = m.config.Listener.Close() // Closing only ends Accept.
	}
	m.taskMutex.Lock()
	cause := context.Cause(m.ctx)
	m.taskMutex.Unlock()
	m.tasks.Wait()
	if errors.Is(cause, ErrDuplicateInstance) {
		return cause
	}
	return nil
}

// startTask runs task on a goroutine that Run waits for. It reports false if the mesh has stopped.
func (m *Mesh) startTask(task func()) bool {
	m.taskMutex.RLock()
	defer m.taskMutex.RUnlock()
	if m.ctx.Err() != nil {
		return false
	}
	m.tasks.Go(task)
	return true
}

// Send queues frame for peer without blocking and reports whether it did. It drops the frame if the peer is not
// connected, the queue is full or the frame exceeds MaxFrameSize. frame is not copied and must not change afterwards.
func (m *Mesh) Send(peer wire.Peer, priority wire.Priority, frame []byte) bool {
	if len(frame) > MaxFrameSize {
		m.config.Logger.Error("dropping an oversized frame", "peer", m.getName(peer), "size", len(frame), "limit", MaxFrameSize)
	} else if current := m.links.At(peer).current.Load(); current != nil && current.enqueue(priority, frame) {
		return true
	}
	m.droppedFrames.Add(1)
	return false
}

// GetStatistics returns the current counters.
func (m *Mesh) GetStatistics() Statistics {
	return Statistics{
		SentBytes: m.sentBytes.Load(), ReceivedBytes: m.receivedBytes.Load(),
		DroppedFrames: m.droppedFrames.Load(), Connections: m.connections.Load(), Writes: m.writes.Load(),
	}
}

// IsRefused reports whether the node has no connection, and a peer has refused its key, as peers do for a host without a bond.
func (m *Mesh) IsRefused() bool { return m.isRefused.Load() && m.connectedCount.Load() == 0 }

func (m *Mesh) getName(peer wire.Peer) string { return m.config.Directory.GetMember(peer).Name }

// hasLowerKey reports whether this node's key sorts before peer's.
func (m *Mesh) hasLowerKey(peer wire.Peer) bool {
	ownKey, peerKey := m.config.Key.PublicKey(), m.config.Directory.GetMember(peer).Key
	return bytes.Compare(ownKey[:], peerKey[:]) < 0
}

// install makes candidate the peer's connection and reports whether it did. Both ends may dial, so the end with the
// lower key assigns each connection a sequence number, and the other end keeps the connection with the highest.
func (m *Mesh) install(candidate *connection) bool {
	link := m.links.At(candidate.peer)
	link.mutex.Lock()
	defer link.mutex.Unlock()
	previous := link.latest
	isSameInstance := previous != nil && previous.instance == candidate.instance
	if m.hasLowerKey(candidate.peer) {
		// A recent connection means simultaneous dials. An older one means that the peer considers it dead.
		if isSameInstance && link.current.Load() != nil && time.Since(previous.installedAt) < connectTimeout {
			return false
		}
		candidate.sequence = m.connections.Add(1)
	} else if isSameInstance && previous.sequence > candidate.sequence {
		return false
	} else {
		m.connections.Add(1)
	}
	if previous != nil {
		previous.close(errReplaced)
		candidate.predecessorDone = previous.done
	}
	candidate.installedAt = time.Now()
	link.latest = candidate
	link.current.Store(candidate)
	return true
}

// serve runs an installed connection until it closes, then schedules a dial.
func (m *Mesh) serve(served *connection) {
	defer context.AfterFunc(m.ctx, func() { served.flushAndClose(context.Cause(m.ctx)) })()
	if served.predecessorDone != nil {
		<-served.predecessorDone
	}
	if m.topology.Load().isUnassignedLeaf(served.peer) {
		m.unassignedLeafCount.Add(1)
		defer m.unassignedLeafCount.Add(-1)
	}
	m.connectedCount.Add(1)
	defer m.connectedCount.Add(-1)
	m.isRefused.Store(false)
	served.startWriting()
	m.handler.HandleConnect(served.peer)
	served.close(served.readFrames())

	link := m.links.At(served.peer)
	link.mutex.Lock()
	link.current.CompareAndSwap(served, nil)
	if time.Since(served.installedAt) > handshakeTimeout {
		link.failureCount = 0
	}
	link.mutex.Unlock()
	m.config.Logger.Debug("peer disconnected", "peer", m.getName(served.peer), "cause", served.getCloseCause())
	m.handler.HandleDisconnect(served.peer)
	close(served.done)
	m.scheduleDial(served.peer)
}
