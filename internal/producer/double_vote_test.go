package producer_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestEarlierVotesDoNotHideADoubleVote(t *testing.T) {
	newInvalidVote := func(n *network, sealed *protocol.SealedHeader, index uint32) protocol.Vote {
		vote := n.Vote(sealed, nil, 0, []uint32{1})
		vote.Signature[9] ^= byte(1 + index)
		return vote
	}
	newOtherVote := func(n *network, sealed *protocol.SealedHeader, index uint32) protocol.Vote {
		return n.Vote(sealed, protocol.NewListSet(protocol.Hash{byte(index)}), 0, []uint32{1})
	}
	// A host with 3 checkers may have 28 unverified votes for one header.
	for name, test := range map[string]struct {
		count   uint32
		newVote func(*network, *protocol.SealedHeader, uint32) protocol.Vote
	}{
		"3 invalid votes":             {3, newInvalidVote},
		"28 invalid votes":            {28, newInvalidVote},
		"40 votes of another checker": {40, newOtherVote},
		"the same signature with other checkers": {1, func(n *network, sealed *protocol.SealedHeader, _ uint32) protocol.Vote {
			vote := n.Vote(sealed, nil, 0, []uint32{0})
			vote.Checkers = []uint32{1}
			return vote
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, func(options *testchain.Options) { options.CheckerCount, options.BucketCount = 12, 1 })
			n.start(0)
			producer, host := n.nodes[0], positions.GetHostPeer(n.Chain, 0)
			deliver := func(sender wire.Peer, message wire.Message) {
				producer.loop.Post(func() { producer.producer.HandleMessage(sender, message) })
				n.runFor(20 * time.Millisecond)
			}
			for amount := range uint64(2) {
				sealed := n.BuildBlock(n.GenesisBlock, n.NewTransfer(0, 1, amount+1, 0)).Sealed
				deliver(1, &wire.SealedBlock{Sealed: *sealed})
				for index := uint32(0); amount == 0 && index < test.count; index++ {
					deliver(host, &wire.Vote{Height: 1, Vote: test.newVote(n, sealed, index)})
				}
				deliver(host, &wire.Vote{Height: 1, Vote: n.Vote(sealed, nil, 0, []uint32{0})})
			}
			n.runFor(time.Second)
			if count := len(producer.records.ListRecords(0, 10, wire.KindDoubleVote)); count != 1 {
				t.Errorf("the producer has %d records of a double vote, expected 1", count)
			}
		})
	}
}
