package transport

import "golang.org/x/sys/unix"

// selectCongestionControl selects BBR, which keeps its window while a link is idle between blocks. The default, CUBIC,
// repeats slow start after every idle period, which costs a round trip for each doubling beyond 14 KB.
func selectCongestionControl(descriptor uintptr) {
	// Without the module tcp_bbr, the socket keeps the system's default.
	_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// interactivePriority is TC_PRIO_INTERACTIVE, the highest that needs no capability.
const interactivePriority = 6

// raisePriority lets a socket's packets overtake those of other sockets in an interface's queue that has bands, such as pfifo_fast.
func raisePriority(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY, interactivePriority)
}
