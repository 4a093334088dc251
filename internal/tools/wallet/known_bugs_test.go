package wallet_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

func TestKnownBugUnreadOutputOverTCPCountsAsDelivered(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireSuccess(t, err)
	defer listener.Close()
	connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	requireSuccess(t, err)
	defer connection.Close()
	output, err := connection.File()
	requireSuccess(t, err)
	defer output.Close()
	_, err = output.WriteString("payment\n")
	requireSuccess(t, err)
	// Nobody accepts or reads the connection. Closing the listener resets it, which would end a correct wait.
	defer time.AfterFunc(20*time.Second, func() { listener.Close() }).Stop()
	var violation error
	if wallet.WaitUntilDelivered(t.Context(), output) == nil {
		violation = errors.New("a line that nobody has read counts as delivered")
	}
	knownbug.ExpectFailure(t, violation)
}
