package bench

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// allowAllPorts sets IP_LOCAL_PORT_RANGE, with which connect searches all ephemeral ports alike. It otherwise
// tries every even one first, which took half of the generator's CPU time above 14,000 connections (journal/load-shedding.md).
func allowAllPorts(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// The value is a range from 1 to no limit, which the system's range narrows. A kernel without the option is only slower.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, 1)
	})
}
