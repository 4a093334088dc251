package transport

import "sync"

// writerPool writes to the connections of hosts, in turn, on a bounded number of goroutines. One goroutine for each
// would fill the run queues during a broadcast, and delay the links between producers until it ends.
type writerPool struct {
	maxWorkerCount int

	mutex       sync.Mutex
	ready       []*connection
	workerCount int
}

func (p *writerPool) scheduleWrite(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ready = append(p.ready, c); p.workerCount < p.maxWorkerCount {
		p.workerCount++
		go p.runWorker()
	}
}

// takeConnection returns nil, and retires the calling worker, if no connection is ready.
func (p *writerPool) takeConnection() (c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.ready) == 0 {
		p.workerCount--
		return nil
	}
	c, p.ready[0], p.ready = p.ready[0], nil, p.ready[1:]
	return c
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
		c := p.takeConnection()
		if c == nil {
			return
		}
		if hasMore := c.writeBatch(onBlock); hasMore {
			p.scheduleWrite(c)
		}
	}
}
