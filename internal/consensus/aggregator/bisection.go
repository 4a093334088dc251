package aggregator

import "github.com/sitarapay/bucketchain/protocol"

// Bisection needs more than one verification per vote once over a fifth of the votes are invalid.
// That share is estimated only from minDenseCount invalid votes.
const (
	denseDivisor  = 5
	minDenseCount = 4
)

// hostVote is one host's signature for some of its checkers.
type hostVote struct {
	slot      *hostSlot
	checkers  []uint32
	signature protocol.Signature
	hint      []byte
	// point is the decoded signature, or nil. Only the one job that holds the vote accesses it.
	point protocol.Point
}

// verifiedBatch is a list of votes whose sum is the valid aggregate signature of their checkers.
type verifiedBatch struct {
	votes []*hostVote
	sum   protocol.Point
}

type batchResult struct {
	batches                         []*verifiedBatch
	invalid                         []*hostVote
	decodedCount, verificationCount uint64
	// passedCount and failedCount are the decoded votes that are in batches and in invalid.
	passedCount, failedCount int
}

// verifyVotes partitions votes, which come from distinct hosts, into verified batches and invalid votes.
// It costs one verification if all are valid. It runs outside the loop.
func verifyVotes(scheme protocol.Scheme, message []byte, votes []*hostVote) *batchResult {
	result := &batchResult{}
	decoded := make([]*hostVote, 0, len(votes))
	for _, vote := range votes {
		if vote.point == nil {
			result.decodedCount++
			point, err := scheme.DecodeHinted(vote.signature, vote.hint)
			if err != nil {
				result.invalid = append(result.invalid, vote)
				continue
			}
			vote.point = point
		}
		decoded = append(decoded, vote)
	}
	if len(decoded) > 0 {
		result.partitionVotes(scheme, message, decoded, false)
	}
	return result
}

// tryBatch records votes as a batch if their sum is valid, and reports whether it is.
func (r *batchResult) tryBatch(scheme protocol.Scheme, message []byte, votes []*hostVote) bool {
	points := make([]protocol.Point, len(votes))
	checkers := make([]uint32, 0, len(votes))
	for i, vote := range votes {
		points[i], checkers = vote.point, append(checkers, vote.checkers...)
	}
	sum := scheme.Aggregate(points)
	r.verificationCount++
	if !scheme.VerifyCheckers(sum, protocol.SignerGroup{Message: message, Checkers: checkers}) {
		return false
	}
	r.batches = append(r.batches, &verifiedBatch{votes: votes, sum: sum})
	r.passedCount += len(votes)
	return true
}

// partitionVotes bisects votes unless their sum is valid. isSumInvalid says that it is known to be invalid.
// While invalid votes are dense, it verifies votes one by one instead.
func (r *batchResult) partitionVotes(scheme protocol.Scheme, message []byte, votes []*hostVote, isSumInvalid bool) {
	if len(votes) == 1 || !r.areFailuresDense() {
		if !isSumInvalid && r.tryBatch(scheme, message, votes) {
			return
		}
		isSumInvalid = true
	}
	if len(votes) == 1 {
		r.invalid, r.failedCount = append(r.invalid, votes[0]), r.failedCount+1
		return
	}
	failedCount := r.failedCount
	r.partitionVotes(scheme, message, votes[:len(votes)/2], false)
	// If the first half of an invalid sum is valid, the second is not.
	r.partitionVotes(scheme, message, votes[len(votes)/2:], isSumInvalid && r.failedCount == failedCount)
}

func (r *batchResult) areFailuresDense() bool {
	return r.failedCount >= minDenseCount && r.failedCount*denseDivisor > r.failedCount+r.passedCount
}
