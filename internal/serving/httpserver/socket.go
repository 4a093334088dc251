package httpserver

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// socketListener accepts connections as bare descriptors. A net.Listener makes seven more system calls for each, which
// are half of the cost of a refusal (journal/cheap-refusals.md).
type socketListener struct {
	file    *os.File
	raw     syscall.RawConn
	address net.Addr
}

// newSocketListener takes over listener, and closes it.
func newSocketListener(listener net.Listener) (*socketListener, error) {
	defer listener.Close()
	tcpListener, isTCP := listener.(*net.TCPListener)
	if !isTCP {
		return nil, fmt.Errorf("listener is a %T, expected a *net.TCPListener", listener)
	}
	file, err := tcpListener.File()
	if err != nil {
		return nil, err
	}
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	if err := deferAccepts(raw); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &socketListener{file: file, raw: raw, address: listener.Addr()}, nil
}

func (l *socketListener) Addr() net.Addr { return l.address }

func (l *socketListener) Close() error { return l.file.Close() }

// acceptSocket waits for a connection.
func (l *socketListener) acceptSocket() (*socket, error) {
	var address syscall.Sockaddr
	var acceptErr error
	accepted := &socket{localAddress: l.address}
	err := l.raw.Read(func(descriptor uintptr) bool {
		for {
			accepted.descriptor, address, acceptErr = acceptDescriptor(int(descriptor))
			if !errors.Is(acceptErr, syscall.EINTR) && !errors.Is(acceptErr, syscall.ECONNABORTED) {
				return !errors.Is(acceptErr, syscall.EAGAIN)
			}
		}
	})
	if err == nil {
		err = os.NewSyscallError("accept", acceptErr)
	}
	if err != nil {
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.address, Err: err}
	}
	switch address := address.(type) {
	case *syscall.SockaddrInet4:
		accepted.remoteAddress = netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *syscall.SockaddrInet6:
		accepted.remoteAddress = netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	}
	return accepted, nil
}

// socket is a nonblocking connection that the runtime's poller does not know. Its owner calls closeAfter or open, once.
type socket struct {
	descriptor    int
	localAddress  net.Addr
	remoteAddress netip.AddrPort
}

// readAvailable returns up to a small request's bytes without waiting. Closing a connection with unread data would reset it.
func (s *socket) readAvailable() []byte {
	var buffer [2048]byte
	count, _ := syscall.Read(s.descriptor, buffer[:])
	return bytes.Clone(buffer[:max(count, 0)])
}

// closeAfter sends response, which may be empty and must fit the send buffer.
func (s *socket) closeAfter(response []byte) {
	if len(response) > 0 {
		_, _ = unix.SendmsgN(s.descriptor, response, nil, nil, lastSendFlags) // A failure means that the client is gone.
	}
	_ = syscall.Close(s.descriptor)
}

// open registers the socket with the poller. It sets no TCP keepalive, because the server bounds every read and write.
func (s *socket) open() *socketConnection {
	_ = syscall.SetsockoptInt(s.descriptor, syscall.IPPROTO_TCP, syscall.TCP_NODELAY, 1) // It fails only after a reset.
	return &socketConnection{os.NewFile(uintptr(s.descriptor), "tcp"), s.localAddress, s.remoteAddress}
}

// socketConnection implements net.Conn. Its local address is that of the listener.
type socketConnection struct {
	*os.File
	localAddress  net.Addr
	remoteAddress netip.AddrPort
}

func (c *socketConnection) LocalAddr() net.Addr { return c.localAddress }

func (c *socketConnection) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remoteAddress) }

func (c *socketConnection) Read(buffer []byte) (int, error) {
	count, err := c.File.Read(buffer)
	return count, convertFileError("read", err)
}

func (c *socketConnection) Write(data []byte) (int, error) {
	count, err := c.File.Write(data)
	return count, convertFileError("write", err)
}

// convertFileError returns a net.Error for any error but io.EOF, because net/http recognizes a timeout only in that form.
func convertFileError(operation string, err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return &net.OpError{Op: operation, Net: "tcp", Err: errors.Unwrap(err)}
}

// CloseWrite lets net/http deliver a refusal before it closes a connection that has unread data.
func (c *socketConnection) CloseWrite() (shutdownErr error) {
	raw, _ := c.SyscallConn() // It fails only for a nil file.
	err := raw.Control(func(descriptor uintptr) { shutdownErr = syscall.Shutdown(int(descriptor), syscall.SHUT_WR) })
	return errors.Join(err, shutdownErr)
}
