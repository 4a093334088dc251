package health

import (
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sitarapay/bucketchain/protocol"
)

// Lateness sums the time in which the next final block was overdue. Its rate is the share of evenly spread transfers
// that waited over GetMaxLag for any block. It needs no timestamp, and is safe for concurrent use.
type Lateness struct {
	chain   *protocol.Chain
	logger  *slog.Logger
	getTime func() time.Duration

	mutex      sync.Mutex
	headNumber uint64
	// headTime is 0 until the first head.
	headTime, total, nextLogTime time.Duration
	// reported is the counter's last value, below which it must not fall.
	reported time.Duration
}

// NewLateness registers the counter with metrics, which may be nil. getTime is a monotonic clock.
func NewLateness(chain *protocol.Chain, metrics prometheus.Registerer, logger *slog.Logger, getTime func() time.Duration) *Lateness {
	l := &Lateness{chain: chain, logger: logger, getTime: getTime}
	promauto.With(metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "bucketchain_finality_overdue_seconds_total", Help: "Time in which no final block had arrived for over a block interval plus 1 s.",
	}, func() float64 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.reported = max(l.reported, l.total+l.getExcess(getTime()))
		return l.reported.Seconds()
	})
	return l
}

func (l *Lateness) getExcess(now time.Duration) time.Duration {
	if l.headTime == 0 {
		return 0
	}
	return max(now-l.headTime-GetMaxLag(l.chain, l.headNumber), 0)
}

// discardWait forgets the current wait, which the node's own pause has caused.
func (l *Lateness) discardWait() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.total, l.headTime = max(l.total, l.reported), 0
}

// ObserveHead records the arrival of a new final block, and logs a late one.
func (l *Lateness) ObserveHead(number uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.getTime()
	if l.getExcess(now) > 0 && now >= l.nextLogTime {
		l.logger.Warn("receipts are slow", "time_between_blocks", (now - l.headTime).Round(time.Millisecond))
		l.nextLogTime = now + logInterval
	}
	l.total, l.headTime, l.headNumber = l.total+l.getExcess(now), now, number
}
