package relay

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

var shardEdits = map[string]func(shard *wire.Shard){
	"flipped byte":  func(shard *wire.Shard) { shard.Data[len(shard.Data)-1] ^= 1 },
	"another index": func(shard *wire.Shard) { shard.Index ^= 1 },
	"another count": func(shard *wire.Shard) { shard.Count-- },
	"truncated":     func(shard *wire.Shard) { shard.Data = shard.Data[1:] },
}

func TestFaultyRelaysCannotPreventDeliveryOrOverloadProducers(t *testing.T) {
	for _, hostCount := range []int{10, 150} {
		for _, fault := range []string{"silent", "pulls only", "flipped byte", "another index", "another count", "truncated"} {
			t.Run(fmt.Sprint(hostCount, " hosts ", fault), func(t *testing.T) {
				options := newClusterOptions()
				options.hostCount, options.checkersPerHost = hostCount, 1200/hostCount
				cluster := newCluster(t, options)
				cluster.markFaultyHosts(30)
				switch fault {
				case "silent":
					cluster.silenceFaultyPeers()
				case "pulls only":
					cluster.dropFaultyShards()
				default:
					cluster.alterFaultyShards(shardEdits[fault])
				}
				cluster.runBlocks(3)
				cluster.requireProducerRatio(3)
				cluster.releaseBlocks(cluster.header.Height + 1)
				cluster.scheduler.RunFor(earlyLifetime)
				cluster.requireNoHeldShards()
			})
		}
	}
}

func TestShardsOfAnotherPayloadOnlyCausePulls(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.createBlock()
	cluster.prepareBlock(cluster.distributors...)
	cluster.scheduler.RunFor(time.Second)
	for _, distributor := range cluster.distributors {
		bucket := &distributor.blocks[0].sources[0]
		bucket.shards = cutShards(&protocol.BucketData{Payload: make([]byte, len(bucket.data.Payload))}, len(bucket.shards))
		bucket.root, _ = computeRoot(&bucket.shards[0])
		distributor.blocks[0].manifest.Roots[0] = bucket.root
	}
	cluster.distributeBlock(cluster.distributors)
	cluster.startFetches(0, cluster.listDraw(0))
	cluster.waitForFetches()
	if hosts := cluster.sumStatistics(); hosts.RejectedShards == 0 || hosts.ProducerPulls == 0 {
		t.Fatalf("host statistics = %+v, expected rejected shards and pulls", hosts)
	}
}

func TestUncommittedManifestIsReplaced(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.alter = func(sender wire.Peer, message wire.Message) wire.Message {
		if shards, isShards := message.(*wire.Shards); isShards && sender < 2 && shards.Manifest != nil {
			// This claims that all buckets after the first are empty.
			return &wire.Shards{HeaderHash: shards.HeaderHash, Manifest: &wire.Manifest{Listed: protocol.Bitmap{1}, Descriptors: shards.Manifest.Descriptors[:1]}}
		}
		return message
	}
	cluster.runBlock()
	if cluster.sumStatistics().ProducerPulls == 0 {
		t.Fatal("no host pulled the manifest")
	}
}

func TestProducerThatIsFirstWithFalseRootsDelaysOnlyItsOwnHosts(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.createBlock()
	forged := &wire.Shards{HeaderHash: cluster.header.Hash(), Manifest: NewManifest(cluster.buckets), IsRepair: true}
	for _, receiver := range cluster.receivers {
		if receiver.Homes.GetHome() != 0 {
			receiver.HandleMessage(0, forged)
		}
	}
	cluster.machines[1].extraDelay = 50 * time.Millisecond // Its hosts get shards before the true roots.
	cluster.distributeBlock(cluster.distributors)
	cluster.startFetches(0, cluster.listDraw(0))
	cluster.waitForFetches()
	cluster.requireNoPulls()
}

func TestLossyNetworkDelivers(t *testing.T) {
	runEachLayout(t, func(t *testing.T, options clusterOptions) {
		for seed := range uint64(12) {
			options.seed, options.hostCount = seed, 1+int(seed*seed)/2
			options.checkersPerHost = 600 / options.hostCount
			cluster := newCluster(t, options)
			cluster.network.LossRate = 0.4
			cluster.runBlock()
		}
	})
}

// startSingleFetch returns a cluster in which one host has the manifest from producer 1, which is its home, and has called Fetch for bucket 0, and 8 shards of that.
func startSingleFetch(t testing.TB, payloadSize int) (*testCluster, *Receiver, []wire.Shard) {
	options := newClusterOptions()
	options.producerCount, options.hostCount, options.checkersPerHost = 2, 40, 15
	options.getPayloadSize = func(int) int { return payloadSize }
	cluster := newCluster(t, options)
	cluster.createBlock()
	receiver, manifest, shards := cluster.receivers[0], NewManifest(cluster.buckets), cutShards(&cluster.buckets[0], 8)
	root, _ := computeRoot(&shards[0])
	manifest.Roots = []protocol.Hash{root}
	cluster.newFetch(0, wire.Committee{}, func() {})()
	receiver.blocks[0].home = 1
	receiver.HandleMessage(1, &wire.Shards{HeaderHash: cluster.header.Hash(), Manifest: manifest})
	return cluster, receiver, shards
}

func TestFloodIsBoundedPerSenderAndExpires(t *testing.T) {
	cluster, receiver, shards := startSingleFetch(t, 20_000)
	const flooder, forger, honest = 10, 11, 12
	for index := range 10_000 {
		hash, forged := protocol.Hash{byte(index), byte(index >> 8)}, shards[0]
		forged.Path = []protocol.Hash{hash, hash, hash}
		receiver.HandleMessage(flooder, &wire.Shards{HeaderHash: hash, Shards: shards[:1]})
		receiver.HandleMessage(forger, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: []wire.Shard{forged}})
	}
	if size := receiver.heldSizes[flooder]; size == 0 || size > maxHeldSize/cluster.hostCount {
		t.Fatalf("the flooder's shards occupy %d bytes", size)
	}
	receiver.HandleMessage(honest, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: shards})
	cluster.scheduler.RunFor(earlyLifetime)
	cluster.requireNoHeldShards()
	if receiver.blocks[0].fetches[0].result == nil {
		t.Fatal("the flood displaced another sender's shards")
	}
}

// No later manifest replaces the assigned producer's, so holding such a shard would only use up its sender's memory.
func TestShardThatContradictsTheAssignedProducersManifestIsNotHeld(t *testing.T) {
	cluster, receiver, shards := startSingleFetch(t, 20_000)
	shards[0].Path = make([]protocol.Hash, len(shards[0].Path))
	receiver.HandleMessage(10, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: shards[:1]})
	if rejectedCount := receiver.statistics.RejectedShards; rejectedCount != 1 || len(receiver.early) > 0 {
		t.Errorf("%d shards are rejected and %d blocks have held ones, expected 1 and 0", rejectedCount, len(receiver.early))
	}
}

func TestOnlyProducersCauseForwardingAndOnlyWithinQuota(t *testing.T) {
	cluster, receiver, shards := startSingleFetch(t, 20_000)
	routed, recipient := shards[0], cluster.machines[positions.GetHostPeer(cluster.chain, 8)]
	routed.Recipients = protocol.Bitmap{0, 0xff, 0, 0, 0, 0xff} // The last 8 hosts do not exist.
	inflated := routed
	inflated.Data = make([]byte, 100_000)
	countForwarded := func(sender wire.Peer, shard wire.Shard) int {
		recipient.receivedCount = 0
		receiver.HandleMessage(sender, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: slices.Repeat([]wire.Shard{shard}, 100)})
		return recipient.receivedCount
	}
	quota := forwardQuotaFactor * receiver.pool.getShareSize(cluster.payloadSize) / (8 * (len(routed.Data) + shardOverhead))
	counts := []int{countForwarded(10, routed), countForwarded(0, inflated), countForwarded(0, routed), countForwarded(0, routed), countForwarded(1, routed)}
	if expected := []int{0, 0, quota, 0, quota}; !slices.Equal(counts, expected) {
		t.Errorf("forwarded %v shards, expected %v", counts, expected)
	}
}

func TestRelayPullsAShardOnceAndServesOnlyItsRecipientsWithinTheirAllowance(t *testing.T) {
	cluster, receiver, shards := startSingleFetch(t, 20_000)
	cluster.prepareBlock(cluster.distributors[1])
	cluster.distributors[1].blocks[0].isFirstProposal = false // It only answers pulls.
	cluster.scheduler.RunFor(10 * time.Millisecond)
	shards[1].Recipients = protocol.Bitmap{0b110}
	receiver.HandleMessage(0, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: shards[1:2]})
	source := &cluster.distributors[1].blocks[0].sources[0]
	source.shards, source.root = shards, receiver.blocks[0].fetches[0].root
	for index := range 300 {
		request := wire.BucketPull{Root: source.root, Indexes: protocol.Bitmap{1}}
		receiver.HandleMessage(positions.GetHostPeer(cluster.chain, 1+index%3), &wire.ShardPull{HeaderHash: cluster.header.Hash(), Buckets: []wire.BucketPull{request}})
	}
	cluster.scheduler.RunFor(50 * time.Millisecond)
	hosts := cluster.machines[cluster.producerCount:]
	counts := []int{int(cluster.distributors[1].GetResentShardCount()), hosts[1].receivedCount, hosts[2].receivedCount, hosts[3].receivedCount}
	if expected := []int{1, 1 + maxServedCount, 1 + maxServedCount, 0}; !slices.Equal(counts, expected) {
		t.Errorf("the producer resent, and hosts 1 to 3 received, %v shards, expected %v", counts, expected)
	}
}

func TestBackupNoticesAreValidatedAndBounded(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	cluster.runBlock()
	distributor := cluster.distributors[0]
	countBackups := func(sender wire.Peer, committees ...wire.Committee) int {
		distributor.HandleMessage(sender, &wire.BackupNotice{HeaderHash: cluster.header.Hash(), Committees: committees})
		return len(distributor.blocks[0].backups)
	}
	counts := []int{
		countBackups(10, cluster.listDraw(1)...), countBackups(1, wire.Committee{}), countBackups(1, wire.Committee{Draw: 64}),
		countBackups(1, wire.Committee{Draw: 1, Bucket: 15}), countBackups(1, cluster.listDraw(1)...), countBackups(1, cluster.listDraw(2)...),
		countBackups(2, cluster.listDraw(2)...),
	}
	if expected := []int{0, 0, 0, 0, 15, 15, 30}; !slices.Equal(counts, expected) {
		t.Errorf("the block had %v backups, expected %v", counts, expected)
	}
}

func TestProducersWithDifferentSettingsDeliver(t *testing.T) {
	cluster := newCluster(t, newClusterOptions())
	for index, distributor := range cluster.distributors {
		distributor.settings.UploadMbit = 1 << index
	}
	cluster.runBlocks(2)
}

func TestRepeatedPullsCannotMultiplyLoad(t *testing.T) {
	for _, buckets := range [][]wire.BucketPull{nil, {{}}, make([]wire.BucketPull, 100)} {
		cluster := newCluster(t, newClusterOptions())
		cluster.runBlock()
		cluster.resetTraffic()
		distributor, pull := cluster.distributors[0], &wire.ShardPull{HeaderHash: cluster.header.Hash(), Buckets: buckets}
		for range 10_000 {
			distributor.HandleMessage(10, pull)
			cluster.scheduler.RunFor(100 * time.Microsecond)
		}
		distributor.HandleMessage(11, pull)
		cluster.scheduler.RunFor(time.Second)
		first, second := cluster.machines[10].receivedSize, cluster.machines[11].receivedSize
		if limit := 2*pullRate/cluster.hostCount + 30_000; first > limit || second == 0 {
			t.Fatalf("served %d bytes to one host in a second (limit %d), and %d to another", first, limit, second)
		}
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
	const payloadSize = 100
	cluster, _, shards := startSingleFetch(f, payloadSize)
	hash := cluster.header.Hash()
	shards[3].Recipients = protocol.Bitmap{6}
	f.Add(wire.Encode(&wire.Shards{HeaderHash: hash, Shards: shards[1:]}))
	f.Add(wire.Encode(&wire.Shards{HeaderHash: hash, Manifest: NewManifest(cluster.buckets), Shards: cutShards(&cluster.buckets[1], 1)}))
	f.Add(wire.Encode(&wire.ShardPull{HeaderHash: hash, Buckets: []wire.BucketPull{{Indexes: protocol.Bitmap{5}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := wire.Decode(data)
		if err != nil {
			return
		}
		cluster, _, _ := startSingleFetch(t, payloadSize)
		cluster.newFetch(1, wire.Committee{}, func() {})() // This host lacks the manifest.
		cluster.prepareBlock(cluster.distributors[1])
		for range 2 { // Before and after the fetches complete.
			for _, receiver := range cluster.receivers[:2] {
				receiver.HandleMessage(0, message)
				cluster.distributors[1].HandleMessage(receiver.Self, message)
			}
			cluster.scheduler.RunFor(time.Minute)
		}
		if cluster.receivers[0].blocks[0].fetches[0].result == nil || cluster.receivers[1].blocks[0].fetches[0].result == nil {
			t.Fatal("the message prevented a fetch")
		}
		cluster.requireNoHeldShards()
	})
}

// The first shards of 7 and of 8 have paths of one shape, and here also one size.
func TestRootBindsCountIndexDataAndPath(t *testing.T) {
	cluster, receiver, shards := startSingleFetch(t, 16)
	edits := append(slices.Collect(maps.Values(shardEdits)), func(shard *wire.Shard) { shard.Path = shards[7].Path })
	for _, edit := range edits {
		forged := shards[0]
		forged.Data = bytes.Clone(forged.Data)
		edit(&forged)
		receiver.HandleMessage(10, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: []wire.Shard{forged}})
	}
	current := receiver.blocks[0].fetches[0]
	if count := receiver.GetStatistics().RejectedShards; int(count) != len(edits) {
		t.Fatalf("%d shards were rejected, expected %d", count, len(edits))
	}
	receiver.HandleMessage(11, &wire.Shards{HeaderHash: cluster.header.Hash(), Shards: shards})
	if current.result == nil || !bytes.Equal(current.result.Payload, cluster.buckets[0].Payload) {
		t.Fatal("the forged shard prevented the fetch")
	}
	cluster.requireNoHeldShards()
}
