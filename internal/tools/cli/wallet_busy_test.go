package cli

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

var busyBehaviors = map[string]testapi.Behavior{
	"429": testapi.Refuse(api.CodeOverloaded),
	"502": func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(writer, "<html>Bad Gateway</html>", http.StatusBadGateway)
	},
	"closed": func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
}

// setBusy applies behavior to the first producer's requests whose path has part, for 1.5 s from the first of them.
func (f *fixture) setBusy(behavior testapi.Behavior, part string) (isApplied func() bool) {
	var endTime atomic.Pointer[time.Time]
	testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.Contains(request.URL.Path, part) {
			if endTime.CompareAndSwap(nil, new(time.Now().Add(1500*time.Millisecond))); time.Now().Before(*endTime.Load()) {
				behavior(writer, request, honest)
				return
			}
		}
		honest.ServeHTTP(writer, request)
	}, f.Producers[0])
	return func() bool { return endTime.Load() != nil }
}

func TestPaymentsOutlastABusyEndpoint(t *testing.T) {
	recipient := testchain.GetAddress(1)
	for name, behavior := range busyBehaviors {
		for step, part := range map[string]string{"genesis": "/v1/genesis", "account": "/v1/accounts/", "history": "/transactions"} {
			for _, command := range []string{"send", "send-batch"} {
				t.Run(fmt.Sprint(name, " ", step, " ", command), func(t *testing.T) {
					f := newFixture(t)
					f.requireOutput(buildArguments("wallet send --test-account 0 --to-test-account 1 --amount 1", f.walletFlags))
					arguments := buildArguments("wallet send --id order --to-test-account 1 --amount 5", nil)
					if command == "send-batch" {
						arguments = []string{"wallet", command, f.writeFile("batch.csv", fmt.Appendf(nil, "id,recipient,amount\norder,%s,5\n", recipient))}
					}
					isApplied := f.setBusy(behavior, part)
					f.requireOutput(append(arguments, "--test-account", "0", "--genesis-hash", f.Chain.ID.String(), "--endpoints", f.ListURLs()[0], "--state-dir", t.TempDir()))
					if nonce := f.GetLatestBlock().Accounts[testchain.GetAddress(0).TrieKey()].Nonce; nonce != 2 || !isApplied() {
						t.Errorf("the sender's nonce is %d with isApplied %t, expected 2 after a refusal", nonce, isApplied())
					}
				})
			}
		}
	}
}

func TestPaymentNamesTheRefusalAtItsTimeout(t *testing.T) {
	f := newFixture(t)
	testapi.SetBehavior(busyBehaviors["502"], f.Producers[0])
	for _, pin := range [][]string{f.genesisFlags, {"--genesis-hash", f.Chain.ID.String()}} {
		f.requireFailure("HTTP 502", buildArguments("wallet send --test-account 0 --to-test-account 1 --amount 5 --timeout 6s", pin,
			"--endpoints", f.ListURLs()[0], "--state-dir", t.TempDir()))
	}
}
