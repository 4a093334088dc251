package devnet

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/sitarapay/bucketchain/api"
)

func TestStartWaitsLongerForAGatewayThanForAHost(t *testing.T) {
	for _, condition := range []struct {
		role                api.Role
		readyTime, expected time.Duration
	}{
		{api.RoleGateway, 30 * time.Second, 30 * time.Second},
		{api.RoleGateway, time.Hour, gatewayTimeout},
		{api.RoleChecker, 30 * time.Second, stragglerTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			httpClient := &http.Client{Transport: promhttp.RoundTripperFunc(func(request *http.Request) (*http.Response, error) {
				recorder := httptest.NewRecorder()
				err := json.NewEncoder(recorder).Encode(api.Status{FinalNumber: 1, Ready: request.URL.Host == "producer" || time.Since(startTime) >= condition.readyTime})
				return recorder.Result(), err
			})}
			network := &Network{
				options: Options{ReportProgress: func(string, ...any) {}}, children: []*child{{}, {}},
				manifest: Manifest{Nodes: []Node{{Role: api.RoleProducer, APIURL: "http://producer"}, {Role: condition.role, APIURL: "http://late"}}},
			}
			err := network.waitForFinality(t.Context(), httpClient, true)
			if elapsed := time.Since(startTime); err != nil || elapsed.Truncate(time.Second) != condition.expected {
				t.Errorf("the wait for a %s that is ready after %s took %s, expected %s: %v", condition.role, condition.readyTime, elapsed, condition.expected, err)
			}
		})
	}
}
