package httpserver

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

// slowUplink is a request's body and its connection. It gives chunkSize bytes every interval, until the read deadline.
type slowUplink struct {
	http.ResponseWriter
	data                        io.Reader
	chunkSize                   int
	interval                    time.Duration
	readDeadline, writeDeadline time.Time
}

func (u *slowUplink) SetReadDeadline(deadline time.Time) error {
	u.readDeadline = deadline
	return nil
}

func (u *slowUplink) SetWriteDeadline(deadline time.Time) error {
	u.writeDeadline = deadline
	return nil
}

func (u *slowUplink) Read(buffer []byte) (int, error) {
	if time.Sleep(u.interval); time.Now().After(u.readDeadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return u.data.Read(buffer[:min(len(buffer), u.chunkSize)])
}

func TestBodyMayTakeLongerThanTheReadTimeoutWhileItArrives(t *testing.T) {
	const size = 100 * api.MinUploadRate
	server := newFixture(t, api.RoleProducer).server
	for name, test := range map[string]struct {
		chunkSize  int
		interval   time.Duration
		isComplete bool
	}{
		"the least rate":           {api.MinUploadRate, time.Second, true},
		"half of the least rate":   {api.MinUploadRate, 2 * time.Second, false},
		"a pause over the timeout": {size / 10, 6 * time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			// The first read gets no extension, so the pause is tested after it.
			uplink := &slowUplink{data: strings.NewReader(strings.Repeat(" ", size)), chunkSize: test.chunkSize, interval: test.interval, readDeadline: time.Now().Add(7 * time.Second)}
			request := httptest.NewRequest(http.MethodPost, "/v1/transactions", uplink)
			server.paceBody(uplink, request)
			var err error
			for buffer := make([]byte, size); err == nil; {
				_, err = request.Body.Read(buffer)
			}
			if (err == io.EOF) != test.isComplete || time.Until(uplink.writeDeadline) < maxWaitTimeout {
				t.Errorf("%s: read error is %v, and the answer has %v", name, err, time.Until(uplink.writeDeadline))
			}
		})
	}
}
