package transport

import (
	"sync"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// maxUrgentTurnCount is the count of consecutive urgent turns after which bulk data gets one, so that peers that
// prompt urgent answers cannot stop the relay.
const maxUrgentTurnCount = 32

// writerPool writes to the connections of hosts, in turn, on a bounded number of goroutines. One goroutine for each
// would fill the run queues during a broadcast, and delay the links between producers until it ends.
// Connections with urgent frames go first, so that a header or certificate does not wait for other hosts' buckets.
type writerPool struct {
	maxWorkerCount int

	mutex sync.Mutex
	// ready holds the waiting connections of each priority. An entry is obsolete unless the connection's turn matches.
	ready                        [priorityCount][]*connection
	workerCount, urgentTurnCount int
}

// turn is a connection's state in the writerPool, whose mutex it requires.
type turn struct {
	isWaiting bool
	priority  wire.Priority
}

// scheduleWrite queues a connection that is neither waiting nor being written.
func (p *writerPool) scheduleWrite(c *connection, priority wire.Priority) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.turn = turn{isWaiting: true, priority: priority}
	if p.ready[priority] = append(p.ready[priority], c); p.workerCount < p.maxWorkerCount {
		p.workerCount++
		go p.runWorker()
	}
}

// promoteWrite makes the turn of a waiting connection urgent.
func (p *writerPool) promoteWrite(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.turn == (turn{isWaiting: true, priority: wire.Bulk}) {
		c.turn.priority, p.ready[wire.Urgent] = wire.Urgent, append(p.ready[wire.Urgent], c)
	}
}

// takeConnection returns nil, and retires the calling worker, if no connection is ready. isBulkDeferred tells that
// other connections wait with urgent frames.
func (p *writerPool) takeConnection() (_ *connection, isBulkDeferred bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.ready[wire.Urgent])+len(p.ready[wire.Bulk]) > 0 {
		priority := wire.Urgent
		if len(p.ready[wire.Urgent]) == 0 || p.urgentTurnCount >= maxUrgentTurnCount && len(p.ready[wire.Bulk]) > 0 {
			priority = wire.Bulk
		}
		c := p.ready[priority][0]
		if p.ready[priority][0], p.ready[priority] = nil, p.ready[priority][1:]; c.turn != (turn{isWaiting: true, priority: priority}) {
			continue
		}
		if c.turn.isWaiting = false; priority == wire.Bulk || p.urgentTurnCount >= maxUrgentTurnCount {
			p.urgentTurnCount = 0
			return c, false
		}
		p.urgentTurnCount++
		return c, len(p.ready[wire.Urgent]) > 0
	}
	p.workerCount--
	return nil, false
}

// runWorker never waits for a peer: if a socket is full, it starts its replacement and exits after that batch.
func (p *writerPool) runWorker() {
	isReplaced := false
	onBlock := func() {
		if !isReplaced {
			isReplaced = true
			go p.runWorker()
		}
	}
	for !isReplaced {
		c, isBulkDeferred := p.takeConnection()
		if c == nil {
			return
		}
		if hasMore := c.writeBatch(isBulkDeferred, onBlock); hasMore {
			c.scheduleWrite()
		}
	}
}
