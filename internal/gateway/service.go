package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/notices"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxSuggestedFeeHops ends a going fee that only circulates among gateways.
const maxSuggestedFeeHops = 16

var errStalled = api.NewError(api.CodeNotReady, "finality is stalled")

func (g *Gateway) publishStatus() {
	head := &g.Ledger.Store.GetHead().Header
	reason := g.findLagReason(head)
	g.lagReason.Store(&reason)
	g.age.ObserveHead(head)
	g.health.SetRoleState(health.RoleState{Height: head.Height + 1, IsSealed: len(g.executor.executed) > 0, NotReadyReason: reason})
}

func (g *Gateway) findLagReason(head *protocol.Header) string {
	switch {
	case g.node.Loop.IsClosed():
		return "alarm: " + cmp.Or(g.tracker.GetAlarm(), "storage failure")
	case g.backlog.IsStale(head):
		return fmt.Sprintf("catching up from number %d to %d", head.Number, g.backlog.GetHighestNumber())
	case g.executor.scope == nil:
		return "waiting for a snapshot of the state"
	}
	return ""
}

// checkCurrent implements query.Service.CheckCurrent.
func (g *Gateway) checkCurrent() error { return cmp.Or(g.checkFollowing(), g.age.CheckAge()) }

// checkFollowing ignores the head's age, so that the producers decide about transfers during a halt.
func (g *Gateway) checkFollowing() error {
	if reason := *g.lagReason.Load(); reason != "" {
		return api.NewError(api.CodeNotReady, "%s", reason)
	}
	return nil
}

// checkAdmission refuses during a stall, as every upstream would after a signature check and a request.
func (g *Gateway) checkAdmission() error {
	if err := g.checkFollowing(); err != nil || !g.health.IsStalled() {
		return err
	}
	return errStalled
}

// GetStatus implements service.Node.
func (g *Gateway) GetStatus() api.Status {
	status := g.health.GetStatus(&g.Ledger.Store.GetHead().Header)
	status.Name, status.Role, status.FirstNumber = g.options.Settings.Name, api.RoleGateway, g.Ledger.Store.GetFirstNumber(status.FinalNumber)
	status.GoingFeeHops = cmp.Or(int(g.suggestedFeeHops.Load()), maxSuggestedFeeHops+1)
	// Serving reads is all that a gateway does.
	if stale, isStale := errors.AsType[*service.StaleError](g.CheckCurrent()); isStale {
		status.Ready, status.Detail = false, health.JoinReasons(status.Detail, stale.Refusal.Message)
	}
	return status
}

// GetParticipation implements service.Node.
func (g *Gateway) GetParticipation() api.Participation { return g.observer.GetParticipation() }

// GetSuggestedFee implements service.Producer.
func (g *Gateway) GetSuggestedFee() uint64 {
	return max(g.suggestedFee.Load(), g.node.GetSafeMinFee())
}

func (g *Gateway) updateSuggestedFee() {
	fee, hopCount := selectSuggestedFee(g.options.Upstreams.ListStatuses)
	if g.suggestedFeeHops.Store(int32(hopCount)); hopCount <= maxSuggestedFeeHops {
		g.suggestedFee.Store(fee)
	}
}

// selectSuggestedFee returns the lower median of the hints that are nearest to a producer, and their distance from it.
// The others may be copies of this gateway's own hint. Without a hint, hopCount exceeds maxSuggestedFeeHops.
func selectSuggestedFee(statuses iter.Seq2[wire.Peer, *api.Status]) (fee uint64, hopCount int) {
	var feesByHops [maxSuggestedFeeHops][]uint64
	for _, status := range statuses {
		hops := 0
		if status.Role == api.RoleGateway {
			hops = max(1, status.GoingFeeHops)
		}
		if status.GoingFee != nil && status.Ready && hops < maxSuggestedFeeHops {
			feesByHops[hops] = append(feesByHops[hops], *status.GoingFee)
		}
	}
	for hops, fees := range feesByHops {
		if slices.Sort(fees); len(fees) > 0 {
			return fees[(len(fees)-1)/2], hops + 1
		}
	}
	return 0, maxSuggestedFeeHops + 1
}

// SubmitTransfers implements service.Producer. Forwarder.ForwardTransfers must follow.
func (g *Gateway) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	return g.Forwarder.SubmitTransfers(transfers)
}

// SubmitFraudProof implements service.Node. It fails unless an upstream has taken the proof.
func (g *Gateway) SubmitFraudProof(proof *protocol.FraudProof) (*protocol.FraudError, error) {
	fraud, err := g.gossip.SubmitFraudProof(proof)
	if err != nil {
		return nil, err
	}
	if !g.options.Upstreams.ForwardFraudProof(proof) {
		return nil, api.NewError(api.CodeNotReady, "the proof is valid and stored, but no upstream has taken it")
	}
	return fraud, nil
}

// SubmitNotices implements service.Node. It fails unless an upstream has taken the notices.
func (g *Gateway) SubmitNotices(submitted []protocol.Notice) error {
	if err := notices.VerifySubmission(g.options.Records.Epochs.GetLatest(), submitted); err != nil {
		return err
	}
	if !g.options.Upstreams.ForwardNotices(submitted) {
		return api.NewError(api.CodeNotReady, "the notices are valid, but no upstream has taken them")
	}
	return nil
}
