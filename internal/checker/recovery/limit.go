package recovery

import (
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// limitDelayPerHost raises the longest delay between two rounds of limitCopies in a large network.
const limitDelayPerHost = 4 * time.Millisecond

// limitCopies counts the hosts that have stored the last number of this host's stop statement. Surveys cannot carry
// it, so these queries are routed if need be. The record notes their success, so they run once for each statement.
type limitCopies struct {
	holders             map[wire.Peer]bool
	stake               int
	nextSendTime, delay time.Duration
}

// sendLimit asks the hosts without a copy to store the last number, until a pool quorum has one.
func (g *Guard) sendLimit() {
	copies, now := &g.limitCopies, g.Loop.Elapsed()
	if !g.Signer.NeedsLimitCopies() || now < copies.nextSendTime {
		return
	}
	copies.delay = min(max(2*copies.delay, minQueryDelay), max(maxQueryDelay, time.Duration(len(g.Hosts))*limitDelayPerHost))
	copies.nextSendTime = now + copies.delay
	g.checkLimitQuorum() // This host alone may be a pool quorum.
	g.sendQuery(g.FilterHosts(func(host int) bool { return g.Hosts[host] != g.Self && !copies.holders[g.Hosts[host]] }))
}

// countLimitCopy takes a direct answer. A recovering sender may lack a record in which to keep its copy.
func (g *Guard) countLimitCopy(sender wire.Peer, answer *wire.RecoveryAnswer) {
	copies := &g.limitCopies
	if g.Signer.NeedsLimitCopies() && answer.Nonce == g.nonce && !answer.IsRecovering && !copies.holders[sender] &&
		answer.ReceiverLimit != nil && answer.ReceiverLimit.LastNumber == *g.Signer.GetLastNumber() {
		copies.holders[sender] = true
		copies.stake += int(g.Chain.Hosts[sender.HostIndex(g.Chain)].CheckerCount)
		g.checkLimitQuorum()
	}
}

func (g *Guard) checkLimitQuorum() {
	if g.limitCopies.stake+len(g.Signer.ListCheckers()) >= g.Chain.PoolQuorum() {
		g.Signer.RecordLimitCopies()
	}
}

// DescribeMissingLimitCopies returns "" unless the host has a stop statement that it could still forget with its machine.
func (g *Guard) DescribeMissingLimitCopies() string {
	if !g.Signer.NeedsLimitCopies() {
		return ""
	}
	return fmt.Sprintf("waiting for the hosts of %d checkers to store the last number of this host's stop statement", g.Chain.PoolQuorum())
}

// needsDirectAnswer reports whether answer came through a survey from hosts that may hold the last number that this host has lost.
func (g *Guard) needsDirectAnswer(answer *wire.RecoveryAnswer) bool {
	return answer != nil && answer.HasLimits && !g.Signer.HasRecord()
}
