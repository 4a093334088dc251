package wallet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const readerPollIntervalMS = 10

// readerTimeout bounds how long an ending command waits for a reader that reads nothing. Only tests change it.
var readerTimeout = 30 * time.Second

var errUnreadOutput = errors.New("the reader left output unread, which the next run repeats")

// IsNetworkSocket reports whether output is a socket of another family than AF_UNIX. Its peer's kernel acknowledges unread bytes.
func IsNetworkSocket(output io.Writer) bool {
	file, mode := getFileMode(output)
	if mode&fs.ModeSocket == 0 {
		return false
	}
	family, err := unix.GetsockoptInt(int(file.Fd()), unix.SOL_SOCKET, unix.SO_DOMAIN)
	return err == nil && family != unix.AF_UNIX
}

// waitUntilRead returns once a pipe or socket holds at most maxUnreadSize bytes, and at once for another mode.
// It continues after ctx has ended, because the reader still gets the lines that are written.
func waitUntilRead(ctx context.Context, output *os.File, mode fs.FileMode, maxUnreadSize int) error {
	isSocket := mode&fs.ModeSocket != 0
	if !isSocket && mode&fs.ModeNamedPipe == 0 {
		return nil
	}
	request, descriptors := uint(unix.TIOCINQ), []unix.PollFd{{Fd: int32(output.Fd())}}
	if isSocket {
		request = unix.SIOCOUTQ
	}
	for lastSize, readTime, timeoutMS := 0, time.Now(), 0; ; timeoutMS = readerPollIntervalMS {
		unreadSize, err := unix.IoctlGetInt(int(descriptors[0].Fd), request)
		// A socket's reader discards its unread bytes when it closes, and leaves an error.
		wasClosed := descriptors[0].Revents&unix.POLLERR != 0
		if err == nil {
			if unreadSize <= maxUnreadSize {
				timeoutMS = 0
			}
			_, err = unix.Poll(descriptors, timeoutMS)
		}
		switch {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return err
		case wasClosed && unreadSize > 0 || isSocket && descriptors[0].Revents&unix.POLLERR != 0:
			return errUnreadOutput
		case unreadSize <= maxUnreadSize:
			return nil
		case unreadSize != lastSize || ctx.Err() == nil:
			lastSize, readTime = unreadSize, time.Now()
		case time.Since(readTime) > readerTimeout:
			return fmt.Errorf("%w: it has read nothing for %s", errUnreadOutput, readerTimeout)
		}
	}
}
