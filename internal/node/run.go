// Package node runs one producer, host or gateway as a process: storage, mesh, event loop and HTTP server.
package node

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"runtime/debug"
	"sync"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/serving/explorer"
	"github.com/sitarapay/bucketchain/internal/serving/httpserver"
	"github.com/sitarapay/bucketchain/internal/serving/service"
)

// Run runs a node until ctx is cancelled, and then shuts it down and returns nil. It returns an error if the node
// cannot start, if storage fails, or if another process runs with the same keys. It sets the process's GC percent.
func Run(ctx context.Context, role api.Role, configuration *config.Config, hooks Hooks) error {
	runContext, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	logger := slog.New(standardError.FlushErrors(newLogger(configuration, standardError).Handler()))
	defer standardError.Flush()
	ignoreHangups(runContext, logger)
	p, err := newProcess(runContext, role, configuration, logger)
	if err != nil && ctx.Err() == nil {
		return err
	} else if err != nil {
		return nil
	}
	if isGCConfigured() {
		debug.SetGCPercent(configuration.GCPercent)
	}
	logger, p.hooks, p.stop = p.logger, hooks, stop
	if err = p.openStorage(role); err == nil {
		p.Chain = p.records.Epochs.Chain
		p.Directory = p.Directory.Bind(p.Chain)
		if err = p.openListeners(runContext); err == nil {
			err = p.serve(runContext, func() bool { return ctx.Err() != nil })
		}
	}
	if ctx.Err() != nil && (errors.Is(err, ctx.Err()) || errors.Is(err, context.Cause(ctx))) {
		err = nil
	}
	if err = errors.Join(err, p.closeAll()); err != nil {
		logger.Error("node stopped", "error", err)
		return err
	}
	logger.Info("node stopped")
	return nil
}

// serve returns the cause of the end of ctx, once nothing uses the storage any more. isGraceful reports whether
// that end was requested, and is not a fatal error.
func (p *process) serve(ctx context.Context, isGraceful func() bool) error {
	machine, served, err := p.newStateMachine(ctx)
	if err != nil {
		return err
	}
	if closer, hasFiles := machine.(io.Closer); hasFiles {
		p.closers = append(p.closers, closer)
	}
	p.registerStatusMetrics(served.Node)
	settings := p.config.HTTP
	if settings.MaxConnections > p.descriptors.api {
		settings.MaxConnections = p.descriptors.api
		p.logger.Warn("the limit on open files lowers http.max_connections", "limit", p.descriptors.limit, "max_connections", settings.MaxConnections)
	}
	served.Chain, served.Genesis, served.PossessionProofs, served.Records, served.GetAddressBook = p.Chain, p.Genesis, p.PossessionProofs, p.records, p.getAddressBook
	served.Metrics, served.Logger, served.Settings, served.Root = p.registry, p.logger, settings, explorer.NewHandler()
	if prover := p.openGenesisProver(); prover != nil {
		served.Node = genesisProvingService{served.Node.(service.Producer), prover}
	}
	server, err := httpserver.New(served)
	if err != nil {
		return err
	}
	server.Handler = applyWrapper(p.hooks.WrapAPI, server.Handler)
	debug.FreeOSMemory() // parsing the genesis and loading the state leave garbage far above the steady heap
	p.logger.Info("node started", "role", p.role, "chain_id", p.Chain.ID, "api_address", p.apiListener.Addr().String(), "data_directory", p.config.DataDirectory)
	p.loop.Post(machine.Start) // before the mesh posts its first event
	var group sync.WaitGroup
	// The mesh outlives the API and the loop, so that every accepted transfer is forwarded and every sealed block relayed.
	loopContext, stopLoop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		if drainer, hasBlocks := machine.(interface{ Drain(onDone func()) }); hasBlocks && isGraceful() {
			p.loop.Post(func() { drainer.Drain(stopLoop) })
		} else {
			stopLoop()
		}
	})
	meshContext, stopMesh := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() { p.stop(p.network.Run(meshContext, p.wrapHandler(machine))) })
	group.Go(func() {
		defer stopMesh()
		p.stop(server.Serve(ctx, p.apiListener))
		if flusher, hasOutput := machine.(interface{ Flush() }); hasOutput {
			flusher.Flush()
		}
		<-loopContext.Done()
	})
	if p.serveBackups != nil {
		group.Go(func() { p.stop(p.serveBackups(ctx)) })
	}
	if p.profilingListener != nil {
		group.Go(func() { p.stop(serveProfiles(ctx, p.profilingListener)) })
	}
	if isGCConfigured() {
		group.Go(func() { p.collectBetweenBlocks(ctx) })
	}
	p.loop.Run(loopContext)
	group.Wait()
	return context.Cause(ctx)
}

func newLogger(configuration *config.Config, output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: configuration.LogLevel}
	if configuration.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// FlushLog waits up to a second for the queued log lines of Run. A caller that ends the process during Run needs it.
func FlushLog() { standardError.Flush() }
