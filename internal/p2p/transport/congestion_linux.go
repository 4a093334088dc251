package transport

import "golang.org/x/sys/unix"

// selectCongestionControl selects BBR, which keeps its window while a link is idle between blocks. The default, CUBIC,
// repeats slow start after every idle period, which costs a round trip for each doubling beyond 14 KB.
func selectCongestionControl(descriptor uintptr) {
	// Without the module tcp_bbr, the socket keeps the system's default.
	_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}
