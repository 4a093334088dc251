package blocksync

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

var network = testchain.New(testchain.NewOptions())

// buildBlock leaves some buckets empty if transferCount is below their count.
func buildBlock(transferCount uint64) *testchain.Block {
	var transfers []protocol.Transfer
	for nonce := range transferCount {
		transfers = append(transfers, network.NewTransfer(0, 1, 1, nonce))
	}
	return network.BuildBlock(network.GenesisBlock, transfers...)
}

func TestBlockIsRebuiltFromItsBucketsWithTransfers(t *testing.T) {
	for transferCount := range uint64(network.Chain.GetGenesisEpoch().BucketCount + 2) {
		block, r := buildBlock(transferCount), &rebuild{}
		r.setCertificate(network.Chain, block.Certificate)
		for _, data := range block.Buckets {
			if bucket := (&rebuiltBucket{BucketData: data}); data.Current.Descriptor.TransactionCount > 0 {
				if err := bucket.verify(network.Chain, &block.Header); err != nil || r.block != nil {
					t.Fatalf("bucket %d of %d transfers gave the error %v, or the block was complete without it", data.Bucket, transferCount, err)
				}
				r.addBuckets(bucket, bucket)
			}
		}
		if r.block == nil || !bytes.Equal(protocol.Encode(r.block), protocol.Encode(&block.Block)) {
			t.Errorf("the block of %d transfers was rebuilt as %+v", transferCount, r.block)
		}
	}
}

func FuzzStoredBucket(f *testing.F) {
	block := buildBlock(6)
	for index := range block.Buckets {
		f.Add(protocol.Encode(&block.Buckets[index]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var bucket rebuiltBucket
		if protocol.Decode(data, &bucket.BucketData) == nil && bucket.verify(network.Chain, &block.Header) == nil {
			if descriptor := block.Descriptors[bucket.Bucket]; !slices.Equal(bucket.payload.Transfers, block.Transfers[descriptor.EndIndex-descriptor.TransactionCount:descriptor.EndIndex]) {
				t.Errorf("bucket %d was accepted with the transfers %+v", bucket.Bucket, bucket.payload.Transfers)
			}
		}
	})
}

// recipientRecorder is a network that keeps the recipients of all messages.
type recipientRecorder struct{ recipients []wire.Peer }

func (r *recipientRecorder) Send(_ wire.Message, peers ...wire.Peer) {
	r.recipients = append(r.recipients, peers...)
}
func (r *recipientRecorder) IsConnected(wire.Peer) bool { return true }

func TestSealedBlockIsRequestedFromThePoolOfItsOwnEpoch(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	changes, recorder := testchain.NewPoolChanges(options), &recipientRecorder{}
	epoch := changes.AddEpoch(changes.CopyBonds()[:options.CheckerCount/2])
	node := environment.New(looptest.NewScheduler(1).NewLoop(), environment.Options{
		Chain: changes.Live, Network: recorder, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 1)),
	})
	(&Rebuilder{Environment: node}).collectSealedBlock(&protocol.SealedHeader{Header: protocol.Header{Number: epoch.FirstNumber, TransactionCount: 1}}, nil)
	pool := node.Directory.GetLatestEpoch()
	if len(recorder.recipients) == 0 || slices.ContainsFunc(recorder.recipients, func(peer wire.Peer) bool { return !pool.IsHost(peer) }) {
		t.Errorf("the requests went to %v, expected some of %v", recorder.recipients, pool.HostPeers)
	}
}
