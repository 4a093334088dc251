package aggregator

import (
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// Collector gathers a pool quorum of signatures of one message: void votes, list acknowledgements or
// list confirmations.
type Collector struct {
	group    *group
	onQuorum func(protocol.QuorumSignature)
	// Threshold is the count of signers that suffices. It may change before the first signature.
	Threshold int
}

// NewCollector returns a collector that calls onQuorum once, with a valid signature, and never from
// within AddSignature.
func NewCollector(verifier *Verifier, message []byte, onQuorum func(protocol.QuorumSignature)) *Collector {
	collector := &Collector{onQuorum: onQuorum, Threshold: verifier.epoch.PoolQuorum()}
	collector.group = newGroup(verifier, message, nil, collector.advance)
	return collector
}

// AddSignature adds the aggregate signature of checkers, which it retains. host must be the authenticated
// sender, because an invalid signature makes it a suspect. Only a host's largest set of checkers counts.
// The error wraps protocol.ErrInvalid if checkers are not ascending pool indexes of host.
func (c *Collector) AddSignature(host int, checkers []uint32, signature protocol.Signature) error {
	if err := CheckOwnership(c.group.verifier.epoch, host, &protocol.Vote{Checkers: checkers}); err != nil {
		return err
	}
	if !c.group.isClosed {
		c.group.addVote(host, checkers, signature, nil)
		c.advance()
	}
	return nil
}

// AddHostSignature is AddSignature for all checkers of host.
func (c *Collector) AddHostSignature(host int, signature protocol.Signature) {
	_ = c.AddSignature(host, c.group.verifier.epoch.AppendCheckers(nil, host), signature) // The checkers are the host's.
}

// HasSignatureOf reports whether host has sent a signature, so that a repeated request can skip it.
func (c *Collector) HasSignatureOf(host int) bool { return c.group.hasVote(host) }

// CountVerified returns the count of the checkers whose signatures have been verified.
func (c *Collector) CountVerified() int { return c.group.verified.total }

// Close abandons the collection. onQuorum does not run afterwards.
func (c *Collector) Close() {
	c.group.isClosed = true
	c.group.verifier.dropClosedGroups()
}

func (c *Collector) advance() {
	epoch := c.group.verifier.epoch
	if c.group.verified.total >= c.Threshold {
		signers := protocol.NewBitmap(int(epoch.CheckerCount))
		sum := epoch.Scheme.Aggregate(c.group.collectVerified(signers.Set))
		c.Close()
		c.onQuorum(protocol.QuorumSignature{Signers: signers, Signature: epoch.Scheme.EncodeSignature(sum)})
	} else if c.group.claimed.total >= c.Threshold {
		c.group.flush()
	}
}

// CheckOwnership checks the vote's fields, and that all of its checkers belong to host.
func CheckOwnership(epoch *protocol.Epoch, host int, vote *protocol.Vote) error {
	if host < 0 || host >= len(epoch.Hosts) {
		return fmt.Errorf("%w: host index %d is not below the host count %d", protocol.ErrInvalid, host, len(epoch.Hosts))
	}
	if err := epoch.CheckVoteFields(vote); err != nil {
		return err
	}
	first, end := epoch.CheckerRange(host)
	if lowest, highest := vote.Checkers[0], vote.Checkers[len(vote.Checkers)-1]; lowest < first || highest >= end {
		return fmt.Errorf("%w: host %d runs checkers %d to %d, but signed for %d to %d", protocol.ErrInvalid, host, first, end-1, lowest, highest)
	}
	return nil
}
