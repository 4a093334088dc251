package checker

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// maxRequestedDrawCount bounds a request to this many committees per bucket. Honest producers ask for at most two.
const maxRequestedDrawCount = 4

func (h *Host) handleBackupRequest(producer wire.Peer, request *wire.BackupRequest) {
	if !producer.IsProducer(h.chain) || h.finality.IsDecided(request.Height) || len(request.Committees) > maxRequestedDrawCount*int(h.chain.BucketCount) {
		return
	}
	block := h.findBlock(request.HeaderHash)
	if block == nil {
		h.earlyBackups[producer] = request
		return
	}
	if block.getHeight() != request.Height || block.proof != nil {
		return
	}
	ballot := h.openBallot(block, producer, request.ListSet)
	if ballot == nil {
		return
	}
	var repeats []*wire.Vote
	for _, committee := range request.Committees {
		if vote := ballot.backups[committee]; vote != nil {
			repeats = append(repeats, vote)
		} else {
			h.joinBackup(block, ballot, producer, committee)
		}
	}
	if len(repeats) > 0 && h.allowReply(producer) {
		for _, vote := range repeats {
			h.options.Network.Send(vote, producer)
		}
	}
	h.advanceBlock(block)
}

// joinBackup starts the work for a committee that has checkers of this host. Only the first producer that asks pays.
func (h *Host) joinBackup(block *block, ballot *ballot, producer wire.Peer, committee wire.Committee) {
	if committee.Draw == 0 || committee.Draw >= h.chain.MaxDraws || committee.Bucket >= h.chain.BucketCount {
		return
	}
	if _, isJoined := ballot.backups[committee]; !isJoined {
		if block.members[committee.Draw] == nil && !h.spend(h.budgets.draws[producer]) {
			return
		}
		if h.getMembers(block, committee.Draw)[committee.Bucket] == nil || !h.spend(h.budgets.backups[producer]) {
			return
		}
		ballot.backups[committee], ballot.unsignedBackups = nil, append(ballot.unsignedBackups, committee)
		h.fetchBucket(block, committee)
	}
	block.buckets[committee.Bucket].requesters |= 1 << producer
}

// signBackupVotes signs for the committees whose bucket is valid.
func (h *Host) signBackupVotes(block *block, ballot *ballot) {
	ballot.unsignedBackups = slices.DeleteFunc(ballot.unsignedBackups, func(committee wire.Committee) bool {
		if !block.buckets[committee.Bucket].isValid {
			return false
		}
		h.signVote(block, ballot, committee, block.members[committee.Draw][committee.Bucket], func(vote *wire.Vote) {
			ballot.backups[committee] = vote
			h.metrics.backupVotes.Inc()
		})
		return true
	})
}
