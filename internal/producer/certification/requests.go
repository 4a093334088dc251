package certification

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A vote request is repeated after twice the previous block's voting time, at least minRepeatInterval and at most
	// Overlay.GetMaxRetryDelay. That delay then doubles up to maxRepeatInterval, and grows further only with many leaves.
	minRepeatInterval = 300 * time.Millisecond
	maxRepeatInterval = time.Second
	// listSetInterval is the least time between vote requests with different list sets. It doubles with each set.
	listSetInterval = 100 * time.Millisecond
	// maxListSets bounds the sets that are tallied for one block.
	maxListSets = 8
)

// voteRequest is what this producer has asked of the hosts for one sealed header.
type voteRequest struct {
	// listSets holds the tallied sets. The last is the one that is requested.
	listSets []protocol.ListSet
	// isExecuted is set once this producer has the block's buckets.
	isExecuted bool
	// backups holds every requested backup committee, for a block that is executed after the request.
	backups []wire.Committee
	// repeats asks the hosts whose vote or void vote is missing.
	repeats     *pool.Collection
	nextListSet time.Duration
}

func (r *voteRequest) isRequested() bool { return len(r.listSets) > 0 }

func (r *voteRequest) getListSet() protocol.ListSet { return r.listSets[len(r.listSets)-1] }

func (b *sealedBlock) newMessage(withNamed bool) *wire.SealedBlock {
	message := &wire.SealedBlock{Sealed: *b.sealed, ListSet: b.getListSet(), Void: b.void}
	if withNamed {
		message.Named = b.named
	}
	return message
}

// requestVotes asks hosts to vote over listSet, and the backups that are predicted to be needed.
func (c *Certifier) requestVotes(block *sealedBlock, listSet protocol.ListSet) {
	block.listSets = append(slices.DeleteFunc(block.listSets, func(old protocol.ListSet) bool { return slices.Equal(old, listSet) }), listSet)
	if len(block.listSets) > maxListSets {
		block.aggregator.RemoveListSet(block.listSets[0])
		block.listSets = block.listSets[1:]
	}
	c.collectVotes(block)
	block.nextListSet = c.Uptime + min(listSetInterval<<(len(block.listSets)-1), maxRepeatInterval)
	// Hosts send each vote to every producer, so for the usual, empty set one honest producer's request is enough.
	hosts := block.epoch.HostPeers
	if len(listSet) == 0 {
		hosts = c.distributor.ListOwnHosts(block.instance.GetNumber(), block.epoch.GetFaultLimit()+1)
	}
	c.broadcastRequest(block, hosts, nil, func(isDelegated bool) wire.Message {
		// After a void, the header names another leader's certificate than the announced one, and every host would request it.
		message := block.newMessage(block.void != nil)
		message.IsDelegated = isDelegated
		return message
	})
	c.requestBackups(block, listSet, block.aggregator.PredictBackups(listSet))
}

// collectVotes restarts the repetitions of the block's request, which include the named certificate.
func (c *Certifier) collectVotes(block *sealedBlock) {
	delay, isFraud := min(max(2*c.votingTime, minRepeatInterval), c.Overlay.GetMaxRetryDelay()), false
	block.repeats = c.CollectQuorum(pool.Query{
		Epoch: block.epoch, StartTime: c.Uptime + delay, Backoff: pool.Backoff{Initial: 2 * delay, Max: max(delay, maxRepeatInterval), IsExtended: true},
		BuildRequest: func() wire.Message {
			isFraud = c.Records.FindSealedFraudProof(block.hash) != nil
			return block.newMessage(true)
		},
		IsMissing: func(host int) bool {
			if block.awaitsAggregate(host) {
				return false
			} else if isFraud {
				return block.voidVotes.IsMissing(host)
			}
			return !block.aggregator.HasCompleteVote(block.getListSet(), host)
		},
	})
}

// AttachBlock takes an executed block. It relays the buckets if votes on the block were requested.
func (c *Certifier) AttachBlock(executed *ledger.Block, parent *protocol.Header) {
	header := &executed.Body.Header
	c.distributor.Prepare(header, parent, executed.Buckets)
	block := c.findSealedBlock(header.Hash())
	if block == nil || block.instance == nil || !block.isRequested() || block.isExecuted {
		return
	}
	block.isExecuted = true
	c.AttachNamed(block.hash, executed.Body.Named)
	block.votes.setRoots(executed.Body.Descriptors)
	block.aggregator.SetDescriptors(executed.Body.Descriptors)
	c.distributor.AssignLeaves(block.hash, block.assignment.ListActiveHosts())
	c.distributor.Distribute(block.hash, block.committees, block.backups...)
}

func (c *Certifier) requestBackups(block *sealedBlock, listSet protocol.ListSet, requests []wire.Committee) {
	// An honest producer never spreads a second header of a height, or asks for more votes on a proven fraud.
	if len(requests) == 0 || !block.isRequested() || c.Records.FindSealedFraudProof(block.hash) != nil {
		return
	}
	isMember := make([]bool, len(block.epoch.Hosts))
	for _, committee := range requests {
		if !slices.Contains(block.backups, committee) {
			block.backups = append(block.backups, committee)
		}
		for _, checker := range block.committees.Draw(committee.Draw).Committee(committee.Bucket) {
			host := block.epoch.FindHost(checker)
			isMember[host], isMember[block.assignment.GetActiveHost(host)] = true, true
		}
	}
	c.backupRequests.Add(float64(len(requests)))
	members := slices.DeleteFunc(slices.Clone(block.epoch.HostPeers), func(peer wire.Peer) bool { return !isMember[block.epoch.GetHostIndex(peer)] })
	c.broadcastRequest(block, members, func(leaf int) bool { return isMember[leaf] }, func(isDelegated bool) wire.Message {
		return &wire.BackupRequest{Height: block.sealed.Header.Height, HeaderHash: block.hash, ListSet: listSet, Committees: requests, IsDelegated: isDelegated}
	})
	if block.isExecuted {
		c.distributor.Distribute(block.hash, block.committees, requests...)
	}
}

// repeatVoteRequestIfDue asks again with a new list set, or asks the hosts whose vote or void vote is missing.
func (c *Certifier) repeatVoteRequestIfDue(block *sealedBlock) {
	if block.instance == nil || !block.isRequested() {
		return
	}
	// Each set costs every host a signature, so a new list changes it only after a refusal or a timeout.
	listSet, required := c.GetListSet(&block.sealed.Header, block.instance.Parent)
	isMissing := func(hash protocol.Hash) bool { return !slices.Contains(block.getListSet(), hash) }
	if c.Uptime >= block.nextListSet && slices.ContainsFunc(required, isMissing) || block.repeats.IsDue(c.Uptime) && slices.ContainsFunc(listSet, isMissing) {
		c.requestVotes(block, listSet)
	}
	block.repeats.Poll(c.Uptime)
}
