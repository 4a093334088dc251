// Package attachment makes a mesh host and its leaves look to the producers like one host (docs/leaf-hosts.md).
//
// A leaf chooses one active host among its uplinks (selector.go), gets its buckets from that host and sends its votes to
// it (leaf.go). The active host reports its leaves to the producers (registry.go), obtains their buckets and adds up their
// votes (active_host.go). An active host can only lose or delay: a leaf checks every bucket against a sealed header, takes
// requests only with their producer's signature, and signs through its own record. Everything runs on the loop.
package attachment

import (
	"github.com/sitarapay/bucketchain/internal/checker/blocks"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// FetchFunc is relay.Receiver.Fetch.
type FetchFunc = func(header *protocol.Header, committees *protocol.Committees, bucket uint32, isSource func(producer wire.Peer) bool, callback func(*protocol.BucketData))

// Options are a Role's dependencies.
type Options struct {
	*environment.Environment
	// NodeKey signs a leaf's attachments.
	NodeKey protocol.PrivateKey
	// Fetch obtains a bucket from the producers and their relays. FetchOverdue does not wait for a push.
	Fetch, FetchOverdue FetchFunc
	// IsRecovering reports whether the host may not vote yet.
	IsRecovering func() bool
	// IsDecided reports whether a height is known to be final or void.
	IsDecided func(height uint64) bool
}

// Role is a host's part: that of a leaf or that of a mesh host.
type Role interface {
	// FetchBucket replaces Options.Fetch for the host's own checkers.
	FetchBucket(header *protocol.Header, committees *protocol.Committees, bucket uint32, isSource func(producer wire.Peer) bool, callback func(*protocol.BucketData))
	// HandleMessage must see every message, and reports whether it is only for this package.
	HandleMessage(sender wire.Peer, message wire.Message) bool
	HandleConnect(peer wire.Peer)
	HandleDisconnect(peer wire.Peer)
	// Tick is called about ten times a second.
	Tick()
	// IsAttached reports whether the host is a leaf with an active host.
	IsAttached() bool

	openBlock(*blocks.Block)
	requestVote(block *blocks.Block, producer wire.Peer, set protocol.ListSet)
}

// New returns the role of the host, which takes over the first transmission of its votes.
func New(options Options) Role {
	if options.Overlay.IsLeaf(options.Self) {
		return newLeaf(options)
	}
	return newActiveHost(options)
}

// WrapWorker returns a worker that shows role the blocks and requests of worker.
func WrapWorker(role Role, worker blocks.Worker) blocks.Worker { return observedWorker{worker, role} }

type observedWorker struct {
	blocks.Worker
	role Role
}

func (w observedWorker) OpenBlock(block *blocks.Block) {
	w.role.openBlock(block)
	w.Worker.OpenBlock(block)
}

func (w observedWorker) RequestVote(block *blocks.Block, producer wire.Peer, set protocol.ListSet) {
	w.role.requestVote(block, producer, set)
	w.Worker.RequestVote(block, producer, set)
}

// appendBounded appends value, and drops the oldest elements beyond maxCount.
func appendBounded[T any](values []T, value T, maxCount int) []T {
	if values = append(values, value); len(values) <= maxCount {
		return values
	}
	clear(values[:len(values)-maxCount])
	return values[len(values)-maxCount:]
}
