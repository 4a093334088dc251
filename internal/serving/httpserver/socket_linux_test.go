package httpserver

import (
	"net"
	"syscall"
	"testing"
)

func TestListenerDefersAcceptsUntilDataArrives(t *testing.T) {
	listener := requireValue(newSocketListener(requireValue(net.Listen("tcp", "127.0.0.1:0"))))
	defer listener.Close()
	requireSuccess(listener.raw.Control(func(descriptor uintptr) {
		if seconds := requireValue(syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT)); seconds != 1 {
			t.Errorf("TCP_DEFER_ACCEPT is %d s, expected 1", seconds)
		}
	}))
}
