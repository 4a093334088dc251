package bench

import (
	"bytes"
	"context"
	"iter"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// chunkSize is the count of transfers that one goroutine signs at a time.
	chunkSize = 256
	// lookaheadCount is the count of transfers that a run beyond Load.PresignLimit keeps signed ahead.
	lookaheadCount = 1 << 16
	// signingRate is below the transfers per second that one core signs, with both key derivations.
	signingRate = 10_000
	// keyCacheSize is the slot count of each signing goroutine's direct-mapped key cache.
	keyCacheSize = 1 << 13
)

// signedTransfer is a transfer that is ready to send.
type signedTransfer struct {
	id      protocol.Hash
	encoded []byte
	offset  time.Duration
	// sender and sequence are those of the plannedTransfer.
	sender, sequence uint64
	// isSenderNew marks a sender outside the genesis, whose transfer may wait for the one that funds it.
	isSenderNew bool
	// hasSuccessor marks a transfer whose nonce a later one of the plan waits for.
	hasSuccessor bool
}

// findMinFee returns the lowest fee that the next block and any announced epoch accept.
func (r *runner) findMinFee(ctx context.Context) uint64 {
	chain := r.Chain.GetSnapshot()
	if chain.GetLatestEpoch().Record != nil {
		// Without an answer, the epochs of the verified blocks decide.
		_ = r.readFromProducers(ctx, 1, func(ctx context.Context, endpoint *client.Endpoint) (err error) {
			chain, err = client.FetchEpochs(ctx, chain, endpoint)
			return err
		})
	}
	return chain.GetSafeMinFee(r.verifier.GetLatestCertificate().Header.Number + 1)
}

// startSigning signs the plan about bufferedCount transfers ahead of the reader of chunks, and returns once that many are
// signed. chunks is in plan order, and is closed at the end of the plan or of ctx.
func startSigning(ctx context.Context, chain *protocol.Chain, minFee uint64, traffic *plan, nonces nonceTable, memoSize uint, bufferedCount int) <-chan []signedTransfer {
	next, stop := iter.Pull(traffic.transfers)
	keys, memo := make([]keyCache, runtime.GOMAXPROCS(0)), strings.Repeat("m", int(memoSize))
	signNext := func(count, workerCount int) []signedTransfer {
		var planned []plannedTransfer
		for transfer, exists := next(); exists; transfer, exists = next() {
			if planned = append(planned, transfer); len(planned) == count {
				break
			}
		}
		signed := make([]signedTransfer, len(planned))
		parallel.RunWorkers(workerCount, len(planned), func(worker, index int) {
			signed[index] = signTransfer(chain, max(minFee, chain.GetLatestEpoch().MinFee), &planned[index], nonces, memo, &keys[worker])
			signed[index].hasSuccessor = planned[index].sequence+1 < traffic.countTransfers(planned[index].sender)
		})
		return signed
	}
	chunks := make(chan []signedTransfer, (bufferedCount+chunkSize-1)/chunkSize)
	for chunk := range slices.Chunk(signNext(bufferedCount, len(keys)), chunkSize) {
		chunks <- chunk
	}
	// During the run, signing takes only the cores that the rate needs, so that it delays no request.
	workerCount := min(len(keys), 1+int(float64(traffic.transferCount)/max(traffic.duration.Seconds(), 1)/signingRate))
	go func() {
		defer close(chunks)
		defer stop()
		for signedCount := bufferedCount; signedCount < traffic.transferCount; signedCount += workerCount * chunkSize {
			for chunk := range slices.Chunk(signNext(workerCount*chunkSize, workerCount), chunkSize) {
				select {
				case chunks <- chunk:
				case <-ctx.Done():
					return
				}
			}
		}
	}()
	return chunks
}

func signTransfer(chain *protocol.Chain, fee uint64, planned *plannedTransfer, nonces nonceTable, memo string, keys *keyCache) signedTransfer {
	recipient, key := keys.getKey(planned.recipient).PublicKey().Address(), keys.getKey(planned.sender)
	// The transfers never expire, because they are signed before the start time is known.
	transfer := protocol.Transfer{
		Recipient: recipient, Amount: planned.amount, Fee: fee, Nonce: nonces[key.PublicKey()] + planned.sequence, Expiry: math.MaxUint64, Memo: memo,
	}
	id := transfer.Sign(chain.ID, key)
	return signedTransfer{
		id: id, encoded: bytes.Clone(protocol.Encode(&transfer)), offset: planned.offset,
		sender: planned.sender, sequence: planned.sequence, isSenderNew: planned.sender >= chain.AccountCount,
	}
}

// keyCache saves the derivation for popular accounts, which costs as much as a signature.
type keyCache [keyCacheSize]struct {
	index uint64
	key   *protocol.PrivateKey
}

func (c *keyCache) getKey(index uint64) protocol.PrivateKey {
	slot := &c[index%uint64(len(c))]
	if slot.key == nil || slot.index != index {
		slot.index, slot.key = index, new(protocol.DeriveTestAccountKey(index))
	}
	return *slot.key
}
