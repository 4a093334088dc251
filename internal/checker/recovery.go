package checker

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// Unanswered queries are repeated with a delay that doubles between these bounds.
	minQueryDelay = 200 * time.Millisecond
	maxQueryDelay = time.Second
	// minTrustDelay is the least time without a new final block after which a host may trust its record.
	// It is two block intervals if that is longer.
	minTrustDelay = time.Second
	// maxQueryRoundCount is the count of query rounds, about 4 s, after which phaseQuerying counts as stalled.
	maxQueryRoundCount = 5
)

type recoveryPhase int

const (
	// phaseQuerying waits for answers from a pool quorum of hosts that are not recovering.
	phaseQuerying recoveryPhase = iota
	// phaseAwaitingHeight waits for a final block at recovery.uncertainHeight or above.
	phaseAwaitingHeight
	// phaseAwaitingNumber waits until the two numbers after recovery.number are final.
	phaseAwaitingNumber
	// phaseTrusting signs on the strength of the record, and checks each header up to recovery.uncertainHeight
	// against the answers.
	phaseTrusting
	phaseRecovered
)

// recovery decides when a host may sign after a start. A disk may be current, old or empty, and the host cannot tell
// old from current. journal/host-recovery.md has the argument.
type recovery struct {
	phase recoveryPhase
	nonce uint64
	// answers holds each host's latest answer, without its certificates.
	answers []*wire.RecoveryAnswer
	// uncertainHeight is the highest height at which the host may have forgotten a signature.
	uncertainHeight uint64
	// number is the final number at which phaseAwaitingHeight ended or phaseTrusting began.
	number uint64

	queryTime       time.Time
	queryDelay      time.Duration
	queryRoundCount int
}

func newRecovery(nonce uint64, hostCount int) recovery {
	return recovery{nonce: nonce, answers: make([]*wire.RecoveryAnswer, hostCount), queryDelay: minQueryDelay}
}

func (r *recovery) isRecovering() bool { return r.phase < phaseTrusting }

func (h *Host) sendRecoveryQueries() {
	r, now := &h.recovery, h.options.Loop.Now()
	if r.phase != phaseRecovered && now.Sub(r.queryTime).Abs() >= r.queryDelay {
		r.queryTime, r.queryDelay = now, min(2*r.queryDelay, maxQueryDelay)
		r.queryRoundCount++
		h.queryHosts(h.hosts...)
	}
}

// queryHosts queries those of peers whose answer is missing, or could still improve.
func (h *Host) queryHosts(peers ...wire.Peer) {
	r := &h.recovery
	if r.phase == phaseRecovered {
		return
	}
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer wire.Peer) bool {
		answer := r.answers[peer.HostIndex(h.chain)]
		return h.isProven(answer) && h.hasConfirmedLists(answer) && (r.phase != phaseQuerying || !answer.IsRecovering)
	})
	h.options.Network.Send(&wire.RecoveryQuery{Nonce: r.nonce, DecidedHeight: h.finality.GetDecidedHeight()}, peers...)
}

// buildRecoveryAnswer describes what this host has signed, and what it may have signed and forgotten.
func (h *Host) buildRecoveryAnswer(query *wire.RecoveryQuery) *wire.RecoveryAnswer {
	decidedHeight := h.finality.GetDecidedHeight()
	answer := &wire.RecoveryAnswer{
		Nonce: query.Nonce, IsRecovering: h.recovery.isRecovering(), DecidedHeight: decidedHeight,
		IsResuming:   h.recovery.phase == phaseTrusting && h.finality.GetHead().Header.Number == h.recovery.number,
		SignedHeight: min(h.recovery.uncertainHeight, decidedHeight+1),
	}
	if h.finality.GetHead().Header.Height > query.DecidedHeight {
		answer.Final = h.finality.GetHead()
	}
	if h.finality.GetVoid() != nil && h.finality.GetVoid().Height > max(query.DecidedHeight, h.finality.GetHead().Header.Height) {
		answer.Void = h.finality.GetVoid()
	}
	if signed := h.signer.GetSignedHeader(); signed != nil {
		answer.SignedHeight = max(answer.SignedHeight, signed.Header.Height)
	}
	for _, sealed := range h.listSealedHeaders() {
		if sealed.Header.Height > decidedHeight {
			answer.Headers = append(answer.Headers, *sealed)
		}
	}
	for _, list := range h.signer.ListConfirmed() {
		if anchor := list.Proposal.Anchor; anchor+protocol.ListVoteOffset > h.finality.GetHead().Header.Number {
			answer.Confirmed = append(answer.Confirmed, wire.ListReference{Anchor: anchor, Hash: list.Proposal.Hash()})
		}
	}
	return answer
}

func (h *Host) handleRecoveryAnswer(sender wire.Peer, answer *wire.RecoveryAnswer) {
	if sender.IsProducer(h.chain) || h.recovery.phase == phaseRecovered || answer.Nonce != h.recovery.nonce ||
		len(answer.Headers) > wire.MaxAnswerHeaderCount || len(answer.Confirmed) > wire.MaxAnswerListCount || !h.allowReply(sender) {
		return
	}
	claims := *answer
	claims.Final, claims.Void = nil, nil
	h.recovery.answers[sender.HostIndex(h.chain)] = &claims
	if answer.Final != nil {
		h.handleFinal(sender, answer.Final)
	}
	if answer.Void != nil {
		h.finality.HandleVoid(sender, answer.Void)
	}
	for _, sealed := range answer.Headers {
		h.handleSealedBlock(sender, &wire.SealedBlock{Sealed: sealed})
	}
	if unknown := h.lists.FindUnknownLists(h.listOpenHashes(answer)); len(unknown) > 0 && h.signer.HasRecord() {
		h.options.Network.Send(&wire.ListRequest{Hashes: unknown[:min(len(unknown), protocol.MaxListAuthorCount)]}, sender)
	}
	h.advance()
}

// isProven reports whether verified certificates support the answer's heights, so that a liar cannot inflate them.
func (h *Host) isProven(answer *wire.RecoveryAnswer) bool {
	return answer != nil && h.finality.IsDecided(answer.DecidedHeight) && answer.SignedHeight <= h.finality.GetDecidedHeight()+1
}

// listOpenHashes returns the answer's confirmed lists whose list set is not final yet.
func (h *Host) listOpenHashes(answer *wire.RecoveryAnswer) protocol.ListSet {
	var hashes protocol.ListSet
	for _, reference := range answer.Confirmed {
		if reference.Anchor+protocol.ListVoteOffset > h.finality.GetHead().Header.Number {
			hashes = append(hashes, reference.Hash)
		}
	}
	return hashes
}

func (h *Host) hasConfirmedLists(answer *wire.RecoveryAnswer) bool {
	return len(h.lists.FindUnknownLists(h.listOpenHashes(answer))) == 0
}

// tallyAnswers returns the stake of the other hosts whose proven answer matches, and their highest signed height.
func (h *Host) tallyAnswers(isMatch func(*wire.RecoveryAnswer) bool) (stake int, signedHeight uint64) {
	for host, answer := range h.recovery.answers {
		if h.isProven(answer) && isMatch(answer) {
			stake += int(h.chain.Hosts[host].CheckerCount)
			signedHeight = max(signedHeight, answer.SignedHeight)
		}
	}
	return stake, signedHeight
}

func (h *Host) advanceRecovery() {
	r, final := &h.recovery, &h.finality.GetHead().Header
	if r.phase == phaseQuerying {
		// A signature at height k needed a pool quorum's at k-1, and one honest host of that quorum is in this one.
		if stake, height := h.tallyAnswers(func(answer *wire.RecoveryAnswer) bool { return !answer.IsRecovering }); stake >= h.chain.PoolQuorum() {
			r.phase, r.uncertainHeight = phaseAwaitingHeight, height+1
		}
	}
	if r.phase == phaseAwaitingHeight && final.Height >= r.uncertainHeight {
		r.phase, r.number = phaseAwaitingNumber, final.Number
	}
	// A forgotten confirmation has an anchor below r.number, so it binds only votes up to two numbers later.
	if r.phase == phaseAwaitingNumber && final.Number >= r.number+protocol.ListVoteOffset-1 {
		h.signer.Enable(signer.Floors{MinHeight: final.Height + 1, MinNumber: final.Number + 1, MinAnchor: r.number + 1}, nil)
		h.options.Logger.Info("recovered", "final_number", final.Number)
		r.phase, r.answers = phaseRecovered, nil
	}
	if r.isRecovering() && h.signer.HasRecord() && h.isStalledForRecovery() {
		h.trustRecord()
	}
	if r.phase == phaseTrusting && h.finality.IsDecided(r.uncertainHeight) {
		r.phase, r.answers = phaseRecovered, nil
	}
}

// isStalledForRecovery reports whether finality has stalled, by this host's timer or because the hosts without
// which there is no pool quorum are recovering or resuming at the same height.
// Unanswered queries count too: dishonest stake can keep finality going while it withholds its answers, and each
// host that then stays recovering is missing from the quorums of inclusion lists.
func (h *Host) isStalledForRecovery() bool {
	if r := &h.recovery; r.phase == phaseQuerying && r.queryRoundCount > maxQueryRoundCount {
		return true
	}
	if h.health.GetTimeSinceHead() >= max(2*h.chain.BlockInterval(), minTrustDelay) {
		return true
	}
	stake, _ := h.tallyAnswers(func(answer *wire.RecoveryAnswer) bool {
		return (answer.IsRecovering || answer.IsResuming) && answer.DecidedHeight == h.finality.GetDecidedHeight()
	})
	return int(h.chain.CheckerCount)-stake-len(h.signer.ListCheckers()) < h.chain.PoolQuorum()
}

// trustRecord enables signing if a pool quorum, this host included, has answered. The record may be old, so the host
// takes over the lists that those hosts confirmed, and signs for no anchor that it may have seen before.
func (h *Host) trustRecord() {
	r := &h.recovery
	stake, height := h.tallyAnswers(h.hasConfirmedLists)
	if stake+len(h.signer.ListCheckers()) < h.chain.PoolQuorum() {
		return
	}
	var hashes []protocol.Hash
	for _, answer := range r.answers {
		if h.isProven(answer) && h.hasConfirmedLists(answer) {
			hashes = append(hashes, h.listOpenHashes(answer)...)
		}
	}
	var lists []*protocol.CertifiedList
	for _, hash := range protocol.NewListSet(hashes...) {
		lists = append(lists, h.lists.GetCertifiedList(hash))
	}
	if signed := h.signer.GetSignedHeader(); signed != nil {
		height = max(height, signed.Header.Height)
	}
	r.phase, r.number, r.uncertainHeight = phaseTrusting, h.finality.GetHead().Header.Number, max(height, h.finality.GetDecidedHeight())+1
	h.signer.Enable(signer.Floors{MinHeight: h.finality.GetDecidedHeight() + 1, MinAnchor: h.finality.GetHead().Header.Number + 1}, lists)
	h.options.Logger.Info("finality is stalled and a pool quorum has answered, so the signing record is trusted", "final_number", h.finality.GetHead().Header.Number)
}

// isClearOfForgottenVotes reports whether a signature on the block cannot contradict one that the record lacks:
// the host has recovered, or the header is the recorded one, or neither this host nor a pool quorum knows another
// header at its height.
func (h *Host) isClearOfForgottenVotes(block *block) bool {
	r, header := &h.recovery, &block.sealed.Header
	if r.phase != phaseTrusting || header.Height > r.uncertainHeight {
		return !r.isRecovering()
	}
	if signed := h.signer.GetSignedHeader(); signed != nil && signed.Header == *header {
		return true
	}
	isConflict := func(other protocol.SealedHeader) bool {
		return other.Header.Height == header.Height && other.Header != *header
	}
	if h.options.Records.FindRecord(wire.RecordKey{Kind: wire.KindDoubleSeal, Height: header.Height}) != nil ||
		slices.ContainsFunc(h.listSealedHeaders(), func(other *protocol.SealedHeader) bool { return isConflict(*other) }) {
		return false
	}
	stake, _ := h.tallyAnswers(func(answer *wire.RecoveryAnswer) bool { return !slices.ContainsFunc(answer.Headers, isConflict) })
	return stake+len(h.signer.ListCheckers()) >= h.chain.PoolQuorum()
}
