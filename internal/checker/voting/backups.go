package voting

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// maxRequestedDrawCount bounds a request to this many committees per bucket. Honest producers ask for at most two.
const maxRequestedDrawCount = 4

func (s *session) handleBackupRequest(producer wire.Peer, request *wire.BackupRequest) {
	if s.block.GetHeight() != request.Height || s.block.IsInvalid {
		return
	}
	ballot := s.openBallot(producer, request.ListSet)
	if ballot == nil {
		return
	}
	var repeats []*wire.Vote
	for _, committee := range request.Committees {
		if vote := ballot.backups[committee]; vote != nil {
			repeats = append(repeats, vote)
		} else {
			s.joinBackup(ballot, producer, committee)
		}
	}
	if len(repeats) > 0 && s.Replies.Allow(producer) {
		for _, vote := range repeats {
			s.SendAnswer(vote, producer)
		}
	}
	s.advance()
}

// joinBackup starts the work for a committee that has checkers of this host. It charges only the budgets of the first producer that requests it.
func (s *session) joinBackup(ballot *ballot, producer wire.Peer, committee wire.Committee) {
	if committee.Draw == 0 || committee.Draw >= s.block.Epoch.MaxDraws || committee.Bucket >= s.block.Epoch.BucketCount {
		return
	}
	if _, isJoined := ballot.backups[committee]; !isJoined {
		if !s.verifier.HasDraw(committee.Draw) && !s.drawBudget.Allow(producer) {
			return
		}
		if s.verifier.ListMembers(committee) == nil || !s.backupBudget.Allow(producer) {
			return
		}
		ballot.backups[committee], ballot.unsignedBackups = nil, append(ballot.unsignedBackups, committee)
		s.verifier.FetchBucket(committee)
	}
	s.verifier.AddRequester(committee.Bucket, producer)
}

// signBackupVotes signs for the committees whose bucket is valid.
func (s *session) signBackupVotes(ballot *ballot, batch *voteBatch) {
	ballot.unsignedBackups = slices.DeleteFunc(ballot.unsignedBackups, func(committee wire.Committee) bool {
		if !s.verifier.IsValid(committee.Bucket) {
			return false
		}
		s.signVote(ballot, batch, committee, s.verifier.ListMembers(committee), func(vote *wire.Vote) {
			ballot.backups[committee] = vote
			s.backupVotes.Inc()
		})
		return true
	})
}
