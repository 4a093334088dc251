package producer

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/liveness"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// overdueDelay is the time after a block is due from which hosts are asked whether it is final, every pollInterval.
	overdueDelay = time.Second
	pollInterval = 500 * time.Millisecond
	// pollHostCount is the count of hosts that one poll asks.
	pollHostCount = 3
	// hostsPerAnnouncer is the count of hosts for which one more producer helps to announce a certificate.
	hostsPerAnnouncer = 128
	// startQueryCount is the count of hosts that are asked for their latest certificate when they first connect.
	startQueryCount = 4
)

// announcer exchanges certificates with the hosts.
type announcer struct {
	*environment.Environment
	liveness *liveness.Table
	// announced is the last certificate that this producer announced as a leader.
	announced *protocol.Certificate
	// latestNumbers holds the number of each producer's latest announcement, so that none is passed on twice.
	latestNumbers [protocol.MaxProducerCount]uint64
	nextPoll      time.Duration
	queryCount    int
}

// announce spreads the certificate that this producer's next header will name, so that every node verifies it before
// that header arrives.
func (a *announcer) announce(certificate *protocol.Certificate) {
	if a.announced != certificate && certificate.Header.Number > 0 {
		a.announced = certificate
		a.Network.Send(&wire.Announcement{Certificate: *certificate}, a.Producers...)
		a.sendToHosts(a.Self, certificate)
	}
}

// sendToHosts sends leader's certificate to this producer's share of the hosts. The running producers from leader on
// divide them.
func (a *announcer) sendToHosts(leader wire.Peer, certificate *protocol.Certificate) {
	senders, producerCount := []wire.Peer{leader}, wire.Peer(len(a.Chain.Producers))
	for next := (leader + 1) % producerCount; next != leader && len(senders)*hostsPerAnnouncer < len(a.Hosts); next = (next + 1) % producerCount {
		if !a.liveness.IsSuspected(next) {
			senders = append(senders, next)
		}
	}
	if rank := slices.Index(senders, a.Self); rank >= 0 {
		a.Network.Send(&wire.Final{Certificate: *certificate}, a.FilterHosts(func(host int) bool { return host%len(senders) == rank })...)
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
