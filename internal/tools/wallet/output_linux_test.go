package wallet_test

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

func TestOutputIsDeliveredOnlyIfItsReaderReadsItAllEvenAfterASignal(t *testing.T) {
	interrupted, interrupt := context.WithCancel(t.Context())
	interrupt()
	for _, isSocket := range []bool{false, true} {
		for _, readSize := range []int{2, 4} {
			var descriptors [2]int
			var err error
			if isSocket {
				descriptors, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
			} else {
				err = unix.Pipe2(descriptors[:], unix.O_CLOEXEC)
			}
			requireSuccess(t, err)
			reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
			_, err = writer.WriteString("a\nb\n")
			requireSuccess(t, err)
			time.AfterFunc(20*time.Millisecond, func() {
				_, _ = io.ReadFull(reader, make([]byte, readSize))
				reader.Close()
			})
			if err := wallet.WaitUntilDelivered(interrupted, writer); (err == nil) != (readSize == 4) {
				t.Errorf("with isSocket %t, %d of 4 bytes were read, and the error is %v", isSocket, readSize, err)
			}
			writer.Close()
		}
	}
}
