// Package transport connects the nodes of a membership.Directory in a full mesh of long-lived TCP connections with mutual TLS 1.3.
//
// Mesh carries byte frames. Network carries wire messages over a Mesh and delivers them on an event loop.
package transport

import (
	"log/slog"
	"math/rand/v2"
	"net"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// Config describes one node of a mesh.
type Config struct {
	// ChainID is bound into the handshake, so that nodes of different chains never connect.
	ChainID protocol.Hash
	// Key is this node's key, which Directory must have.
	Key protocol.PrivateKey
	// Directory holds the nodes that may connect. Its handles never leave the process.
	Directory *membership.Directory
	// Addresses maps node keys to the host:port to dial. A node without an address must dial this one.
	Addresses map[protocol.PublicKey]string
	// Listener accepts the peers' TCP connections. Run closes it.
	Listener net.Listener
	// Logger receives connection events.
	Logger *slog.Logger
}

// A connection has one ordered stream of frames for each wire.Priority. A full urgent queue closes the connection,
// so an urgent frame is lost only together with a disconnection. Bulk frames are dropped while their queue is full.
const priorityCount = wire.Bulk + 1

const (
	// MaxFrameSize is the size limit of a producer's frames. That of other peers is wire.MaxHostMessageSize.
	MaxFrameSize = 128 << 20
	// maxQueueSize is the size, per peer and priority, at which a send queue refuses further frames.
	maxQueueSize = 32 << 20
	// queueEntrySize is the size charged for each queued frame in addition to its bytes.
	queueEntrySize = 64

	maxInboundHandshakes = 256
	connectTimeout       = 2 * time.Second
	handshakeTimeout     = 5 * time.Second
	probeTimeout         = time.Second
	writeTimeout         = 30 * time.Second
	// flushTimeout bounds the time in which a stopping mesh delivers its queued frames.
	flushTimeout = time.Second

	// smallMeshSize is the largest peer count at which every link is timed like a producer link.
	smallMeshSize = 64
	// firstDialInterval limits a node to 250 handshakes a second, inbound ones included, or a third of a core.
	firstDialInterval = 8 * time.Millisecond
	dialWindowPerPeer = 100 * time.Millisecond
	maxDialWindow     = 30 * time.Second
	fastDialWindow    = 500 * time.Millisecond
)

// linkTiming is equal at both ends of a link.
type linkTiming struct {
	keepaliveInterval time.Duration // The longest time without a write.
	readTimeout       time.Duration // The time without a read after which the peer is considered dead.
}

func (c *Config) getLinkTiming(first, second wire.Peer) linkTiming {
	if c.Directory.CountMembers() <= smallMeshSize || c.Directory.IsProducer(first) || c.Directory.IsProducer(second) {
		return linkTiming{keepaliveInterval: 500 * time.Millisecond, readTimeout: 3 * time.Second}
	}
	return linkTiming{keepaliveInterval: 10 * time.Second, readTimeout: 30 * time.Second}
}

// drawDialDelay returns the delay before self dials peer after failureCount consecutive failures.
// In a large mesh, dials to hosts are spread over time; producer links still form at once because hosts dial them.
func (c *Config) drawDialDelay(self, peer wire.Peer, failureCount int) time.Duration {
	peerCount := c.Directory.CountMembers()
	window := min(fastDialWindow, 20*time.Millisecond<<min(failureCount, 8))
	if peerCount > smallMeshSize {
		window = fastDialWindow
		if !c.Directory.IsProducer(peer) {
			// After every node restarts, no host signs before it has links to two thirds of the stake. In ring order,
			// each interval adds one outbound and one inbound link, so that takes peerCount/3 intervals.
			if failureCount == 0 {
				return time.Duration((int(peer-self)+peerCount)%peerCount) * firstDialInterval
			}
			window = min(maxDialWindow, time.Duration(peerCount)*dialWindowPerPeer)
		}
	}
	if failureCount == 0 {
		return rand.N(window)
	}
	return window/2 + rand.N(window/2)
}
