// Package relay distributes each bucket's payload from the producers to the hosts of its committees.
//
// Every host gets the block's descriptors from its home producer (package homes), and constructs the empty buckets from
// them (manifest.go). Each other bucket is cut into shards, and its committee into as many groups as the producers can
// afford copies (layout.go). For each shard, the group's producer sends one of its hosts a copy to forward (push.go).
// It does so before the seal if it can, for fixed ranges of hosts, of which the relay then serves the members (schedule.go).
// The other producers send the part of one that is late (notices.go).
// Small blocks thus travel whole and directly, medium ones whole through relays, and large ones in shards. Nothing is
// redundant. A host pulls an overdue shard (timeout.go, pull.go) through the relay of another one (forward.go), or from
// a producer (repair.go), and reports a home that fails it (misses.go).
//
// All methods must be called on the node's event loop.
package relay

import (
	"fmt"
	"math/rand/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxBlockCount is the number of blocks that a node keeps. Adding another forgets the oldest.
	maxBlockCount = 8
	maxUploadMbit = 100_000
)

// Settings are a producer's relay tunables.
type Settings struct {
	UploadMbit int `toml:"upload_mbit" comment:"Mbit/s that a producer may spend on extra copies of buckets, which spare the hosts forwarding. Use one value on all producers: a mismatch delays blocks."`
}

// NewDefaultSettings returns the settings of a producer with a link of 1 Gbit/s or more.
func NewDefaultSettings() Settings { return Settings{UploadMbit: 150} }

// Validate checks the range of every setting.
func (s Settings) Validate() error {
	if s.UploadMbit < 1 || s.UploadMbit > maxUploadMbit {
		return fmt.Errorf("relay upload_mbit is %d, expected 1 to %d", s.UploadMbit, maxUploadMbit)
	}
	return nil
}

// getUploadRate returns UploadMbit in bytes per second.
func (s Settings) getUploadRate() float64 { return float64(s.UploadMbit) * 1e6 / 8 }

// Options holds the dependencies of a Distributor or a Receiver.
type Options struct {
	Chain *protocol.Chain
	// Directory assigns the handles. If it is nil, they are the genesis positions.
	Directory *membership.Directory
	Self      wire.Peer
	Loop      eventloop.Loop
	Network   wire.Network
	Random    *rand.Rand
	// Overlay is nil without leaves.
	Overlay *membership.Overlay
}

// Statistics are a host's cumulative counters.
type Statistics struct {
	// PeerPulls and ProducerPulls count the requests for overdue shards or manifests.
	PeerPulls, ProducerPulls uint64
	// RejectedShards were malformed, over a limit of their sender, or part of an uncommitted payload.
	RejectedShards uint64
}
