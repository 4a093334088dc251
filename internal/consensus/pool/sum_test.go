package pool_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// sumFixture has 6 hosts with one checker each, and verifies every sum.
type sumFixture struct {
	*testchain.Network
	*pool.Sum
	scheduler    *looptest.Scheduler
	received     map[wire.Peer][][]uint32
	invalidHosts []int
}

func newSumFixture(t *testing.T) *sumFixture {
	options := testchain.NewOptions()
	options.CheckerCount, options.BucketCount = 6, 1
	f := &sumFixture{Network: testchain.New(options), scheduler: looptest.NewScheduler(1), received: map[wire.Peer][][]uint32{}}
	epoch, message := f.Chain.GetGenesisEpoch(), []byte("message")
	f.Sum = pool.NewSum(pool.SumOptions{
		Loop: f.scheduler.NewLoop(), Scheme: epoch.Scheme, Message: message, IsExpected: func(host int) bool { return host != 5 },
		OnInvalid: func(host int) { f.invalidHosts = append(f.invalidHosts, host) },
		OnSum: func(checkers []uint32, signature protocol.Signature, collectors []wire.Peer) {
			if err := epoch.VerifyCheckerSignature(signature, protocol.SignerGroup{Message: message, Checkers: checkers}); err != nil {
				t.Errorf("the sum of %v is invalid: %v", checkers, err)
			}
			for _, collector := range collectors {
				f.received[collector] = append(f.received[collector], checkers)
			}
		},
	})
	return f
}

// addShare adds a share of host that has the signature of signer.
func (f *sumFixture) addShare(host, signer int) {
	f.AddShare(aggregator.Share{Host: host, Checkers: []uint32{uint32(host)}, Signature: f.PoolKeys.Sign(f.Message, []uint32{uint32(signer)})})
}

func (f *sumFixture) checkReceived(t *testing.T, collector wire.Peer, expected ...[]uint32) {
	t.Helper()
	if !slices.EqualFunc(f.received[collector], expected, slices.Equal) {
		t.Fatalf("collector %d got %v, expected %v", collector, f.received[collector], expected)
	}
}

func TestSumWaitsBrieflyForExpectedSharesAndIsCumulative(t *testing.T) {
	f := newSumFixture(t)
	f.AddCollector(0, []int{0, 1, 2, 3, 5})
	for host := range 3 {
		f.addShare(host, host)
		f.scheduler.RunFor(5 * time.Millisecond)
	}
	f.checkReceived(t, 0)
	f.scheduler.RunFor(40 * time.Millisecond)
	f.addShare(3, 3)
	f.addShare(4, 4)
	f.scheduler.RunFor(10 * time.Millisecond)
	f.checkReceived(t, 0, []uint32{0, 1, 2}, []uint32{0, 1, 2, 3})
	f.AddCollector(1, []int{1, 4})
	f.scheduler.RunFor(10 * time.Millisecond)
	f.checkReceived(t, 1, []uint32{1, 4})
}

// Hosts 1 and 2 exchange their signatures, so their shares are invalid and have a valid sum.
func TestSharesThatCancelOutNeverMakeASumInvalid(t *testing.T) {
	f := newSumFixture(t)
	f.AddCollector(0, []int{0, 1, 2, 3, 4})
	f.AddCollector(1, []int{0, 1, 3, 4})
	f.addShare(0, 0)
	f.addShare(1, 2)
	f.addShare(2, 1)
	f.scheduler.RunFor(time.Second)
	f.addShare(3, 0)
	f.addShare(4, 4)
	f.scheduler.RunFor(time.Second)
	f.checkReceived(t, 0, []uint32{0, 1, 2}, []uint32{0, 1, 2, 4})
	f.checkReceived(t, 1, []uint32{0}, []uint32{0, 4})
	if slices.Sort(f.invalidHosts); !slices.Equal(slices.Compact(f.invalidHosts), []int{1, 3}) {
		t.Fatalf("the invalid hosts are %v, expected 1 and 3", f.invalidHosts)
	}
}

// negatedKeyScheme gives checker 2 the negation of the key of checker 1. Both have a proof of possession.
type negatedKeyScheme struct{ protocol.Scheme }

func negateSignature(signature protocol.Signature) protocol.Signature {
	signature[0] ^= 0x20 // The sign bit.
	return signature
}

func (s negatedKeyScheme) ComputeResidual(point protocol.Point, group protocol.SignerGroup) protocol.Residual {
	if slices.Equal(group.Checkers, []uint32{2}) {
		point, _ = s.DecodeSignature(negateSignature(s.EncodeSignature(point)))
		group.Checkers = []uint32{1}
	}
	return s.Scheme.ComputeResidual(point, group)
}

// Each share is valid, and a collector would blame the active host for their sum.
func TestSumAtInfinityIsNotSent(t *testing.T) {
	f := newSumFixture(t)
	f.Scheme = negatedKeyScheme{f.Scheme}
	var received [][]uint32
	f.OnSum = func(checkers []uint32, _ protocol.Signature, _ []wire.Peer) { received = append(received, checkers) }
	f.AddCollector(0, []int{0, 1, 2})
	f.addShare(1, 1)
	f.AddShare(aggregator.Share{Host: 2, Checkers: []uint32{2}, Signature: negateSignature(f.PoolKeys.Sign(f.Message, []uint32{1}))})
	f.scheduler.RunFor(time.Second)
	f.addShare(0, 0)
	f.scheduler.RunFor(time.Second)
	if len(received) != 1 || !slices.Equal(received[0], []uint32{0, 1, 2}) || len(f.invalidHosts) > 0 {
		t.Fatalf("the sums are of %v and the invalid hosts are %v, expected one sum of all three", received, f.invalidHosts)
	}
}

func TestAttachmentSignatureCoversEveryField(t *testing.T) {
	network := testchain.New(testchain.NewOptions())
	epoch := membership.NewChainDirectory(network.Chain).GetGenesisEpoch()
	signed := pool.SignAttachment(network.Chain.ID, epoch, network.NodeKeys[len(epoch.Producers)+1], 1, 2, 7)
	if err := pool.VerifyAttachment(network.Chain.ID, epoch, &signed); err != nil {
		t.Fatal(err)
	}
	for _, edited := range []wire.Attachment{{Leaf: 0, Host: 2, Sequence: 7}, {Leaf: 1, Host: 3, Sequence: 7}, {Leaf: 1, Host: 2, Sequence: 8}, {Leaf: 6}, {Host: 6}} {
		if edited.Signature = signed.Signature; pool.VerifyAttachment(network.Chain.ID, epoch, &edited) == nil {
			t.Errorf("the attachment of %d to %d with sequence %d is valid", edited.Leaf, edited.Host, edited.Sequence)
		}
	}
}
