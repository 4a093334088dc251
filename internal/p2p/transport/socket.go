package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These bound the bytes that wait in the kernel, where an Urgent frame cannot overtake them. A connection to a producer
// carries no shards, and its proposal must keep flowing while the writer waits for a busy processor.
const maxUnsentSizeToHost, maxUnsentSizeToProducer = 32 << 10, 128 << 10

// allowPortReuse lets a restarting node on this machine listen on a port that a dial took as its ephemeral port.
func allowPortReuse(_, _ string, raw syscall.RawConn) error {
	return setSocketOption(raw, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
}

func setSocketOption(raw syscall.RawConn, level, option, value int) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) { optionErr = unix.SetsockoptInt(int(descriptor), level, option, value) })
	return errors.Join(err, optionErr)
}

// tuneSocket disables TCP keepalives, which the mesh's own make redundant, and sets the other options.
func tuneSocket(raw syscall.RawConn) {
	// The options affect only performance, and some kernels reject them.
	_ = setSocketOption(raw, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0)
	_ = raw.Control(selectCongestionControl)
}

// tuneQueues sets the options that depend on the peer's role. Like those of tuneSocket, they may fail.
func tuneQueues(raw syscall.RawConn, isProducer bool) {
	maxUnsentSize := maxUnsentSizeToHost
	if isProducer {
		maxUnsentSize = maxUnsentSizeToProducer
		_ = raw.Control(raisePriority)
	}
	_ = setSocketOption(raw, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
}

// lazyDeadline keeps a socket deadline between 7/8 of a timeout and the whole timeout ahead, since each change
// modifies a runtime timer.
type lazyDeadline struct{ setAt time.Time }

func (d *lazyDeadline) extend(now time.Time, timeout time.Duration, setDeadline func(time.Time) error) error {
	if now.Sub(d.setAt) < timeout/8 {
		return nil
	}
	d.setAt = now
	return setDeadline(now.Add(timeout))
}

// batchingSocket is the socket under TLS. It counts bytes, and joins the TLS records of one batch into one system call.
type batchingSocket struct {
	net.Conn
	raw            syscall.RawConn
	reader, writer *socketCall
	mesh           *Mesh

	mutex sync.Mutex // The TLS reader also writes, to send alerts and key updates.
	batch []byte     // Not nil during writeBatch.
	// isEstablished is set after the handshake, before any concurrent use.
	isEstablished bool
}

// errUnbatchedWrite keeps the TLS reader from waiting for a full socket while it holds the stream's write lock, which
// would let one peer block a worker of writerPool. No honest peer requests a key update.
var errUnbatchedWrite = errors.New("TLS alert or key update after the handshake")

func (s *batchingSocket) Read(buffer []byte) (int, error) {
	size, err := s.reader.transferBytes(buffer, nil)
	if size == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	s.mesh.receivedBytes.Add(uint64(size))
	return size, err
}

func (s *batchingSocket) Write(data []byte) (int, error) {
	s.mesh.sentBytes.Add(uint64(len(data)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch == nil && s.isEstablished {
		return 0, errUnbatchedWrite
	}
	if s.batch == nil {
		return s.Conn.Write(data)
	}
	s.batch = append(s.batch, data...)
	return len(data), nil
}

// writeBatch collects everything that write writes in buffer, which must not be nil, and sends it.
// It calls onBlock whenever the socket is full.
func (s *batchingSocket) writeBatch(buffer []byte, write func() error, onBlock func()) error {
	s.mutex.Lock()
	s.batch = buffer[:0]
	s.mutex.Unlock()
	err := write()
	s.mutex.Lock()
	unsent := s.batch
	s.batch = nil
	s.mutex.Unlock()
	for size := 0; len(unsent) > 0 && err == nil; unsent = unsent[size:] {
		size, err = s.writer.transferBytes(unsent, onBlock)
	}
	return err
}
