package client_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// The wallet cannot tell a slow chain that censors it from one that drains a backlog. A slow machine only lengthens its delay.
func TestKnownBugSlowChainPostponesTheListOfACensoredWallet(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		const inclusionDelay, maxListDelay = 3 * time.Second, time.Second
		f := newFixture(t)
		f.SetHalted(true)
		// The first poll finds that three blocks have passed the transfer by.
		addBlocks := sync.OnceValue(func() time.Time {
			pollTime := time.Now()
			for range 3 {
				f.AddBlock()
			}
			return pollTime
		})
		var isSubmitted atomic.Bool
		listTimes := make(chan time.Time, 1)
		testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if request.Method == http.MethodPost {
				isSubmitted.Store(true)
			} else if strings.HasSuffix(request.URL.Path, "/latest") && isSubmitted.Load() {
				addBlocks()
			}
			refuseSubmissions(writer, request, next)
		}, f.Producers...)
		testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			select {
			case listTimes <- time.Now():
			default:
			}
			next.ServeHTTP(writer, request)
		}, "/v1/inclusion-lists"), f.Hosts...)
		_, err := f.openSender(client.SenderOptions{InclusionDelay: inclusionDelay}).Start(f.ctx, newRequest("order", 5))
		f.requireSuccess(err)
		var violation error
		select {
		case listTime := <-listTimes:
			if delay := listTime.Sub(addBlocks()); delay > maxListDelay {
				violation = fmt.Errorf("the list request came %s after the blocks without the transfer, expected at most %s", delay, maxListDelay)
			}
		case <-f.ctx.Done():
			t.Fatal("the wallet requested no list")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
