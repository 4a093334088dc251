// Package node runs one producer, host or gateway as a process: storage, mesh, event loop and HTTP server.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/node/explorer"
	"github.com/sitarapay/bucketchain/internal/node/httpserver"
	"github.com/sitarapay/bucketchain/internal/p2p/router"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

const databaseDirectoryName = "database"

// network is the mesh, or a gateway's upstreams.
type network interface {
	wire.Network
	Run(context.Context, wire.Handler) error
}

// process holds the parts of a running node.
type process struct {
	// Member has no keys on a gateway.
	*Member
	role   api.Role
	name   string
	config *config.Config
	hooks  Hooks
	logger *slog.Logger
	// stop ends the node with a fatal error.
	stop func(error)
	// closers are closed in reverse order, after every goroutine has returned.
	closers []io.Closer

	descriptors descriptorBudget
	directory   *storage.Directory
	database    storage.Database
	records     *records.Store
	loop        *eventloop.Runner
	network     network
	// overlay and router are nil on a gateway, and without leaves.
	overlay  *membership.Overlay
	router   *router.Router
	registry *prometheus.Registry

	// addressBook is nil on a gateway.
	addressBook *api.AddressBook

	apiListener, profilingListener net.Listener
	// serveBackups is nil on a host.
	serveBackups func(context.Context) error
}

// Run runs a node until ctx is cancelled, and then shuts it down and returns nil. It returns an error if the node
// cannot start, if storage fails, or if another process runs with the same keys. It sets the process's GC percent.
func Run(ctx context.Context, role api.Role, configuration *config.Config, hooks Hooks) error {
	runContext, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	logger := newLogger(configuration, os.Stderr)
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

func newProcess(ctx context.Context, role api.Role, configuration *config.Config, logger *slog.Logger) (p *process, err error) {
	p = &process{role: role, name: configuration.Gateway.Name, config: configuration, loop: eventloop.NewRunner(), registry: newRegistry()}
	if role == api.RoleGateway {
		p.Member, err = loadGatewayMember(ctx, configuration, logger)
	} else if p.Member, err = loadMember(ctx, configuration, role, configuration.Leaf.Seeds, logger); err == nil {
		p.name = p.Keys.Name
	}
	p.logger = logger.With("node", p.name)
	return p, err
}

func (p *process) closeAll() (err error) {
	for _, closer := range slices.Backward(p.closers) {
		if closeError := closer.Close(); !errors.Is(closeError, net.ErrClosed) {
			err = errors.Join(err, closeError)
		}
	}
	return err
}

// openStorage comes before openListeners, so that a second process on one directory reports the lock, not a port.
func (p *process) openStorage(role api.Role) (err error) {
	if p.directory, err = storage.OpenDirectory(p.config.DataDirectory, string(role)); err != nil {
		return err
	}
	p.closers = append(p.closers, p.directory)
	profile := storage.HostProfile
	if role != api.RoleChecker {
		profile = storage.ProducerProfile
	}
	if p.descriptors, err = getDescriptorBudget(0); err != nil { // openListeners subtracts the sockets
		return err
	}
	profile.MaxOpenFiles = p.descriptors.database
	// Nodes write alike. With one size, they would all flush during the same block.
	profile.MemTableSize -= rand.Uint64N(profile.MemTableSize / 3)
	database, err := storage.OpenDatabase(p.directory.GetPath(databaseDirectoryName), profile, p.logger)
	if err != nil {
		return err
	}
	p.closers = append(p.closers, database)
	p.database = applyWrapper[storage.Database](p.hooks.WrapDatabase, database)
	retention := p.config.Retention
	if role == api.RoleGateway && p.config.Gateway.Archive {
		retention = records.NewArchiveRetention()
	}
	p.records, err = records.Open(p.database, p.Chain, retention)
	return err
}

func (p *process) listen(key, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	p.closers = append(p.closers, listener)
	return listener, nil
}

func (p *process) openListeners(ctx context.Context) (err error) {
	socketCount := 2 * len(p.config.Gateway.Upstreams)
	if p.role == api.RoleGateway {
		p.network = upstream.NewSet(upstream.Options{Chain: p.Chain, URLs: p.config.Gateway.Upstreams, Loop: p.loop, Logger: p.logger})
	} else if socketCount, err = p.openMesh(ctx); err != nil {
		return err
	}
	if p.descriptors, err = getDescriptorBudget(socketCount); err != nil {
		return err
	}
	if p.apiListener, err = p.listen("http.address", p.config.HTTP.Address); err == nil && p.config.ProfilingAddress != "" {
		p.profilingListener, err = p.listen("profiling_address", p.config.ProfilingAddress)
	}
	return err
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
	served.Chain, served.Genesis, served.Records, served.AddressBook = p.Chain, p.Genesis, p.records, p.addressBook
	served.Metrics, served.Logger, served.Settings, served.Root = p.registry, p.logger, settings, explorer.NewHandler()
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
