package recovery

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// The flags of an answer's rank, which orders the answers of one host by their use to the guard.
const (
	rankProven = 1 << iota
	rankListsKnown
	// rankEligible is absent only in phaseQuerying, from an answer that does not count there.
	rankEligible
	rankComplete = rankProven | rankListsKnown | rankEligible
)

// Tick repeats the unanswered queries when they are due.
func (g *Guard) Tick() {
	if g.phase != phaseRecovered {
		g.queries.Poll(g.Loop.Elapsed())
	}
	g.sendLimit()
}

// HandleConnect queries a host that has connected.
func (g *Guard) HandleConnect(peer wire.Peer) {
	if g.phase != phaseRecovered {
		g.queries.ResendRequest(peer)
	}
}

// needsQuery reports whether the answer of host is missing, or could still improve. Hosts without a direct link
// answer through a Surveyor, and get a routed query only if that answer does not suffice.
func (g *Guard) needsQuery(host int) bool {
	peer, answer := g.epoch.HostPeers[host], g.answers.GetAnswer(host)
	return peer != g.Self && (!g.Overlay.HasLeaves() || g.Network.IsConnected(peer) || g.needsDirectAnswer(answer)) && g.rankAnswer(answer) != rankComplete
}

func (g *Guard) buildQuery() wire.Message {
	query := &wire.RecoveryQuery{Nonce: g.nonce, DecidedHeight: g.Finality.GetDecidedHeight(), SenderLimit: g.Signer.GetLimit()}
	if g.Signer.NeedsPeerLimits() {
		query.KnownLimits = g.Signer.ListLimitHosts()
	}
	return query
}

// rankAnswer returns the sum of the rank flags of answer, which may be nil. An unproven answer has none.
func (g *Guard) rankAnswer(answer *wire.RecoveryAnswer) int {
	if !g.isProven(answer) {
		return 0
	}
	rank := rankProven
	// Only a host with a record enforces an answer's lists. Any other needs the earliest answer (countLaterSigners).
	if !g.Signer.HasRecord() || g.hasConfirmedLists(answer) {
		rank |= rankListsKnown
	}
	if g.phase != phaseQuerying || g.isEligible(answer) {
		rank |= rankEligible
	}
	return rank
}

// needsSurvey reports whether further answers could let the host sign sooner.
func (g *Guard) needsSurvey() bool {
	switch g.phase {
	case phaseRecovered:
		return false
	case phaseAwaitingHeight, phaseAwaitingNumber:
		return g.Signer.HasRecord() && g.isStalled()
	}
	stake, _ := g.tallyAnswers(func(answer *wire.RecoveryAnswer) bool { return g.rankAnswer(answer) == rankComplete })
	return stake+g.epoch.GetStake(g.Self) < int(g.epoch.CheckerCount)
}

// buildSurveyRequest claims a quorum only if no further answer is needed for MaySign, whatever the header.
func (g *Guard) buildSurveyRequest() *wire.SurveyRequest {
	request := &wire.SurveyRequest{Nonce: g.nonce, DecidedHeight: g.Finality.GetDecidedHeight()}
	if g.phase != phaseTrusting || g.needsNewPool {
		return request
	}
	var known []protocol.Hash
	for _, sealed := range g.Headers.ListSealedHeaders() {
		known = append(known, sealed.Header.Hash())
	}
	stake, _ := g.tallyAnswers(func(answer *wire.RecoveryAnswer) bool {
		return !slices.ContainsFunc(answer.Headers, func(sealed protocol.SealedHeader) bool {
			return sealed.Header.Height > request.DecidedHeight && !slices.Contains(known, sealed.Header.Hash())
		})
	})
	if stake+g.epoch.GetStake(g.Self) < g.epoch.PoolQuorum() {
		return request
	}
	for _, list := range g.Lists.GetLists() {
		if g.enforcedLists[list.Hash] || g.isListOpen(list.Proposal.Slot) && g.Lists.GetResolvedNumber(list.Hash) != 0 {
			known = append(known, list.Hash)
		}
	}
	request.HasQuorum, request.Known = true, known[:min(len(known), wire.MaxSurveyKnownCount)]
	return request
}

// HandleQuery answers a direct query.
func (g *Guard) HandleQuery(sender wire.Peer, query *wire.RecoveryQuery) {
	var limits []wire.HostLimit
	if g.getLimitEpoch().IsHost(sender) {
		limits = g.appendLimit(nil, sender, query.SenderLimit)
	}
	g.storeLimits(sender, limits, func() { g.answerQuery(sender, query) })
}

func (g *Guard) answerQuery(sender wire.Peer, query *wire.RecoveryQuery) {
	answer := g.buildClaims()
	answer.Nonce = query.Nonce
	answer.Final, answer.Void = survey.GetCertificatesAbove(g.Finality, query.DecidedHeight)
	host := -1
	if g.getLimitEpoch().IsHost(sender) {
		answer.SenderLimit, host = g.Signer.GetLimit(), g.getLimitEpoch().GetHostIndex(sender)
	}
	if len(query.KnownLimits) > 0 && g.Signer.HasLimits() {
		answer.PeerLimits, answer.HasLimits = g.selectPeerLimits(sender, query.KnownLimits)
	}
	if int(sender) < g.Directory.CountMembers() {
		answer.ReceiverLimit = g.Signer.FindLowestLimit(g.Directory.GetMember(sender).Key, host)
	}
	if query.SenderLimit == nil {
		g.SendAnswer(answer, sender)
	} else {
		g.Signer.AfterSync(func() { g.SendAnswer(answer, sender) })
	}
}

// buildClaims returns what this host has signed, and what it may have signed and forgotten.
func (g *Guard) buildClaims() *wire.RecoveryAnswer {
	decidedHeight := g.Finality.GetDecidedHeight()
	answer := &wire.RecoveryAnswer{
		IsRecovering: g.IsRecovering(), DecidedHeight: decidedHeight, LastNumber: g.Signer.GetLastNumber(),
		IsResuming:   g.phase == phaseTrusting && g.Finality.GetHead().Header.Number == g.number,
		SignedHeight: min(g.uncertainHeight, decidedHeight+1),
	}
	if signed := g.Signer.GetSignedHeader(); signed != nil {
		answer.SignedHeight = max(answer.SignedHeight, signed.Header.Height)
	}
	for _, sealed := range g.Headers.ListSealedHeaders() {
		if sealed.Header.Height > decidedHeight {
			answer.Headers = append(answer.Headers, *sealed)
		}
	}
	for _, list := range g.Signer.ListConfirmed() {
		if slot := list.Proposal.Slot; g.isListOpen(slot) {
			answer.Confirmed = append(answer.Confirmed, wire.ListReference{Slot: slot, Hash: list.Proposal.Hash()})
		}
	}
	return answer
}

// HandleAnswer takes a peer's unverified answer. Advance then counts it.
func (g *Guard) HandleAnswer(sender wire.Peer, answer *wire.RecoveryAnswer) {
	if !g.epoch.IsHost(sender) || !survey.IsWithinLimits(answer) {
		return
	}
	limits := g.appendLimit(g.appendLimit(nil, g.Self, answer.ReceiverLimit), sender, answer.SenderLimit)
	if answer.Nonce == g.nonce && g.Signer.NeedsPeerLimits() {
		limits = append(limits, answer.PeerLimits...)
	}
	finishStep := eventloop.NewJoin(2, func() { g.storeAnswer(sender, answer) })
	g.storeLimits(sender, limits, finishStep)
	g.storeEarlierLimit(sender, answer.ReceiverLimit, finishStep)
}

func (g *Guard) storeAnswer(sender wire.Peer, answer *wire.RecoveryAnswer) {
	g.countLimitCopy(sender, answer)
	if g.phase == phaseRecovered || answer.Nonce != g.nonce {
		return
	}
	g.answers.SetAnswer(sender, survey.ExtractClaims(answer))
	survey.HandleCertificates(g.Finality, sender, answer.Final, answer.Void)
	g.resolveReferences(answer, sender, sender)
}

// handleGroup takes claims that the hosts with the indexes signers have signed for this host's nonce. Advance then counts them.
// Results can be replayed and reordered, so the claims replace no answer that is complete or of a higher rank.
func (g *Guard) handleGroup(coordinator wire.Peer, signers []int, claims *wire.RecoveryAnswer) {
	// The rules add this host's stake where it counts.
	signers = slices.DeleteFunc(signers, func(host int) bool { return g.epoch.HostPeers[host] == g.Self })
	if g.phase == phaseRecovered || len(signers) == 0 {
		return
	}
	// The coordinator has not verified the seals in claims, so an invalid one must ban a signer.
	source := g.epoch.HostPeers[signers[g.Random.IntN(len(signers))]]
	newRank, isKept := g.rankAnswer(claims), map[*wire.RecoveryAnswer]bool{}
	g.answers.SetGroupAnswer(coordinator, claims, slices.DeleteFunc(signers, func(host int) bool {
		previous := g.answers.GetAnswer(host)
		if _, isRanked := isKept[previous]; !isRanked {
			rank := g.rankAnswer(previous)
			isKept[previous] = rank == rankComplete || rank > newRank
		}
		return isKept[previous]
	})...)
	g.resolveReferences(claims, source, slices.Compact([]wire.Peer{source, coordinator})...)
}

// resolveReferences has the headers in the answer of sender verified, and asks listSources for its unknown lists.
func (g *Guard) resolveReferences(answer *wire.RecoveryAnswer, sender wire.Peer, listSources ...wire.Peer) {
	for _, sealed := range answer.Headers {
		g.Headers.HandleSealedBlock(sender, &wire.SealedBlock{Sealed: sealed})
	}
	if unknown := g.Lists.FindUnknownLists(g.listOpenHashes(answer)); len(unknown) > 0 && g.Signer.HasRecord() {
		g.Network.Send(&wire.ListRequest{Hashes: unknown[:min(len(unknown), protocol.MaxListSetSize)]}, listSources...)
	}
}
