package aggregator

import "github.com/sitarapay/bucketchain/protocol"

// signerCounts counts the checkers of a set of votes.
type signerCounts struct {
	total int
	// byBucket is the count in each committee of draw. Both are nil if only the total is needed.
	byBucket []int
	draw     *protocol.Draw
}

func newSignerCounts(draw *protocol.Draw, bucketCount uint32) signerCounts {
	if draw == nil {
		return signerCounts{}
	}
	return signerCounts{byBucket: make([]int, bucketCount), draw: draw}
}

// add adds delta for each checker of vote, which may be nil.
func (c *signerCounts) add(vote *hostVote, delta int) {
	c.total += delta * vote.getSize()
	if vote == nil || c.draw == nil {
		return
	}
	for _, checker := range vote.checkers {
		bucket, _ := c.draw.Locate(checker)
		c.byBucket[bucket] += delta
	}
}

// countSelector picks either the claimed or the verified counts of a group.
type countSelector func(*group) *signerCounts

func getClaimed(g *group) *signerCounts  { return &g.claimed }
func getVerified(g *group) *signerCounts { return &g.verified }
