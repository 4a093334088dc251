package recovery

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// The delay between two rounds of limitCopies starts at minLimitDelay. limitDelayPerHost raises its maximum in a large network.
const (
	minLimitDelay     = 200 * time.Millisecond
	limitDelayPerHost = 4 * time.Millisecond
)

// limitCopies counts the hosts that have stored the last number of this host's stop statement. Surveys cannot carry
// it, so these queries are routed if need be. The record notes their success, so they run once for each statement.
type limitCopies struct {
	// epoch is the Base of the current one. Messages and signing records name the owners of limits by its host indexes.
	epoch   *membership.Epoch
	holders *pool.Answers[struct{}]
	queries *pool.Collection
}

// getLimitEpoch returns limitCopies.epoch, after it has applied a change of the members.
func (g *Guard) getLimitEpoch() *membership.Epoch {
	if epoch := g.GetCurrentEpoch().Base; epoch != g.limitCopies.epoch {
		g.Signer.SetLimitPool(epoch.Epoch, epoch.PoolNumber, g.findPool)
		g.resetLimitCopies(epoch)
	}
	return g.limitCopies.epoch
}

// findPool returns an epoch with poolNumber whose hosts are known, or nil.
func (g *Guard) findPool(poolNumber uint64) *protocol.Epoch {
	for _, listed := range g.Chain.ListEpochs()[g.Chain.GetEpoch(poolNumber).Index:] {
		if epoch := g.Directory.GetEpoch(listed.FirstNumber); epoch.PoolNumber != poolNumber {
			break
		} else if epoch.HasKnownHosts() {
			return epoch.Epoch
		}
	}
	return nil
}

func (g *Guard) resetLimitCopies(epoch *membership.Epoch) {
	holders := pool.NewAnswers[struct{}](epoch)
	g.limitCopies = limitCopies{epoch, holders, g.CollectQuorum(pool.Query{
		Epoch: epoch, BuildRequest: g.buildQuery, IsMissing: holders.IsMissing,
		Backoff: pool.Backoff{Initial: minLimitDelay, Max: max(queryBackoff.Max, time.Duration(len(epoch.Hosts))*limitDelayPerHost)},
	})}
}

// sendLimit asks the hosts without a copy to store the last number, until a pool quorum has one.
func (g *Guard) sendLimit() {
	if g.getLimitEpoch(); g.Signer.NeedsLimitCopies() {
		g.limitCopies.holders.SetAnswer(g.Self, &struct{}{})
		g.checkLimitQuorum() // This host alone may be a pool quorum.
		g.limitCopies.queries.Poll(g.Loop.Elapsed())
	}
}

// countLimitCopy takes a direct answer. A recovering sender may lack a record in which to keep its copy.
func (g *Guard) countLimitCopy(sender wire.Peer, answer *wire.RecoveryAnswer) {
	if g.Signer.NeedsLimitCopies() && answer.Nonce == g.nonce && !answer.IsRecovering &&
		answer.ReceiverLimit != nil && *answer.ReceiverLimit == *g.Signer.GetLimit() {
		g.limitCopies.holders.SetAnswer(sender, &struct{}{})
		g.checkLimitQuorum()
	}
}

func (g *Guard) checkLimitQuorum() {
	if g.limitCopies.holders.HasQuorum() {
		g.Signer.RecordLimitCopies()
	}
}

// DescribeMissingLimitCopies returns "" unless the host has a stop statement that it could still forget with its machine.
func (g *Guard) DescribeMissingLimitCopies() string {
	if !g.Signer.NeedsLimitCopies() {
		return ""
	}
	return fmt.Sprintf("waiting for the hosts of %d checkers to store the last number of this host's stop statement", g.getLimitEpoch().PoolQuorum())
}

// needsDirectAnswer reports whether answer omits limits that this host may have lost: its own, or its copies of others'.
func (g *Guard) needsDirectAnswer(answer *wire.RecoveryAnswer) bool {
	return answer != nil && answer.HasLimits && !g.Signer.HasRecord()
}

// appendLimit appends the limit of owner, unless it is nil or owner is outside the pool.
func (g *Guard) appendLimit(limits []wire.HostLimit, owner wire.Peer, limit *wire.SigningLimit) []wire.HostLimit {
	if limit == nil || !g.getLimitEpoch().IsHost(owner) {
		return limits
	}
	return append(limits, wire.HostLimit{Host: uint32(g.getLimitEpoch().GetHostIndex(owner)), Limit: *limit})
}

// storeLimits verifies and stores those of limits that are new, and then calls done. It never does after an invalid one.
func (g *Guard) storeLimits(sender wire.Peer, limits []wire.HostLimit, done func()) {
	epoch, finishStep := g.getLimitEpoch(), eventloop.NewJoin(len(limits)+1, done)
	for _, entry := range limits {
		host, limit := int(entry.Host), &entry.Limit
		isOfPool := limit.PoolNumber == epoch.PoolNumber && epoch.HasKnownHosts()
		if isOfPool && host >= len(epoch.HostPeers) {
			return
		}
		if !isOfPool || !g.Signer.IsLowerLimit(host, limit) {
			finishStep()
			continue
		}
		key := sha256.Sum256(fmt.Appendf(nil, "limit %d %d %d %x", limit.PoolNumber, host, limit.LastNumber, limit.Signature[:]))
		g.Verify(sender, key, func() error { return g.Signer.VerifyLimit(epoch.Epoch, host, limit) }, func() {
			switch {
			case epoch.HostPeers[host] == g.Self:
				g.restoreLastNumber(limit.LastNumber)
			case g.getLimitEpoch() != epoch || !g.Signer.IsLowerLimit(host, limit):
			default:
				g.Signer.StorePeerLimit(host, limit)
			}
			finishStep()
		})
	}
	finishStep()
}

// storeEarlierLimit is storeLimits for this host's own limit, if that is from an earlier pool. limit may be nil.
func (g *Guard) storeEarlierLimit(sender wire.Peer, limit *wire.SigningLimit, done func()) {
	if limit == nil || limit.PoolNumber >= g.getLimitEpoch().PoolNumber || !g.Signer.IsLowerLastNumber(limit.LastNumber) {
		done()
		return
	}
	key := sha256.Sum256(fmt.Appendf(nil, "own limit %d %d %x", limit.PoolNumber, limit.LastNumber, limit.Signature[:]))
	g.Verify(sender, key, g.Signer.NewOwnLimitCheck(limit), func() {
		g.restoreLastNumber(limit.LastNumber)
		done()
	})
}

func (g *Guard) restoreLastNumber(lastNumber uint64) {
	if g.Signer.IsLowerLastNumber(lastNumber) {
		g.resetLimitCopies(g.getLimitEpoch())
		g.Signer.RestoreLastNumber(lastNumber)
	}
}

// selectPeerLimits returns the copies that one answer to receiver holds, and whether it omits any that are not in known.
// Those come first. The others fill the answer, because the receiver may have a higher number. A random rotation makes
// the answers of different hosts complement each other.
func (g *Guard) selectPeerLimits(receiver wire.Peer, known protocol.Bitmap) (limits []wire.HostLimit, hasMore bool) {
	var missing, others []uint32
	epoch := g.getLimitEpoch()
	hosts := g.Signer.ListLimitHosts().Indexes()
	start := g.Random.IntN(len(hosts) + 1)
	for _, host := range slices.Concat(hosts[start:], hosts[:start]) {
		switch {
		case epoch.HostPeers[host] == receiver:
		case known.Has(host):
			others = append(others, host)
		default:
			missing = append(missing, host)
		}
	}
	hosts = slices.Concat(missing, others)
	for _, host := range hosts[:min(len(hosts), wire.MaxAnswerLimitCount)] {
		limits = g.appendLimit(limits, epoch.HostPeers[host], g.Signer.GetPeerLimit(int(host)))
	}
	return limits, len(missing) > wire.MaxAnswerLimitCount
}
