package main

import (
	"encoding/binary"

	abci "github.com/cometbft/cometbft/abci/types"
)

// CometBFT hashes, stores and publishes each transaction on its consensus goroutine. So a block has only two: the
// Merkle root of the transfers' IDs, and the concatenated transfers. The result of the first holds the root of the
// transfers' results.

func splitTransfers(batch []byte) (transfers []*transfer) {
	for ; len(batch) >= transferSize; batch = batch[transferSize:] {
		transfers = append(transfers, (*transfer)(batch))
	}
	return transfers
}

func buildIDTree(transfers []*transfer) ([]transferID, merkleTree) {
	ids := make([]transferID, len(transfers))
	return ids, buildTree(len(ids), func(buffer []byte, index int) []byte {
		ids[index] = transfers[index].computeID()
		return append(buffer, ids[index][:]...)
	})
}

// appendResult includes id, so that a result proof identifies its transfer without the inclusion proof.
func appendResult(buffer, id []byte, code uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, id...), code)
}

func newTxResults(resultRoot []byte) []*abci.ExecTxResult {
	return []*abci.ExecTxResult{{Data: resultRoot}, {}}
}
