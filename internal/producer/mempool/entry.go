package mempool

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

// Entry is a transfer with its hashes, which are computed once and outside the pool's lock. It is immutable.
type Entry struct {
	Transfer protocol.Transfer
	ID       protocol.Hash
	// ShortID is ComputeShortID of the transfer.
	ShortID uint64
	// Sender is the address of Transfer.Sender.
	Sender protocol.Address
}

// NewEntry returns the entry of transfer on the chain chainID. It verifies nothing.
func NewEntry(chainID protocol.Hash, transfer protocol.Transfer) *Entry {
	id := transfer.ComputeID(chainID)
	return &Entry{Transfer: transfer, ID: id, ShortID: ComputeShortID(id, &transfer), Sender: transfer.Sender.Address()}
}

// ComputeShortID returns the name of transfer, whose ID is id, in compact proposals. It covers the signatures,
// because a payload commits to them and one ID can have several valid ones.
func ComputeShortID(id protocol.Hash, transfer *protocol.Transfer) uint64 {
	preimage := append(append(make([]byte, 0, len(id)+2*len(transfer.Signature)), id[:]...), transfer.Signature[:]...)
	if transfer.Kind() == protocol.KindSponsored {
		signature := transfer.GetSponsorSignature()
		preimage = append(preimage, signature[:]...)
	}
	digest := sha256.Sum256(preimage)
	return binary.BigEndian.Uint64(digest[:])
}

// isExpired reports whether the block after the last final one is past the transfer's expiry.
func (p *Pool) isExpired(transfer *protocol.Transfer) bool {
	return transfer.Expiry <= p.head.Number
}

// NewEntries is NewEntry for each transfer, on all cores if there are many.
func NewEntries(chainID protocol.Hash, transfers []protocol.Transfer) []*Entry {
	entries := make([]*Entry, len(transfers))
	parallel.RunEach(len(transfers), 4096, func(index int) { entries[index] = NewEntry(chainID, transfers[index]) })
	return entries
}
