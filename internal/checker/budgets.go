package checker

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// repliesPerSecond limits the messages that one peer can make the host send. The burst is two seconds' worth.
	repliesPerSecond = 64
	// The bytes of stored buckets that one peer may read each second. Each request costs at least minReadCost.
	producerReadRate = 32 << 20
	hostReadRate     = 1 << 20
	minReadCost      = 16 << 10

	// The following budgets refill once per block interval, and at least once a second.

	// listSetsPerRefill limits the list sets, beyond a producer's first of each block, that it may have signed.
	listSetsPerRefill = 4
	// drawsPerRefill limits the draws that a producer may have the host compute.
	drawsPerRefill = 16
	// minBackupsPerRefill is the least count of this host's backup committees that a producer may request. Otherwise
	// the count is three quarters of the host's draw 0 committees; 30% silent stake needs about a fifth.
	minBackupsPerRefill = 8
	// burstRefillCount is the count of refills that a budget can save.
	burstRefillCount = 3
)

// budgets holds the refilling limits on the work that peers cause. Each peer has its own, so none starves another.
type budgets struct {
	// replies and reads are indexed by peer.
	replies, reads []*rate.Limiter
	// listSets, draws and backups are indexed by producer.
	listSets, draws, backups []*rate.Limiter
}

func newBudgets(chain *protocol.Chain, host int) budgets {
	var b budgets
	for peer := range wire.Peer(len(chain.Producers) + len(chain.Hosts)) {
		readRate := hostReadRate
		if peer.IsProducer(chain) {
			readRate = producerReadRate
		}
		b.replies = append(b.replies, rate.NewLimiter(repliesPerSecond, 2*repliesPerSecond))
		b.reads = append(b.reads, rate.NewLimiter(rate.Limit(readRate), max(readRate, 2*protocol.MaxPayloadSizeLimit)))
	}
	newLimiter := func(countPerRefill int) *rate.Limiter {
		return rate.NewLimiter(rate.Limit(float64(countPerRefill)/min(chain.BlockInterval(), time.Second).Seconds()), burstRefillCount*countPerRefill)
	}
	backupCount := max(int(min(chain.Hosts[host].CheckerCount, chain.BucketCount))*3/4, minBackupsPerRefill)
	for range chain.Producers {
		b.listSets = append(b.listSets, newLimiter(listSetsPerRefill))
		b.draws = append(b.draws, newLimiter(drawsPerRefill))
		b.backups = append(b.backups, newLimiter(backupCount))
	}
	return b
}

// spend takes one unit from budget and reports whether there was one.
func (h *Host) spend(budget *rate.Limiter) bool {
	isAllowed := budget.AllowN(h.options.Loop.Now(), 1)
	if !isAllowed {
		h.metrics.refusedRequests.Inc()
	}
	return isAllowed
}

func (h *Host) allowReply(peer wire.Peer) bool { return h.spend(h.budgets.replies[peer]) }
