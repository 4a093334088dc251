package certification

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// voteWriteInterval batches the writes of received votes.
	voteWriteInterval = 250 * time.Millisecond
	// One host's votes for a block are recorded until they name recordedCheckerFactor times its checkers.
	// That covers every cumulative vote, list set and backup of an honest host in any but a stalled height.
	recordedCheckerFactor = 64
)

// voteRecord collects the votes for one sealed header for auditors.
type voteRecord struct {
	roots   []protocol.Hash
	pending []protocol.Vote
	// seen holds the recorded signatures, and checkerCounts the checkers that each host's recorded votes name.
	seen          map[recordedVote]struct{}
	checkerCounts map[int]int
	lastTime      time.Time
	nextWrite     time.Duration
}

type recordedVote struct {
	host      int
	signature protocol.Signature
}

func (r *voteRecord) setRoots(descriptors []protocol.Descriptor) {
	r.roots = make([]protocol.Hash, len(descriptors))
	for bucket := range descriptors {
		r.roots[bucket] = descriptors[bucket].StateRoot
	}
}

// add records vote if it is new and within the limit of host, which runs checkerCount checkers, and reports whether it did.
func (r *voteRecord) add(host, checkerCount int, vote *protocol.Vote) bool {
	if r.seen == nil {
		r.seen, r.checkerCounts = map[recordedVote]struct{}{}, map[int]int{}
	}
	key := recordedVote{host, vote.Signature}
	if _, isSeen := r.seen[key]; isSeen || r.checkerCounts[host] >= recordedCheckerFactor*checkerCount {
		return false
	}
	// A small vote is charged for its fixed size.
	r.seen[key], r.checkerCounts[host] = struct{}{}, r.checkerCounts[host]+max(len(vote.Checkers), checkerCount/16)
	r.pending = append(r.pending, *vote)
	return true
}

// findVoteEpoch returns the epoch of the voted block. Near a boundary, a vote for an unknown one may be of either pool.
func (c *Certifier) findVoteEpoch(sender wire.Peer, vote *protocol.Vote) *membership.Epoch {
	if known := c.findSealedBlock(vote.HeaderHash); known != nil {
		return known.epoch
	}
	current := c.GetCurrentEpoch()
	for _, epoch := range []*membership.Epoch{c.Directory.GetLatestEpoch(), c.Directory.GetEpoch(max(current.FirstNumber, 1) - 1)} {
		if epoch.Base != current.Base && aggregator.CheckOwnership(epoch.Epoch, epoch.GetHostIndex(sender), vote) == nil {
			return epoch
		}
	}
	return current
}

func (c *Certifier) handleVote(sender wire.Peer, message *wire.Vote) {
	epoch, vote := c.findVoteEpoch(sender, &message.Vote), &message.Vote
	host := epoch.GetHostIndex(sender)
	if err := aggregator.CheckOwnership(epoch.Epoch, host, vote); err != nil {
		c.ReportInvalidMessage(sender, err)
		return
	}
	c.Recorder.RecordVote(sender, message.Height)
	block := c.findVotedBlock(sender, message.Height, vote.HeaderHash, message)
	if block == nil {
		return
	}
	block.votes.lastTime = c.Loop.Now()
	block.votes.add(host, block.assignment.CountCheckers(epoch.Epoch, host), vote)
	// A vote counts only if it is compared with the host's votes for other headers.
	if c.Gossip.ObserveVote(block.sealed, vote) {
		c.countVote(sender, block, message)
		return
	}
	c.Verify(sender, verification.ComputeKey(vote), func() error { return epoch.VerifyVote(block.sealed, vote) }, func() {
		c.Gossip.ObserveVerifiedVote(block.sealed, vote)
		c.countVote(sender, block, message)
	})
}

func (c *Certifier) countVote(sender wire.Peer, block *sealedBlock, message *wire.Vote) {
	if block.aggregator != nil {
		if err := block.aggregator.AddVote(block.epoch.GetHostIndex(sender), &message.Vote, message.Hint); err != nil {
			c.ReportInvalidMessage(sender, err)
		}
	}
}

// findVotedBlock returns the sealed block with hash. If that is unknown, it buffers the host's message, and asks
// the host for the seal if this producer knows another one at that height.
func (c *Certifier) findVotedBlock(sender wire.Peer, height uint64, hash protocol.Hash, message wire.Message) *sealedBlock {
	block := c.findSealedBlock(hash)
	if block != nil || height+keptHeightCount < c.height {
		return block
	}
	isFirst := !c.early.Has(sender, height)
	if isFirst && slices.ContainsFunc(c.sealedBlocks, func(other *sealedBlock) bool { return other.sealed.Header.Height == height }) {
		c.Network.Send(&wire.SealedBlockRequest{HeaderHash: hash}, sender)
	}
	c.early.Add(sender, height, message)
	return nil
}

// flushVotes writes the votes that have waited for voteWriteInterval.
func (c *Certifier) flushVotes() {
	for _, block := range c.sealedBlocks {
		if len(block.votes.pending) > 0 && c.IsTimerDue(&block.votes.nextWrite, voteWriteInterval) {
			c.writeVotes(block)
		}
	}
}

func (c *Certifier) writeVotes(block *sealedBlock) {
	roots, votes := block.votes.roots, block.votes.pending
	if block.votes.pending = nil; len(votes) > 0 {
		c.Write(func() error { return c.Records.PutVotes(block.sealed, roots, votes) }, nil)
	}
}

func (c *Certifier) handleVoidVote(sender wire.Peer, vote *wire.VoidVote) {
	block := c.findVotedBlock(sender, vote.Height, vote.HeaderHash, vote)
	if block != nil && block.instance != nil {
		c.openVoidVotes(block).AddSignature(sender, vote.Signature)
	}
}

func (c *Certifier) openVoidVotes(block *sealedBlock) *pool.Signatures {
	header := &block.sealed.Header
	if block.voidVotes == nil {
		message := c.Chain.BuildVoidMessage(header.Height, block.hash, header.ParentHash)
		block.voidVotes = pool.NewSignatures(block.epoch, c.verifier, message, func(quorum protocol.QuorumSignature) {
			c.OnVoid(&protocol.VoidCertificate{Height: header.Height, HeaderHash: block.hash, ParentHash: header.ParentHash, Quorum: quorum})
		})
		block.voidVotes.SetAssignment(block.assignment)
	}
	return block.voidVotes
}
