package transport

import (
	"errors"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentSize bounds the bytes that wait in the kernel, where an Urgent frame cannot overtake them.
const maxUnsentSize = 128 << 10

// allowPortReuse lets a restarting node on this machine listen on a port that a dial took as its ephemeral port.
func allowPortReuse(_, _ string, raw syscall.RawConn) error {
	return setSocketOption(raw, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
}

func setSocketOption(raw syscall.RawConn, level, option, value int) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) { optionErr = unix.SetsockoptInt(int(descriptor), level, option, value) })
	return errors.Join(err, optionErr)
}

// tuneSocket disables TCP keepalives, which the mesh's own make redundant, and applies maxUnsentSize.
func tuneSocket(socket net.Conn) {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return
	}
	// Both options affect only performance, and some sandboxed kernels reject them.
	_ = tcpSocket.SetKeepAlive(false)
	if raw, err := tcpSocket.SyscallConn(); err == nil {
		_ = setSocketOption(raw, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
	}
}

// batchingSocket is the socket under TLS. It counts bytes, and joins the TLS records of one batch into one system call.
type batchingSocket struct {
	net.Conn
	mesh *Mesh

	mutex sync.Mutex // The TLS reader also writes, to send alerts and key updates.
	batch []byte     // Not nil during writeBatch.
}

func (s *batchingSocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	s.mesh.receivedBytes.Add(uint64(size))
	return size, err
}

func (s *batchingSocket) Write(data []byte) (int, error) {
	s.mesh.sentBytes.Add(uint64(len(data)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch == nil {
		return s.Conn.Write(data)
	}
	s.batch = append(s.batch, data...)
	return len(data), nil
}

// writeBatch collects everything that write writes in buffer, which must not be nil, and sends it.
func (s *batchingSocket) writeBatch(buffer []byte, write func() error) error {
	s.mutex.Lock()
	s.batch = buffer[:0]
	s.mutex.Unlock()
	err := write()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		_, err = s.Conn.Write(s.batch)
	}
	s.batch = nil
	return err
}
