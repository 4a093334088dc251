package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// serveStale makes servers treat their head as too old. editAccount may replace the state that they prove.
func serveStale(editAccount func(*api.Account), servers ...*testapi.Server) {
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		behavior := testapi.EditResponse(func(answer *api.Account) { answer.IsStale = true; editAccount(answer) })
		if request.URL.Query().Get("allow_stale") != "true" {
			behavior = testapi.Refuse(api.CodeNotReady)
		} else if strings.HasSuffix(request.URL.Path, "/transactions") {
			behavior = testapi.EditResponse(func(answer *api.TransactionList) { answer.IsStale = true })
		}
		behavior(writer, request, next)
	}, "/v1/accounts"), servers...)
}

// The last block has the local time, as on a clock that is behind by the halt's length.
func TestReadsInAHaltAreMarkedEvenOnAClockThatIsBehind(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.SetHalted(true)
		f.config.HaltTimeout = 2 * time.Second
		f.AddBlock()
		serveStale(func(*api.Account) {}, f.Producers...)
		lightClient := f.openClient()
		if account, err := lightClient.GetAccount(f.ctx, testchain.GetAddress(0)); account == nil || !errors.Is(err, client.ErrHalted) {
			t.Errorf("the read gave %v and %v, expected the state with ErrHalted", account, err)
		}
		if statement, err := lightClient.GetStatement(f.ctx, merchant, client.StatementOptions{}); statement == nil || !errors.Is(err, client.ErrHalted) {
			t.Errorf("the statement is %v with %v, expected one with ErrHalted", statement, err)
		}
		if page, err := lightClient.ListPayments(f.ctx, merchant, "", 0); err != nil || !page.IsStale {
			t.Errorf("the page is %+v with %v, expected a stale one", page, err)
		}
	})
}

func TestStaleAnswerYieldsToAnyLaterBlock(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, address := newFixture(t), testchain.GetAddress(0)
		f.SetHalted(true)
		old, latest := f.AddBlock(), f.AddBlock()
		serveOld := func(answer *api.Account) { setAccountProof(answer, old, address) }
		serveStale(serveOld, f.Producers[1:]...)
		for range 10 {
			if account, err := f.openClient().GetAccount(f.ctx, address); err != nil || account.Certificate.Header != latest.Header {
				t.Fatalf("the read gave %v and %v, expected the latest state", account, err)
			}
			if page, err := f.openClient().ListPayments(f.ctx, address, "", 0); err != nil || page.IsStale {
				t.Fatalf("the page is %+v with %v, expected a current one", page, err)
			}
		}
		serveStale(serveOld, f.Producers...)
		if account, err := f.openClient().GetAccount(f.ctx, address); account != nil || !errors.Is(err, client.ErrOlderBlock) {
			t.Errorf("the read gave %v and %v, expected ErrOlderBlock", account, err)
		}
	})
}

func TestNewStoreFindsAPaidOrderInAHalt(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		paid, err := f.openSender(client.SenderOptions{}).Send(f.ctx, newRequest("order-1", 5))
		f.requireSuccess(err)
		f.SetHalted(true)
		serveStale(func(*api.Account) {}, f.Producers...)
		f.config.Store = &client.MemoryStore{}
		if found, err := f.openSender(client.SenderOptions{}).Send(f.ctx, newRequest("order-1", 5)); err != nil || found.ID != paid.ID || found.Receipt == nil {
			t.Fatalf("the payment is %+v with %v, expected the receipt of transfer %s", found, err, paid.ID)
		}
	})
}
