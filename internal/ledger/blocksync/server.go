package blocksync

import (
	"errors"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// An open snapshot grows with every commit, so it is closed when it is idle or old.
const (
	snapshotIdleTimeout = 30 * time.Second
	maxSnapshotAge      = time.Hour
)

// Server answers other nodes' requests for certificates, blocks and snapshots. Its methods run on the loop.
type Server struct {
	*environment.Environment
	ledger *ledger.Ledger
	// snapshots holds the snapshot that each producer is downloading, or nil.
	snapshots []*servedSnapshot
}

type servedSnapshot struct {
	openedAt, usedAt time.Duration
	// mutex keeps a job from reading snapshot after it is closed, which sets it to nil.
	mutex    sync.Mutex
	snapshot *state.Snapshot
	isClosed bool
}

// NewServer returns the server of ledger.
func NewServer(environment *environment.Environment, ledger *ledger.Ledger) *Server {
	return &Server{Environment: environment, ledger: ledger, snapshots: make([]*servedSnapshot, len(environment.Chain.Producers))}
}

// HandleMessage reports whether message is a producer's request for blocks or a snapshot, and answers it if so.
func (s *Server) HandleMessage(requester wire.Peer, message wire.Message) bool {
	switch request := message.(type) {
	case *wire.BlocksRequest:
		s.Serve(requester, func() (wire.Message, error) { return s.readBlocks(request) })
	case *wire.SnapshotRequest:
		s.serveSnapshot(requester)
	case *wire.SnapshotChunkRequest:
		s.serveChunk(requester, request)
	default:
		return false
	}
	return true
}

// ListMissingBlocks returns wire.Heartbeat.Missing. If there are too many ranges, the oldest ones are merged.
func (s *Server) ListMissingBlocks() (missing []wire.BlockRange) {
	for _, numbers := range s.ledger.Store.ListMissing() {
		missing = append(missing, wire.BlockRange(numbers))
	}
	missing = missing[max(0, len(missing)-wire.MaxMissingRangeCount):]
	missing[0].First = 0
	return missing
}

// HandleFinalRequest answers any node's request for a certificate.
func (s *Server) HandleFinalRequest(requester wire.Peer, request *wire.FinalRequest) {
	s.Serve(requester, func() (_ wire.Message, err error) {
		certificate := s.ledger.Store.GetHead()
		if request.Number != 0 && request.Number != certificate.Header.Number {
			certificate, err = s.ledger.Records.GetCertificate(request.Number)
		}
		if certificate == nil || certificate.Header.Number == 0 {
			return nil, err
		}
		return &wire.Final{Certificate: *certificate}, nil
	})
}

func (s *Server) readBlocks(request *wire.BlocksRequest) (wire.Message, error) {
	answer, transferCount := &wire.Blocks{FirstNumber: request.FirstNumber}, 0
	for offset := uint64(0); offset < uint64(min(request.Count, maxBlocksPerRequest)) && transferCount < maxTransfersPerAnswer; offset++ {
		final, err := s.ledger.Store.GetFinal(request.FirstNumber + offset)
		if errors.Is(err, blockstore.ErrPruned) || errors.Is(err, blockstore.ErrNotFinal) {
			break
		} else if err != nil {
			return nil, err
		}
		answer.Blocks = append(answer.Blocks, wire.FinalBlock{Certificate: *final.Certificate, Block: final.Block.Block})
		transferCount += len(final.Block.Transfers) + len(final.Block.Descriptors)
	}
	return answer, nil
}

func (s *Server) serveSnapshot(requester wire.Peer) {
	s.closeSnapshot(requester)
	served := &servedSnapshot{openedAt: s.Uptime, usedAt: s.Uptime}
	s.snapshots[requester] = served
	s.Serve(requester, func() (answer wire.Message, _ error) {
		served.mutex.Lock()
		defer served.mutex.Unlock()
		if !served.isClosed {
			s.ledger.ReadHead(func(head *protocol.Certificate, accounts *state.State) {
				served.snapshot = accounts.OpenSnapshot()
				answer = &wire.SnapshotManifest{Certificate: *head, Manifest: served.snapshot.GetManifest()}
			})
		}
		return answer, nil
	})
}

func (s *Server) serveChunk(requester wire.Peer, request *wire.SnapshotChunkRequest) {
	served := s.snapshots[requester]
	if served == nil {
		return
	}
	served.usedAt = s.Uptime
	s.Serve(requester, func() (wire.Message, error) {
		served.mutex.Lock()
		defer served.mutex.Unlock()
		snapshot := served.snapshot
		if snapshot == nil || snapshot.Number != request.Number || int(request.Index) >= snapshot.GetChunkCount() {
			return nil, nil
		}
		return &wire.SnapshotChunk{Number: request.Number, Index: request.Index, Chunk: snapshot.EncodeChunk(int(request.Index))}, nil
	})
}

// Tick closes the snapshots that are idle or old.
func (s *Server) Tick() {
	for requester, served := range s.snapshots {
		if served != nil && (s.Uptime > served.usedAt+snapshotIdleTimeout || s.Uptime > served.openedAt+maxSnapshotAge) {
			s.closeSnapshot(wire.Peer(requester))
		}
	}
}

func (s *Server) closeSnapshot(requester wire.Peer) {
	served := s.snapshots[requester]
	if s.snapshots[requester] = nil; served == nil {
		return
	}
	s.Loop.Go(func() func() {
		served.mutex.Lock()
		defer served.mutex.Unlock()
		if served.snapshot != nil {
			served.snapshot.Close()
		}
		served.snapshot, served.isClosed = nil, true
		return nil
	})
}
