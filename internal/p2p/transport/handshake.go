package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// protocolVersion covers the handshake, the chunks and the encoding of wire messages.
const protocolVersion = 4

// hello is what both ends send after TLS.
type hello struct {
	Instance instanceID
	Class    nodeClass
}

// After the hellos, the end with the higher key sends a verdict, and if that
// accepts, the other end answers with its own.
type verdict struct {
	Kind     uint8
	Sequence uint64        // With verdictAccept, from the end with the lower key.
	Proof    instanceProof // With verdictDuplicate.
}

const (
	verdictAccept    = iota
	verdictRedundant // The two instances already have a connection.
	verdictDuplicate // Another live instance has the receiver's key.
)

// anyPeer is the expected peer of an inbound connection.
const anyPeer = -1

var errRedundant = errors.New("the peer is already connected")

func (m *Mesh) createTLSConfig() (*tls.Config, error) {
	// Only the certificate's key matters: TLS proves possession of it, and identifyPeer looks it up in the directory.
	template, seed := &x509.Certificate{}, m.config.Key.Seed()
	key := ed25519.NewKeyFromSeed(seed[:])
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		MinVersion:         tls.VersionTLS13,
		CurvePreferences:   []tls.CurveID{tls.X25519},
		NextProtos:         []string{fmt.Sprintf("bucketchain/%d/%s", protocolVersion, m.config.ChainID)},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // VerifyConnection replaces chain verification.
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := m.identifyPeer(state)
			return err
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

func (m *Mesh) identifyPeer(state tls.ConnectionState) (wire.Peer, error) {
	if expected := m.tlsConfig.NextProtos[0]; state.NegotiatedProtocol != expected {
		return 0, fmt.Errorf("negotiated protocol is %q, expected %q", state.NegotiatedProtocol, expected)
	}
	key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return 0, fmt.Errorf("certificate key is %s, expected Ed25519", state.PeerCertificates[0].PublicKeyAlgorithm)
	}
	peer, exists := m.config.Directory.FindPeer(protocol.PublicKey(key))
	if !exists || peer == m.self || !m.config.Directory.IsAdmitted(peer) {
		return 0, fmt.Errorf("node key %x is not that of another member", []byte(key))
	}
	return peer, nil
}

// establish performs the handshake on socket, which it owns, and starts serving the connection.
func (m *Mesh) establish(socket net.Conn, expectedPeer wire.Peer) error {
	stopCloseOnCancel := context.AfterFunc(m.ctx, func() { _ = socket.Close() })
	candidate, err := m.authenticate(socket, expectedPeer)
	if err == nil {
		err = m.exchangeVerdicts(candidate)
	}
	stopCloseOnCancel() // This must precede serve, whose queued frames a stopping mesh flushes before it closes socket.
	if err != nil {
		_ = socket.Close() // The handshake error is the cause.
		return err
	}
	// A new goroutine does not keep the stack that the handshake grew.
	m.tasks.Go(func() { m.serve(candidate) })
	return nil
}

func (m *Mesh) authenticate(socket net.Conn, expectedPeer wire.Peer) (*connection, error) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	tuneSocket(raw)
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	batching := &batchingSocket{Conn: socket, raw: raw, mesh: m, reader: newSocketCall(unix.SYS_READ, raw.Read), writer: newSocketCall(unix.SYS_WRITE, raw.Write)}
	createStream := tls.Client
	if expectedPeer == anyPeer {
		createStream = tls.Server
	}
	stream := createStream(batching, m.tlsConfig)
	if err := stream.Handshake(); err != nil {
		return nil, err
	}
	peer, err := m.identifyPeer(stream.ConnectionState())
	if err != nil {
		return nil, err
	}
	if expectedPeer != anyPeer && peer != expectedPeer {
		return nil, fmt.Errorf("the address belongs to %s, expected %s", m.getName(peer), m.getName(expectedPeer))
	} else if expectedPeer != anyPeer {
		m.links.At(peer).hasProvedKey.Store(true)
	}
	if m.topology.Load().isUnassignedLeaf(peer) && m.unassignedLeafCount.Load() >= maxUnassignedLeafCount {
		return nil, fmt.Errorf("leaf %s has other uplinks, and %d such leaves are connected", m.getName(peer), maxUnassignedLeafCount)
	}
	if err := binary.Write(stream, binary.BigEndian, hello{m.instance, m.topology.Load().class}); err != nil {
		return nil, err
	}
	var received hello
	if err := binary.Read(stream, binary.BigEndian, &received); err != nil {
		return nil, err
	}
	candidate := newConnection(m, peer, batching, stream)
	candidate.instance = received.Instance
	candidate.timing = getLinkTiming(max(m.topology.Load().class, received.Class), candidate.isProducer || m.config.Directory.IsProducer(m.self))
	return candidate, nil
}

// exchangeVerdicts returns nil if and only if it installed candidate.
func (m *Mesh) exchangeVerdicts(candidate *connection) error {
	if proof, isDuplicate := m.probeOtherInstance(candidate); isDuplicate {
		m.config.Logger.Warn("two running processes have one peer's key", "peer", m.getName(candidate.peer),
			"refused_address", candidate.socket.RemoteAddr())
		err := candidate.writeVerdict(verdict{Kind: verdictDuplicate, Proof: proof})
		// Closing with the peer's verdict unread would reset the connection and could discard the proof.
		_, _ = m.readVerdict(candidate)
		return errors.Join(errRedundant, err)
	}
	if !m.hasLowerKey(candidate.peer) {
		if err := candidate.writeVerdict(verdict{Kind: verdictAccept}); err != nil {
			return err
		}
	}
	var err error
	if candidate.sequence, err = m.readVerdict(candidate); err != nil {
		return err
	}
	isInstalled := m.install(candidate)
	if m.hasLowerKey(candidate.peer) {
		answer := verdict{Kind: verdictRedundant}
		if isInstalled {
			answer = verdict{Kind: verdictAccept, Sequence: candidate.sequence}
		}
		if err := candidate.writeVerdict(answer); err != nil {
			candidate.close(err)
		}
	}
	if !isInstalled {
		return errRedundant
	}
	return nil
}

func (c *connection) writeVerdict(value verdict) error {
	return binary.Write(c.stream, binary.BigEndian, value)
}

// readVerdict returns an error unless the peer accepts. A valid proof of a duplicate stops the mesh.
func (m *Mesh) readVerdict(candidate *connection) (sequence uint64, err error) {
	var received verdict
	if err := binary.Read(candidate.stream, binary.BigEndian, &received); err != nil {
		return 0, err
	}
	if received.Kind == verdictDuplicate && m.verifyProof(received.Proof, m.self, m.instance) {
		m.stop(fmt.Errorf("%w: %s is connected to it", ErrDuplicateInstance, m.getName(candidate.peer)))
	}
	if received.Kind != verdictAccept {
		return 0, fmt.Errorf("the peer refused the connection with verdict %d", received.Kind)
	}
	return received.Sequence, nil
}
