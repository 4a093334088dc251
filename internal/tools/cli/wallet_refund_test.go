package cli

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// createPaymentRequest returns the URI of a request for 250 to test account 1.
func (f *fixture) createPaymentRequest() string {
	f.t.Helper()
	return strings.TrimSpace(f.requireOutput(buildArguments("wallet request --test-account 1 --amount 250 --reference order --expires-in 24h", f.walletFlags)))
}

func TestNewWalletsPayAndRefundARequestOnASuccessor(t *testing.T) {
	f := newFixture(t)
	f.SetHalted(true)
	successor := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), f.AddBlock(f.NewTransfer(0, 3, 7, 0), f.NewTransfer(1, 3, 7, 0))))
	uri := successor.createPaymentRequest()
	send := buildArguments("wallet send --test-account 0", successor.walletFlags, "--request", uri)
	successor.requireFailure("pass --new-id", send)
	successor.requireOutput(append(send, "--new-id"))
	successor.requireOutput(buildArguments("wallet send --test-account 2", successor.walletFlags, "--request", uri))
	successor.requireOutput(buildArguments("wallet request-status", successor.walletFlags, uri))

	refund := buildArguments("wallet refund --test-account 1", successor.networkFlags, uri)
	successor.requireFailure("pass --new-id", slices.Concat(refund, []string{"--state-dir", t.TempDir()}))
	for range 2 {
		successor.requireOutput(slices.Concat(refund, []string{"--new-id", "--state-dir", t.TempDir()}))
	}
	successor.requireBalanceChange(1, 250-7)
	successor.requireBalanceChange(2, 0)
}

func TestSponsorPaysTheFeeOfARefund(t *testing.T) {
	t.Parallel()
	options := testapi.NewOptions()
	options.BlockIntervalMS, options.EpochDuration, options.MinFee = 100, time.Hour, 2
	f := startFixture(t, testchain.New(options))
	uri := f.createPaymentRequest()
	f.requireOutput(buildArguments("wallet send --test-account 0", f.walletFlags, "--request", uri))
	f.requireOutput(buildArguments("wallet refund --test-account 1 --all --sponsor-test-account 2", f.walletFlags, uri))
	f.requireBalanceChange(1, 0)
	f.requireBalanceChange(2, -2)
}
