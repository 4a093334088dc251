//go:build !linux

package bench

import "syscall"

func allowAllPorts(string, string, syscall.RawConn) error { return nil }
