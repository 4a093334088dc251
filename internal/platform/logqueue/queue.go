// Package logqueue decouples a process from the reader of its log. A write to a full pipe blocks, and one on the
// event loop would stop the node's votes.
package logqueue

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedSize bounds the bytes that wait for the reader, which is about 5,000 lines.
	maxQueuedSize = 1 << 20
	// flushTimeout is how long after the start of a backlog Flush still waits for it.
	flushTimeout = time.Second
)

// Queue is an io.Writer that never blocks. Each Write is one line, which it drops whole if the queue is full.
type Queue struct {
	output       io.Writer
	droppedCount atomic.Uint64

	mutex      sync.Mutex
	lines      [][]byte
	queuedSize int
	// drained is nil while no line is queued. Otherwise it is closed once none is, and flushDeadline is set.
	drained       chan struct{}
	flushDeadline time.Time
}

// New returns an empty queue. It runs a goroutine only while it has lines.
func New(output io.Writer) *Queue { return &Queue{output: output} }

// Write implements io.Writer, and never fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedSize+len(line) > maxQueuedSize {
		q.droppedCount.Add(1)
		return len(line), nil
	}
	q.lines, q.queuedSize = append(q.lines, bytes.Clone(line)), q.queuedSize+len(line)
	if q.drained == nil {
		q.drained, q.flushDeadline = make(chan struct{}), time.Now().Add(flushTimeout)
		go q.writeLines()
	}
	return len(line), nil
}

func (q *Queue) writeLines() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.mutex.Unlock()
		if _, err := q.output.Write(line); err != nil {
			q.droppedCount.Add(1)
		}
		q.mutex.Lock()
		q.lines, q.queuedSize = q.lines[1:], q.queuedSize-len(line)
	}
	close(q.drained)
	q.lines, q.drained = nil, nil
}

// Flush waits until the queue is empty. A blocked reader costs all callers one flushTimeout in total.
func (q *Queue) Flush() {
	q.mutex.Lock()
	drained, deadline := q.drained, q.flushDeadline
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(time.Until(deadline)):
		}
	}
}

// GetDroppedCount returns the count of lines that met a full queue or a failed write.
func (q *Queue) GetDroppedCount() uint64 { return q.droppedCount.Load() }

// FlushErrors wraps a handler that writes to q, so that it flushes after each error line. An exit may follow one.
func (q *Queue) FlushErrors(handler slog.Handler) slog.Handler { return flushingHandler{handler, q} }

type flushingHandler struct {
	slog.Handler
	queue *Queue
}

func (h flushingHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelError {
		defer h.queue.Flush()
	}
	return h.Handler.Handle(ctx, record)
}

func (h flushingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return h.queue.FlushErrors(h.Handler.WithAttrs(attributes))
}

func (h flushingHandler) WithGroup(name string) slog.Handler {
	return h.queue.FlushErrors(h.Handler.WithGroup(name))
}
