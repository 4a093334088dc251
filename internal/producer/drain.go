package producer

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
)

// drainTimeout bounds how long a graceful stop waits for the blocks in flight.
const drainTimeout = 5 * time.Second

// Drain starts a graceful stop, and calls onDone once the producer has stopped signing. It runs on the loop.
//
// Until a sealed block is final, only the producers' disks may hold its transfers, and no other block can take its
// height. So the producer joins no further instance, and finishes those in which it has released a seal share.
func (p *Producer) Drain(onDone func()) {
	p.guard.Retire()
	deadline := p.node.Loop.Elapsed() + drainTimeout
	var poll func()
	poll = func() {
		isInFlight := !p.node.Loop.IsClosed() && slices.ContainsFunc(p.sessions, (*agreement.Session).HasReleasedShare)
		if isInFlight && p.areQuorumsConnected() && p.node.Loop.Elapsed() < deadline {
			p.options.Loop.After(minTickInterval, poll)
			return
		}
		if isInFlight {
			p.node.Logger.Warn("stopping with a block that may be sealed and is not final; keep the data directory", "height", p.getBase().Height)
		}
		p.node.Loop.Close()
		onDone()
	}
	poll()
}

// areQuorumsConnected reports whether enough producers and stake are connected to seal and certify a block.
// A leaf counts even without a direct link, because its votes arrive through its uplinks.
func (p *Producer) areQuorumsConnected() bool {
	epoch := p.node.GetCurrentEpoch()
	unreachable := slices.DeleteFunc(slices.Clone(epoch.ProducerPeers), func(peer wire.Peer) bool { return peer == p.node.Self || p.node.IsReachable(peer) })
	return len(unreachable) <= epoch.GetFaultLimit() && epoch.SumStake(p.node.IsReachable) >= epoch.PoolQuorum()
}
