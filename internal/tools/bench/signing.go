package bench

import (
	"context"
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// chunkSize is the count of transfers that one goroutine signs at a time.
	chunkSize = 256
	// lookaheadCount is the count of transfers that a run beyond Load.PresignLimit keeps signed ahead.
	lookaheadCount = 1 << 16
	// keyCacheSize is the slot count of each signing goroutine's direct-mapped key cache.
	keyCacheSize = 1 << 13
)

// signedTransfer is a transfer that is ready to send.
type signedTransfer struct {
	id      protocol.Hash
	encoded []byte
	offset  time.Duration
	// isSenderNew marks a sender outside the genesis, whose transfer may wait for the one that funds it.
	isSenderNew bool
}

// signingChunk is a run of consecutive transfers. signed may be read once done is closed.
type signingChunk struct {
	planned []plannedTransfer
	signed  []signedTransfer
	done    chan struct{}
}

// startSigning signs the plan on every core, at most bufferedCount transfers ahead of the reader of chunks.
// It returns once that many are signed. chunks is in plan order, and is closed at the end of the plan or of ctx.
func startSigning(ctx context.Context, chain *protocol.Chain, traffic *plan, nonces nonceTable, bufferedCount int) <-chan *signingChunk {
	initialCount := (min(bufferedCount, traffic.transferCount) + chunkSize - 1) / chunkSize
	chunks, jobs := make(chan *signingChunk, initialCount), make(chan *signingChunk)
	for range runtime.GOMAXPROCS(0) {
		go func() {
			keys := make(keyCache, keyCacheSize)
			for chunk := range jobs {
				chunk.signTransfers(chain, nonces, keys)
			}
		}()
	}
	initial := make(chan *signingChunk, initialCount)
	closeInitial := sync.OnceFunc(func() { close(initial) })
	go func() {
		defer close(chunks)
		defer close(jobs)
		defer closeInitial()
		var planned []plannedTransfer
		transferCount, chunkCount := 0, 0
		for transfer := range traffic.transfers {
			planned = append(planned, transfer)
			if transferCount++; len(planned) < chunkSize && transferCount < traffic.transferCount {
				continue
			}
			chunk := &signingChunk{planned: planned, done: make(chan struct{})}
			planned = make([]plannedTransfer, 0, chunkSize)
			jobs <- chunk
			if chunkCount++; chunkCount <= initialCount {
				initial <- chunk
			}
			if chunkCount == initialCount {
				closeInitial()
			}
			select {
			case chunks <- chunk:
			case <-ctx.Done():
				return
			}
		}
	}()
	for chunk := range initial {
		<-chunk.done
	}
	return chunks
}

func (c *signingChunk) signTransfers(chain *protocol.Chain, nonces nonceTable, keys keyCache) {
	c.signed = make([]signedTransfer, len(c.planned))
	encodings := make([]byte, 0, len(c.planned)*protocol.MinTransferSize)
	for index, planned := range c.planned {
		recipient, key := keys.getKey(planned.recipient).PublicKey().Address(), keys.getKey(planned.sender)
		// The transfers never expire, because they are signed before the start time is known.
		transfer := protocol.Transfer{
			Recipient: recipient, Amount: planned.amount, Fee: chain.MinFee, Nonce: nonces[key.PublicKey()] + planned.sequence, Expiry: math.MaxUint64,
		}
		id, start := transfer.Sign(chain.ID, key), len(encodings)
		encodings = append(encodings, protocol.Encode(&transfer)...)
		c.signed[index] = signedTransfer{id: id, encoded: encodings[start:], offset: planned.offset, isSenderNew: planned.sender >= chain.AccountCount}
	}
	c.planned = nil
	close(c.done)
}

// keyCache saves the derivation for popular accounts, which costs as much as a signature.
type keyCache []struct {
	index uint64
	key   *protocol.PrivateKey
}

func (c keyCache) getKey(index uint64) protocol.PrivateKey {
	slot := &c[index%uint64(len(c))]
	if slot.key == nil || slot.index != index {
		slot.index, slot.key = index, new(protocol.DeriveTestAccountKey(index))
	}
	return *slot.key
}
