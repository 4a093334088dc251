package devnet

import "syscall"

// newChildAttributes makes the kernel kill the child when the thread that started it ends. The child has its own
// process group, so a terminal's SIGINT reaches only the devnet, which then stops it.
func newChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
