package checker

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node/health"
	"github.com/sitarapay/bucketchain/internal/node/service"
	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/protocol"
)

var _ service.Checker = (*Host)(nil)

// statusSnapshot is the loop state that other goroutines read. It is immutable.
type statusSnapshot struct {
	final                  *protocol.Certificate
	relay                  relay.Statistics
	isRecovering, hasAlarm bool
}

func (h *Host) publishStatus() {
	height := h.finality.GetDecidedHeight() + 1
	isSealed := slices.ContainsFunc(h.blocks, func(block *block) bool { return block.getHeight() == height })
	h.health.SetRoleState(health.RoleState{Height: height, IsSealed: isSealed, NotReadyReason: h.getNotReadyReason()})
	h.snapshot.Store(&statusSnapshot{
		final: h.syncedHead, isRecovering: h.recovery.isRecovering(), hasAlarm: h.signer.GetAlarm() != "", relay: h.relay.GetStatistics(),
	})
}

func (h *Host) getNotReadyReason() string {
	r, state := &h.recovery, "recovering"
	if !h.signer.HasRecord() {
		state = "recovering without a signing record"
	}
	switch {
	case h.fatalErr != nil:
		return fmt.Sprintf("signing has stopped after a storage failure: %v", h.fatalErr)
	case h.signer.GetAlarm() != "":
		return "signing has stopped after an alarm: " + h.signer.GetAlarm()
	case r.phase == phaseQuerying:
		return fmt.Sprintf("%s: waiting for answers from %d checkers whose hosts are not recovering", state, h.chain.PoolQuorum())
	case r.phase == phaseAwaitingHeight:
		return fmt.Sprintf("%s: waiting for a final block at height %d or above", state, r.uncertainHeight)
	case r.phase == phaseAwaitingNumber:
		return fmt.Sprintf("%s: waiting for number %d to be final", state, r.number+protocol.ListVoteOffset-1)
	}
	for _, block := range h.blocks {
		if block.getHeight() != h.finality.GetDecidedHeight()+1 || block.isReserved || block.isVoidStarted {
			continue
		}
		if !h.isClearOfForgottenVotes(block) {
			return fmt.Sprintf("height %d has two sealed headers, and this host may have signed either before it restarted", block.getHeight())
		}
		if h.isTimestampAhead(block) {
			return fmt.Sprintf("the timestamp at height %d is more than %s ahead of this host's clock", block.getHeight(), h.chain.MaxClockDrift())
		}
	}
	return ""
}

// GetStatus implements service.Node. A host that sees no finality cannot tell a halt from being cut off, so it is not ready.
func (h *Host) GetStatus() api.Status {
	status := h.health.GetStatus(&h.snapshot.Load().final.Header)
	status.Name, status.Role = h.chain.Hosts[h.options.Index].Name, api.RoleChecker
	return status
}

// GetTransaction implements service.Node for transfers that were submitted to this host.
func (h *Host) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	return h.lists.GetTransaction(id)
}

// GetAccount implements service.Node for the parties to transfers that this host listed. The proof is as of the
// block that holds the transfer.
func (h *Host) GetAccount(address protocol.Address) (service.Account, error) {
	return h.lists.GetAccount(address)
}

// SubmitFraudProof implements service.Node.
func (h *Host) SubmitFraudProof(proof *protocol.FraudProof) (*protocol.FraudError, error) {
	return h.gossip.SubmitFraudProof(proof)
}

// WatchChanges implements service.Node.
func (h *Host) WatchChanges() <-chan struct{} { return h.lists.WatchChanges() }

// SubmitForInclusion implements service.Checker. A recovering host accepts transfers too, since forwarding signs nothing.
func (h *Host) SubmitForInclusion(transfer *protocol.Transfer, funds *service.Account, client string) (protocol.Hash, error) {
	return h.lists.SubmitForInclusion(transfer, funds, client)
}

// GetInclusionList implements service.Checker.
func (h *Host) GetInclusionList(id protocol.Hash) *protocol.InclusionList {
	return h.lists.GetInclusionList(id)
}
