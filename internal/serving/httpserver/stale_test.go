package httpserver

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// refusingProducer returns each account and page together with the result of getError.
type refusingProducer struct {
	service.Producer
	getError func() error
}

func (p refusingProducer) GetAccount(address protocol.Address) (service.Account, error) {
	return requireValue(p.Producer.GetAccount(address)), p.getError()
}

func (p refusingProducer) ListAccountTransactions(query service.HistoryQuery) (service.History, error) {
	return requireValue(p.Producer.ListAccountTransactions(query)), p.getError()
}

// runOnAccountRoutes calls check for each form of a read that depends on the head.
func runOnAccountRoutes(t *testing.T, getError func() error, check func(f *fixture, line string)) {
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Node = refusingProducer{options.Node.(service.Producer), getError} })
	f.node.Finalize(network.BuildBlock(network.GenesisBlock, payment))
	for _, suffix := range []string{"?", "/transactions?", "/transactions?after=0&", "/transactions?after=0&wait=final&timeout=30s&"} {
		check(f, "GET /v1/accounts/"+testchain.GetAddress(1).Hex()+suffix)
	}
}

var errTooOld = api.NewError(api.CodeNotReady, "too old")

func TestStaleHeadIsServedOnlyOnRequestAndMarked(t *testing.T) {
	runOnAccountRoutes(t, func() error { return &service.StaleError{Refusal: errTooOld, WaitTimeout: time.Millisecond} }, func(f *fixture, line string) {
		f.requireFailure(f.send(line, ""), api.CodeNotReady)
		f.requireFailure(f.send(line+"allow_stale=false", ""), api.CodeBadRequest)
		// With after=1 the page is empty, so a subscription would wait.
		for _, line := range []string{line, strings.Replace(line, "after=0", "after=1", 1)} {
			if received := f.send(line+"allow_stale=true", ""); !strings.Contains(received.body, `"stale":true`) {
				t.Errorf("%s gives %.200s, expected a stale answer", line, received.body)
			}
		}
	})
}

// A layer 4 load balancer moves only new connections.
func TestOnlyAStaleOrUnreadyAnswerEndsItsConnection(t *testing.T) {
	for _, readErr := range []error{nil, errTooOld, &service.StaleError{Refusal: errTooOld}} {
		runOnAccountRoutes(t, func() error { return readErr }, func(f *fixture, line string) {
			response, err := http.Get(f.URL + strings.TrimPrefix(line, "GET ") + "allow_stale=true")
			requireSuccess(err)
			defer response.Body.Close()
			if response.Close != (readErr != nil) {
				t.Errorf("%s after the error %v: Close is %t", line, readErr, response.Close)
			}
		})
	}
}

func TestAllowStaleLiftsNoOtherRefusal(t *testing.T) {
	runOnAccountRoutes(t, func() error { return api.NewError(api.CodeNotReady, "alarm") }, func(f *fixture, line string) {
		f.requireFailure(f.send(line+"allow_stale=true", ""), api.CodeNotReady)
	})
}

func TestReadWaitsForTheNextHead(t *testing.T) {
	var readCount atomic.Int32
	runOnAccountRoutes(t, func() error {
		if readCount.Add(1)%2 == 0 {
			return nil
		}
		nextHead := make(chan struct{})
		time.AfterFunc(10*time.Millisecond, func() { close(nextHead) })
		return &service.StaleError{Refusal: errTooOld, NextHead: nextHead, WaitTimeout: time.Minute}
	}, func(f *fixture, line string) {
		if received := f.send(line, ""); received.code != "" || strings.Contains(received.body, `"stale"`) {
			t.Errorf("%s gives %.200s, expected a current answer", line, received.body)
		}
	})
}
