package wire

import "github.com/sitarapay/bucketchain/protocol"

// MaxNoticesSize bounds the encoded notices of one Notices message.
const MaxNoticesSize = bucketMessageSize - smallMessageSize

// The codes 148 and 149 belong to this file.
func init() {
	register[NoticeInventory](148, Bulk, smallMessageSize+3*protocol.MaxBondCount/8)
	register[Notices](149, Bulk, bucketMessageSize)
}

// NoticeInventory lists the changes for which the sender holds a notice. The receiver answers with the Notices that the
// sender lacks, and with its own inventory if it lacks any.
type NoticeInventory struct {
	// EpochIndex is the sender's latest epoch. A receiver with another one ignores the message.
	EpochIndex uint64
	// Changes concatenates the bits of Update.Alive, Exiting and Guilty over that epoch's bond table, and one for a
	// configuration. Trailing zero bytes are omitted.
	Changes protocol.Bitmap
	// IsAnswer is set in an inventory that answers another, and gets no inventory in return.
	IsAnswer bool
}

// Notices holds notices that are valid in the epoch with EpochIndex.
type Notices struct {
	EpochIndex uint64
	Notices    protocol.NoticeList
}
