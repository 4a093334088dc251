//go:build !linux

package wallet

import (
	"context"
	"io"
	"io/fs"
	"os"
)

// Only Linux reports a pipe's unread size at its writing end.
func waitUntilRead(context.Context, *os.File, fs.FileMode, int) error { return nil }

// IsNetworkSocket tells sockets apart only on Linux.
func IsNetworkSocket(io.Writer) bool { return false }
