package byzantine

import (
	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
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
		return hooks{policyHooks: newForgeryHooks(b, func(height uint64, _ *protocol.Header, isOwn bool) *Forgery {
			if !isOwn {
				return nil
			}
			return &Forgeries[height%uint64(len(Forgeries)-1)]
		})}
	})
}

// GetForgeryNumber returns the number that InvalidBucket attacks with Forgeries[index].
// The last forgery also applies to every later number.
func GetForgeryNumber(fromNumber uint64, index int) uint64 {
	return fromNumber + forgerySpacing*uint64(index)
}

func newInvalidBucketHooks(b *instance) hooks {
	var sealedHeight uint64
	return hooks{
		policyHooks: newForgeryHooks(b, func(height uint64, parent *protocol.Header, _ bool) *Forgery {
			offset, last := parent.Number+1-b.FromNumber, uint64(len(Forgeries)-1)
			// The attempt after a void is honest.
			if height != parent.Height+1 || offset%forgerySpacing != 0 && offset < forgerySpacing*last {
				return nil
			}
			return &Forgeries[min(offset/forgerySpacing, last)]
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

// newForgeryHooks applies the forgery that selectForgery returns for a block, unless that is nil.
func newForgeryHooks(b *instance, selectForgery func(height uint64, parent *protocol.Header, isOwn bool) *Forgery) policyHooks {
	return policyHooks{
		editSelection: func(height uint64, parent *protocol.Header, listed, pending []*mempool.Entry) ([]*mempool.Entry, []*mempool.Entry) {
			if forgery := selectForgery(height, parent, true); forgery != nil && forgery.editSelection != nil {
				return forgery.editSelection(listed, pending)
			}
			return listed, pending
		},
		executeBlock: func(input producer.BlockInput) (*state.Execution, error) {
			forgery := selectForgery(input.Height, input.Parent, input.IsOwn)
			if forgery == nil || forgery.Kind == protocol.FraudListed && len(input.Listed) == 0 {
				return nil, nil
			}
			if input.IsOwn {
				b.recordEvent(input.Height, forgery.Name)
			}
			return forgery.forgeBlock(input)
		},
	}
}
