// Package httpserver serves the HTTP API of docs/http-api.md over a node's service and records.
//
// No request waits for the node's event loop, and every kind of work has a limit beyond which requests are refused.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// Options are a server's dependencies.
type Options struct {
	Chain *protocol.Chain
	// Genesis and PossessionProofs are served at /v1/genesis.
	Genesis          *protocol.LightGenesis
	PossessionProofs []byte
	// GetAddressBook returns the immutable body of /v1/peers, which needs Settings.ServePeers. It is nil on a gateway.
	GetAddressBook func() *api.AddressBook
	// Node is a service.Producer or a service.Checker, which selects the routes.
	Node    service.Node
	Records *records.Store
	// ForwardTransfers, on a gateway, sends the transfers that Node has accepted upstream, and stores refusals in errs.
	ForwardTransfers func(transfers []protocol.Transfer, ids []protocol.Hash, errs []error)
	// AnswerGateway returns the answer to a gateway's request, or nil. Feed is nil on a host. Both may be nil.
	AnswerGateway func(request wire.Message) (wire.Message, error)
	Feed          *feed.Hub
	// Metrics is served at /metrics and receives the server's own metrics. It may be nil.
	Metrics *prometheus.Registry
	// Root, if not nil, serves every path that is neither a route nor under /v1/.
	Root http.Handler
	// Logger may be nil.
	Logger   *slog.Logger
	Settings Settings
}

// Server implements http.Handler.
type Server struct {
	http.Handler
	options Options
	// producer or checker is nil on a node of the other role.
	producer  service.Producer
	checker   service.Checker
	tlsConfig *tls.Config

	// lookups, bulkReads, verifications and accusations bound the cores that each kind of request uses.
	lookups, bulkReads, verifications, accusations workerPool
	submissions                                    *service.SubmissionQueue
	// syncs has the one worker for gateways' requests. A client first takes its element of syncClients, so clients alternate.
	syncs       workerPool
	syncClients [256]workerPool
	parking     parkingListener
	idle        idleConnections
	arrivals    *arrivalQueue
	stalled     *stallQueue
	// requests also bounds HTTP/2 streams, which the connection limit does not.
	requests                                            *semaphore.Weighted
	connections, waiters, subscriptions, streams, feeds *fairSemaphore
	// Fraud proofs have their own memory, so that slow uploads of them cannot block transfers.
	requestMemory, fraudProofMemory, responseMemory *fairSemaphore

	certificates       *lru.Cache[protocol.Header, *api.Certificate]
	requestCounts      *prometheus.CounterVec
	refusedConnections prometheus.Counter
	records            recordReader
	documents          documentCache
	traces             tracer
	// stopping is closed when shutdown begins, which releases waiters and event streams.
	stopping chan struct{}
	// unreadyCloses applies maxUnreadyCloseRate, and refusals applies refusalRatePerCore.
	unreadyCloses, refusals *rate.Limiter
}

// New returns a server that does not listen yet.
func New(options Options) (*Server, error) {
	settings := &options.Settings
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Metrics == nil {
		options.Metrics = prometheus.NewRegistry()
	}
	workerCount, lookupCount, bulkCount := settings.getWorkerCounts(options.ForwardTransfers != nil)
	s := &Server{
		options:          options,
		arrivals:         newArrivalQueue(),
		lookups:          make(workerPool, lookupCount),
		bulkReads:        make(workerPool, bulkCount),
		verifications:    make(workerPool, workerCount),
		accusations:      make(workerPool, 1),
		syncs:            make(workerPool, 1),
		feeds:            newFairSemaphore(settings.MaxGatewayFeeds),
		unreadyCloses:    rate.NewLimiter(maxUnreadyCloseRate, maxUnreadyCloseRate),
		refusals:         newRefusalLimiter(),
		connections:      newFairSemaphore(settings.MaxConnections),
		requests:         semaphore.NewWeighted(int64(settings.MaxConnections)),
		waiters:          newFairSemaphore(settings.MaxWaiters),
		subscriptions:    newFairSemaphore(settings.MaxConnections - settings.MaxConnections/16), // The rest is for payments and reads.
		streams:          newFairSemaphore(settings.MaxEventStreams),
		requestMemory:    newFairSemaphore(requestMemorySize),
		fraudProofMemory: newFairSemaphore(fraudProofMemorySize),
		responseMemory:   newFairSemaphore(responseMemorySize),
		stopping:         make(chan struct{}),
	}
	s.records.options, s.records.lookups, s.documents.options, s.traces.options = &s.options, s.lookups, &s.options, &s.options
	s.documents.encodeGenesis = sync.OnceValue(func() []byte { return protocol.Encode(options.Genesis) })
	s.documents.encodeGenesisJSON = sync.OnceValue(func() []byte { return encodeGenesisJSON(options.Genesis, options.Chain, options.PossessionProofs) })
	s.stalled = &stallQueue{getStatus: options.Node.GetStatus, arrivals: s.arrivals}
	s.producer, _ = options.Node.(service.Producer)
	s.checker, _ = options.Node.(service.Checker)
	if s.producer != nil {
		// More workers would leave no core for the blocks during a burst (journal/pipeline.md).
		s.submissions = &service.SubmissionQueue{
			SubmitBatch: s.producer.SubmitTransfers, BulkSize: bulkSubmissionSize,
			MaxWorkerCount: max(min(workerCount, 2), workerCount/2), MaxTransferCount: settings.MaxQueuedTransfers,
		}
		if options.ForwardTransfers != nil { // Phones then share signature batches and upstream requests.
			s.submissions.Interval = min(options.Chain.GetGenesisEpoch().BlockInterval()/100, maxGatewayBatchInterval)
		}
	}
	for index := range s.syncClients {
		s.syncClients[index] = make(workerPool, 1)
	}
	// lru.New fails only for a size below 1.
	s.certificates, _ = lru.New[protocol.Header, *api.Certificate](cacheEntryCount)
	s.records.events, _ = lru.New[uint64, []byte](cachedEventCount)
	if settings.TLSCertificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(settings.TLSCertificateFile, settings.TLSKeyFile)
		if err != nil {
			return nil, fmt.Errorf("tls_certificate_file %q and tls_key_file %q: %w", settings.TLSCertificateFile, settings.TLSKeyFile, err)
		}
		s.tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "http/1.1"}}
		if options.ForwardTransfers != nil { // A gateway parks its subscriptions, which HTTP/2 does not allow.
			s.tlsConfig.NextProtos = s.tlsConfig.NextProtos[1:]
		}
	}
	if err := s.registerMetrics(); err != nil {
		return nil, err
	}
	s.Handler = s.delayTransfers(s.buildHandler())
	return s, nil
}

// Serve serves listener, over TLS if configured, until ctx ends. It then answers every waiting request, and returns
// nil once no handler uses the node or the records any more. It closes listener, which must be a TCP listener, and may be called once.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	sockets, err := newSocketListener(listener)
	if err != nil {
		return err
	}
	limited := s.newLimitedListener(sockets)
	server := &http.Server{
		ConnContext:    addConnectionState,
		ConnState:      s.idle.trackState,
		Handler:        s.Handler,
		MaxHeaderBytes: maxHeaderSize,
		ReadTimeout:    time.Duration(s.options.Settings.ReadTimeoutMS) * time.Millisecond,
		WriteTimeout:   maxWaitTimeout + writeTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	if listener = limited; s.tlsConfig != nil {
		listener = tls.NewListener(listener, s.tlsConfig)
	}
	s.parking.start(listener, s.stopping)
	failure := make(chan error, 2)
	go func() { failure <- server.Serve(&s.parking) }()
	go func() { failure <- server.Serve(listener) }()
	select {
	case err = <-failure:
	case <-ctx.Done():
	}
	close(s.stopping)
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		err = errors.Join(err, server.Close())
	}
	defer s.parking.unanswered.Wait()
	// Close does not wait for handlers. Taking every request slot does, and refuses any later request.
	return errors.Join(err, s.requests.Acquire(context.WithoutCancel(ctx), int64(s.options.Settings.MaxConnections)))
}

func (s *Server) registerMetrics() error {
	s.requestCounts = prometheus.NewCounterVec(
		prometheus.CounterOpts{Name: "bucketchain_http_requests_total", Help: "Answered HTTP requests."}, []string{"operation", "status"})
	s.traces.receiptCounts = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "bucketchain_http_receipts_total", Help: "Receipts that answered a submission. A late one took over a block interval plus 1 s.",
	}, []string{"late"})
	s.traces.receiptCounts.WithLabelValues("true") // A rate needs a first sample of 0.
	s.refusedConnections = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "bucketchain_http_refused_connections_total", Help: "Connections that were refused for their queueing delay or for max_connections.",
	})
	connections := prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "bucketchain_http_connections", Help: "Open HTTP connections."},
		func() float64 { return float64(s.connections.getUsed()) })
	return errors.Join(s.options.Metrics.Register(s.requestCounts), s.options.Metrics.Register(s.traces.receiptCounts),
		s.options.Metrics.Register(s.refusedConnections), s.options.Metrics.Register(connections))
}
