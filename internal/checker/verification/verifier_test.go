package verification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/verification"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

type observer struct{ fraudBuckets []uint32 }

func (*observer) HandleProgress() {}

func (o *observer) HandleFraud(data *protocol.BucketData, _ *protocol.FraudError) {
	o.fraudBuckets = append(o.fraudBuckets, data.Bucket)
}

func TestOwnBucketGoesFirstAndThenTheMostRequestedBackups(t *testing.T) {
	network, scheduler, events := testchain.New(testchain.NewOptions()), looptest.NewScheduler(1), &observer{}
	block := network.BuildBlock(network.GenesisBlock)
	committees := network.Chain.GetGenesisEpoch().NewCommittees(block.Sealed.Seed())
	// The producers' handles exceed the width of a bit set.
	members := make([]membership.Member, 64)
	for index := range members {
		members[index].Key = protocol.PublicKey{0xff, byte(index)}
	}
	directory, err := membership.NewDirectory(append(members, membership.ListGenesisMembers(network.Chain)...))
	if err != nil {
		t.Fatal(err)
	}
	epoch := directory.Bind(network.Chain).GetGenesisEpoch()
	own, _ := committees.Draw(0).Locate(0)
	// offsets holds the distance of each verified bucket from own.
	var offsets []uint32
	verifier := verification.NewVerifier(&verification.Options{
		Loop: scheduler.NewLoop(), ListCheckers: func(*membership.Epoch) []uint32 { return []uint32{0} },
		Fetch: func(_ *protocol.Header, _ *protocol.Committees, bucket uint32, _ func(wire.Peer) bool, done func(*protocol.BucketData)) {
			done(&block.Buckets[bucket])
		},
		OnValid: func(_ *protocol.BlockContext, data *protocol.BucketData, _ protocol.BucketResult) {
			offsets = append(offsets, (data.Bucket-own)%4)
		},
	}, epoch, &block.Header, committees, events)
	for offset := range uint32(4) {
		for producer := range offset + 1 {
			verifier.FetchBucket(wire.Committee{Draw: 1 + producer, Bucket: (own + offset) % 4})
			verifier.AddRequester((own+offset)%4, epoch.ProducerPeers[producer])
		}
	}
	for _, expected := range [][]uint32{{0}, {2, 3}, {1}, {}} {
		offsets = nil
		verifier.Advance(block.Context)
		scheduler.RunFor(time.Second)
		if slices.Sort(offsets); !slices.Equal(offsets, expected) {
			t.Fatalf("the buckets at offsets %v were verified, expected %v", offsets, expected)
		}
	}
	if progress := verifier.GetProgress(); progress.NeededCount != 1 || progress.ValidCount != 1 || events.fraudBuckets != nil || verifier.CopyRoots()[3] != block.Header.StateRoot {
		t.Fatalf("the progress is %+v, with fraud in %v", progress, events.fraudBuckets)
	}
}
