package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

// collectLists sets lists to the verified inclusion list with the lowest anchor for each proposal that a history or a sampled node has.
func (a *auditor) collectLists(ctx context.Context) error {
	var verified verifiedSet[protocol.InclusionList, *protocol.InclusionList]
	parallel.Run(maxRequestCount, len(a.history.lists), func(index int) {
		received := a.history.lists[index]
		list, err := verified.add(received.List, withEpochs(a, nil, a.Chain.VerifyInclusionList))
		if errors.Is(err, errMissingEpochs) {
			return
		}
		isListed := err == nil && slices.Contains(protocol.ComputeTransferIDs(a.Chain.ID, list.Proposal.Transfers), received.ID)
		a.report.check(PromiseInclusion, isListed, "a client accepted a list that is invalid or lacks its transfer %s", received.ID)
	})
	sample, _ := a.splitSample()
	completeCount := visitPages(ctx, a, sample, (*client.Endpoint).ListInclusionLists, func(node *node, page *api.InclusionListPage) string {
		for _, served := range page.InclusionLists {
			_, err := verified.add(served.List, withEpochs(a, node, a.Chain.VerifyInclusionList))
			a.checkServedData(node, "inclusion list", err)
		}
		return page.NextCursor
	})
	if completeCount == 0 {
		return fmt.Errorf("%w: no node lists its inclusion lists", ErrUnavailable)
	}
	a.lists = map[protocol.Hash]*protocol.InclusionList{}
	for _, list := range verified.values {
		if hash := list.Proposal.Hash(); a.lists[hash] == nil || list.Anchor < a.lists[hash].Anchor {
			a.lists[hash] = list
		}
		for _, id := range protocol.ComputeTransferIDs(a.Chain.ID, list.Proposal.Transfers) {
			a.trackTransfer(id)
		}
	}
	a.report.InclusionListCount = len(a.lists)
	return nil
}

// checkListedTransfers checks that a listed transfer has its last result by the deadline, or is skipped in a block that can resolve the list.
func (a *auditor) checkListedTransfers() {
	for _, list := range a.lists {
		deadline := list.Deadline()
		if deadline > a.getFinalNumber() {
			a.report.PendingListCount++
			continue
		}
		for _, id := range protocol.ComputeTransferIDs(a.Chain.ID, list.Proposal.Transfers) {
			a.report.check(PromiseInclusion, a.occurrences[id].meetsList(list),
				"transfer %s was listed at anchor %d, but number %d is final without it", id, list.Anchor, deadline)
		}
	}
}

func (o *occurrence) meetsList(list *protocol.InclusionList) bool {
	return o.result != 0 && o.number <= list.Deadline() ||
		slices.ContainsFunc(o.skippedNumbers, func(number uint64) bool { return list.Proposal.GetFirstNumber() <= number && number <= list.Deadline() })
}
