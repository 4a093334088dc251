//go:build !linux

package wallet

import (
	"context"
	"os"
)

// Only Linux reports a pipe's unread size at its writing end.
func waitUntilRead(context.Context, *os.File, bool) error { return nil }
