package producer

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
)

// maxQueuedOutcomes bounds how far the open instance may be ahead of the disk.
const maxQueuedOutcomes = 4

// committer writes the outcomes of finished instances in order, while the next instances run. Each is synced before
// the next is served, so a crash loses at most one block that a client has seen.
type committer struct {
	*environment.Environment
	queue []outcome
	// syncedHeight is the highest height whose outcome is durable.
	syncedHeight uint64
	// onSynced runs after syncedHeight has advanced.
	onSynced func()
}

// outcome is a final block, a snapshot or a void certificate.
type outcome struct {
	height uint64
	// write runs outside the loop, and syncs. onWritten may be nil.
	write     func() error
	onWritten func()
}

func (c *committer) add(next outcome) {
	if c.queue = append(c.queue, next); len(c.queue) == 1 {
		c.writeNext()
	}
}

func (c *committer) writeNext() {
	next := c.queue[0]
	c.Write(next.write, func() {
		if c.syncedHeight = next.height; next.onWritten != nil {
			next.onWritten()
		}
		if c.queue = slices.Delete(c.queue, 0, 1); len(c.queue) > 0 {
			c.writeNext()
		}
		c.onSynced()
	})
}
