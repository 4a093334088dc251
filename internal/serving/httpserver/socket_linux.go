package httpserver

import "syscall"

// lastSendFlags holds the data back until the close, so that one packet carries both.
const lastSendFlags = syscall.MSG_MORE | syscall.MSG_NOSIGNAL

func acceptDescriptor(listener int) (int, syscall.Sockaddr, error) {
	return syscall.Accept4(listener, syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC)
}
