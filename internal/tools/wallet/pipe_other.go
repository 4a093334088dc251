//go:build !linux

package wallet

import (
	"context"
	"os"
)

// Only Linux reports a pipe's unread size at its writing end.
func waitUntilPipeIsEmpty(context.Context, *os.File) error { return nil }
