package transport

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// scheduleDial dials peer after a delay, unless it is connected or a dial is already pending.
func (m *Mesh) scheduleDial(peer wire.Peer) {
	link := m.links.At(peer)
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if !m.topology.Load().isDialed(peer) || !m.canDial(peer) {
		return
	}
	link.isDialing = true
	time.AfterFunc(max(m.topology.Load().drawDialDelay(peer, link.failureCount), m.getUnprovenDelay(peer)), func() {
		m.startTask(func() { m.dial(peer) })
	})
}

// canDial reports whether peer has an address, and neither a connection nor a pending dial. The caller holds the link's mutex.
func (m *Mesh) canDial(peer wire.Peer) bool {
	return peer != m.self && m.getAddress(peer) != "" && !m.links.At(peer).isDialing && !m.isConnected(peer)
}

func (m *Mesh) getAddress(peer wire.Peer) string {
	key := m.config.Directory.GetMember(peer).Key
	if m.config.GetAnnouncedAddress == nil {
		return m.config.Addresses[key]
	}
	return cmp.Or(m.config.GetAnnouncedAddress(key), m.config.Addresses[key])
}

func (m *Mesh) dial(peer wire.Peer) {
	link, address := m.links.At(peer), m.getAddress(peer)
	var err error
	var socket net.Conn
	if link.current.Load() == nil {
		if socket, err = m.openSocket(peer, address); err == nil {
			err = m.establish(socket, peer)
		}
	}
	link.mutex.Lock()
	if link.isDialing = false; link.hasProvedKey.Swap(false) {
		endpoint := socket.RemoteAddr().(*net.TCPAddr).AddrPort()
		link.announcedState = announcedState{provenAddress: address, provenEndpoint: netip.AddrPortFrom(endpoint.Addr().Unmap(), endpoint.Port())}
		// The peer checks this node's key after it has proved its own, and crypto/tls reports its alert with this Op.
		if alert, isAlert := errors.AsType[*net.OpError](err); isAlert && alert.Op == "remote error" {
			m.isRefused.Store(true)
		}
	} else if err != nil && m.isUnproven(peer, address) {
		m.postponeUnprovenDial(peer)
	}
	link.failureCount++ // serve resets it, so that a connection that closes at once also backs off.
	failureCount := link.failureCount
	link.mutex.Unlock()
	if isFirstForbidden := failureCount == 1 && errors.Is(err, errForbiddenAddress); (isFirstForbidden || err != nil && failureCount == reportedFailureCount) && m.ctx.Err() == nil {
		m.config.Logger.Warn("cannot connect to peer", "peer", m.getName(peer), "address", address, "error", err)
	}
	m.scheduleDial(peer)
}

// reportedFailureCount is the number of consecutive failed dials at which one warning is logged.
const reportedFailureCount = 12

// acceptConnections leaves connections in the listen backlog while maxInboundHandshakes are in progress.
// Unauthenticated clients that occupy every slot cannot isolate the node, because its own dials need no slot.
func (m *Mesh) acceptConnections() {
	slots := make(chan struct{}, maxInboundHandshakes)
	for m.ctx.Err() == nil {
		slots <- struct{}{}
		socket, err := m.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			<-slots
			m.config.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(fastDialWindow) // The usual cause is the file descriptor limit.
			continue
		}
		m.tasks.Go(func() {
			if err := m.establish(socket, anyPeer); err != nil {
				m.config.Logger.Debug("refused a connection", "address", socket.RemoteAddr(), "error", err)
			}
			<-slots
		})
	}
}
