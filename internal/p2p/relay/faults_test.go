package relay

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/relay/erasure"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

var shardEdits = map[string]func(shard *wire.Shard){
	"flipped byte":  func(shard *wire.Shard) { shard.Data[len(shard.Data)-1] ^= 1 },
	"another index": func(shard *wire.Shard) { shard.Index ^= 1 },
	"another size":  func(shard *wire.Shard) { shard.Size-- },
	"truncated":     func(shard *wire.Shard) { shard.Data = shard.Data[1:] },
}

func TestFaultyRelaysCannotPreventDeliveryOrOverloadProducers(t *testing.T) {
	for _, hostCount := range []int{10, 150} {
		for _, fault := range []string{"silent", "acknowledges only", "flipped byte", "another index", "another size", "truncated"} {
			t.Run(fmt.Sprint(hostCount, " hosts ", fault), func(t *testing.T) {
				options := newClusterOptions()
				options.hostCount, options.checkersPerHost = hostCount, 1200/hostCount
				cluster := newCluster(t, options)
				cluster.markFaultyHosts(30)
				switch fault {
				case "silent":
					cluster.silenceFaultyPeers()
				case "acknowledges only":
					cluster.dropFaultyShards()
				default:
					cluster.alterFaultyShards(shardEdits[fault])
				}
				for range 3 {
					cluster.runBlock()
				}
				cluster.requireProducerRatio(3)
				cluster.createBlock()
				cluster.scheduler.RunFor(earlyLifetime)
				cluster.requireNoHeldShards()
			})
		}
	}
}

func TestTwoFaultyProducersAreCoveredByRedundancy(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.isFaulty[2], cluster.isFaulty[7] = true, true
	cluster.alterFaultyShards(shardEdits["another index"])
	cluster.runBlock()
	cluster.requireNoPulls()
}

func TestShardsThatAreNotCodewordOnlyCausePulls(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.createBlock()
	for _, distributor := range cluster.distributors {
		distributor.Prepare(&cluster.header, cluster.buckets)
	}
	cluster.scheduler.RunFor(time.Second)
	for _, distributor := range cluster.distributors {
		encoding := distributor.blocks[0].sources[0].encoding
		shards := slices.Clone(encoding.Shards)
		for index := 1; index < len(shards); index += 3 {
			shards[index] = bytes.Repeat([]byte{7}, len(shards[0]))
		}
		*encoding = *encoding.Code.Commit(shards)
	}
	cluster.distribute(cluster.distributors)
	cluster.fetch(0, cluster.listDraw(0))
	cluster.waitForFetches()
	if _, hosts := cluster.sumStatistics(); hosts.RejectedShards == 0 || hosts.ProducerPulls == 0 {
		t.Fatalf("host statistics = %+v, expected rejected shards and pulls", hosts)
	}
}

func TestLossyNetworkDelivers(t *testing.T) {
	for seed := range uint64(12) {
		options := newClusterOptions()
		options.seed, options.hostCount = seed, 1+int(seed*seed)/2
		options.checkersPerHost = 600 / options.hostCount
		options.settings.Strategy = []Strategy{StrategyShards, StrategyShards, StrategyTree, StrategyDirect}[seed%4]
		cluster := newCluster(t, options)
		cluster.network.LossRate = 0.4
		cluster.runBlock()
	}
}

// startSingleFetch returns a cluster in which one host has called Fetch for bucket 0, and that bucket.
func startSingleFetch(t testing.TB, settings Settings) (*testCluster, *Receiver, *source) {
	options := newClusterOptions()
	options.settings = settings
	options.producerCount, options.hostCount, options.checkersPerHost = 2, 40, 15
	cluster := newCluster(t, options)
	cluster.createBlock()
	receiver := cluster.receivers[0]
	receiver.Fetch(&cluster.header, cluster.committees, wire.Committee{}, func(data *protocol.BucketData) {
		if !bytes.Equal(data.Payload, cluster.buckets[0].Payload) {
			t.Error("the callback received uncommitted data")
		}
	})
	return cluster, receiver, &source{data: &cluster.buckets[0]}
}

func TestFloodIsBoundedPerSenderAndExpires(t *testing.T) {
	cluster, receiver, bucket := startSingleFetch(t, NewDefaultSettings())
	const flooder, honest = 10, 11
	encoding := bucket.getEncoding(cluster.settings)
	for index := range 10_000 {
		shard := bucket.createShard(encoding, 0)
		receiver.HandleMessage(flooder, &wire.Shards{HeaderHash: protocol.Hash{byte(index), byte(index >> 8)}, Shards: []wire.Shard{shard}})
	}
	if size := receiver.heldSizes[flooder]; size == 0 || size > maxHeldSize/cluster.hostCount {
		t.Fatalf("the flooder's shards occupy %d bytes", size)
	}
	for index := range encoding.Code.DataCount {
		receiver.HandleMessage(honest, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: []wire.Shard{bucket.createShard(encoding, index)}})
	}
	cluster.scheduler.RunFor(earlyLifetime)
	cluster.requireNoHeldShards()
	if receiver.blocks[0].fetches[0].result == nil {
		t.Fatal("the flood displaced another sender's shards")
	}
}

func TestOnlyProducersCauseForwardingAndOnlyWithinQuota(t *testing.T) {
	for settings, quota := range map[Settings]int{{StrategyShards, 6, 8}: 2*15*8/40 + 3, {StrategyShards, 12, 16}: 2*15*16/40 + 3} {
		cluster, receiver, bucket := startSingleFetch(t, settings)
		routed, whole := bucket.createShard(bucket.getEncoding(settings), 0), bucket.createWholeShard()
		routed.Route, whole.Route = bucket.createRoute(0, 0, 1), bucket.createRoute(0, 0, 1)
		inflated := routed
		inflated.Size, inflated.Data = uint32(settings.DataShards)*100_000, make([]byte, 100_000)
		countForwarded := func(sender wire.Peer, shard wire.Shard) int {
			receiver.HandleMessage(sender, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: slices.Repeat([]wire.Shard{shard}, 100)})
			defer cluster.scheduler.RunFor(0)
			return len(receiver.blocks[0].outbox.shards)
		}
		counts := []int{countForwarded(10, routed), countForwarded(0, whole), countForwarded(0, inflated), countForwarded(0, routed), countForwarded(1, routed)}
		if expected := []int{0, 0, 0, quota, quota}; !slices.Equal(counts, expected) {
			t.Errorf("with %+v, forwarded %v shards, expected %v", settings, counts, expected)
		}
	}
}

func TestOversizedShardOfALargeBucketIsNotForwarded(t *testing.T) {
	options := newClusterOptions()
	options.bucketCount, options.getPayloadSize = 1, func(int) int { return 3_000_000 }
	cluster := newCluster(t, options)
	cluster.createBlock()
	receiver, bucket := cluster.receivers[0], &source{data: &cluster.buckets[0]}
	receiver.Fetch(&cluster.header, cluster.committees, wire.Committee{}, func(*protocol.BucketData) {})
	for expected, code := range []erasure.Code{cluster.settings.getCode(0), cluster.settings.getCode(3_000_000)} {
		shard := bucket.createShard(code.Encode(bucket.getEncoded()), 0)
		shard.Route = bucket.createRoute(0, 0, 1)
		receiver.HandleMessage(0, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: []wire.Shard{shard}})
		if count := len(receiver.blocks[0].outbox.shards); count != expected {
			t.Errorf("%d shards of the code %+v were forwarded, expected %d", count, code, expected)
		}
	}
}

func TestRepeatedPullsCannotMultiplyLoad(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.runBlock()
	distributor, pull := cluster.distributors[0], &wire.ShardPull{HeaderHash: cluster.header.Hash()}
	for range 10_000 {
		distributor.HandleMessage(10, pull)
	}
	served := distributor.GetStatistics().ServedBytes
	distributor.HandleMessage(11, pull)
	if limit := uint64(producerServeRate/cluster.hostCount + 30_000); served > limit || distributor.GetStatistics().ServedBytes == served {
		t.Fatalf("served %d bytes to one host (limit %d), then %d in total", served, limit, distributor.GetStatistics().ServedBytes)
	}
}

func TestShardCountOfMessageIsLimited(t *testing.T) {
	for _, count := range []int{0, wire.MaxShardCount, wire.MaxShardCount + 1} {
		_, err := wire.Decode(wire.Encode(&wire.Shards{Shards: make([]wire.Shard, count)}))
		if (err != nil) != (count > wire.MaxShardCount) {
			t.Errorf("decoding %d shards: error = %v", count, err)
		}
	}
}

func FuzzHandleMessage(f *testing.F) {
	cluster, _, bucket := startSingleFetch(f, NewDefaultSettings())
	routed, hash := bucket.createShard(bucket.getEncoding(cluster.settings), 3), cluster.header.Hash()
	routed.Route = bucket.createRoute(0, 0, 1)
	f.Add(wire.Encode(&wire.Shards{HeaderHash: hash, Shards: []wire.Shard{routed}}))
	f.Add(wire.Encode(&wire.Shards{HeaderHash: hash, Shards: []wire.Shard{{Size: 2, DataCount: 1, TotalCount: 2, Index: 1, Path: make([]byte, 32), Data: []byte{1, 2}}}}))
	f.Add(wire.Encode(&wire.ShardPull{HeaderHash: hash, Held: protocol.Bitmap{5}, PartCount: 2}))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := wire.Decode(data)
		if err != nil {
			return
		}
		cluster, receiver, _ := startSingleFetch(t, NewDefaultSettings())
		cluster.distributors[1].Prepare(&cluster.header, cluster.buckets)
		for range 2 { // Before and after the fetch completes.
			receiver.HandleMessage(0, message)
			cluster.distributors[1].HandleMessage(receiver.Self, message)
			cluster.scheduler.RunFor(30 * time.Second)
		}
		if receiver.blocks[0].fetches[0].result == nil {
			t.Fatal("the message prevented the fetch")
		}
		cluster.requireNoHeldShards()
	})
}

// The sender builds the Merkle tree, so it can put the shards of two codes under one root.
func TestShardsOfTwoCodesUnderOneRootAreNotDecodedTogether(t *testing.T) {
	const size = 60
	for name, second := range map[string]erasure.Code{"shard size": {DataCount: 2, TotalCount: 4}, "data count": {DataCount: 4, TotalCount: 4}} {
		t.Run(name, func(t *testing.T) {
			cluster, receiver, _ := startSingleFetch(t, NewDefaultSettings())
			codes := []erasure.Code{{DataCount: 3, TotalCount: 4}, second, second, {DataCount: 3, TotalCount: 4}}
			shards, leaves := make([]wire.Shard, len(codes)), make([]erasure.Hash, len(codes))
			for index, code := range codes {
				shards[index] = wire.Shard{
					Size: size, DataCount: uint8(code.DataCount), TotalCount: uint8(code.TotalCount), Index: uint8(index), Data: make([]byte, code.GetShardSize(size)),
				}
				leaves[index] = code.ComputeRoot(index, shards[index].Data, nil)
			}
			for index := range shards {
				other := index ^ 2
				uncle := codes[other].ComputeRoot(other, shards[other].Data, leaves[other^1][:])
				shards[index].Path = slices.Concat(leaves[index^1][:], uncle[:])
			}
			receiver.HandleMessage(10, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: shards})
			cluster.distributors[1].Prepare(&cluster.header, cluster.buckets)
			cluster.scheduler.RunFor(30 * time.Second)
			if receiver.blocks[0].fetches[0].result == nil {
				t.Fatal("the shards prevented the fetch")
			}
			cluster.requireNoHeldShards()
		})
	}
}
