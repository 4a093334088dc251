package httpserver

import (
	"errors"
	"os"
	"syscall"
)

// lastSendFlags holds the data back until the close, so that one packet carries both.
const lastSendFlags = syscall.MSG_MORE | syscall.MSG_NOSIGNAL

func acceptDescriptor(listener int) (int, syscall.Sockaddr, error) {
	return syscall.Accept4(listener, syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC)
}

// deferAccepts keeps a connection in the kernel until its first data arrives, or for about a second. The listener can then
// refuse its request without registering the connection with the poller.
func deferAccepts(listener syscall.RawConn) error {
	var optionErr error
	err := listener.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, 1)
	})
	return errors.Join(err, os.NewSyscallError("setsockopt TCP_DEFER_ACCEPT", optionErr))
}
