package transport

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

var (
	errReplaced    = errors.New("replaced by a newer connection")
	errPeerStopped = errors.New("the peer is shutting down")
	errQueueFull   = fmt.Errorf("urgent send queue exceeds %d bytes", maxQueueSize)
)

const (
	// batchSize is the size at which a batch of chunks is written.
	batchSize = 64 << 10
	// recordSize is the plaintext size of a TLS record. The receiver keeps a buffer of up to twice this size
	// for the life of each connection.
	recordSize = 8 << 10
)

// batchBuffers are shared by all connections, so that an idle connection holds no write buffer.
var batchBuffers = sync.Pool{New: func() any { return new(batchBuffer) }}

type batchBuffer struct {
	plaintext  [batchSize + maxChunkSize + 2*chunkHeaderSize]byte
	ciphertext [batchSize + maxChunkSize + 1024]byte
}

// connection is an authenticated stream. It has one reading goroutine. While it has queued data it also has one
// writer: its own goroutine if the peer is a producer, otherwise Mesh.hostWriters.
type connection struct {
	mesh       *Mesh
	peer       wire.Peer
	isProducer bool
	socket     *batchingSocket
	stream     *tls.Conn

	// Constant once the connection is installed.
	instance        instanceID
	timing          linkTiming
	sequence        uint64
	installedAt     time.Time
	predecessorDone chan struct{}

	done         chan struct{} // Closed after Handler.HandleDisconnect.
	probeMutex   sync.Mutex
	probeReplies chan [ed25519.SignatureSize]byte

	writeDeadline lazyDeadline // Only the current writer accesses it.
	turn          turn
	// arrival holds the type byte of the incomplete bulk frame, and its size so far in the higher bits.
	arrival atomic.Uint64

	mutex          sync.Mutex
	queue          sendQueue
	isWriting      bool // True during the handshake too, which holds back queued frames.
	isFlushing     bool // The writer ends the stream once the queue is empty.
	lastWriteAt    time.Time
	keepaliveTimer *time.Timer
	closeCause     error
}

func newConnection(mesh *Mesh, peer wire.Peer, socket *batchingSocket, stream *tls.Conn) *connection {
	isProducer := mesh.config.Directory.IsProducer(peer)
	tuneQueues(socket.raw, isProducer)
	return &connection{
		mesh: mesh, peer: peer, socket: socket, stream: stream,
		isProducer: isProducer,
		done:       make(chan struct{}), probeReplies: make(chan [ed25519.SignatureSize]byte, 1), isWriting: true,
	}
}

// startWriting is called once, after the handshake.
func (c *connection) startWriting() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.socket.isEstablished, c.isWriting, c.lastWriteAt = true, false, time.Now()
	c.keepaliveTimer = time.AfterFunc(c.timing.keepaliveInterval, c.sendKeepalive)
	c.wakeWriter()
}

func (c *connection) sendKeepalive() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeCause != nil {
		return
	}
	delay := c.timing.keepaliveInterval - time.Since(c.lastWriteAt)
	if delay <= 0 {
		delay = c.timing.keepaliveInterval
		c.queue.pushControl(chunkKeepalive, nil)
		c.wakeWriter()
	}
	c.keepaliveTimer.Reset(delay)
}

func (c *connection) enqueue(priority wire.Priority, frame []byte) bool {
	c.mutex.Lock()
	isQueued := c.closeCause == nil && c.queue.pushFrame(priority, frame)
	if priority == wire.Urgent && c.isWriting && !c.isProducer {
		c.mesh.hostWriters.promoteWrite(c)
	}
	c.wakeWriter()
	c.mutex.Unlock()
	if !isQueued && priority == wire.Urgent {
		c.close(errQueueFull)
	}
	return isQueued
}

func (c *connection) enqueueEnvelope(priority wire.Priority, origin wire.Peer, frame []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isQueued := c.closeCause == nil && c.queue.pushEnvelope(priority, origin, frame)
	c.wakeWriter()
	return isQueued
}

func (c *connection) enqueueControl(kind chunkKind, body []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue.pushControl(kind, body)
	c.wakeWriter()
}

// wakeWriter requires c.mutex.
func (c *connection) wakeWriter() {
	if c.isWriting || c.closeCause != nil {
		return
	}
	c.isWriting = true
	if !c.isProducer {
		c.mesh.hostWriters.scheduleWrite(c, c.queue.getPriority())
		return
	}
	go func() {
		for hasMore := true; hasMore; {
			hasMore = c.writeBatch(false, nil)
		}
	}()
}

// scheduleWrite returns the connection to Mesh.hostWriters. It holds c.mutex, so that no urgent frame misses its promotion.
func (c *connection) scheduleWrite() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.mesh.hostWriters.scheduleWrite(c, c.queue.getPriority())
}

// writeBatch writes the next batch, and calls onBlock, if not nil, before it waits for the peer. If it reports more data,
// the caller remains the connection's writer and must call it again. With isBulkDeferred, it leaves out bulk frames that
// would cost more than the further system call.
func (c *connection) writeBatch(isBulkDeferred bool, onBlock func()) (hasMore bool) {
	buffer, now := batchBuffers.Get().(*batchBuffer), time.Now()
	defer batchBuffers.Put(buffer)
	c.mutex.Lock()
	lastPriority := wire.Bulk
	if isBulkDeferred && c.queue.sizes[wire.Bulk] > recordSize {
		lastPriority = wire.Urgent
	}
	batch := c.queue.popBatch(buffer.plaintext[:0], lastPriority)
	isLast := c.isFlushing && c.queue.isEmpty()
	c.lastWriteAt = now
	c.mutex.Unlock()
	if isLast {
		batch = appendChunk(batch, chunkClose, nil)
	}
	c.mesh.writes.Add(1)
	err := c.writeDeadline.extend(now, writeTimeout, c.socket.SetWriteDeadline)
	if err == nil {
		err = c.socket.writeBatch(buffer.ciphertext[:0], func() error { return c.writeRecords(batch) }, onBlock)
	}
	if err != nil {
		c.close(err)
	}
	if err != nil || isLast {
		return false // isWriting stays set, so no other writer starts.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWriting = c.isFlushing || !c.queue.isEmpty()
	return c.isWriting
}

func (c *connection) writeRecords(batch []byte) error {
	for len(batch) > 0 {
		size, err := c.stream.Write(batch[:min(len(batch), recordSize)])
		if err != nil {
			return err
		}
		batch = batch[size:]
	}
	return nil
}

// flushAndClose sends the queued frames and the end of the stream, upon which the peer closes the connection.
// Closing the socket earlier, with input unread, would reset the connection and discard frames in flight.
func (c *connection) flushAndClose(cause error) {
	c.mutex.Lock()
	c.isFlushing = true
	c.wakeWriter()
	c.mutex.Unlock()
	select {
	case <-c.done:
	case <-time.After(flushTimeout):
		c.close(cause)
	}
}

// close keeps the first cause and releases the queued frames.
func (c *connection) close(cause error) {
	c.mutex.Lock()
	if c.closeCause == nil {
		c.closeCause, c.queue = cause, sendQueue{}
	}
	c.mutex.Unlock()
	_ = c.socket.Close() // Closing the TLS stream instead could block on its alert.
}

func (c *connection) getCloseCause() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.closeCause
}

// readFrames delivers frames to the handler until an error occurs.
func (c *connection) readFrames() error {
	empty := partialFrame{maxSize: wire.MaxHostMessageSize}
	if !c.isProducer {
		empty.budget, empty.evict = &c.mesh.reassembly, c.close
	} else if c.mesh.config.Directory.IsProducer(c.mesh.self) {
		empty.maxSize = MaxFrameSize
	}
	reader := chunkReader{stream: c.stream, frames: [priorityCount]partialFrame{empty, empty}}
	defer reader.release()
	var readDeadline lazyDeadline
	for {
		if err := readDeadline.extend(time.Now(), c.timing.readTimeout, c.socket.SetReadDeadline); err != nil {
			return err
		}
		kind, body, err := reader.readChunk()
		if err != nil {
			return err
		}
		if kind == chunkBulkPart || kind == chunkBulkEnd {
			c.recordArrival(reader.frames[wire.Bulk].parts)
		}
		switch kind {
		case chunkUrgentEnd, chunkBulkEnd:
			if err := c.mesh.handler.HandleFrame(c.peer, body); err != nil {
				return err
			}
		case chunkClose:
			return errPeerStopped
		case chunkProbe:
			c.enqueueControl(chunkProbeReply, c.mesh.signChallenge(instanceID(body)))
		case chunkProbeReply:
			select {
			case c.probeReplies <- [ed25519.SignatureSize]byte(body):
			default:
			}
		}
	}
}
