package producer

import (
	"fmt"
	"slices"
	"time"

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

// add reports whether vote is new and within the limit of host, which runs checkerCount checkers.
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

func (p *Producer) handleVote(sender wire.Peer, message *wire.Vote) {
	host, vote := sender.HostIndex(p.chain), &message.Vote
	first, end := p.chain.CheckerRange(host)
	err := p.chain.CheckVoteFields(vote)
	if err == nil && (vote.Checkers[0] < first || vote.Checkers[len(vote.Checkers)-1] >= end) {
		err = fmt.Errorf("%w: vote names checkers outside %d to %d", protocol.ErrInvalid, first, end-1)
	}
	if err != nil {
		p.reportInvalidMessage(sender, err)
		return
	}
	block := p.findVotedBlock(sender, message.Height, vote.HeaderHash, message)
	if block == nil {
		return
	}
	block.votes.lastTime = p.loop.Now()
	if block.votes.add(host, int(end-first), vote) {
		p.gossip.ObserveVote(block.sealed, vote)
	}
	if block.aggregator != nil {
		if err := block.aggregator.AddVote(host, vote); err != nil {
			p.reportInvalidMessage(sender, err)
		}
	}
}

// findVotedBlock returns the sealed block with hash. If that is unknown, it buffers the host's message, and asks
// the host for the seal if this producer knows another one at that height.
func (p *Producer) findVotedBlock(sender wire.Peer, height uint64, hash protocol.Hash, message wire.Message) *sealedBlock {
	block := p.findSealedBlock(hash)
	if block != nil || height+keptHeightCount < p.height.index {
		return block
	}
	isFirst := !slices.ContainsFunc(p.early[sender], func(early earlyMessage) bool { return early.height == height })
	if isFirst && slices.ContainsFunc(p.sealedBlocks, func(other *sealedBlock) bool { return other.sealed.Header.Height == height }) {
		p.network.Send(&wire.SealedBlockRequest{HeaderHash: hash}, sender)
	}
	p.bufferEarly(sender, height, message)
	return nil
}

// flushVotes writes the votes that have waited for voteWriteInterval.
func (p *Producer) flushVotes() {
	for _, block := range p.sealedBlocks {
		if len(block.votes.pending) > 0 && p.uptime > block.uptime+tickInterval && p.isTimerDue(&block.votes.nextWrite, voteWriteInterval) {
			p.writeVotes(block)
		}
	}
}

func (p *Producer) writeVotes(block *sealedBlock) {
	roots, votes := block.votes.roots, block.votes.pending
	if block.votes.pending = nil; len(votes) > 0 {
		p.write(func() error { return p.records.PutVotes(block.sealed, roots, votes) }, nil)
	}
}
