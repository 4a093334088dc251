package producer

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/certification"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// overdueDelay is the time after a block is due from which hosts are asked whether it is final, every pollInterval.
	overdueDelay = time.Second
	pollInterval = 500 * time.Millisecond
	// pollHostCount is the count of hosts that one poll asks.
	pollHostCount = 3
	// sentHashCount exceeds the count of certificates that can be sent between two requests to send one.
	sentHashCount = 8
	// startQueryCount is the count of hosts that are asked for their latest certificate when they first connect.
	startQueryCount = 4
)

// announcer exchanges certificates with the hosts.
type announcer struct {
	*environment.Environment
	certifier *certification.Certifier
	// announced is the last certificate that this producer announced as a leader.
	announced *protocol.Certificate
	// latestNumbers holds the number of each producer's latest announcement, so that none is passed on twice.
	latestNumbers map[wire.Peer]uint64
	// sentHashes holds the latest certificates that were sent to the hosts, and sentNumber their highest number.
	sentHashes []protocol.Hash
	sentNumber uint64
	nextPoll   time.Duration
	queryCount int
}

func newAnnouncer(node *environment.Environment, certifier *certification.Certifier) *announcer {
	return &announcer{Environment: node, certifier: certifier, latestNumbers: map[wire.Peer]uint64{}}
}

// announce spreads the certificate that this producer's next header will name, so that every node verifies it before
// that header arrives.
func (a *announcer) announce(certificate *protocol.Certificate) {
	if a.announced != certificate && certificate.Header.Number > 0 {
		a.announced = certificate
		a.Network.Send(&wire.Announcement{Certificate: *certificate}, a.Producers...)
		a.sendToHosts(certificate)
	}
}

// sendToHosts sends a verified certificate, once, to the hosts whose home is this producer.
func (a *announcer) sendToHosts(certificate *protocol.Certificate) {
	if hash, number := certificate.Hash(), certificate.Header.Number; !slices.Contains(a.sentHashes, hash) {
		a.sentHashes, a.sentNumber = append(a.sentHashes[max(0, len(a.sentHashes)+1-sentHashCount):], hash), max(a.sentNumber, number)
		a.certifier.BroadcastCertificate(certificate)
	}
}

// sendParent sends the certificate, which may be nil, of a block whose child is sealed, unless the hosts have one.
// No vote on the child can precede it, so waiting for the leader's would cost more than the hosts' second verification.
func (a *announcer) sendParent(certificate *protocol.Certificate) {
	if certificate != nil && certificate.Header.Number > a.sentNumber {
		a.sendToHosts(certificate)
	}
}

// pollIfOverdue covers a leader that did not announce head, and a certificate that only hosts have.
func (a *announcer) pollIfOverdue(dueUptime time.Duration, head *protocol.Certificate) {
	if a.Uptime >= dueUptime+overdueDelay && a.IsTimerDue(&a.nextPoll, pollInterval) {
		a.announce(head)
		a.Network.Send(&wire.FinalRequest{}, a.SampleHosts(pollHostCount)...)
	}
}

// handleConnect finds blocks that only hosts remember, after every producer lost its disk.
func (a *announcer) handleConnect(host wire.Peer) {
	if a.queryCount < startQueryCount {
		a.queryCount++
		a.Network.Send(&wire.FinalRequest{}, host)
	}
}
