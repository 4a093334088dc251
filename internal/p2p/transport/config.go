// Package transport connects the nodes of a membership.Directory in a full mesh of long-lived TCP connections with mutual TLS 1.3.
// A leaf of a membership.Overlay connects only to its uplinks.
//
// Mesh carries byte frames. Network carries wire messages over a Mesh and delivers them on an event loop.
package transport

import (
	"log/slog"
	"net"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/iprange"
	"github.com/sitarapay/bucketchain/protocol"
)

// Config describes one node of a mesh.
type Config struct {
	// IsEpochOutdated reports whether the latest known epoch should have ended long ago. It is safe for concurrent use, and may be nil.
	IsEpochOutdated func() bool
	// ChainID is bound into the handshake, so that nodes of different chains never connect.
	ChainID protocol.Hash
	// Key is this node's key, which Directory must have.
	Key protocol.PrivateKey
	// Directory holds the nodes that may connect. Its handles never leave the process.
	Directory *membership.Directory
	// Addresses maps node keys to the host:port to dial. A node without an address must dial this one.
	Addresses map[protocol.PublicKey]string
	// GetAnnouncedAddress, if not nil, overrides Addresses with any result but "". It must be safe for concurrent use.
	GetAnnouncedAddress func(protocol.PublicKey) string
	// AllowedRanges holds the addresses that are not public, and at which an announced address is dialed nevertheless.
	AllowedRanges iprange.List
	// Overlay is nil without leaves.
	Overlay *membership.Overlay
	// Listener accepts the peers' TCP connections. Run closes it. It is nil on a leaf.
	Listener net.Listener
	// Logger receives connection events.
	Logger *slog.Logger
}

// A connection has one ordered stream of frames for each wire.Priority. A full urgent queue closes the connection,
// so an urgent frame is lost only together with a disconnection. Bulk frames are dropped while their queue is full.
// Envelopes are exempt from the order and from closing the connection (envelope_queue.go).
const priorityCount = wire.Bulk + 1

const (
	// MaxFrameSize is the size limit of frames between producers, which hold whole blocks. That of a frame to or from a
	// host is wire.MaxHostMessageSize.
	MaxFrameSize = 384 << 20
	// maxQueueSize is the size, per peer and priority, at which a send queue refuses further frames.
	maxQueueSize = 32 << 20
	// queueEntrySize is the size charged for each queued frame in addition to its bytes.
	queueEntrySize = 64

	// maxUnassignedLeafCount bounds the leaves that a node accepts although its address book gives them other uplinks.
	maxUnassignedLeafCount = 256

	maxInboundHandshakes = 256
	connectTimeout       = 2 * time.Second
	handshakeTimeout     = 5 * time.Second
	probeTimeout         = time.Second
	writeTimeout         = 30 * time.Second
	// flushTimeout bounds the time in which a stopping mesh delivers its queued frames.
	flushTimeout = time.Second

	// smallMeshSize is the largest count of mesh nodes at which every link is timed like a producer link.
	smallMeshSize = 64
	// firstDialInterval limits a node to 250 handshakes a second, inbound ones included, or a third of a core.
	firstDialInterval = 8 * time.Millisecond
	dialWindowPerPeer = 100 * time.Millisecond
	maxDialWindow     = 30 * time.Second
	fastDialWindow    = 500 * time.Millisecond
	minDialWindow     = 20 * time.Millisecond
	// These apply to an announced address at which the node has not answered, which may be a third party's.
	shortUnprovenDialWindow = 2 * time.Minute
	maxUnprovenDialWindow   = 24 * time.Hour
)

// linkTiming is equal at both ends of a link.
type linkTiming struct {
	keepaliveInterval time.Duration // The longest time without a write.
	readTimeout       time.Duration // The time without a read after which the peer is considered dead.
}

// nodeClass follows from a node's own address book. The ends of a link exchange theirs in the handshake and the
// higher applies, so their timing is equal even if their address books differ.
type nodeClass uint8

const (
	classSmallMesh nodeClass = iota
	classLargeMesh
	classLeaf
)

func getLinkTiming(class nodeClass, hasProducer bool) linkTiming {
	switch {
	case class >= classLeaf: // An uplink has thousands of these links, and paths use a silent uplink until readTimeout.
		return linkTiming{keepaliveInterval: time.Second, readTimeout: 3 * time.Second}
	case class == classSmallMesh || hasProducer:
		return linkTiming{keepaliveInterval: 500 * time.Millisecond, readTimeout: 3 * time.Second}
	}
	return linkTiming{keepaliveInterval: 10 * time.Second, readTimeout: 30 * time.Second}
}
