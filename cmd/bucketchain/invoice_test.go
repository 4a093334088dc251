package main

import (
	"image/png"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

func TestPaymentRequestIsPaidOnceAndASecondPayerIsRefunded(t *testing.T) {
	t.Chdir(t.TempDir())
	startDevnet(t, "network", append(strings.Fields("--unit INR --unit-decimals 2"), smallSizeFlags...)...)
	uri := strings.TrimSpace(runBinary(t, strings.Fields("wallet request --dir network --test-account 1 --amount 1250 --reference INV/7 --qr code.png")...))
	_, err := png.Decode(strings.NewReader(readFile(t, "code.png")))
	requireSuccess(t, err)
	split := func(command string) []string {
		return strings.Fields(strings.Replace(command, "URI", uri, 1) + " --dir network")
	}
	requireRefusal(t, "not a PNG", split("wallet request --test-account 1 --amount 1 --reference a --qr network/genesis.json")...)
	requireUnpaid := func(state string) {
		t.Helper()
		if output := startBinary(t, split("wallet request-status URI")...).requireExit(t, 1); !strings.Contains(output, state+", at block") {
			t.Errorf("the request is not %s:\n%s", state, output)
		}
	}
	requireUnpaid("open")
	requireRefusal(t, "expected --amount 125", split("wallet send --test-account 0 --request URI --amount 125")...)

	if output := runBinary(t, split("wallet send --test-account 0 --request URI --receipt receipt.bin")...); !strings.Contains(output, "12.50 INR") {
		t.Errorf("the receipt lacks the amount in the chain's unit:\n%s", output)
	}
	runBinary(t, split("wallet send --test-account 0 --request URI --state-dir other-device")...)
	runBinary(t, split("wallet send --test-account 2 --request URI")...)
	runBinary(t, split("wallet verify receipt.bin --request URI")...)
	requireRefusal(t, "expected \"INV/8\"", split("wallet verify receipt.bin --request "+strings.Replace(uri, "%2F7", "%2F8", 1))...)

	requireRefusal(t, "expected the request's recipient", split("wallet refund URI --test-account 2")...)
	runBinary(t, split("wallet refund URI --test-account 1")...)
	runBinary(t, split("wallet refund URI --test-account 1 --state-dir other-device")...)
	var status wallet.InvoiceStatusView
	runJSON(t, &status, split("wallet request-status URI --json")...)
	if payments := status.Payments; len(payments) != 2 || payments[0].Refund != nil || payments[1].Outcome != "duplicate" || payments[1].Refund.Recipient != payments[1].Sender {
		t.Errorf("the payments are %+v, expected one that paid and a refunded duplicate", payments)
	}
	runBinary(t, split("wallet refund URI --test-account 1 --all")...)
	requireUnpaid("refunded")
	var balance wallet.BalanceView
	if runJSON(t, &balance, split("wallet balance --test-account 1 --json")...); balance.Nonce != 2 {
		t.Errorf("the merchant has sent %d transfers, expected 2 refunds", balance.Nonce)
	}
}
