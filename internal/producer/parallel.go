package producer

import (
	"cmp"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

// Chunk sizes that make a goroutine's share last about 3 ms.
const (
	signatureChunkSize = 128
	hashChunkSize      = 4096
)

// forEachChunk calls process for consecutive ranges of count items, on all cores if there are several ranges.
// It returns the error of the lowest range, so the result does not depend on scheduling.
func forEachChunk(count, chunkSize int, process func(start, end int) error) error {
	if count <= chunkSize {
		return process(0, count)
	}
	errs := make([]error, (count+chunkSize-1)/chunkSize)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for chunk := range errs {
		group.Go(func() error {
			errs[chunk] = process(chunk*chunkSize, min(count, (chunk+1)*chunkSize))
			return nil
		})
	}
	return cmp.Or(group.Wait(), cmp.Or(errs...))
}

// verifyTransfers makes the stateless checks of the transfers at indexes. Its error is a *TransferError.
func verifyTransfers(chain *protocol.Chain, transfers []protocol.Transfer, indexes []int) error {
	if len(indexes) == 0 {
		return nil
	}
	return forEachChunk(len(indexes), signatureChunkSize, func(start, end int) error {
		batch := make([]protocol.Transfer, end-start)
		for offset, index := range indexes[start:end] {
			batch[offset] = transfers[index]
		}
		_, errs := chain.VerifyTransfers(batch)
		for offset, err := range errs {
			if err != nil {
				return &TransferError{indexes[start+offset], err}
			}
		}
		return nil
	})
}

// verifyAllTransfers is verifyTransfers for every index.
func verifyAllTransfers(chain *protocol.Chain, transfers []protocol.Transfer) error {
	indexes := make([]int, len(transfers))
	for index := range indexes {
		indexes[index] = index
	}
	return verifyTransfers(chain, transfers, indexes)
}

// newEntries hashes transfers. It verifies nothing.
func newEntries(chain *protocol.Chain, transfers []protocol.Transfer) []*mempool.Entry {
	entries := make([]*mempool.Entry, len(transfers))
	_ = forEachChunk(len(transfers), hashChunkSize, func(start, end int) error {
		for index := start; index < end; index++ {
			entries[index] = mempool.NewEntry(chain.ID, transfers[index])
		}
		return nil
	})
	return entries
}

func splitEntries(entries []*mempool.Entry) ([]protocol.Transfer, []protocol.Hash) {
	transfers, ids := make([]protocol.Transfer, len(entries)), make([]protocol.Hash, len(entries))
	for index, entry := range entries {
		transfers[index], ids[index] = entry.Transfer, entry.ID
	}
	return transfers, ids
}
