package relay

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestEveryVariableFieldOfAnEarlyMessageCountsTowardItsSendersLimit(t *testing.T) {
	const size = 1 << 18
	hashes := make([]protocol.Hash, size/len(protocol.Hash{}))
	for name, message := range map[string]wire.Shards{
		"Listed":      {Manifest: &wire.Manifest{Listed: make([]byte, size)}},
		"Descriptors": {Manifest: &wire.Manifest{Descriptors: make([]protocol.Descriptor, size/descriptorCost)}},
		"Roots":       {Manifest: &wire.Manifest{Roots: hashes}},
		"Path":        {Shards: []wire.Shard{{Path: hashes}}},
		"Data":        {Shards: []wire.Shard{{Data: make([]byte, size)}}},
		"Recipients":  {Shards: []wire.Shard{{Recipients: make([]byte, size)}}},
	} {
		cluster := newCluster(t, newClusterOptions())
		receiver := cluster.receivers[0]
		for sender, limit := range map[wire.Peer]int{0: maxHeldSize / cluster.producerCount, 10: maxHeldSize / cluster.hostCount} {
			message.HeaderHash[0] = byte(sender)
			for range 1000 {
				receiver.HandleMessage(sender, &message)
			}
			if heldSize := size * len(receiver.early[message.HeaderHash].messages); heldSize > limit {
				t.Errorf("%s of peer %d occupies %d bytes, expected at most %d", name, sender, heldSize, limit)
			}
		}
	}
}

// A leader knows the header's hash before the other producers push.
func TestEarlyMessageDoesNotExpireWithAnOlderOneOfItsBlock(t *testing.T) {
	cluster := newRelayedCluster(t)
	cluster.createBlock()
	for _, receiver := range cluster.receivers {
		receiver.HandleMessage(0, &wire.Shards{HeaderHash: cluster.header.Hash()})
	}
	cluster.scheduler.RunFor(earlyLifetime - orderingTime)
	cluster.prepareBlock(cluster.distributors...)
	cluster.scheduler.RunFor(orderingTime + time.Millisecond)
	cluster.sealBlock(cluster.distributors)
	cluster.waitForFetches()
	cluster.requireNoPulls()
	cluster.requireNoHeldShards()
}
