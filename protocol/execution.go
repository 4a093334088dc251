package protocol

import (
	"crypto/sha256"
	"fmt"
	"math"

	"github.com/sitarapay/bucketchain/protocol/internal/multihash"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Result is the committed outcome of a transfer in a block.
type Result uint8

const (
	// ResultExecuted means that the amount moved.
	ResultExecuted Result = iota + 1
	// ResultFailed means that the funds were insufficient. The nonce is consumed, so the transfer can never execute.
	ResultFailed
	// ResultSkipped means a wrong nonce, a passed expiry or an unknown sender, and changes nothing.
	// Only a listed transfer may be skipped. It may have executed earlier, or may execute later.
	ResultSkipped
)

func (r Result) String() string {
	switch r {
	case ResultExecuted:
		return "executed"
	case ResultFailed:
		return "failed"
	case ResultSkipped:
		return "skipped"
	}
	return fmt.Sprintf("result(%d)", uint8(r))
}

func isSkipped(transfer *Transfer, number uint64, sender *trie.Slot) bool {
	return !sender.Exists || transfer.Nonce != sender.Nonce || number > transfer.Expiry || sender.Nonce == math.MaxUint64
}

// ApplyTransfer executes a transfer that passed the stateless checks, in the block with the given number of version 1 or 2.
// For a transfer to oneself, sender and recipient must be the same pointer.
func ApplyTransfer(transfer *Transfer, number uint64, sender, recipient *trie.Slot) Result {
	if isSkipped(transfer, number, sender) {
		return ResultSkipped
	}
	sender.Nonce++
	// A recipient can overflow only in a state that an earlier fraudulent bucket made up.
	overflows := recipient != sender && recipient.Balance > math.MaxUint64-transfer.Amount
	if sender.Balance < transfer.Amount+transfer.Fee || overflows {
		sender.Balance -= min(sender.Balance, transfer.Fee)
		return ResultFailed
	}
	sender.Balance -= transfer.Amount + transfer.Fee
	recipient.Balance += transfer.Amount
	recipient.Exists = true
	return ResultExecuted
}

// NewResultTree returns the Merkle tree of a bucket's transaction IDs with their results.
func NewResultTree(ids []Hash, results []Result) *MerkleTree {
	leaves, queue := make([]Hash, len(ids)), multihash.NewQueue()
	for index := range ids {
		preimage := encodeResultPreimage(&ids[index], results[index])
		queue.Add((*[32]byte)(&leaves[index]), preimage[:])
	}
	queue.Finish()
	return NewMerkleTree(leaves)
}

func encodeResultPreimage(id *Hash, result Result) (preimage [34]byte) {
	preimage[0], *(*Hash)(preimage[1:]), preimage[33] = byte(tagResult), *id, byte(result)
	return preimage
}

func hashResult(id Hash, result Result) Hash {
	preimage := encodeResultPreimage(&id, result)
	return sha256.Sum256(preimage[:])
}
