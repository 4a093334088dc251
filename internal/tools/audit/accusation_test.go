package audit

import (
	"bytes"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestVoidHeightWithUnreachableHostsIsNoViolation(t *testing.T) {
	f := newFixture(t)
	invalid := network.BuildEditedBlock(f.last, mintMoney)
	f.extendEdited(skipHeight)
	for _, server := range f.servers[firstHost:] {
		server.Close()
	}
	f.requireIncomplete()
	f.addFraudProof(0, invalid)
	f.requireViolations()
}

func TestErrorPageOfAProxyIsMissingData(t *testing.T) {
	for _, path := range []string{"/v1/certificates/", "/v1/votes/", "/v1/fraud-proofs", "/v1/inclusion-lists"} {
		f := newFixture(t)
		f.extend(payment)
		f.intercept = func(_ int, writer http.ResponseWriter, request *http.Request) bool {
			isReplaced := strings.HasPrefix(request.URL.Path, path)
			if isReplaced {
				_, _ = writer.Write([]byte(`{"message": "no healthy upstream"}`))
			}
			return isReplaced
		}
		f.requireIncomplete()
	}
}

func TestFollowDoesNotBlameAnEndpointForATruncatedBlock(t *testing.T) {
	f := newFixture(t)
	f.extend(payment)
	var isTruncated atomic.Bool
	f.intercept = func(_ int, _ http.ResponseWriter, request *http.Request) bool {
		return strings.HasPrefix(request.URL.Path, "/v1/blocks/") && !isTruncated.Swap(true)
	}
	f.startFollow(t.TempDir(), "").requireFindings()
}

func TestFollowDoesNotBlameAnEndpointOfAnotherChain(t *testing.T) {
	options := testchain.NewOptions()
	options.Name += "-other"
	f, other := newFixture(t), newFixtureOf(t, testchain.New(options))
	other.addFraudProof(0, other.network.BuildEditedBlock(other.extend(), mintMoney))
	f.extend(payment)
	f.options.Endpoints = append([]string{other.servers[0].URL}, f.options.Endpoints...)
	f.startFollow(t.TempDir(), "").requireFindings()
}

func TestEachFindingWithAHeightIsLoggedOnce(t *testing.T) {
	var log bytes.Buffer
	store, err := openFollowStore(t.TempDir(), network.Chain.ID, slog.New(slog.DiscardHandler))
	requireSuccess(t, err)
	defer store.Close()
	findings := &findingSet{store: store, logger: slog.New(slog.NewTextHandler(&log, nil)), fail: func(err error) { t.Error(err) }}
	requireSuccess(t, findings.loadFindings(prometheus.NewRegistry()))
	for _, height := range []uint64{6, 9, 12, 9, 15} {
		findings.addFinding(findingInvalidSeal, producerQuorum, height, "")
	}
	if count := strings.Count(log.String(), "msg=misconduct"); count != 4 {
		t.Errorf("%d findings are logged, expected 4", count)
	}
}
