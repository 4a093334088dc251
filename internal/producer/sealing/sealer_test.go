package sealing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/producer/instance"
	"github.com/sitarapay/bucketchain/internal/producer/sealing"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// shareRecorder is a network that keeps the header hash of each sent share.
type shareRecorder struct {
	wire.Network
	hashes []protocol.Hash
}

func (r *shareRecorder) Send(message wire.Message, _ ...wire.Peer) {
	r.hashes = append(r.hashes, message.(*wire.SealShare).HeaderHash)
}

func TestDecidedShareIsResentAlthoughAnEarlierShareIsSignedLast(t *testing.T) {
	chain, scheduler, network := testchain.New(testchain.NewOptions()), looptest.NewScheduler(1), &shareRecorder{}
	loop := scheduler.NewLoop()
	node := environment.New(loop, environment.Options{Chain: chain.Chain, Network: network})
	options := &sealing.Options{
		Keys: sealing.NewKeyring(node, chain.SealKeys[0], nil), HasSentBadShare: map[wire.Peer]bool{},
	}
	sealer := sealing.New(instance.New(node, &chain.GenesisBlock.Header, nil, nil), options, nil)
	precommitted, decided := protocol.Hash{1}, protocol.Hash{2}
	loop.MinWorkDelay = time.Second
	sealer.ReleaseShare(precommitted)
	loop.MinWorkDelay = 0
	sealer.ReleaseShare(decided)
	scheduler.RunFor(2 * time.Second)
	sealer.Resend(1)
	if expected := []protocol.Hash{decided, precommitted, decided}; !slices.Equal(network.hashes, expected) {
		t.Errorf("the shares of %v were sent, expected %v", network.hashes, expected)
	}
}
