package node

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
)

// ignoreHangups keeps the process running after a closed terminal, a log rotation or the end of its log reader.
// It logs each SIGHUP until ctx is cancelled.
func ignoreHangups(ctx context.Context, logger *slog.Logger) {
	signal.Ignore(syscall.SIGPIPE)
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for {
			select {
			case <-hangups:
				logger.Warn("ignoring SIGHUP; SIGTERM stops the node, and a restart reads the configuration again")
			case <-ctx.Done():
				return
			}
		}
	}()
}
