package gossip

import (
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// A host's unverified votes for one header are kept up to a limit that honest hosts reach only in a stalled height:
// baseVoteLimit, plus votesPerChecker for each of its first maxCountedCheckers checkers.
const (
	baseVoteLimit      = 16
	votesPerChecker    = 4
	maxCountedCheckers = 64
)

// hostVotes holds one host's votes for one header.
type hostVotes struct {
	// received holds the distinct votes that arrived unverified. Those below submittedCount went to a verification.
	received       []*protocol.Vote
	submittedCount int
	// Each vote of verified names a checker that the earlier ones do not. isProven is the set of their checkers.
	verified []*protocol.Vote
	isProven map[uint32]bool
}

// isCovered reports whether verified votes name every checker of vote, so that it could prove nothing more.
func (h *hostVotes) isCovered(vote *protocol.Vote) bool {
	return !slices.ContainsFunc(vote.Checkers, func(checker uint32) bool { return !h.isProven[checker] })
}

func (h *observedHeader) getVotes(host protocol.PublicKey) *hostVotes {
	if h.votes[host] == nil {
		h.votes[host] = &hostVotes{}
	}
	return h.votes[host]
}

func isSameVote(a, b *protocol.Vote) bool {
	return a.Signature == b.Signature && a.HeaderHash == b.HeaderHash && a.ListSetHash == b.ListSetHash && a.Draw == b.Draw &&
		slices.Equal(a.Checkers, b.Checkers)
}

// ObserveVote detects a double vote. The caller has verified the seal, and that the vote's checkers belong to the host
// that sent it. The vote's signature may be invalid. The caller does not modify sealed or vote later.
// It returns false if the host has reached its limit: the caller then verifies vote and calls ObserveVerifiedVote.
func (g *Gossip) ObserveVote(sealed *protocol.SealedHeader, vote *protocol.Vote) bool {
	epoch := g.options.Chain.GetEpoch(sealed.Header.Number)
	header, _ := g.observeHeader(sealed)
	if header == nil || epoch.CheckVoteFields(vote) != nil {
		return true
	}
	host := &epoch.Hosts[epoch.FindHost(vote.Checkers[0])]
	votes := header.getVotes(host.NodeKey)
	if votes.isCovered(vote) || slices.ContainsFunc(votes.received, func(earlier *protocol.Vote) bool { return isSameVote(earlier, vote) }) {
		return true
	}
	if len(votes.received) == baseVoteLimit+votesPerChecker*int(min(host.CheckerCount, maxCountedCheckers)) {
		return false
	}
	votes.received = append(votes.received, vote)
	g.verifyConflictingVotes(sealed, host.NodeKey)
	return true
}

// ObserveVerifiedVote is ObserveVote for a vote with a valid signature, and has no limit. It may span hosts.
func (g *Gossip) ObserveVerifiedVote(sealed *protocol.SealedHeader, vote *protocol.Vote) {
	epoch, previous := g.options.Chain.GetEpoch(sealed.Header.Number), -1
	if epoch.CheckVoteFields(vote) != nil { // The header has a false number, and evidence is verified in that number's pool.
		return
	}
	for _, checker := range vote.Checkers {
		if host := epoch.FindHost(checker); host != previous {
			previous = host
			g.observeHostVote(sealed, epoch.Hosts[host].NodeKey, vote)
		}
	}
}

func (g *Gossip) observeHostVote(sealed *protocol.SealedHeader, host protocol.PublicKey, vote *protocol.Vote) {
	header, headers := g.observeHeader(sealed)
	if header == nil {
		return
	}
	votes := header.getVotes(host)
	if votes.isCovered(vote) {
		return
	}
	if votes.verified = append(votes.verified, vote); votes.isProven == nil {
		votes.isProven = map[uint32]bool{}
	}
	for _, checker := range vote.Checkers {
		votes.isProven[checker] = true
	}
	for _, other := range headers {
		if other == header || other.votes[host] == nil {
			continue
		}
		for _, earlier := range other.votes[host].verified {
			evidence := &protocol.Evidence{
				Kind: protocol.EvidenceDoubleVote, Headers: [2]protocol.SealedHeader{*other.sealed, *sealed}, Votes: [2]protocol.Vote{*earlier, *vote},
			}
			if len(g.options.Chain.ListGuiltyCheckers(evidence)) > 0 {
				g.proposeEvidence(evidence)
				break
			}
		}
	}
	g.verifyConflictingVotes(sealed, host)
}

// verifyConflictingVotes verifies the host's received votes at the height of sealed, if they are for several headers.
// An honest host's never are.
func (g *Gossip) verifyConflictingVotes(sealed *protocol.SealedHeader, host protocol.PublicKey) {
	headers, _ := g.detector.heights.Get(sealed.Header.Height)
	if !slices.ContainsFunc(headers, func(other *observedHeader) bool {
		return other.votes[host] != nil && other.sealed.Header != sealed.Header
	}) {
		return
	}
	for _, header := range headers {
		votes := header.votes[host]
		if votes == nil || votes.submittedCount == len(votes.received) {
			continue
		}
		g.VerifyAndObserveVotes(header.sealed, slices.Clone(votes.received[votes.submittedCount:]))
		votes.submittedCount = len(votes.received)
	}
}

// VerifyAndObserveVotes passes the valid ones of votes to ObserveVerifiedVote. It takes over votes, whose count the caller bounds.
func (g *Gossip) VerifyAndObserveVotes(sealed *protocol.SealedHeader, votes []*protocol.Vote) {
	if len(votes) == 0 {
		return
	}
	g.options.Loop.Go(func() func() {
		epoch := g.options.Chain.GetEpoch(sealed.Header.Number)
		valid := slices.DeleteFunc(votes, func(vote *protocol.Vote) bool { return epoch.VerifyVote(sealed, vote) != nil })
		return func() {
			for _, vote := range valid {
				g.ObserveVerifiedVote(sealed, vote)
			}
		}
	})
}
