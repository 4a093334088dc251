package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/monitoring/health"
	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

var _ service.Checker = (*Host)(nil)

// statusSnapshot is the loop state that other goroutines read. It is immutable.
type statusSnapshot struct {
	head                   *protocol.Certificate
	relay                  relay.Statistics
	isRecovering, hasAlarm bool
}

func (h *Host) publishStatus() {
	height := h.finality.GetDecidedHeight() + 1
	h.health.SetRoleState(health.RoleState{Height: height, IsSealed: h.blocks.HasHeight(height), NotReadyReason: h.getNotReadyReason(height)})
	h.snapshot.Store(&statusSnapshot{
		head: h.syncedHead, relay: h.relay.GetStatistics(), isRecovering: h.recovery.IsRecovering(), hasAlarm: h.signer.GetAlarm() != "",
	})
}

func (h *Host) getNotReadyReason(height uint64) string {
	switch lastNumber := h.signer.GetLastNumber(); {
	case h.fatalErr != nil:
		return fmt.Sprintf("signing has stopped after a storage failure: %v", h.fatalErr)
	case h.signer.GetAlarm() != "":
		return "signing has stopped after an alarm: " + h.signer.GetAlarm()
	case lastNumber != nil && h.finality.GetHead().Header.Number >= *lastNumber:
		return fmt.Sprintf("signing has stopped: the host's stop statement ends the chain at number %d", *lastNumber)
	case h.describePoolAbsence() != "":
		return h.describePoolAbsence()
	case h.options.IsRefused != nil && h.options.IsRefused():
		return fmt.Sprintf("other nodes refuse this host's key, so its bonds may have left the pool after epoch %d; 'bucketchain stake status' shows them", h.environment.Chain.GetLatestEpoch().Index)
	case h.recovery.IsRecovering():
		return h.recovery.GetNotReadyReason()
	}
	return cmp.Or(h.recovery.DescribeMissingLimitCopies(), h.voter.GetNotReadyReason(height), h.gossip.GetNotReadyReason(), h.describeMissingVotes(), h.restorer.GetNotReadyReason())
}

// describeMissingVotes returns "" if the host has voted on one of the final blocks of the last stall timeout, or on a later one.
func (h *Host) describeMissingVotes() string {
	e, votedNumber := h.environment, h.voter.GetVotedNumber()
	headNumber := h.finality.GetHead().Header.Number
	if votedNumber > 0 && headNumber <= votedNumber+e.GetCurrentEpoch().CountBlocks(health.GetStallTimeout(e.Chain, headNumber)) {
		return ""
	}
	reason := "no vote since the start"
	if votedNumber > 0 {
		reason = fmt.Sprintf("no vote since number %d", votedNumber)
	}
	if !slices.ContainsFunc(e.Producers, e.IsReachable) {
		reason += ", and no producer is reachable"
	} else if h.voter.IsVerificationLagging() {
		reason += ", and blocks become final before this host has received and verified its buckets"
	}
	return reason
}

// GetStatus implements service.Node. A host that sees no finality cannot tell a halt from being cut off, so it is not ready.
func (h *Host) GetStatus() api.Status {
	status := h.health.GetStatus(&h.snapshot.Load().head.Header)
	status.Name, status.Role = h.environment.Directory.GetMember(h.environment.Self).Name, api.RoleChecker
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

// SubmitNotices implements service.Node.
func (h *Host) SubmitNotices(submitted []protocol.Notice) error {
	return h.notices.SubmitNotices(submitted)
}

// WatchChanges implements service.Checker.
func (h *Host) WatchChanges() <-chan struct{} { return h.lists.WatchChanges() }

// SubmitForInclusion implements service.Checker. A recovering host accepts transfers too, since forwarding signs nothing.
func (h *Host) SubmitForInclusion(transfer *protocol.Transfer, funds *service.Account, client string) (protocol.Hash, error) {
	return h.lists.SubmitForInclusion(transfer, funds, client)
}

// WithdrawSubmission implements service.Checker.
func (h *Host) WithdrawSubmission(id protocol.Hash, client string) {
	h.lists.WithdrawSubmission(id, client)
}

// GetInclusionList implements service.Checker.
func (h *Host) GetInclusionList(id protocol.Hash) *protocol.InclusionList {
	return h.lists.GetInclusionList(id)
}

// AnswerGateway returns the answer to a gateway's request, or nil. It is safe for concurrent use.
func (h *Host) AnswerGateway(message wire.Message) (wire.Message, error) {
	switch request := message.(type) {
	case *wire.FinalRequest:
		return h.readFinal(cmp.Or(request.Number, h.options.Records.GetLatestCertificate().Header.Number), nil)
	case *wire.ListRequest:
		lists, err := h.buckets.Store.FindLists(request.Hashes)
		return &wire.StoredLists{Lists: lists}, err
	case *wire.StoredBucketsRequest:
		answer, size, err := h.buckets.Store.ReadBuckets(request)
		if size == 0 {
			return nil, err
		}
		return answer, nil
	}
	return nil, nil
}

// GetParticipation implements service.Node.
func (h *Host) GetParticipation() api.Participation { return h.observer.GetParticipation() }
