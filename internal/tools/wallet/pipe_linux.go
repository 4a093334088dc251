package wallet

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const pipePollIntervalMS = 10

func waitUntilPipeIsEmpty(ctx context.Context, pipe *os.File) error {
	for descriptors := []unix.PollFd{{Fd: int32(pipe.Fd())}}; ; {
		unreadSize, err := unix.IoctlGetInt(int(descriptors[0].Fd), unix.TIOCINQ)
		switch {
		case err != nil || unreadSize == 0:
			return err
		case descriptors[0].Revents&unix.POLLERR != 0:
			return fmt.Errorf("the reader of the output left %d bytes unread: %w", unreadSize, unix.EPIPE)
		case ctx.Err() != nil:
			return ctx.Err()
		}
		if _, err := unix.Poll(descriptors, pipePollIntervalMS); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
