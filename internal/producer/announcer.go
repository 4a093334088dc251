package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// overdueDelay is the time after a block is due from which hosts are asked whether it is final, every pollInterval.
	overdueDelay = time.Second
	pollInterval = 500 * time.Millisecond
	// pollHostCount is the count of hosts that one poll asks.
	pollHostCount = 3
	// startQueryCount is the count of hosts that are asked for their latest certificate when they first connect.
	startQueryCount = 4
)

// announcer exchanges certificates with the hosts.
type announcer struct {
	*environment.Environment
	// announced is the last certificate that this producer sent to the hosts.
	announced  *protocol.Certificate
	nextPoll   time.Duration
	queryCount int
}

// announce sends certificate to every host. Normally only the next leader does, whose header then names it.
func (a *announcer) announce(certificate *protocol.Certificate) {
	if a.announced != certificate && certificate.Header.Number > 0 {
		a.announced = certificate
		a.Network.Send(&wire.Final{Certificate: *certificate}, a.Hosts...)
	}
}

// pollIfOverdue covers a leader that did not announce the parent, and a certificate that only hosts have.
func (a *announcer) pollIfOverdue(session *agreement.Session) {
	if a.Uptime >= session.DueUptime+overdueDelay && a.IsTimerDue(&a.nextPoll, pollInterval) {
		a.announce(session.Parent)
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
