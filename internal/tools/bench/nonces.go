package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// blockReadCost is the cost of reading a block of 5,000 transfers, in account reads.
	blockReadCost = 50
	// accountReadConcurrency hides the round trip of account reads.
	accountReadConcurrency = 256
	readTimeout            = 30 * time.Second
)

// nonceTable holds the next nonce of senders. A missing sender has nonce 0.
type nonceTable map[protocol.PublicKey]uint64

// readNonces returns the senders' verified nonces as of the latest verified block or a later one.
// It reads every block if that is cheaper than one proof for each sender, and if a producer still has them all.
func (r *runner) readNonces(ctx context.Context, senders []uint64) (nonceTable, error) {
	latest := &r.verifier.GetLatestCertificate().Header
	// A successor genesis starts with used nonces that none of its blocks shows.
	if r.Chain.Predecessor == (protocol.Predecessor{}) {
		if latest.StateRoot == r.Chain.StateRoot {
			return nonceTable{}, nil
		}
		if latest.Number*blockReadCost < uint64(len(senders)) {
			r.printProgress("reading nonces from %d blocks", latest.Number)
			nonces, err := r.readNoncesFromBlocks(ctx, latest)
			if err == nil || ctx.Err() != nil {
				return nonces, err
			}
			r.printProgress("%v", err)
		}
	}
	r.printProgress("reading the nonces of %d senders from account proofs", len(senders))
	return r.readNoncesFromProofs(ctx, senders, latest.Number)
}

// readNoncesFromBlocks authenticates the blocks by their parent hashes, so it verifies no further certificate.
func (r *runner) readNoncesFromBlocks(ctx context.Context, latest *protocol.Header) (nonceTable, error) {
	var mutex sync.Mutex
	nonces := nonceTable{}
	hashes, parentHashes := make([]protocol.Hash, latest.Number+1), make([]protocol.Hash, latest.Number+2)
	parentHashes[latest.Number+1] = latest.Hash()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(runtime.GOMAXPROCS(0), 16))
	for number := uint64(1); number <= latest.Number && ctx.Err() == nil; number++ {
		group.Go(func() error {
			return r.readFromProducers(ctx, 1, func(ctx context.Context, endpoint *client.Endpoint) error {
				block, err := endpoint.GetBlock(ctx, number)
				if err == nil {
					_, err = r.Chain.CheckBlockCommitment(block)
				}
				if err != nil {
					return err
				}
				hashes[number], parentHashes[number] = block.Header.Hash(), block.Header.ParentHash
				mutex.Lock()
				defer mutex.Unlock()
				for index := range block.Transfers {
					if transfer := &block.Transfers[index]; block.Results[index] != protocol.ResultSkipped {
						nonces[transfer.Sender] = max(nonces[transfer.Sender], transfer.Nonce+1)
					}
				}
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("reading blocks: %w", err)
	}
	for number := latest.Number; number > 0; number-- {
		if hashes[number] != parentHashes[number+1] {
			err := fmt.Errorf("%w: block %d has hash %s, its child names %s", protocol.ErrInvalid, number, hashes[number], parentHashes[number+1])
			r.recorder.recordWrongAnswer(err)
			return nil, err
		}
	}
	return nonces, nil
}

func (r *runner) readNoncesFromProofs(ctx context.Context, senders []uint64, minimumNumber uint64) (nonceTable, error) {
	const roundCount = 10
	var mutex sync.Mutex
	nonces := nonceTable{}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(accountReadConcurrency)
	for index := 0; index < len(senders) && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			key := protocol.DeriveTestAccountKey(senders[index]).PublicKey()
			return r.readFromProducers(groupContext, roundCount, func(ctx context.Context, endpoint *client.Endpoint) error {
				account, err := r.readAccount(ctx, endpoint, key.Address(), minimumNumber)
				if err == nil && account.Nonce > 0 {
					mutex.Lock()
					defer mutex.Unlock()
					nonces[key] = account.Nonce
				}
				return err
			})
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return nil, fmt.Errorf("reading nonces: %w", err)
	}
	return nonces, nil
}

// readAccount returns a verified account of at least minimumNumber.
func (r *runner) readAccount(ctx context.Context, endpoint *client.Endpoint, address protocol.Address, minimumNumber uint64) (*client.Account, error) {
	answer, err := endpoint.GetAccount(ctx, address)
	if err != nil {
		return nil, err
	}
	account, err := r.verifier.ForEndpoint(ctx, endpoint).VerifyAccount(address, answer)
	if err != nil {
		return nil, err
	}
	if number := account.GetCompleteNumber(); number < minimumNumber {
		return nil, fmt.Errorf("%s proves account %s at number %d, expected at least %d", endpoint.URL, address, number, minimumNumber)
	}
	return account, nil
}

// readFromProducers calls read with each healthy producer in turn until it succeeds, for up to roundCount rounds.
func (r *runner) readFromProducers(ctx context.Context, roundCount int, read func(context.Context, *client.Endpoint) error) error {
	err := errors.New("no producer is healthy")
	for round := 0; round < roundCount && ctx.Err() == nil; round++ {
		timing.Sleep(ctx, time.Duration(round)*statusInterval)
		for _, producer := range r.nodes.listHealthyProducers() {
			attemptContext, cancel := producer.deriveContext(ctx, readTimeout)
			err = read(attemptContext, producer.endpoint)
			cancel()
			if err == nil {
				return nil
			}
			r.recorder.recordWrongAnswer(err)
		}
	}
	return err
}
