package node

import (
	"context"
	"math/rand/v2"
	"net/http"
	"runtime"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker"
	"github.com/sitarapay/bucketchain/internal/gateway"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/serving/httpserver"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
)

// Hooks let a fault injector wrap a node's parts. Each may be nil, and all are nil in bucketchain.
// Run calls them before the loop starts, in the order of the fields.
type Hooks struct {
	// WrapDatabase wraps the database of both the records store and the state machine.
	WrapDatabase func(storage.Database) storage.Database
	// WrapLinks wraps the direct connections beneath the router, which only a network with leaves has.
	WrapLinks func(wire.Network) wire.Network
	// EditProducerOptions and EditCheckerOptions may replace any dependency, such as the loop, network, file system or keys.
	EditProducerOptions func(*producer.Options)
	EditCheckerOptions  func(*checker.Options)
	// WrapProducerService wraps what the HTTP server of a producer calls.
	WrapProducerService func(service.Producer) service.Producer
	// WrapAPI wraps the HTTP server's handler.
	WrapAPI func(http.Handler) http.Handler
	// WrapHandler wraps the receiver of network events.
	WrapHandler func(wire.Handler) wire.Handler
}

func applyWrapper[T any](wrap func(T) T, value T) T {
	if wrap == nil {
		return value
	}
	return wrap(value)
}

// stateMachine is a producer, a host or a gateway.
type stateMachine interface {
	wire.Handler
	Start()
}

// newStateMachine also returns the role's part of the HTTP server's options.
func (p *process) newStateMachine(ctx context.Context) (stateMachine, httpserver.Options, error) {
	random := rand.New(rand.NewChaCha8(keys.GenerateEntropy()))
	switch p.role {
	case api.RoleProducer:
		return p.newProducer(ctx, random)
	case api.RoleGateway:
		return p.newGateway(random)
	}
	return p.newHost(random)
}

func (p *process) newProducer(ctx context.Context, random *rand.Rand) (stateMachine, httpserver.Options, error) {
	options := producer.Options{
		Chain: p.Chain, Directory: p.Directory, Index: p.Index, NodeKey: p.Keys.NodeKey, SealKey: p.Keys.SealShare, LoadSealKey: p.loadSealShare,
		Loop: p.loop, Network: p.getRoleNetwork(), Overlay: p.overlay, FileSystem: p.directory, Database: p.database, Records: p.records,
		Logger: p.logger, Metrics: p.registry, Random: random, OnFatal: p.stop, Settings: p.config.Producer,
		LoadGenesisState: func() (*state.State, error) { return p.loadGenesisState(ctx) },
	}
	if p.hooks.EditProducerOptions != nil {
		p.hooks.EditProducerOptions(&options)
	}
	machine, err := producer.New(options)
	if err != nil {
		return nil, httpserver.Options{}, err
	}
	p.serveBackups, err = p.openBackupServer(machine.Ledger, machine.CheckBackup)
	return machine, httpserver.Options{
		Node: applyWrapper[service.Producer](p.hooks.WrapProducerService, machine), AnswerGateway: machine.AnswerGateway, Feed: &machine.Feed,
	}, err
}

func (p *process) newGateway(random *rand.Rand) (stateMachine, httpserver.Options, error) {
	machine, err := gateway.New(gateway.Options{
		Chain: p.Chain, Loop: p.loop, Upstreams: p.network.(*upstream.Set), FileSystem: p.directory, Database: p.database, Records: p.records,
		Logger: p.logger, Metrics: p.registry, Random: random, OnFatal: p.stop, Settings: p.config.Gateway,
	})
	if err != nil {
		return nil, httpserver.Options{}, err
	}
	p.serveBackups, err = p.openBackupServer(machine.Ledger, machine.CheckCurrent)
	return machine, httpserver.Options{
		Node: machine, ForwardTransfers: machine.Forwarder.ForwardTransfers, AnswerGateway: machine.Server.AnswerGateway, Feed: &machine.Feed,
	}, err
}

func (p *process) loadGenesisState(ctx context.Context) (*state.State, error) {
	p.logger.Info("loading the genesis accounts", "account_count", p.Chain.AccountCount, "accounts_file", p.config.AccountsFile)
	return genesis.LoadState(ctx, p.Chain, p.config.AccountsFile)
}

func (p *process) newHost(random *rand.Rand) (stateMachine, httpserver.Options, error) {
	keyring := p.GetKeyring()
	options := checker.Options{
		Chain: p.Chain, Directory: p.Directory, Index: p.Index, NodeKey: p.Keys.NodeKey, Keys: keyring.Keys, KeyIndexes: keyring.Indexes,
		Loop: p.loop, Network: p.getRoleNetwork(), Overlay: p.overlay, FileSystem: p.directory, Database: p.database, Records: p.records,
		Logger: p.logger, Metrics: p.registry, Random: random, OnFatal: p.stop, Settings: p.config.Checker,
		WorkerCount: runtime.GOMAXPROCS(0), IsRefused: p.isRefused,
	}
	if p.hooks.EditCheckerOptions != nil {
		p.hooks.EditCheckerOptions(&options)
	}
	machine, err := checker.New(options)
	if err != nil {
		return nil, httpserver.Options{}, err
	}
	lastNumber, err := p.readLastNumber()
	if lastNumber != nil {
		p.loop.Post(func() { machine.RestoreLastNumber(*lastNumber) })
	}
	return machine, httpserver.Options{Node: machine, AnswerGateway: machine.AnswerGateway}, err
}
