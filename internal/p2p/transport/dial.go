package transport

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// scheduleDial dials peer after a delay, unless it is connected or a dial is already pending.
func (m *Mesh) scheduleDial(peer wire.Peer) {
	link := m.links.At(peer)
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if peer == m.self || m.getAddress(peer) == "" || !m.topology.Load().isDialed(peer) || link.isDialing || link.current.Load() != nil {
		return
	}
	link.isDialing = true
	delay := m.topology.Load().drawDialDelay(peer, link.failureCount)
	if link.unprovenDialCount > 0 && m.isUnproven(peer, m.getAddress(peer)) {
		window := min(maxUnprovenDialWindow, 20*time.Millisecond<<min(link.unprovenDialCount, 16))
		delay = max(delay, window/2+rand.N(window/2))
	}
	time.AfterFunc(delay, func() {
		m.startTask(func() { m.dial(peer) })
	})
}

// isUnproven reports whether address rests only on the announcement of peer. The caller holds the link's mutex.
func (m *Mesh) isUnproven(peer wire.Peer, address string) bool {
	return address != m.links.At(peer).provenAddress && address != m.config.Addresses[m.config.Directory.GetMember(peer).Key]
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
	if link.current.Load() == nil {
		dialer := net.Dialer{Timeout: connectTimeout, Control: allowPortReuse}
		var socket net.Conn
		if socket, err = dialer.DialContext(m.ctx, "tcp", address); err == nil {
			err = m.establish(socket, peer)
		}
	}
	link.mutex.Lock()
	if link.isDialing = false; link.hasProvedKey.Swap(false) {
		link.provenAddress, link.unprovenDialCount = address, 0
	} else if err != nil && m.isUnproven(peer, address) {
		link.unprovenDialCount++
	}
	link.failureCount++ // serve resets it, so that a connection that closes at once also backs off.
	failureCount := link.failureCount
	link.mutex.Unlock()
	if err != nil && failureCount == reportedFailureCount && m.ctx.Err() == nil {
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
