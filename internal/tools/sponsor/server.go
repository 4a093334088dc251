package sponsor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/rs/cors"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const (
	// maxBodySize exceeds api.MaxBatchSize requests with the longest memo.
	maxBodySize = 1 << 20
	// maxBodyMemory bounds the declared sizes of the requests in progress.
	maxBodyMemory  = 256 << 20
	requestTimeout = 10 * time.Second
	pollInterval   = time.Second
)

// Serve answers requests and follows the latest block until ctx ends or a write of the charges fails.
func (s *Service) Serve(ctx context.Context, listener net.Listener) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	server := &http.Server{Handler: s.newHandler(stop), ReadTimeout: requestTimeout, WriteTimeout: 2 * requestTimeout, MaxHeaderBytes: 16 << 10}
	var tasks errgroup.Group
	tasks.Go(func() error {
		stop(server.Serve(listener))
		return nil
	})
	for timing.Sleep(ctx, pollInterval); ctx.Err() == nil; timing.Sleep(ctx, pollInterval) {
		if _, err := s.options.Client.RefreshLatestCertificate(ctx); err != nil && ctx.Err() == nil {
			s.options.OnError(fmt.Errorf("reading the latest block: %w", err))
		}
	}
	return errors.Join(context.Cause(ctx), server.Close(), tasks.Wait())
}

func (s *Service) newHandler(stop context.CancelCauseFunc) http.Handler {
	requestCounts := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "bucketchain_sponsor_requests_total", Help: "Requests for sponsorships, by HTTP status."}, []string{"code"})
	registry := prometheus.NewRegistry()
	registry.MustRegister(requestCounts, prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "bucketchain_sponsor_total_limit_used_ratio", Help: "The fees that were signed in this period, as a share of the total limit."},
		func() float64 { return float64(s.GetUsedTotal()) / float64(max(s.options.TotalLimit, 1)) }))
	mux, bodyMemory := http.NewServeMux(), semaphore.NewWeighted(maxBodyMemory)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET "+api.SponsorPath, func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, api.Sponsor{ChainID: s.options.Client.Chain().ID, PublicKey: s.options.Key.PublicKey()})
	})
	mux.Handle("POST "+api.SponsorshipsPath, promhttp.InstrumentHandlerCounter(requestCounts, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		granted, err := s.serveBatch(writer, request, bodyMemory)
		if err == nil {
			writeJSON(writer, http.StatusOK, granted)
			return
		}
		failure, isPublic := errors.AsType[*api.Error](err)
		if !isPublic {
			failure = api.NewError(api.CodeInternal, "the sponsor cannot store its charges")
			stop(err)
		}
		writeJSON(writer, cmp.Or(failure.Code.GetHTTPStatus(), http.StatusForbidden), failure)
	})))
	// A request carries its own signature and no cookie, so a page of any origin may send it.
	return cors.AllowAll().Handler(mux)
}

func (s *Service) serveBatch(writer http.ResponseWriter, request *http.Request, bodyMemory *semaphore.Weighted) (*api.Sponsorships, error) {
	size := request.ContentLength
	if size < 0 {
		size = maxBodySize
	}
	if size > maxBodySize {
		return nil, api.NewError(api.CodeTooLarge, "the body has %d bytes, maximum is %d", size, maxBodySize)
	}
	if !bodyMemory.TryAcquire(size) {
		return nil, api.NewError(api.CodeOverloaded, "too many requests are in progress")
	}
	defer bodyMemory.Release(size)
	var batch api.SponsorshipBatch
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, size)).Decode(&batch); err != nil {
		return nil, api.NewError(api.CodeBadRequest, "the body is not a JSON object with requests: %.200s", err)
	}
	return s.grantBatch(request.Context(), &batch)
}

func writeJSON(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // the requester has left
}
