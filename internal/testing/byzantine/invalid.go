package byzantine

import (
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// The behaviors that make invalid blocks.
const (
	InvalidBucket    = "invalid-bucket"
	InvalidProposals = "invalid-proposals"
)

// forgerySpacing is the distance between the numbers that InvalidBucket attacks.
const forgerySpacing = 2

// EventSealed is recorded by InvalidBucket when the producer first sends a sealed header.
const EventSealed = "sealed"

func init() {
	register(InvalidBucket, api.RoleProducer, "with a quorum of producers, seals each kind of invalid bucket in turn", newInvalidBucketHooks)
	register(InvalidProposals, api.RoleProducer, "proposes only invalid blocks", func(b *instance) hooks {
		return hooks{PolicyHooks: NewForgeryHooks(b.Chain, b.recordEvent, func(height uint64, _ *protocol.Header, isOwn bool) *Forgery {
			if !isOwn {
				return nil
			}
			return &Forgeries[height%uint64(len(Forgeries)-1)]
		})}
	})
}

// GetForgeryNumber returns the number that InvalidBucket attacks with Forgeries[index].
// The last forgery also applies to every later number.
func GetForgeryNumber(chain *protocol.Chain, fromNumber uint64, index int) uint64 {
	return fromNumber + forgerySpacing*chain.GetGenesisEpoch().CountBlocks(time.Second)*uint64(index)
}

func newInvalidBucketHooks(b *instance) hooks {
	var sealedHeight uint64
	spacing := forgerySpacing * b.Chain.GetGenesisEpoch().CountBlocks(time.Second)
	return hooks{
		PolicyHooks: NewForgeryHooks(b.Chain, b.recordEvent, func(height uint64, parent *protocol.Header, _ bool) *Forgery {
			offset, last := parent.Number+1-b.FromNumber, uint64(len(Forgeries)-1)
			// The attempt after a void is honest.
			if height != parent.Height+1 || offset%spacing != 0 && offset < spacing*last {
				return nil
			}
			return &Forgeries[min(offset/spacing, last)]
		}),
		send: func(message wire.Message, peers []wire.Peer, send sendFunc) {
			if block, ok := message.(*wire.SealedBlock); ok && block.Sealed.Header.Height > sealedHeight {
				sealedHeight = block.Sealed.Header.Height
				b.injector.recordEvent(Event{Name: EventSealed, Height: sealedHeight})
			}
			send(message, peers...)
		},
	}
}
