package cli

import (
	"fmt"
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

func TestRequestOfAPredecessorIsRefundedOnceFromTheArchivesOfEveryEarlierChain(t *testing.T) {
	first := newFixture(t)
	uri := first.createPaymentRequest()
	pay := func(f *fixture, account string) {
		f.requireOutput(buildArguments("wallet send --test-account "+account, f.walletFlags, "--request", uri))
	}
	pay(first, "0")
	pay(first, "2")
	first.requireOutput(buildArguments("wallet refund --test-account 1", first.walletFlags, uri))
	pay(first, "3")
	first.SetHalted(true)
	last := first.GetLatestBlock()
	first.SetHalted(false)
	pay(first, "4") // The successor reverts this payment.
	first.SetHalted(true)

	second := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), last))
	buildRefund := func(f *fixture, archives ...*fixture) []string {
		arguments := buildArguments("wallet refund --test-account 1 --new-id", f.networkFlags, "--state-dir", t.TempDir(), uri)
		for _, archive := range archives {
			arguments = append(arguments, "--predecessor-endpoints", archive.Producers[0].URL)
		}
		return arguments
	}
	second.requireFailure("pass its archive as --predecessor-endpoints", buildRefund(second))
	second.requireOutput(buildRefund(second, first))
	second.SetHalted(true)

	third := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), second.GetLatestBlock()))
	third.requireFailure("reading chain "+second.Chain.ID.String(), buildRefund(third, first))
	third.requireOutput(buildRefund(third, first, second))
	third.requireBalanceChange(0, -250)
	third.requireBalanceChange(1, 250)
	third.requireOutput(append(buildRefund(third, first, second), "--all"))
	for account := range uint64(5) {
		third.requireBalanceChange(account, 0)
	}
	foreign := strings.Replace(uri, first.Chain.ID.String(), strings.Repeat("1", 64), 1)
	second.requireFailure("neither this wallet's chain nor a predecessor", buildArguments("wallet request-status", second.walletFlags, "--predecessor-endpoints", first.Producers[0].URL, foreign))
}

// After two final blocks with one number, an honest archive can hold the branch that the successor has reverted.
func TestArchiveOfARevertedBranchCausesNoRefund(t *testing.T) {
	t.Parallel()
	kept, reverted := startFixture(t, testchain.New(testapi.NewOptions())), startFixture(t, testchain.New(testapi.NewOptions()))
	uri := reverted.createPaymentRequest()
	reverted.requireOutput(buildArguments("wallet send --test-account 0", reverted.walletFlags, "--request", uri))
	kept.SetHalted(true)
	reverted.SetHalted(true)
	for kept.GetLatestBlock().Header.Number < reverted.GetLatestBlock().Header.Number {
		kept.AddBlock()
	}
	for reverted.GetLatestBlock().Header.Number < kept.GetLatestBlock().Header.Number {
		reverted.AddBlock()
	}
	successor := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), kept.GetLatestBlock()))
	successor.requireFailure("a branch that the successor has reverted",
		buildArguments("wallet refund --all --test-account 1 --new-id", successor.walletFlags, "--predecessor-endpoints", reverted.Producers[0].URL, uri))
	successor.requireBalanceChange(1, 0)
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

func TestRefundKeepsTheTruePaymentWhateverItsInputs(t *testing.T) {
	f := newFixture(t)
	pay := func(words string, extra ...string) {
		f.requireOutput(buildArguments("wallet send --test-account "+words, f.walletFlags, extra...))
	}
	pay("4 --to-test-account 1 --amount 250 --memo order")
	uri := f.createPaymentRequest()
	f.requireFailure("is open", buildArguments("wallet request-status", f.walletFlags, uri))
	pay("0", "--request", uri)
	pay("2 --to-test-account 1 --amount 1 --memo order")
	refund, otherFlags := buildArguments("wallet refund --test-account 1", nil), slices.Concat(f.networkFlags, []string{"--state-dir", t.TempDir()})
	for _, altered := range []string{strings.Replace(uri, "amount=250", "amount=251", 1), strings.Replace(uri, "amount=250", "amount=1", 1), strings.Replace(uri, "expires=1", "expires=", 1)} {
		f.requireFailure("other terms", slices.Concat(refund, f.walletFlags, []string{altered}))
		f.requireFailure("--own-uri", slices.Concat(refund, otherFlags, []string{altered}))
	}
	for _, from := range []string{"1799612439", "20270110", "9999-01-01"} {
		f.requireFailure("--from", slices.Concat(refund, f.walletFlags, []string{"--from", from, uri}))
	}
	f.requireBalanceChange(1, 501)
	f.requireOutput(slices.Concat(refund, otherFlags, []string{"--own-uri", "--from", fmt.Sprint(f.GetLatestBlock().Header.Number), uri}))
	f.requireOutput(slices.Concat(refund, f.walletFlags, []string{uri}))
	f.requireBalanceChange(1, 500)
}

func TestRefundOfAReplacedRequestKeepsThePaymentOfItsReplacement(t *testing.T) {
	f := newFixture(t)
	replaced := f.createPaymentRequest()
	uri := strings.TrimSpace(f.requireOutput(buildArguments("wallet request --test-account 1 --amount 300 --reference order", f.walletFlags)))
	f.requireOutput(buildArguments("wallet send --test-account 0", f.walletFlags, "--request", uri))
	f.requireOutput(buildArguments("wallet refund --test-account 1 --own-uri", f.walletFlags, replaced))
	f.requireBalanceChange(1, 300)
}
