package mempool

import (
	"encoding/binary"

	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

// Entry is a transfer with its hashes, which are computed once and outside the pool's lock. It is immutable.
type Entry struct {
	Transfer protocol.Transfer
	ID       protocol.Hash
	// ShortID names the transfer in compact proposals. It covers the signature, because a payload commits to the
	// signature and one ID can have several valid ones.
	ShortID uint64
	// Sender is the address of Transfer.Sender, and senderPrefix is the start of its trie key.
	Sender       protocol.Address
	senderPrefix uint32
}

// NewEntry returns the entry of transfer on the chain chainID. It verifies nothing.
func NewEntry(chainID protocol.Hash, transfer protocol.Transfer) *Entry {
	return NewEntries(chainID, []protocol.Transfer{transfer})[0]
}

// NewEntries is NewEntry for each transfer, on all cores if there are many.
func NewEntries(chainID protocol.Hash, transfers []protocol.Transfer) []*Entry {
	entries := make([]*Entry, len(transfers))
	_ = parallel.RunChunks(len(transfers), 4096, func(start, end int) error {
		chunk := transfers[start:end]
		ids, senders := protocol.ComputeTransferIDs(chainID, chunk), protocol.ComputeSenderAddresses(chunk)
		signedHashes, keys := protocol.ComputeSignedHashes(chunk, ids), protocol.ComputeTrieKeys(senders)
		for i := range chunk {
			// Entries share no allocation, because one pending transfer would retain its whole request.
			entries[start+i] = &Entry{
				Transfer: chunk[i], ID: ids[i], ShortID: binary.BigEndian.Uint64(signedHashes[i][:]),
				Sender: senders[i], senderPrefix: binary.BigEndian.Uint32(keys[i][:]),
			}
		}
		return nil
	})
	return entries
}

// isExpired reports whether the block after the last final one is past the transfer's expiry.
func (p *Pool) isExpired(transfer *protocol.Transfer) bool {
	return transfer.Expiry <= p.head.Number
}
