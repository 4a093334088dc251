package submission

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// copyCount sources receive each batch at once, so that one that is slow, censors or lies delays nothing.
	copyCount      = 2
	forwardTimeout = 2 * time.Second
	// refusalTimeout is how long after one source's refusal the other may still accept.
	refusalTimeout = 250 * time.Millisecond
	// One more source receives a batch after each silenceTimeout in which its sources have answered no batch at all.
	// An overloaded source still answers older ones, so overload adds no copy.
	silenceTimeout = 250 * time.Millisecond
)

var (
	errNoUpstream   = api.NewError(api.CodeNotReady, "no upstream of this gateway accepts transfers")
	errUnconfirmed  = api.NewError(api.CodeNotReady, "an upstream refused the transfer for a reason that this gateway's state does not confirm")
	errBatchRefused = api.NewError(api.CodeOverloaded, "an upstream refused the batch with this transfer; send it again for the reason")
)

// verifiedCodes are the refusals that SubmitTransfers has ruled out. An upstream that gives one is a block ahead, or lies.
var verifiedCodes = []api.ErrorCode{api.CodeNonceUsed, api.CodeExpired, api.CodePruned, api.CodeInvalidTransfer}

// forwardBatch returns zero IDs, and a nil error for each transfer that any source accepts.
func (f *Forwarder) forwardBatch(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	f.forwardedBatches.Inc()
	f.forwardedTransfers.Add(float64(len(transfers)))
	return make([]protocol.Hash, len(transfers)), submitToSources(f.Upstreams.RankNodes(false), transfers)
}

func countAnswers(nodes []*upstream.Node) (count uint64) {
	for _, node := range nodes {
		count += node.SubmissionAnswerCount.Load()
	}
	return count
}

// submitToSources returns the best answer for each transfer. A node that fails is replaced by the next.
func submitToSources(nodes []*upstream.Node, transfers []protocol.Transfer) []error {
	encoded, errs := make([][]byte, len(transfers)), make([]error, len(transfers))
	for index := range transfers {
		encoded[index], errs[index] = protocol.Encode(&transfers[index]), errNoUpstream
	}
	answers, silence := make(chan []error, len(nodes)), time.NewTimer(silenceTimeout)
	defer silence.Stop()
	var timeout <-chan time.Time
	var askedCount, activeCount, answerCount int
	for requiredCount := copyCount; cmp.Or(errs...) != nil; {
		for ; activeCount+answerCount < requiredCount && askedCount < len(nodes); activeCount, askedCount = activeCount+1, askedCount+1 {
			go func(node *upstream.Node) { answers <- submitBatch(node, encoded) }(nodes[askedCount])
		}
		if activeCount == 0 {
			break
		}
		silence.Reset(silenceTimeout)
		earlierAnswerCount := countAnswers(nodes[:askedCount])
		select {
		case <-silence.C:
			if answerCount == 0 && countAnswers(nodes[:askedCount]) == earlierAnswerCount {
				requiredCount++
			}
		case refusals := <-answers:
			activeCount--
			if refusals != nil && !slices.Contains(refusals, error(errNoUpstream)) {
				answerCount, timeout = answerCount+1, time.After(refusalTimeout)
			}
			for index, refusal := range refusals {
				// A retryable refusal overrides a terminal one, which only one source would then claim.
				reason, _ := errors.AsType[*api.Error](refusal)
				hasReason := !errors.Is(errs[index], errNoUpstream) && !errors.Is(errs[index], errUnconfirmed)
				switch {
				case errs[index] == nil || errors.Is(refusal, errNoUpstream):
				case reason != nil && slices.Contains(verifiedCodes, reason.Code):
					if !hasReason {
						errs[index] = errUnconfirmed
					}
				case reason == nil || reason.IsRetryable() || !hasReason:
					errs[index] = refusal
				}
			}
		case <-timeout:
			return errs
		}
	}
	return errs
}

// submitBatch returns the refusal of each transfer, or no slice if the node failed or is not ready.
// A transfer for which only the node failed gets errNoUpstream, so that the others keep their results.
func submitBatch(node *upstream.Node, encoded [][]byte) []error {
	ctx, cancel := context.WithTimeout(context.Background(), forwardTimeout)
	defer cancel()
	list, err := node.Submissions.SubmitTransactions(ctx, encoded, 0)
	if ctx.Err() == nil {
		node.SubmissionAnswerCount.Add(1)
	}
	refusals := make([]error, len(encoded))
	if first, isAPIError := errors.AsType[*api.Error](err); isAPIError && isRefusal(first) {
		for index := range refusals {
			// An upstream that ignores feed.GatewayHeader gives only the first transfer's reason.
			if refusals[index] = first; index > 0 && !first.IsRetryable() {
				refusals[index] = errBatchRefused
			}
		}
		return refusals
	}
	if err != nil || len(list.Results) != len(encoded) {
		return nil
	}
	for index, result := range list.Results {
		if result.Error != nil {
			if refusals[index] = result.Error; !isRefusal(result.Error) {
				refusals[index] = errNoUpstream
			}
		}
	}
	return refusals
}

// isRefusal reports whether failure concerns a transfer, and not the node or the request.
func isRefusal(failure *api.Error) bool {
	return slices.Contains([]int{http.StatusConflict, http.StatusGone, http.StatusUnprocessableEntity, http.StatusTooManyRequests}, failure.Code.GetHTTPStatus())
}
