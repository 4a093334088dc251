//go:build !linux

package httpserver

import "syscall"

const lastSendFlags = 0

// acceptDescriptor relies on BSD sockets, which inherit O_NONBLOCK from their listener.
func acceptDescriptor(listener int) (int, syscall.Sockaddr, error) {
	descriptor, address, err := syscall.Accept(listener)
	if err == nil {
		syscall.CloseOnExec(descriptor)
	}
	return descriptor, address, err
}

// deferAccepts does nothing, because only Linux has TCP_DEFER_ACCEPT.
func deferAccepts(syscall.RawConn) error { return nil }
