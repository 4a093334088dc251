package blocksync

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// An open snapshot grows with every commit, up to the size of the state, so it is closed when it is idle.
	snapshotIdleTimeout = 30 * time.Second
	// maxSharedSnapshotAge is the age from which a gateway's request replaces the snapshot that gateways share.
	maxSharedSnapshotAge = time.Hour
	// missingPageDuration is how long heartbeats list one part of too many missing ranges.
	missingPageDuration = 5 * time.Second
)

// Server answers other nodes' requests for certificates, blocks and snapshots. Its methods run on the loop, unless stated.
type Server struct {
	*environment.Environment
	ledger *ledger.Ledger
	// snapshots has an element for each producer that has asked. All gateways share gatewaySnapshot.
	snapshots       map[wire.Peer]*servedSnapshot
	gatewaySnapshot servedSnapshot
}

type servedSnapshot struct {
	// idleDeadline is the value of Loop.Elapsed at which snapshot is closed, or 0.
	idleDeadline atomic.Int64
	mutex        sync.Mutex
	snapshot     *state.Snapshot
	manifest     *wire.SnapshotManifest
	// A request for a manifest gets the open snapshot until it is maxAge old.
	openedAt, maxAge time.Duration
}

// NewServer returns the server of ledger.
func NewServer(environment *environment.Environment, ledger *ledger.Ledger) *Server {
	return &Server{Environment: environment, ledger: ledger, snapshots: map[wire.Peer]*servedSnapshot{}, gatewaySnapshot: servedSnapshot{maxAge: maxSharedSnapshotAge}}
}

// HandleMessage reports whether message is a request for a Server, and answers it if so. Hosts get only certificates.
func (s *Server) HandleMessage(requester wire.Peer, message wire.Message) bool {
	switch message.(type) {
	case *wire.FinalRequest:
		s.Serve(requester, func() (wire.Message, error) { return s.answerRequest(nil, message) })
	case *wire.BlocksRequest, *wire.SnapshotRequest, *wire.SnapshotChunkRequest:
		if s.Directory.IsProducer(requester) {
			served := cmp.Or(s.snapshots[requester], &servedSnapshot{})
			s.snapshots[requester] = served
			s.Serve(requester, func() (wire.Message, error) { return s.answerRequest(served, message) })
		}
	default:
		return false
	}
	return true
}

// AnswerGateway returns the answer to a gateway's request, or nil. It blocks, and is safe for concurrent use.
// A heartbeat asks for the numbers of the missing blocks.
func (s *Server) AnswerGateway(request wire.Message) (wire.Message, error) {
	switch request := request.(type) {
	case *wire.Heartbeat:
		return &wire.Heartbeat{Missing: s.ListMissingBlocks()}, nil
	case *wire.ListRequest:
		lists, err := s.ledger.Store.FindLists(request.Hashes)
		return &wire.StoredLists{Lists: lists}, err
	}
	return s.answerRequest(&s.gatewaySnapshot, request)
}

func (s *Server) answerRequest(served *servedSnapshot, message wire.Message) (wire.Message, error) {
	switch request := message.(type) {
	case *wire.FinalRequest:
		return s.readCertificate(request.Number)
	case *wire.BlocksRequest:
		return s.readBlocks(request)
	case *wire.SnapshotRequest:
		return s.openSnapshot(served), nil
	case *wire.SnapshotChunkRequest:
		return s.readChunk(served, request), nil
	}
	return nil, nil
}

// ListMissingBlocks returns wire.Heartbeat.Missing. It is safe for concurrent use.
func (s *Server) ListMissingBlocks() []wire.BlockRange {
	return selectMissingPage(s.ledger.Store.ListMissing(), int(s.Loop.Elapsed()/missingPageDuration))
}

// selectMissingPage returns at most wire.MaxMissingRangeCount ranges that cover all. If that takes merging, the stored
// blocks between two ranges are left uncovered in one of the pages, which repeat as pageIndex grows.
func selectMissingPage(all []blockstore.Range, pageIndex int) (missing []wire.BlockRange) {
	const stride = wire.MaxMissingRangeCount - 1
	start := pageIndex % max(1, (len(all)-1+stride-1)/stride) * stride
	for _, numbers := range all[start:min(len(all), start+wire.MaxMissingRangeCount)] {
		missing = append(missing, wire.BlockRange(numbers))
	}
	missing[0].First, missing[len(missing)-1].Last = 0, all[len(all)-1].Last
	return missing
}

func (s *Server) readCertificate(number uint64) (_ wire.Message, err error) {
	certificate := s.ledger.Store.GetHead()
	if number != 0 && number != certificate.Header.Number {
		certificate, err = s.ledger.Records.GetCertificate(number)
	}
	if certificate == nil || certificate.Header.Number == 0 {
		return nil, err
	}
	return &wire.Final{Certificate: *certificate}, nil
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

func (s *Server) openSnapshot(served *servedSnapshot) wire.Message {
	served.mutex.Lock()
	defer served.mutex.Unlock()
	// No node accepts the state of number 0, so sharing it would refuse every gateway until it is closed.
	if now := s.Loop.Elapsed(); served.snapshot == nil || served.snapshot.Number == 0 || now >= served.openedAt+served.maxAge {
		served.close()
		if !s.ledger.ReadHead(func(head *protocol.Certificate, accounts *state.State) {
			served.snapshot, served.openedAt = accounts.OpenSnapshot(), now
			served.manifest = &wire.SnapshotManifest{Certificate: *head, Manifest: served.snapshot.GetManifest()}
		}) {
			return nil
		}
		served.idleDeadline.Store(int64(now + snapshotIdleTimeout))
	}
	return served.manifest
}

func (s *Server) readChunk(served *servedSnapshot, request *wire.SnapshotChunkRequest) wire.Message {
	served.mutex.Lock()
	snapshot := served.snapshot
	served.mutex.Unlock()
	if snapshot == nil || snapshot.Number != request.Number || int(request.Index) >= snapshot.GetChunkCount() {
		return nil
	}
	chunk := snapshot.EncodeChunk(int(request.Index))
	if chunk == nil {
		return nil
	}
	served.idleDeadline.Store(int64(s.Loop.Elapsed() + snapshotIdleTimeout))
	return &wire.SnapshotChunk{Number: request.Number, Index: request.Index, Chunk: chunk}
}

// Tick closes the idle snapshots.
func (s *Server) Tick() {
	for _, producer := range s.Producers {
		if served := s.snapshots[producer]; served != nil {
			s.closeIfIdle(served)
		}
	}
	s.closeIfIdle(&s.gatewaySnapshot)
	for producer, served := range s.snapshots { // A replaced producer's is closed last, in any order.
		if !s.Directory.IsAdmitted(producer) {
			s.closeIfIdle(served)
		}
	}
}

func (s *Server) closeIfIdle(served *servedSnapshot) {
	if deadline := served.idleDeadline.Load(); deadline != 0 && int64(s.Loop.Elapsed()) > deadline && served.idleDeadline.CompareAndSwap(deadline, 0) {
		s.Loop.Go(func() func() {
			served.mutex.Lock()
			defer served.mutex.Unlock()
			if served.idleDeadline.Load() == 0 {
				served.close()
			}
			return nil
		})
	}
}

// close requires mutex.
func (s *servedSnapshot) close() {
	if s.snapshot != nil {
		s.snapshot.Close()
	}
	s.snapshot, s.manifest = nil, nil
}
