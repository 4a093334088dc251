package aggregator

import "github.com/sitarapay/bucketchain/protocol"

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
}

// verifyVotes partitions votes, which come from distinct hosts, into verified batches and invalid votes.
// It costs one verification if all are valid, and at most one pairing per vote. It runs outside the loop.
func verifyVotes(scheme protocol.Scheme, message []byte, votes []*hostVote) *batchResult {
	result := &batchResult{}
	if decoded := result.decodeVotes(scheme, votes); len(decoded) > 0 {
		result.partitionVotes(scheme, message, decoded, nil)
	}
	return result
}

// verifySum is verifyVotes without the bisection: if any vote is invalid, the result has only its counts.
func verifySum(scheme protocol.Scheme, message []byte, votes []*hostVote) *batchResult {
	result := &batchResult{}
	if len(result.decodeVotes(scheme, votes)) == len(votes) {
		result.verificationCount++
		if sum := sumVotes(scheme, votes); scheme.VerifyCheckers(sum, protocol.SignerGroup{Message: message, Checkers: concatCheckers(votes)}) {
			result.batches = []*verifiedBatch{{votes: votes, sum: sum}}
		}
	}
	result.invalid = nil
	return result
}

// decodeVotes returns the votes that have a point, and records the others as invalid.
func (r *batchResult) decodeVotes(scheme protocol.Scheme, votes []*hostVote) []*hostVote {
	decoded := make([]*hostVote, 0, len(votes))
	for _, vote := range votes {
		if vote.point == nil {
			r.decodedCount++
			point, err := scheme.DecodeHinted(vote.signature, vote.hint)
			if err != nil {
				r.invalid = append(r.invalid, vote)
				continue
			}
			vote.point = point
		}
		decoded = append(decoded, vote)
	}
	return decoded
}

// partitionVotes records votes as a batch if their sum is valid, and bisects them otherwise. The second half costs no
// verification: its residual is that of the whole minus that of the first half.
// residual is that of the sum, or nil to compute it. The result is that residual, or nil if the sum has none.
func (r *batchResult) partitionVotes(scheme protocol.Scheme, message []byte, votes []*hostVote, residual protocol.Residual) protocol.Residual {
	var sum protocol.Point
	if residual == nil || residual.IsZero() {
		sum = sumVotes(scheme, votes)
	}
	if residual == nil {
		r.verificationCount++
		residual = scheme.ComputeResidual(sum, protocol.SignerGroup{Message: message, Checkers: concatCheckers(votes)})
	}
	switch {
	case residual != nil && residual.IsZero():
		r.batches = append(r.batches, &verifiedBatch{votes: votes, sum: sum})
	case len(votes) == 1:
		r.invalid = append(r.invalid, votes[0])
	default:
		var second protocol.Residual
		if first := r.partitionVotes(scheme, message, votes[:len(votes)/2], nil); first != nil && residual != nil {
			second = residual.Subtract(first)
		}
		r.partitionVotes(scheme, message, votes[len(votes)/2:], second)
	}
	return residual
}

func sumVotes(scheme protocol.Scheme, votes []*hostVote) protocol.Point {
	points := make([]protocol.Point, len(votes))
	for i, vote := range votes {
		points[i] = vote.point
	}
	return scheme.Aggregate(points)
}

func concatCheckers(votes []*hostVote) []uint32 {
	checkers := make([]uint32, 0, len(votes))
	for _, vote := range votes {
		checkers = append(checkers, vote.checkers...)
	}
	return checkers
}
