package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/addresses"
	"github.com/sitarapay/bucketchain/internal/p2p/router"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/platform/storage/segmentdb"
)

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
	// isRefused is transport.Network.IsRefused, or nil on a gateway.
	isRefused func() bool
	// overlay and router are nil on a gateway, and without leaves.
	overlay  *membership.Overlay
	router   *router.Router
	registry *prometheus.Registry

	// getAddressBook and announcements are nil on a gateway.
	getAddressBook func() *api.AddressBook
	announcements  *addresses.Gossip

	apiListener, profilingListener net.Listener
	// serveBackups is nil on a host.
	serveBackups func(context.Context) error
}

func newProcess(ctx context.Context, role api.Role, configuration *config.Config, logger *slog.Logger) (p *process, err error) {
	p = &process{role: role, name: configuration.Gateway.Name, config: configuration, loop: eventloop.NewRunner(), registry: newRegistry()}
	if role == api.RoleGateway {
		p.Member, err = loadGatewayMember(ctx, configuration, logger)
	} else if p.Member, err = loadMember(ctx, configuration, role, configuration.Leaf.Seeds, logger); err == nil {
		p.name = p.Keys.Name
	}
	if err == nil {
		err = CheckChainVersion(p.Chain)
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
	profile := segmentdb.HostProfile
	if role != api.RoleChecker {
		profile = segmentdb.ProducerProfile
	}
	if p.descriptors, err = getDescriptorBudget(0); err != nil { // openListeners subtracts the sockets
		return err
	}
	profile.MaxOpenFiles = p.descriptors.database
	// Nodes write at the same rate. With equal sizes, they would all start a segment during the same block.
	profile.SegmentSize -= rand.Int64N(profile.SegmentSize / 3)
	database, err := segmentdb.Open(p.config.DataDirectory, profile, p.logger)
	if err != nil {
		return err
	}
	p.closers = append(p.closers, database)
	p.database = applyWrapper[storage.Database](p.hooks.WrapDatabase, database)
	retention := p.config.Retention
	if role == api.RoleChecker { // A producer rebuilds a block only with its certificate.
		retention.ExtendCertificates(p.config.Checker.GetBucketRetention())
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
	var socketCount int
	if p.role == api.RoleGateway {
		upstreams := upstream.NewSet(upstream.Options{Chain: p.Chain, URLs: p.config.Gateway.Upstreams, Loop: p.loop, Logger: p.logger, SharedSocketCount: p.descriptors.limit / 16})
		p.network, p.Directory, socketCount = upstreams, upstreams.Directory, upstreams.CountSockets()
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
