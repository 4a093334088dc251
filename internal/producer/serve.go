package producer

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// An open snapshot grows with every commit, so it is closed when it is idle or old.
const (
	snapshotIdleTimeout = 5 * time.Second
	maxSnapshotAge      = 30 * time.Minute
)

// servedSnapshot is the snapshot that one peer is downloading.
type servedSnapshot struct {
	openedAt, usedAt time.Duration
	// mutex keeps a job from reading snapshot after it is closed, which sets it to nil.
	mutex    sync.Mutex
	snapshot *state.Snapshot
	isClosed bool
}

// serve builds, encodes and sends an answer outside the loop. A nil answer sends nothing.
func (p *Producer) serve(requester wire.Peer, buildAnswer func() wire.Message) {
	p.requests.push(requester, job{work: func() func() {
		if answer := buildAnswer(); answer != nil {
			p.network.Send(answer, requester)
		}
		return nil
	}})
}

func (p *Producer) serveFinal(requester wire.Peer, request *wire.FinalRequest) {
	p.serve(requester, func() wire.Message {
		certificate := p.store.GetHead()
		if request.Number != 0 && request.Number != certificate.Header.Number {
			certificate, _ = p.records.GetCertificate(request.Number) // The requester asks another node.
		}
		if certificate == nil || certificate.Header.Number == 0 {
			return nil
		}
		return &wire.Final{Certificate: *certificate}
	})
}

// serveSealedBlock answers only for a block that this producer asked votes for, because a host takes the answer as such a request.
func (p *Producer) serveSealedBlock(requester wire.Peer, request *wire.SealedBlockRequest) {
	if block := p.findSealedBlock(request.HeaderHash); block != nil && block.nextRepeat > 0 {
		p.network.Send(p.newSealedBlockMessage(block, true), requester)
	}
}

func (p *Producer) serveProducer(requester wire.Peer, message wire.Message) {
	switch request := message.(type) {
	case *wire.ProposalBodyRequest:
		p.serveBody(requester, request)
	case *wire.MissingTransfersRequest:
		if c := p.findCandidate(request.HeaderHash); c != nil && c.block != nil {
			transfers := c.block.body.Transfers
			p.serve(requester, func() wire.Message {
				answer := &wire.MissingTransfers{HeaderHash: request.HeaderHash}
				for index := range transfers {
					if request.Indexes.Has(uint32(index)) {
						answer.Transfers = append(answer.Transfers, transfers[index])
					}
				}
				return answer
			})
		}
	case *wire.ProposalPayloadRequest:
		if c := p.findCandidate(request.HeaderHash); c != nil && c.block != nil && request.Bucket < p.chain.BucketCount {
			answer := &wire.ProposalPayload{HeaderHash: c.hash, Bucket: request.Bucket, Payload: c.block.buckets[request.Bucket].Payload}
			p.serve(requester, func() wire.Message { return answer })
		}
	case *wire.BlocksRequest:
		p.serve(requester, func() wire.Message { return p.readBlocks(request) })
	case *wire.SnapshotRequest:
		p.serveSnapshot(requester)
	case *wire.SnapshotChunkRequest:
		p.serveChunk(requester, request)
	}
}

func (p *Producer) serveBody(requester wire.Peer, request *wire.ProposalBodyRequest) {
	if c := p.findCandidate(request.HeaderHash); c != nil && c.block != nil {
		body := c.block.body
		p.serve(requester, func() wire.Message { return newBodyMessage(body) })
		return
	}
	p.serve(requester, func() wire.Message {
		if !slices.Contains(p.store.ListBodies(request.Height), request.HeaderHash) {
			return nil
		}
		body, err := p.store.GetBody(request.Height, request.HeaderHash)
		if err != nil {
			return nil // The height finished meanwhile.
		}
		return newBodyMessage(body)
	})
}

func (p *Producer) readBlocks(request *wire.BlocksRequest) *wire.Blocks {
	answer, transferCount := &wire.Blocks{FirstNumber: request.FirstNumber}, 0
	for offset := range uint64(min(request.Count, maxBlocksPerRequest)) {
		final, err := p.store.GetFinal(request.FirstNumber + offset)
		if err != nil {
			answer.IsPruned = offset == 0 && errors.Is(err, blockstore.ErrPruned)
			break
		}
		answer.Blocks = append(answer.Blocks, wire.FinalBlock{Certificate: *final.Certificate, Block: final.Block.Block})
		if transferCount += len(final.Block.Transfers) + len(final.Block.Descriptors); transferCount >= maxTransfersPerAnswer {
			break
		}
	}
	return answer
}

func (p *Producer) serveSnapshot(requester wire.Peer) {
	p.closeSnapshot(requester)
	served := &servedSnapshot{openedAt: p.uptime, usedAt: p.uptime}
	p.peers[requester].snapshot = served
	p.serve(requester, func() wire.Message {
		served.mutex.Lock()
		defer served.mutex.Unlock()
		if served.isClosed {
			return nil
		}
		p.headMutex.RLock()
		defer p.headMutex.RUnlock()
		served.snapshot = p.accounts.OpenSnapshot()
		return &wire.SnapshotManifest{Certificate: *p.store.GetHead(), Manifest: served.snapshot.GetManifest()}
	})
}

func (p *Producer) serveChunk(requester wire.Peer, request *wire.SnapshotChunkRequest) {
	served := p.peers[requester].snapshot
	if served == nil {
		return
	}
	served.usedAt = p.uptime
	p.serve(requester, func() wire.Message {
		served.mutex.Lock()
		defer served.mutex.Unlock()
		snapshot := served.snapshot
		if snapshot == nil || snapshot.Number != request.Number || int(request.Index) >= snapshot.GetChunkCount() {
			return nil
		}
		return &wire.SnapshotChunk{Number: request.Number, Index: request.Index, Chunk: snapshot.EncodeChunk(int(request.Index))}
	})
}

func (p *Producer) closeIdleSnapshots() {
	for _, peer := range p.others {
		if served := p.peers[peer].snapshot; served != nil && (p.uptime > served.usedAt+snapshotIdleTimeout || p.uptime > served.openedAt+maxSnapshotAge) {
			p.closeSnapshot(peer)
		}
	}
}

func (p *Producer) closeSnapshot(requester wire.Peer) {
	served := p.peers[requester].snapshot
	if p.peers[requester].snapshot = nil; served == nil {
		return
	}
	p.loop.Go(func() func() {
		served.mutex.Lock()
		defer served.mutex.Unlock()
		if served.snapshot != nil {
			served.snapshot.Close()
		}
		served.snapshot, served.isClosed = nil, true
		return nil
	})
}
