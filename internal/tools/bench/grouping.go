package bench

import (
	"iter"
	"slices"
	"time"
)

// groupTransfers yields runs of at most batchSize transfers whose offsets span at most window.
func groupTransfers(chunks <-chan []signedTransfer, batchSize int, window time.Duration) iter.Seq[[]openTransfer] {
	return func(yield func([]openTransfer) bool) {
		var group []openTransfer
		for chunk := range chunks {
			for _, transfer := range chunk {
				if len(group) == batchSize || len(group) > 0 && transfer.offset-group[0].offset > window {
					if !yield(group) {
						return
					}
					group = make([]openTransfer, 0, len(group))
				}
				group = append(group, openTransfer{signedTransfer: transfer})
			}
		}
		if len(group) > 0 {
			yield(group)
		}
	}
}

// splitBySenderAge gives new senders their own request. A response waits for its last transfer,
// and theirs may wait a block for their funding.
func splitBySenderAge(transfers []openTransfer) [][]openTransfer {
	if !slices.ContainsFunc(transfers, func(transfer openTransfer) bool { return transfer.isSenderNew != transfers[0].isSenderNew }) {
		return [][]openTransfer{transfers}
	}
	var genesisSenders, newSenders []openTransfer
	for _, transfer := range transfers {
		if transfer.isSenderNew {
			newSenders = append(newSenders, transfer)
		} else {
			genesisSenders = append(genesisSenders, transfer)
		}
	}
	return [][]openTransfer{genesisSenders, newSenders}
}
