package node

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/router"
	"github.com/sitarapay/bucketchain/internal/p2p/transport"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/iprange"
	"github.com/sitarapay/bucketchain/protocol"
)

// openMesh sets getAddressBook, announcements, network, isRefused, overlay and router, and returns the count of file descriptors that the mesh needs.
func (p *process) openMesh(ctx context.Context) (socketCount int, err error) {
	book, err := p.loadAddressBook(ctx)
	if err != nil {
		return 0, err
	}
	options := transport.Config{ChainID: p.Chain.ID, Directory: p.Directory, Key: p.Keys.NodeKey, Logger: p.logger}
	options.IsEpochOutdated = func() bool {
		epoch := p.Directory.GetLatestEpoch().Epoch
		return epoch.Record != nil && time.Since(epochs.GetDueTime(epoch)) > time.Duration(epoch.Configuration.EpochDurationMS)*time.Millisecond
	}
	listed, pinnedHosts := book.Resolve(p.Directory)
	isListed := func(peer wire.Peer) bool { return listed[p.Directory.GetMember(peer).Key] != "" }
	p.announcements = p.openAddressGossip(isListed)
	if err := p.setAddresses(&options, book, listed); err != nil {
		return 0, err
	}
	options.Overlay = p.Directory.NewOpenOverlay(isListed, func(peer wire.Peer) bool { return p.announcements.GetAddress(p.Directory.GetMember(peer).Key) != "" }, pinnedHosts)
	if p.overlay = options.Overlay; p.isLeaf() {
		var names []string
		for _, uplink := range p.overlay.GetUplinks(p.getPeer()) {
			names = append(names, options.Directory.GetMember(uplink).Name)
		}
		p.logger.Info("running as a leaf, because neither the address book nor public_address has an address for this host", "uplinks", names)
	} else {
		if options.Listener, err = p.listen("mesh_address", p.config.MeshAddress); err != nil {
			return 0, err
		}
		p.logger.Info("listening for nodes", "mesh_address", p.config.MeshAddress)
	}
	mesh, err := transport.NewNetwork(options, p.loop)
	if err != nil {
		return 0, err
	}
	p.network, p.isRefused, p.getAddressBook = mesh, mesh.IsRefused, p.followAddressBook(book, options.GetAnnouncedAddress)
	if p.overlay != nil {
		p.router = router.New(router.Options{
			Chain: p.Chain, Directory: p.Directory, Self: p.getPeer(), Key: p.Keys.NodeKey, Overlay: p.overlay, Loop: p.loop,
			Links: applyWrapper[wire.Network](p.hooks.WrapLinks, mesh), Seed: rand.Uint64(), Logger: p.logger,
		})
	}
	registerMeshMetrics(p.registry, mesh)
	return mesh.CountSockets(), nil
}

// setAddresses sets which addresses the mesh dials. A seed takes those of later producers from their announcements, so they count as announced.
func (p *process) setAddresses(options *transport.Config, book *config.AddressBook, listed map[protocol.PublicKey]string) (err error) {
	options.Addresses = maps.Clone(listed)
	if p.usesSeeds() {
		maps.DeleteFunc(options.Addresses, func(key protocol.PublicKey, address string) bool { return book.LaterProducers[key] == address })
	}
	options.GetAnnouncedAddress = func(key protocol.PublicKey) string { return cmp.Or(p.announcements.GetAddress(key), listed[key]) }
	if options.AllowedRanges, err = p.config.ParseAllowedRanges(); p.Chain.IsTestNetwork {
		options.AllowedRanges = iprange.All
	}
	return err
}

// followAddressBook returns the getter of the served book, whose result is the same pointer until the overlay changes.
func (p *process) followAddressBook(book *config.AddressBook, getAddress func(protocol.PublicKey) string) func() *api.AddressBook {
	var mutex sync.Mutex
	var served *config.AddressBook
	var servedRevision uint64
	return func() *api.AddressBook {
		mutex.Lock()
		defer mutex.Unlock()
		if revision := p.overlay.GetRevision(); served == nil || revision != servedRevision {
			served, servedRevision = book.ForCurrentMembers(p.Directory, getAddress), revision
		}
		return (*api.AddressBook)(served)
	}
}

func (p *process) isLeaf() bool { return p.overlay != nil && p.overlay.IsLeaf(p.getPeer()) }

// getRoleNetwork returns the network on which a producer or a host sends.
func (p *process) getRoleNetwork() wire.Network {
	if p.router == nil {
		return p.network
	}
	return p.router
}

// wrapHandler returns the receiver of the network's events.
func (p *process) wrapHandler(machine wire.Handler) wire.Handler {
	handler := applyWrapper(p.hooks.WrapHandler, machine)
	if p.router != nil {
		handler = p.router.WrapHandler(handler)
	}
	if p.announcements != nil {
		handler = p.announcements.Start(p.network, handler)
	}
	return handler
}
