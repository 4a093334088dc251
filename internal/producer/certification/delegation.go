package certification

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// A leaf's first producer asks for its vote after twice the time in which aggregates cover half of the assigned leaves,
// in this block or usually, within these bounds, and its second after twice that. The time to a certificate would not do,
// because each fallback raises it (journal/active-hosts.md).
const (
	minFallbackDelay = 300 * time.Millisecond
	maxFallbackDelay = 5 * time.Second
	// Until half of a block's leaves are covered, the delay is at least Overlay.GetMaxRetryDelay divided by
	// coverageWaitsPerRetryDelay. A pool that is slow as a whole gains nothing from the fallback (journal/list-cost.md).
	coverageWaitsPerRetryDelay = 4
)

// delegation is the state of one block's assigned leaves.
type delegation struct {
	// assignment is nil if no leaf is assigned.
	assignment *aggregator.Assignment
	// isDelegated is set until the last fallback. Requests then take the router's redundant paths to every leaf.
	isDelegated bool
	// startTime is the value of Loop.Elapsed from which hosts could vote. It is valid if isTimerStarted.
	startTime      time.Duration
	isTimerStarted bool
	// coverageTime is the time from then until aggregates covered half of the leaves, or 0.
	coverageTime time.Duration
	// isCovered marks the hosts that an aggregate has claimed.
	isCovered               []bool
	leafCount, coveredCount int
	// unobserved holds the aggregates that have not been compared with the votes for other headers.
	unobserved []*protocol.Vote
}

// awaitsAggregate reports whether host is a leaf that only its active host is asked for.
func (d *delegation) awaitsAggregate(host int) bool {
	return d.isDelegated && d.assignment.GetActiveHost(host) != host
}

func (d *delegation) isHalfCovered() bool { return 2*d.coveredCount >= d.leafCount }

// isUsableActiveHost reports whether host may be assigned its leaves.
func (c *Certifier) isUsableActiveHost(block *sealedBlock, host int) bool {
	peer := block.epoch.HostPeers[host]
	return c.Network.IsConnected(peer) && !c.Recorder.IsSilent(peer) && !block.verifier.IsSuspect(host)
}

// startDelegation tells each active host its leaves.
func (c *Certifier) startDelegation(block *sealedBlock) {
	if block.assignment == nil {
		c.assignedLeaves.Set(0)
		return
	}
	block.isDelegated, block.isCovered = true, make([]bool, len(block.epoch.Hosts))
	for host, peer := range block.epoch.HostPeers {
		if leaves := block.assignment.ListLeaves(host); len(leaves) > 0 {
			block.leafCount += len(leaves)
			c.Network.Send(&wire.LeafAssignment{HeaderHash: block.hash, Leaves: leaves}, peer)
		}
	}
	c.assignedLeaves.Set(float64(block.leafCount))
	c.startFallbackTimer(block)
}

// startFallbackTimer does nothing while the block's parent is open, because no host can vote until then.
func (c *Certifier) startFallbackTimer(block *sealedBlock) {
	if block.isDelegated && !block.isTimerStarted && block.sealed.Header.Height <= c.height {
		block.isTimerStarted, block.startTime = true, c.Loop.Elapsed()
		// One sample may span a halt.
		c.pollFallback(block, max(2*slices.Min(c.coverageTimes[:]), minFallbackDelay))
	}
}

// pollFallback starts the fallback once it is due, and at the earliest usualDelay after the block's startTime.
func (c *Certifier) pollFallback(block *sealedBlock, usualDelay time.Duration) {
	delay := 2 * block.coverageTime
	if !block.isHalfCovered() {
		delay = c.Overlay.GetMaxRetryDelay() / coverageWaitsPerRetryDelay
	}
	delay = min(max(delay, usualDelay), maxFallbackDelay)
	if remaining := block.startTime + delay - c.Loop.Elapsed(); remaining > 0 {
		c.Loop.After(min(remaining, minFallbackDelay), func() { c.pollFallback(block, usualDelay) })
		return
	}
	for turn := range membership.ProducerUplinkCount {
		c.Loop.After(delay<<turn-delay, func() {
			block.isDelegated = turn < membership.ProducerUplinkCount-1
			c.requestMissingVotes(block, turn)
		})
	}
}

// requestMissingVotes addresses the uncovered leaves that have this producer as the uplink with index turn. It also
// runs after the certificate, so that a leaf leaves a faulty host before a block needs its vote.
func (c *Certifier) requestMissingVotes(block *sealedBlock, turn int) {
	var requested []wire.Peer
	for host := range block.epoch.Hosts {
		var missing []wire.Peer
		for _, leaf := range block.assignment.ListLeaves(host) {
			peer := block.epoch.HostPeers[leaf]
			if c.isVoteMissing(block, int(leaf)) && c.Overlay.GetUplinks(peer)[turn] == c.Self && c.Network.IsConnected(peer) {
				missing = append(missing, peer)
			}
		}
		if len(missing) > 0 {
			c.Network.Send(&wire.MissingVote{HeaderHash: block.hash, ActiveHost: uint32(host)}, missing...)
			requested = append(requested, missing...)
		}
	}
	if c.fallbackRequests.Add(float64(len(requested))); block.instance != nil && len(requested) > 0 {
		c.Network.Send(block.newMessage(true), requested...)
	}
}

// isVoteMissing trusts an unverified aggregate unless the block is still open at the last fallback. Then the vote must be
// in a tally, because an aggregate outside them is never verified, and its host could keep leaves whose votes never count.
func (c *Certifier) isVoteMissing(block *sealedBlock, leaf int) bool {
	switch {
	case !block.isCovered[leaf] || block.verifier.IsSuspect(block.assignment.GetActiveHost(leaf)):
		return true
	case block.isDelegated || block.instance == nil:
		return false
	case slices.ContainsFunc(block.listSets, func(set protocol.ListSet) bool { return block.aggregator.HasCompleteVote(set, leaf) }):
		return false
	}
	return block.voidVotes.IsMissing(leaf) || c.Records.FindSealedFraudProof(block.hash) == nil
}

// broadcastRequest sends a request about block to hosts and, while the block is delegated, through them to their leaves.
func (c *Certifier) broadcastRequest(block *sealedBlock, hosts []wire.Peer, isLeafIncluded func(leaf int) bool, buildMessage func(isDelegated bool) wire.Message) {
	request := pool.Delegation{Epoch: block.epoch, BuildMessage: buildMessage, IsLeafIncluded: isLeafIncluded}
	if block.isDelegated {
		request.Assignment = block.assignment
	}
	c.BroadcastDelegated(request, hosts)
}

// BroadcastCertificate sends certificate to the hosts whose home is this producer, and to their leaves.
func (c *Certifier) BroadcastCertificate(certificate *protocol.Certificate) {
	epoch := c.Directory.GetChildEpoch(&certificate.Header)
	c.BroadcastDelegated(pool.Delegation{
		Epoch: epoch, Assignment: c.attachments.getAssignment(epoch),
		BuildMessage: func(isDelegated bool) wire.Message {
			return &wire.Final{Certificate: *certificate, IsDelegated: isDelegated}
		},
	}, c.distributor.ListOwnHosts(certificate.Header.Number+1, 1))
}

// handleAggregate ignores an aggregate that does not fit the assignment, which may date from before this producer's start.
func (c *Certifier) handleAggregate(sender wire.Peer, message *wire.AggregateVote) {
	epoch, vote, block := c.epoch, &message.Vote, c.findSealedBlock(message.Vote.HeaderHash)
	assignment := c.attachments.getAssignment(epoch)
	if block != nil {
		epoch, assignment = block.epoch, block.assignment
	}
	activeHost := epoch.GetHostIndex(sender)
	hosts, err := assignment.ListSigners(activeHost, vote)
	if err != nil {
		return
	}
	for _, host := range hosts {
		c.Recorder.RecordVote(epoch.HostPeers[host], message.Height)
	}
	if block == nil {
		return
	}
	block.votes.lastTime = c.Loop.Now()
	// A vote counts only if it is kept for the comparison with the votes for other headers.
	if !block.votes.add(activeHost, assignment.CountCheckers(block.epoch.Epoch, activeHost), vote) {
		return
	}
	block.unobserved = append(block.unobserved, vote)
	c.observeAggregates(block.sealed.Header.Height)
	if vote.Draw == 0 {
		c.recordCoverage(block, hosts)
	}
	if err := block.aggregator.AddAggregate(activeHost, vote, message.Hint); err != nil {
		c.ReportInvalidMessage(sender, err)
	}
}

func (c *Certifier) handleVoidAggregate(sender wire.Peer, message *wire.AggregateVoidVote) {
	if block := c.findSealedBlock(message.HeaderHash); block != nil && block.instance != nil {
		c.recordCoverage(block, c.openVoidVotes(block).AddAggregate(sender, message.Checkers, message.Signature))
	}
}

func (c *Certifier) recordCoverage(block *sealedBlock, hosts []int) {
	for _, host := range hosts {
		if block.isCovered[host] || block.assignment.GetActiveHost(host) == host {
			continue
		}
		block.isCovered[host] = true
		if block.coveredCount++; block.coveredCount == (block.leafCount+1)/2 && block.isTimerStarted {
			block.coverageTime = c.Loop.Elapsed() - block.startTime
			c.coverageTimes = [2]time.Duration{c.coverageTimes[1], block.coverageTime}
		}
	}
}

// observeAggregates passes the aggregates at height to the detection of double votes, if it has several sealed headers.
// It bypasses the verification queue, in which a banned host's aggregates would be dropped although they have counted.
func (c *Certifier) observeAggregates(height uint64) {
	blocks := slices.DeleteFunc(slices.Clone(c.sealedBlocks), func(block *sealedBlock) bool { return block.sealed.Header.Height != height })
	if len(blocks) < 2 {
		return
	}
	for _, block := range blocks {
		c.Gossip.VerifyAndObserveVotes(block.sealed, block.unobserved)
		block.unobserved = nil
	}
}
