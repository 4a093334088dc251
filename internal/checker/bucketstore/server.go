package bucketstore

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// readRate is the bytes of stored buckets that one producer may read each second. Each requested bucket adds minReadCost.
	readRate    = 32 << 20
	minReadCost = 1 << 10
	// All hosts share hostReadRate, in bytes a second, and a queue of maxHostRequests.
	hostReadRate    = 16 << 20
	maxHostRequests = 256
	// The pause after a receipt query is receiptPauseFactor times its duration, so queries use at most a third of a core.
	receiptPauseFactor = 2
	minReceiptPause    = 5 * time.Millisecond
	// maxReceiptPause applies when the process was suspended during a query.
	maxReceiptPause = 500 * time.Millisecond
)

// ServerOptions are a Server's dependencies.
type ServerOptions struct {
	*environment.Environment
	Store     *Store
	NewBudget budget.Factory
	// ReadCertificate runs outside the loop and returns the certificate of a number, or nil.
	ReadCertificate func(number uint64) (*protocol.Certificate, error)
	// RunAfterVerification calls its argument on the loop, once that does not delay a vote.
	RunAfterVerification func(func())
	// OnOwnAnswer receives the answers to this host's own receipt queries.
	OnOwnAnswer func(*wire.ReceiptAnswer)
}

// Server runs a Store's reads outside the loop. Its methods run on the loop.
// A failed read is logged, and the requester asks another host.
type Server struct {
	ServerOptions
	reads *budget.Budget
	// queries holds the latest unanswered receipt query of each host. One is answered at a time.
	queries     []receiptQuery
	isAnswering bool
	// hostRequests holds the requests of hosts that restore their buckets. The first is being answered.
	hostRequests []hostRequest
}

type hostRequest struct {
	*wire.StoredBucketsRequest
	sender wire.Peer
}

type receiptQuery struct {
	sender wire.Peer
	ids    []protocol.Hash
}

// NewServer returns an idle server.
func NewServer(options ServerOptions) *Server {
	return &Server{ServerOptions: options, reads: options.NewBudget(readRate, readRate)}
}

// HandleBucketsRequest sends stored buckets to a producer, within its budget, or queues the request of a mesh host.
func (s *Server) HandleBucketsRequest(sender wire.Peer, request *wire.StoredBucketsRequest) {
	if !s.Directory.IsProducer(sender) {
		s.queueHostRequest(hostRequest{request, sender})
		return
	}
	if !s.reads.AllowN(sender, (1+len(request.Buckets.Indexes()))*minReadCost) {
		return
	}
	s.Loop.Go(func() func() {
		answer, size, err := s.Store.ReadBuckets(request)
		s.logReadError(sender, err)
		return func() {
			if size > 0 && s.reads.AllowN(sender, size) {
				s.Network.Send(answer, sender)
			}
		}
	})
}

func (s *Server) queueHostRequest(request hostRequest) {
	queuedCount := 0
	for _, queued := range s.hostRequests {
		if queued.sender == request.sender {
			queuedCount++
		}
	}
	if queuedCount > restoreWindow || len(s.hostRequests) == maxHostRequests || s.Overlay.IsLeaf(request.sender) {
		return
	}
	if s.hostRequests = append(s.hostRequests, request); len(s.hostRequests) == 1 {
		s.RunAfterVerification(s.answerFirstHostRequest)
	}
}

// answerFirstHostRequest also sends an answer without a bucket, so that the host asks another at once.
func (s *Server) answerFirstHostRequest() {
	request := s.hostRequests[0]
	s.Loop.Go(func() func() {
		startTime := s.Loop.Elapsed()
		answer, size, err := s.Store.ReadBuckets(request.StoredBucketsRequest)
		s.logReadError(request.sender, err)
		pause := min(max(receiptPauseFactor*(s.Loop.Elapsed()-startTime), time.Duration(size)*time.Second/hostReadRate), maxReceiptPause)
		return func() {
			if err == nil {
				s.Network.Send(answer, request.sender)
			}
			s.Loop.After(pause, func() {
				if s.hostRequests = slices.Delete(s.hostRequests, 0, 1); len(s.hostRequests) > 0 {
					s.RunAfterVerification(s.answerFirstHostRequest)
				}
			})
		}
	})
}

func (s *Server) logReadError(requester wire.Peer, err error) {
	if err != nil {
		s.Logger.Error("reading a stored bucket for a peer failed", "peer", requester, "error", err)
	}
}

// HandleReceiptQuery queues a query of a host, which may be this one.
func (s *Server) HandleReceiptQuery(sender wire.Peer, query *wire.ReceiptQuery) {
	if s.Directory.IsProducer(sender) || len(query.IDs) > wire.MaxReceiptQuerySize {
		return
	}
	if index := slices.IndexFunc(s.queries, func(queued receiptQuery) bool { return queued.sender == sender }); index >= 0 {
		s.queries[index].ids = query.IDs
	} else {
		s.queries = append(s.queries, receiptQuery{sender, query.IDs})
	}
	s.answerNextQuery()
}

func (s *Server) answerNextQuery() {
	if s.isAnswering || len(s.queries) == 0 {
		return
	}
	s.isAnswering = true
	s.RunAfterVerification(s.answerFirstQuery)
}

func (s *Server) answerFirstQuery() {
	query := s.queries[0]
	s.queries = slices.Delete(s.queries, 0, 1)
	s.Loop.Go(func() func() {
		startTime := s.Loop.Elapsed()
		answers, err := s.Store.ProveTransactions(query.ids, s.ReadCertificate)
		s.logReadError(query.sender, err)
		pause := min(max(receiptPauseFactor*(s.Loop.Elapsed()-startTime), minReceiptPause), maxReceiptPause)
		return func() {
			// The oldest goes first: it holds the execution, if a later block skipped the same transfer.
			for _, answer := range slices.Backward(answers) {
				if query.sender == s.Self {
					s.OnOwnAnswer(answer)
				} else {
					s.Network.Send(answer, query.sender)
				}
			}
			s.Loop.After(pause, func() {
				s.isAnswering = false
				s.answerNextQuery()
			})
		}
	})
}
