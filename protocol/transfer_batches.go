package protocol

import "github.com/sitarapay/bucketchain/protocol/internal/multihash"

// ComputeSenderAddresses returns the address of each transfer's sender.
func ComputeSenderAddresses(transfers []Transfer) []Address {
	addresses, queue := make([]Address, len(transfers)), multihash.NewQueue()
	for index := range transfers {
		queueTagged(queue, (*[32]byte)(&addresses[index]), tagAddress, (*[32]byte)(&transfers[index].Sender))
	}
	queue.Finish()
	return addresses
}

// ComputeSignedHashes returns the SHA-256 of each transfer's ID and signatures. ids is parallel to transfers.
// Unlike an ID, such a hash differs between two valid signatures of one transfer. No rule of the protocol uses it.
func ComputeSignedHashes(transfers []Transfer, ids []Hash) []Hash {
	hashes, queue := make([]Hash, len(transfers)), multihash.NewQueue()
	var preimage []byte
	for index := range transfers {
		preimage = append(append(preimage[:0], ids[index][:]...), transfers[index].Signature[:]...)
		preimage = append(preimage, transfers[index].extension...)
		queue.Add((*[32]byte)(&hashes[index]), preimage)
	}
	queue.Finish()
	return hashes
}

// VerifyReferencedTransfers is VerifyTransfers for transfers that are not contiguous in memory.
func (e *Epoch) VerifyReferencedTransfers(transfers []*Transfer) []error {
	_, errs := e.verifyTransfers(transfers)
	return errs
}
