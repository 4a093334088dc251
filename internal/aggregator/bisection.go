package aggregator

import "github.com/sitarapay/bucketchain/protocol"

// hostVote is one host's signature for some of its checkers.
type hostVote struct {
	slot      *hostSlot
	checkers  []uint32
	signature protocol.Signature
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
}

// verifyVotes partitions votes, which come from distinct hosts, into verified batches and invalid votes.
// It costs one verification if all are valid. It runs outside the loop.
func verifyVotes(scheme protocol.Scheme, message []byte, votes []*hostVote) *batchResult {
	result := &batchResult{}
	decoded := make([]*hostVote, 0, len(votes))
	for _, vote := range votes {
		if vote.point == nil {
			result.decodedCount++
			point, err := scheme.DecodeSignature(vote.signature)
			if err != nil {
				result.invalid = append(result.invalid, vote)
				continue
			}
			vote.point = point
		}
		decoded = append(decoded, vote)
	}
	if len(decoded) > 0 && !result.tryBatch(scheme, message, decoded) {
		result.bisect(scheme, message, decoded)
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
	return true
}

// bisect partitions votes whose sum is known to be invalid. If one half is valid, the other is not.
func (r *batchResult) bisect(scheme protocol.Scheme, message []byte, votes []*hostVote) {
	if len(votes) == 1 {
		r.invalid = append(r.invalid, votes[0])
		return
	}
	left, right := votes[:len(votes)/2], votes[len(votes)/2:]
	if !r.tryBatch(scheme, message, left) {
		r.bisect(scheme, message, left)
		if r.tryBatch(scheme, message, right) {
			return
		}
	}
	r.bisect(scheme, message, right)
}
