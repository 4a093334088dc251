package transport

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketCall reads or writes a non-blocking socket. Unlike net.Conn, it tells the caller before it waits. Its raw
// system call also neither wakes the runtime's monitor thread nor hands the processor to another thread.
type socketCall struct {
	// poll is syscall.RawConn.Read or Write. attempt is its argument, allocated once.
	poll    func(attempt func(descriptor uintptr) bool) error
	attempt func(descriptor uintptr) (isDone bool)

	buffer  []byte
	onBlock func()
	size    uintptr
	errno   unix.Errno
}

// newSocketCall returns a call of trap, which is SYS_READ or SYS_WRITE.
func newSocketCall(trap uintptr, poll func(func(uintptr) bool) error) *socketCall {
	c := &socketCall{poll: poll}
	c.attempt = func(descriptor uintptr) bool {
		for c.errno = unix.EINTR; c.errno == unix.EINTR; {
			c.size, _, c.errno = unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(c.buffer))), uintptr(len(c.buffer)))
		}
		if c.errno == unix.EAGAIN && c.onBlock != nil {
			c.onBlock()
		}
		return c.errno != unix.EAGAIN
	}
	return c
}

// transferBytes transfers a prefix of buffer. It calls onBlock, if not nil, before each wait for the socket.
func (c *socketCall) transferBytes(buffer []byte, onBlock func()) (int, error) {
	c.buffer, c.onBlock = buffer, onBlock
	err := c.poll(c.attempt)
	if c.buffer = nil; err != nil {
		return 0, err
	}
	if c.errno != 0 {
		return 0, c.errno
	}
	return int(c.size), nil
}
