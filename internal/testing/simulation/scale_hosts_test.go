package simulation

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/attachment"
	"github.com/sitarapay/bucketchain/internal/checker/blocks"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// scaleHost has the production router, relay and attachment. A delay stands in for verification and the signing
// record, so that 20,000 of them take little time. It implements wire.Handler and blocks.Worker.
type scaleHost struct {
	*environment.Environment
	network  *scaleNetwork
	checkers []uint32
	role     attachment.Role
	worker   blocks.Worker
	// relay is nil until its first use, which an attached leaf never makes.
	relay         *relay.Receiver
	blocks        []*scaleBlock
	decidedHeight uint64
}

type scaleBlock struct {
	*blocks.Block
	// votes holds the requested committees. A vote is nil until it is signed.
	votes map[wire.Committee]*wire.Vote
}

func newScaleHost(n *scaleNetwork, peer wire.Peer, loop eventloop.Loop, network wire.Network) *scaleHost {
	epoch := n.directory.GetGenesisEpoch()
	h := &scaleHost{network: n, checkers: epoch.AppendCheckers(nil, epoch.GetHostIndex(peer)), Environment: environment.New(loop, environment.Options{
		Chain: n.chain, Directory: n.directory, Self: peer, Network: network, Overlay: n.overlay, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(uint64(peer), 0)),
	})}
	h.role = attachment.New(attachment.Options{
		Environment: h.Environment, NodeKey: n.nodeKeys[peer], IsRecovering: func() bool { return false }, IsDecided: func(height uint64) bool { return height <= h.decidedHeight },
		Fetch: func(header *protocol.Header, committees *protocol.Committees, bucket uint32, isSource func(wire.Peer) bool, callback func(*protocol.BucketData)) {
			h.getRelay().Fetch(header, committees, bucket, isSource, callback)
		},
		FetchOverdue: func(header *protocol.Header, committees *protocol.Committees, bucket uint32, isSource func(wire.Peer) bool, callback func(*protocol.BucketData)) {
			h.getRelay().FetchOverdue(header, committees, bucket, isSource, callback)
		},
	})
	h.worker = attachment.WrapWorker(h.role, h)
	loop.After(n.scheduler.DrawDuration(0, 100*time.Millisecond), h.tick)
	return h
}

func (h *scaleHost) getRelay() *relay.Receiver {
	if h.relay == nil {
		h.relay = relay.NewReceiver(relay.Options{Chain: h.Chain, Directory: h.Directory, Self: h.Self, Loop: h.Loop, Network: h.Network, Overlay: h.Overlay, Random: h.Random})
		h.relay.Homes.IsAttached = h.role.IsAttached
	}
	return h.relay
}

func (h *scaleHost) tick() {
	h.Loop.After(100*time.Millisecond, h.tick)
	if h.role.Tick(); !h.Overlay.IsLeaf(h.Self) {
		h.getRelay().Homes.Tick()
	}
}

func (h *scaleHost) findBlock(hash protocol.Hash) *scaleBlock {
	if index := slices.IndexFunc(h.blocks, func(block *scaleBlock) bool { return block.Hash == hash }); index >= 0 {
		return h.blocks[index]
	}
	return nil
}

func (h *scaleHost) HandleConnect(peer wire.Peer) { h.role.HandleConnect(peer) }
func (*scaleHost) HandleDisconnect(wire.Peer)     {}
func (*scaleHost) AdvanceBlock(*blocks.Block)     {}
func (*scaleHost) CloseBlock(*blocks.Block)       {}

func (h *scaleHost) HandleMessage(sender wire.Peer, message wire.Message) {
	if _, isShards := message.(*wire.Shards); isShards {
		h.getRelay()
	}
	if h.role.HandleMessage(sender, message) || h.relay != nil && h.relay.HandleMessage(sender, message) {
		return
	}
	switch message := message.(type) {
	case *wire.SealedBlock:
		sealed, hash := &message.Sealed, message.Sealed.Header.Hash()
		if message.Named != nil {
			h.recordFinal(message.Named.Header.Height)
		}
		if sealed.Header.Height <= h.decidedHeight {
			return
		}
		if h.findBlock(hash) == nil {
			h.worker.OpenBlock(&blocks.Block{Sealed: sealed, Hash: hash, Epoch: h.GetCurrentEpoch(), Committees: h.network.getCommittees(sealed)})
		}
		h.worker.RequestVote(h.findBlock(hash).Block, sender, message.ListSet)
	case *wire.BackupRequest:
		for _, committee := range message.Committees {
			if block := h.findBlock(message.HeaderHash); block != nil {
				h.joinCommittee(block, sender, committee)
			}
		}
	case *wire.Final:
		h.recordFinal(message.Certificate.Header.Height)
	case *wire.ClockQuery:
		h.SendAnswer(&wire.ClockAnswer{UnixMS: h.Loop.Now().UnixMilli()}, sender)
	}
}

func (h *scaleHost) recordFinal(height uint64) {
	if h.decidedHeight = max(h.decidedHeight, height); h.relay != nil {
		h.relay.Release(h.decidedHeight)
	}
	h.blocks = slices.DeleteFunc(h.blocks, func(block *scaleBlock) bool {
		block.IsClosed = block.GetHeight() < h.decidedHeight
		return block.IsClosed
	})
}

func (h *scaleHost) OpenBlock(block *blocks.Block) {
	h.blocks = append(h.blocks, &scaleBlock{block, map[wire.Committee]*wire.Vote{}})
}

func (h *scaleHost) RequestVote(block *blocks.Block, producer wire.Peer, _ protocol.ListSet) {
	h.joinCommittee(h.findBlock(block.Hash), producer, wire.Committee{})
}

// joinCommittee signs 5 to 45 ms after the host has the buckets, or repeats its vote. Draw 0 stands for all of its committees.
func (h *scaleHost) joinCommittee(block *scaleBlock, producer wire.Peer, committee wire.Committee) {
	if vote, isJoined := block.votes[committee]; isJoined {
		if vote != nil {
			h.SendAnswer(vote, producer)
		}
		return
	}
	var checkers, buckets []uint32
	for _, checker := range h.checkers {
		if bucket, _ := block.Committees.Draw(committee.Draw).Locate(checker); committee.Draw == 0 || bucket == committee.Bucket {
			checkers, buckets = append(checkers, checker), append(buckets, bucket)
		}
	}
	if len(checkers) == 0 {
		return
	}
	block.votes[committee], buckets = nil, slices.Compact(slices.Sorted(slices.Values(buckets)))
	finish := eventloop.NewJoin(len(buckets), func() {
		h.Loop.After(h.network.scheduler.DrawDuration(5*time.Millisecond, 45*time.Millisecond), func() {
			vote := protocol.Vote{HeaderHash: block.Hash, ListSetHash: protocol.ListSet{}.Hash(), Draw: committee.Draw, Checkers: checkers}
			message := h.Chain.BuildVoteMessage(block.Hash, block.Committees.Seed, vote.ListSetHash, vote.Draw)
			vote.Signature = encodeScalar(h.network.scheme.signGroups(protocol.SignerGroup{Message: message, Checkers: checkers}))
			block.votes[committee] = &wire.Vote{Height: block.GetHeight(), Bucket: committee.Bucket, Vote: vote}
			h.SubmitAnswer(block.votes[committee], block.Epoch.ProducerPeers...)
		})
	})
	for _, bucket := range buckets {
		h.role.FetchBucket(&block.Sealed.Header, block.Committees, bucket, func(wire.Peer) bool { return true }, func(*protocol.BucketData) { finish() })
	}
}
