package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/tools/audit"
)

// followGCPercent suits a heap that consists of accounts, which hold no pointers.
const followGCPercent = 25

// followFlags turn the audit into a service.
type followFlags struct {
	isFollowing    bool
	metricsAddress string
	options        audit.FollowOptions
}

func addFollowFlags(command *cobra.Command) *followFlags {
	f := &followFlags{}
	command.Flags().BoolVar(&f.isFollowing, "follow", false, "check each new block until stopped, and report misconduct in the log and the metrics")
	command.Flags().StringVar(&f.options.StateDirectory, "state-dir", "", "with --follow: `directory` from which the audit resumes")
	command.Flags().StringVar(&f.metricsAddress, "metrics-address", "127.0.0.1:7490", "with --follow: `address` that serves /metrics")
	command.Flags().StringVar(&f.options.SnapshotDirectory, "snapshot", "", "with --follow: `directory` of an export or a backup to start from, if it is newer than --state-dir")
	command.MarkFlagsRequiredTogether("follow", "state-dir")
	for _, name := range []string{"history", "dishonest-hosts"} {
		command.MarkFlagsMutuallyExclusive("follow", name)
	}
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		if f.isFollowing {
			return rejectEmptyFlags(command, arguments)
		} else if command.Flags().Changed("metrics-address") || command.Flags().Changed("snapshot") {
			return errors.New("--metrics-address and --snapshot need --follow")
		}
		return nil
	}
	return f
}

func (f *followFlags) runService(command *cobra.Command, options audit.Options, isJSON bool) error {
	if options.SuccessionError != nil {
		return options.SuccessionError
	}
	listener, err := net.Listen("tcp", f.metricsAddress)
	if err != nil {
		return fmt.Errorf("--metrics-address: %w", err)
	}
	registry, routes := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	server := &http.Server{Handler: routes, ReadTimeout: 5 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute}
	defer server.Close()
	ctx, stop := context.WithCancelCause(command.Context())
	defer stop(nil)
	go func() { stop(server.Serve(listener)) }()
	f.options.Options, f.options.Metrics, f.options.Logger = options, registry, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	if isJSON {
		f.options.Logger = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil))
	}
	debug.SetGCPercent(followGCPercent)
	f.options.Logger.Info("loading the accounts", "metrics_url", "http://"+listener.Addr().String()+"/metrics")
	if err := audit.Follow(ctx, f.options); !errors.Is(err, context.Canceled) && !errors.Is(err, context.Cause(command.Context())) {
		return err
	}
	return nil
}
