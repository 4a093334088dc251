// Package relay distributes each bucket's data from the producers to the hosts of its committees.
//
// Every producer's Distributor computes the same Reed-Solomon shards and sends its part of them to committee hosts.
// Each of those hosts' Receiver forwards its shard to the rest of the committee. A Distributor replaces relays that
// do not acknowledge that. A Receiver that stalls pulls from committee hosts, then from producers.
// All methods must be called on the node's event loop.
package relay

import (
	"fmt"
	"math/rand/v2"

	"github.com/sitarapay/bucketchain/internal/p2p/relay/erasure"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// Strategy selects how producers send a bucket. journal/relay.md compares the strategies.
type Strategy string

const (
	// StrategyShards sends each shard to one host, which forwards it to the committee. It is the default.
	StrategyShards Strategy = "shards"
	// StrategyTree sends the whole bucket to DataShards hosts, each of which forwards it to a part of the committee.
	// Hosts receive fewer bytes and an eighth of the messages. It is off because producers send DataShards copies,
	// every failed relay causes pulls, and a whole bucket needs more round trips than a shard. Use it with 12
	// DataShards for small buckets in one data center (journal/relay.md).
	StrategyTree Strategy = "tree"
	// StrategyDirect sends the whole bucket to every committee host, which saves a hop and the coding. It is off
	// because producers send one copy per host. Use it for a few hosts on one machine (journal/relay.md).
	StrategyDirect Strategy = "direct"
)

const (
	// maxDirectHostCount is the largest committee, in hosts, that gets whole buckets under every strategy.
	maxDirectHostCount = 3
	// targetShardSize is the shard size above which a bucket is cut into more shards, to spread it over more relays.
	targetShardSize = 64 << 10
	// maxBlockCount is the number of blocks that a node keeps. Adding another forgets the oldest.
	maxBlockCount = 8
	// maxProofSize bounds the bytes of an encoded protocol.BucketData besides its payload.
	maxProofSize = 4 << 10
)

// Settings are the relay's tunables. All nodes should use the same values; a mismatch costs pulls, not correctness.
type Settings struct {
	Strategy Strategy `toml:"strategy" comment:"How buckets reach hosts: 'shards', 'tree' or 'direct'. All nodes should use the same relay settings."`
	// Any DataShards of a bucket's TotalShards decode it. Hosts receive TotalShards/DataShards times its bytes.
	DataShards  int `toml:"data_shards" comment:"Shards that decode a bucket, or the relays of a tree. Large buckets get a multiple of both shard counts."`
	TotalShards int `toml:"total_shards" comment:"Shards that are sent. Hosts receive total_shards / data_shards times a bucket's bytes."`
}

// NewDefaultSettings returns the fewest shards with which two of eight producers may fail, at a redundancy of
// one third. A host's cost grows with the count of messages.
func NewDefaultSettings() Settings {
	return Settings{Strategy: StrategyShards, DataShards: 6, TotalShards: 8}
}

// Validate checks the strategy and the shard counts.
func (s Settings) Validate() error {
	if s.Strategy != StrategyShards && s.Strategy != StrategyTree && s.Strategy != StrategyDirect {
		return fmt.Errorf("relay strategy is %q, expected %q, %q or %q", s.Strategy, StrategyShards, StrategyTree, StrategyDirect)
	}
	if err := s.getCode(0).Validate(); err != nil {
		return fmt.Errorf("relay data_shards and total_shards: %w", err)
	}
	return nil
}

// isCoded reports whether buckets travel as shards, rather than whole.
func (s Settings) isCoded() bool { return s.Strategy == StrategyShards }

// getCode returns the code of a bucket of size bytes.
func (s Settings) getCode(size int) erasure.Code {
	factor := 1
	for size > factor*s.DataShards*targetShardSize &&
		(factor+1)*s.DataShards <= erasure.MaxDataCount && (factor+1)*s.TotalShards <= erasure.MaxTotalCount {
		factor++
	}
	return erasure.Code{DataCount: factor * s.DataShards, TotalCount: factor * s.TotalShards}
}

// Options holds the dependencies of a Distributor or a Receiver.
type Options struct {
	Chain   *protocol.Chain
	Self    wire.Peer
	Loop    eventloop.Loop
	Network wire.Network
	Random  *rand.Rand
	// Settings must have passed Validate.
	Settings Settings
}

// Statistics are a node's cumulative counters. Byte counts cover shard data and paths, once per recipient.
type Statistics struct {
	// PushedBytes were distributed or forwarded. ServedBytes answered pulls.
	PushedBytes, ServedBytes uint64
	// PeerPulls and ProducerPulls count the pulls that a host sent.
	PeerPulls, ProducerPulls uint64
	// ResentShards went from a producer to a second relay, because the first one was silent.
	ResentShards uint64
	// RejectedShards were malformed, over their sender's memory limit, or decoded to uncommitted bytes.
	RejectedShards uint64
}
