package bench_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
)

func TestPhonesWaitForAReadyGateway(t *testing.T) {
	network, options := startNetwork(t)
	var isReady atomic.Bool
	editStatus := testapi.EditResponse(func(status *api.Status) { status.Role, status.Ready = api.RoleGateway, isReady.Load() })
	testapi.SetBehavior(testapi.RestrictToPaths(editStatus, "/v1/status"), network.Producers[0])
	options.UsesPhones = true
	// bench reports the missing gateway only after the grace period for other endpoints.
	options.PrintProgress = func(format string, arguments ...any) {
		if strings.Contains(fmt.Sprintf(format, arguments...), "no gateway is ready") {
			isReady.Store(true)
		}
	}
	options.OnStart = func(time.Time) {
		if !isReady.Load() {
			t.Error("the load started before the gateway was ready")
		}
	}
	requireCounts(t, options, transferCount, 0, 0, 0)
}
