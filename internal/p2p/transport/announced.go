package transport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/iprange"
)

// This file limits the dials of announced addresses, which any bonded host can point at a third party.

var (
	errForbiddenAddress = errors.New("the announced address is not public, and allowed_announced_ranges lacks it")
	errMovedName        = errors.New("the announced name has a new IP address, whose dial is not due")
)

// announcedState is the part of a link that its mutex guards for this file.
type announcedState struct {
	// provenAddress is the last address at which a dial found the peer's key, and provenEndpoint what it resolved to.
	provenAddress  string
	provenEndpoint netip.AddrPort
	// unprovenDialCount counts the later dials of anything else. Neither an inbound connection nor a new address resets it.
	unprovenDialCount int
	nextUnprovenTime  time.Time
}

func (m *Mesh) getListedAddress(peer wire.Peer) string {
	return m.config.Addresses[m.config.Directory.GetMember(peer).Key]
}

// isUnproven reports whether address rests only on the announcement of peer. The caller holds the link's mutex.
func (m *Mesh) isUnproven(peer wire.Peer, address string) bool {
	return address != m.links.At(peer).provenAddress && address != m.getListedAddress(peer)
}

// getUnprovenDelay returns the time until the address of peer may be dialed. The caller holds the link's mutex.
func (m *Mesh) getUnprovenDelay(peer wire.Peer) time.Duration {
	if !m.isUnproven(peer, m.getAddress(peer)) {
		return 0
	}
	return time.Until(m.links.At(peer).nextUnprovenTime)
}

// postponeUnprovenDial doubles the delay of the next such dial. It stays short for a producer, which a pool quorum has
// chosen, and does not grow long while this node may be offline. The caller holds the link's mutex.
func (m *Mesh) postponeUnprovenDial(peer wire.Peer) {
	link, limit := m.links.At(peer), maxUnprovenDialWindow
	if m.config.Directory.IsProducer(peer) || m.connectedCount.Load() == 0 {
		limit = shortUnprovenDialWindow
	}
	if minDialWindow<<link.unprovenDialCount < limit {
		link.unprovenDialCount++
	}
	window := min(limit, minDialWindow<<link.unprovenDialCount)
	link.nextUnprovenTime = time.Now().Add(window/2 + rand.N(window/2))
}

// checkEndpoint runs before each connection attempt to an announced address, after its name has been resolved to endpoint.
func (m *Mesh) checkEndpoint(peer wire.Peer, address string, endpoint netip.AddrPort) error {
	if !iprange.IsPublic(endpoint.Addr()) && !m.config.AllowedRanges.Contains(endpoint.Addr()) {
		return fmt.Errorf("%w: %s", errForbiddenAddress, endpoint.Addr())
	}
	link := m.links.At(peer)
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if address == link.provenAddress && endpoint != link.provenEndpoint {
		if time.Now().Before(link.nextUnprovenTime) {
			return errMovedName
		}
		m.postponeUnprovenDial(peer)
	}
	return nil
}

// openSocket connects to address, or to the address book's if address is announced and forbidden.
func (m *Mesh) openSocket(peer wire.Peer, address string) (net.Conn, error) {
	listed := m.getListedAddress(peer)
	dialer := net.Dialer{Timeout: connectTimeout, Control: func(network, resolved string, socket syscall.RawConn) error {
		if address != listed {
			endpoint, err := netip.ParseAddrPort(resolved)
			if err == nil {
				err = m.checkEndpoint(peer, address, endpoint)
			}
			if err != nil {
				return err
			}
		}
		return allowPortReuse(network, resolved, socket)
	}}
	socket, err := dialer.DialContext(m.ctx, "tcp", address)
	if errors.Is(err, errForbiddenAddress) && listed != "" {
		return m.openSocket(peer, listed)
	}
	return socket, err
}
