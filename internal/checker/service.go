package checker

import (
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node/freshness"
	"github.com/sitarapay/bucketchain/internal/node/service"
	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/protocol"
)

// Finality counts as stalled after stallIntervalCount block intervals without a new final block, and at least minStallTime.
const (
	stallIntervalCount = 4
	minStallTime       = 2 * time.Second
)

// maxSyncLag is how much more than a block interval the reported block may be older than the latest one on a ready host.
const maxSyncLag = time.Second

var _ service.Checker = (*Host)(nil)

// statusSnapshot is the loop state that other goroutines read. It is immutable.
type statusSnapshot struct {
	final     *protocol.Certificate
	finalTime time.Time
	freshness freshness.Monitor
	height    uint64
	relay     relay.Statistics
	// obstacle is the reason for which the host does not vote, or "".
	obstacle               string
	isRecovering, hasAlarm bool
}

func (h *Host) publishStatus() {
	h.snapshot.Store(&statusSnapshot{
		final: h.durableFinal, finalTime: h.finalTime, freshness: h.freshness, height: h.getDecidedHeight() + 1, obstacle: h.describeObstacle(),
		isRecovering: h.recovery.isRecovering(), hasAlarm: h.signer.GetAlarm() != "", relay: h.relay.GetStatistics(),
	})
}

func (h *Host) describeObstacle() string {
	r, state := &h.recovery, "recovering"
	if !h.signer.HasRecord() {
		state = "recovering without a signing record"
	}
	switch {
	case h.fatalErr != nil:
		return fmt.Sprintf("signing has stopped after a storage failure: %v", h.fatalErr)
	case h.signer.GetAlarm() != "":
		return "signing has stopped after an alarm: " + h.signer.GetAlarm()
	case h.final.Header.TimestampMS-h.durableFinal.Header.TimestampMS > uint64((h.chain.BlockInterval() + maxSyncLag).Milliseconds()):
		return fmt.Sprintf("number %d is final but not synced yet", h.final.Header.Number)
	case r.phase == phaseQuerying:
		return fmt.Sprintf("%s: waiting for answers from %d checkers whose hosts are not recovering", state, h.chain.PoolQuorum())
	case r.phase == phaseAwaitingHeight:
		return fmt.Sprintf("%s: waiting for a final block at height %d or above", state, r.uncertainHeight)
	case r.phase == phaseAwaitingNumber:
		return fmt.Sprintf("%s: waiting for number %d to be final", state, r.number+protocol.ListVoteOffset-1)
	}
	for _, block := range h.blocks {
		if block.getHeight() != h.getDecidedHeight()+1 || block.isReserved || block.isVoidStarted {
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
	snapshot := h.snapshot.Load()
	header, age := &snapshot.final.Header, h.options.Loop.Now().Sub(snapshot.finalTime)
	status := api.Status{
		ChainID: h.chain.ID, Name: h.chain.Hosts[h.options.Index].Name, Role: api.RoleChecker,
		FinalNumber: header.Number, FinalHeight: header.Height, FinalHash: header.Hash(), Height: snapshot.height,
		Stalled: age > max(stallIntervalCount*h.chain.BlockInterval(), minStallTime), Detail: snapshot.obstacle,
	}
	if status.Stalled && status.Detail == "" {
		status.Detail = fmt.Sprintf("no new final block for %s", age.Round(time.Second))
	}
	if status.Detail == "" {
		status.Detail = snapshot.freshness.DescribeDoubt(header, h.options.Loop.Now())
	}
	status.Ready = status.Detail == ""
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
