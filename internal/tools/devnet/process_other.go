//go:build !linux

package devnet

import "syscall"

// newChildAttributes keeps the child in the devnet's process group. Only Linux has a parent death signal, so
// here a child outlives a devnet that is killed without its group.
func newChildAttributes() *syscall.SysProcAttr { return nil }
