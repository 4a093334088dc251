package httpserver

import (
	"fmt"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/rs/cors"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
)

var roleNames = map[api.Role]string{api.RoleProducer: "producer or gateway", api.RoleChecker: "checker"}

// route is one operation. The router and the OpenAPI document are both built from it.
type route struct {
	pattern, operation, summary string
	// role is empty if every role serves the route. A gateway serves those of a producer.
	role   api.Role
	handle func(http.ResponseWriter, *http.Request) (response, error)
	// pool, if not nil, bounds the whole of handle.
	pool workerPool
	// query names the query parameters. input and output are values of the JSON bodies' types, or nil.
	query         []string
	input, output any
	// otherContentType is a media type of the response that is not JSON.
	otherContentType string
}

func (s *Server) listRoutes() []route {
	waitQuery, pageQuery := []string{"wait", "timeout"}, []string{"cursor", "limit", "order"}
	return []route{
		{pattern: "GET /v1/status", operation: "get_status", summary: "The node's latest final block and readiness",
			handle: s.getStatus, output: api.Status{}},
		{pattern: "GET /v1/genesis", operation: "get_genesis", summary: "The encoded light genesis",
			handle: s.documents.getGenesis, query: []string{"format"}, otherContentType: contentTypeBinary},
		{pattern: "GET /v1/genesis/accounts/{address}", operation: "get_genesis_account", summary: "An account at number 0 with its proof", role: api.RoleProducer,
			handle: s.getGenesisAccount, output: api.Account{}},
		{pattern: "GET /v1/epochs", operation: "list_epochs", summary: "The proofs of consecutive epochs",
			handle: s.listEpochs, pool: s.bulkReads, query: []string{"from", "limit"}, output: api.EpochPage{}},
		{pattern: "GET /v1/epochs/{index}/state", operation: "get_epoch_state", summary: "A recent epoch's encoded record, bond table and payouts",
			handle: s.getEpochState, pool: s.bulkReads, otherContentType: contentTypeBinary},
		{pattern: "POST /v1/notices", operation: "submit_notices", summary: "Verify, store and spread exits, evidence or a configuration for the next update of the bond table",
			handle: s.submitNotices, input: api.NoticesRequest{}, output: api.NoticesAnswer{}},
		{pattern: "GET /v1/peers", operation: "get_peers", summary: "The address book, if the node is a seed for leaves",
			handle: s.documents.getPeers, output: api.AddressBook{}},
		{pattern: "GET /v1/certificates/{number}", operation: "get_certificate", summary: "The certificate of a number, or of \"latest\"",
			handle: s.getCertificate, pool: s.lookups, output: api.Certificate{}},
		{pattern: "POST /v1/transactions", operation: "submit_transactions", summary: "Submit one or many transfers", role: api.RoleProducer,
			handle: s.submitTransactions, query: []string{"wait", "timeout", "max_blocks", "stall", "stream"}, input: api.SubmitRequest{}, output: api.TransactionList{},
			otherContentType: contentTypeJSONLines},
		{pattern: "GET /v1/transactions/{id}", operation: "get_transaction", summary: "A transaction's status or receipt",
			handle: s.getTransaction, query: waitQuery, output: api.Transaction{}},
		{pattern: "GET /v1/transactions/{id}/trace", operation: "get_trace", summary: "When the node received and answered a transfer, and the stages of its block",
			handle: s.traces.getTrace, pool: s.bulkReads, output: api.Trace{}},
		{pattern: "GET /v1/accounts/{address}", operation: "get_account", summary: "An account with its proof",
			handle: s.getAccount, pool: s.lookups, query: []string{"allow_stale"}, output: api.Account{}},
		{pattern: "GET /v1/accounts/{address}/transactions", operation: "list_account_transactions", role: api.RoleProducer,
			summary: "An account's final transactions with their proofs, newest first",
			handle:  s.listAccountTransactions, query: []string{"cursor", "limit", "after", "wait", "timeout", "allow_stale"}, output: api.TransactionList{}},
		{pattern: "GET /v1/blocks/{number}", operation: "get_block", summary: "A final block", role: api.RoleProducer,
			handle: s.getBlock, pool: s.bulkReads, query: []string{"format"}, output: api.Block{}, otherContentType: contentTypeBinary},
		{pattern: "GET /v1/votes/{height}", operation: "get_votes", summary: "The signed votes that the node sent or received at a height",
			handle: s.getVotes, pool: s.bulkReads, output: api.Votes{}},
		{pattern: "POST /v1/inclusion-lists", operation: "submit_for_inclusion", summary: "Obtain an inclusion list for a transfer", role: api.RoleChecker,
			handle: s.submitForInclusion, query: []string{"timeout"}, input: api.InclusionRequest{}, output: api.InclusionList{}},
		{pattern: "GET /v1/inclusion-lists", operation: "list_inclusion_lists", summary: "The inclusion lists that the node has stored",
			handle: s.records.listInclusionLists, pool: s.bulkReads, query: pageQuery, output: api.InclusionListPage{}},
		{pattern: "POST /v1/fraud-proofs", operation: "submit_fraud_proof", summary: "Verify, store and spread a fraud proof",
			handle: s.submitFraudProof, input: api.FraudProofRequest{}, output: api.FraudProof{}},
		{pattern: "GET /v1/fraud-proofs", operation: "list_fraud_proofs", summary: "The fraud proofs that the node has verified",
			handle: s.records.listFraudProofs, pool: s.bulkReads, query: pageQuery, output: api.FraudProofPage{}},
		{pattern: "GET /v1/evidence", operation: "list_evidence", summary: "Evidence of double seals, votes and lists",
			handle: s.records.listEvidence, pool: s.bulkReads, query: pageQuery, output: api.EvidencePage{}},
		{pattern: "GET /v1/timings", operation: "list_timings", summary: "When the node reached each stage of recent blocks",
			handle: s.listTimings, pool: s.bulkReads, query: []string{"from"}, output: api.TimingsPage{}},
		{pattern: "GET /v1/participation", operation: "get_participation", summary: "Each host's recent votes and each producer's recent turns",
			handle: s.getParticipation, pool: s.bulkReads, output: api.Participation{}},
		{pattern: "GET /v1/events", operation: "stream_events", summary: "Certificates, fraud proofs, inclusion lists and evidence as server-sent events",
			handle: s.streamEvents, query: []string{"after"}, otherContentType: contentTypeEvents},
		{pattern: "GET " + feed.StreamPath, operation: "stream_feed", summary: "Sealed blocks and certificates for a gateway of this release", role: api.RoleProducer,
			handle: s.streamFeed, otherContentType: contentTypeBinary},
		{pattern: "POST " + feed.RequestPath, operation: "answer_gateway", summary: "Blocks, snapshots, buckets or records for a gateway of this release",
			handle: s.answerGateway, otherContentType: contentTypeBinary},
		{pattern: "GET /healthz", operation: "check_health", summary: "Succeeds while the process serves requests",
			handle: s.getStatus, output: api.Status{}},
		{pattern: "GET /readyz", operation: "check_readiness", summary: "Fails while the node catches up or finality is stalled",
			handle: s.checkReadiness, output: api.Status{}},
		{pattern: "GET /metrics", operation: "get_metrics", summary: "Prometheus metrics",
			handle: adaptHandler(promhttp.HandlerFor(s.options.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 8})), otherContentType: contentTypeText},
		{pattern: "GET /openapi.json", operation: "get_openapi", summary: "This document",
			handle: s.getOpenAPI, pool: s.bulkReads, output: map[string]any{}},
	}
}

func adaptHandler(handler http.Handler) func(http.ResponseWriter, *http.Request) (response, error) {
	return func(writer http.ResponseWriter, request *http.Request) (response, error) {
		handler.ServeHTTP(writer, request)
		return response{}, nil
	}
}

func (s *Server) buildHandler() http.Handler {
	mux := http.NewServeMux()
	methodsByPath := map[string][]string{}
	for _, route := range s.listRoutes() {
		method, path, _ := strings.Cut(route.pattern, " ")
		methodsByPath[path] = append(methodsByPath[path], method)
		mux.Handle(route.pattern, s.serveRoute(route))
	}
	for path, methods := range methodsByPath {
		mux.Handle(path, s.serveRoute(route{operation: "unknown", handle: func(writer http.ResponseWriter, request *http.Request) (response, error) {
			allowed := strings.Join(methods, ", ")
			writer.Header().Set("Allow", allowed)
			return response{}, api.NewError(api.CodeMethodNotAllowed, "method is %.20q, expected %s", request.Method, allowed)
		}}))
	}
	notFound := s.serveRoute(route{operation: "unknown", handle: func(_ http.ResponseWriter, request *http.Request) (response, error) {
		return response{}, api.NewError(api.CodeNotFound, "path %.200q is not a route; /openapi.json lists the routes", request.URL.Path)
	}})
	mux.Handle("/v1/", notFound)
	if s.options.Root != nil {
		mux.Handle("/", s.serveRoute(route{operation: "root", handle: adaptHandler(s.options.Root)}))
	} else {
		mux.Handle("/", notFound)
	}
	origins, _ := s.options.Settings.parseOrigins() // New has validated them
	if len(origins) == 0 {
		return mux // the library reads an empty list as every origin
	}
	return cors.New(cors.Options{
		AllowedOrigins: origins,
		AllowedHeaders: []string{"Content-Type", "Last-Event-ID"},
		ExposedHeaders: []string{"Retry-After", api.GoingFeeHeader},
		MaxAge:         3600,
	}).Handler(mux)
}

func (s *Server) serveRoute(route route) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		answer, err := response{}, error(errTooManyRequests)
		if s.requests.TryAcquire(1) {
			defer s.requests.Release(1)
			answer, err = s.callWithHeadWait(&route, writer, request)
		}
		if answer.isParked {
			return
		}
		status := s.writeResponse(writer, request, answer, err)
		s.requestCounts.WithLabelValues(route.operation, strconv.Itoa(status)).Inc()
	}
}

// callHandler turns a panic into the error internal, which is logged.
func (s *Server) callHandler(route *route, writer http.ResponseWriter, request *http.Request) (answer response, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic in %s: %v\n%s", route.operation, cause, debug.Stack())
		}
	}()
	if s.producer != nil {
		writer.Header().Set(api.GoingFeeHeader, strconv.FormatUint(s.producer.GetSuggestedFee(), 10))
	}
	if route.role == api.RoleProducer && s.producer == nil || route.role == api.RoleChecker && s.checker == nil {
		return response{}, api.NewError(api.CodeWrongRole, "only a %s serves %s", roleNames[route.role], route.pattern)
	}
	if route.pool == nil {
		return route.handle(writer, request)
	}
	handle := func() (err error) {
		answer, err = route.handle(writer, request)
		return err
	}
	if route.pool == s.bulkReads {
		err = s.runBulkRead(request, handle)
	} else {
		err = route.pool.run(request.Context(), handle)
	}
	return answer, err
}
