package cli

import (
	"strings"
	"testing"
	"time"
)

func TestBalanceFromAdvancingOldBlocksIsStaleButAPaymentSucceeds(t *testing.T) {
	f := newFixture(t)
	f.SetClockOffset(-time.Minute)
	f.AddBlock()
	if output := f.requireFailure("every endpoint lags", buildArguments("wallet balance --test-account 0 --json", f.walletFlags)); !strings.Contains(output, `"stale": true`) {
		t.Errorf("the output is %s", output)
	}
	if output := f.requireFailure("every endpoint lags", buildArguments("wallet balance --test-account 0", f.walletFlags)); !strings.Contains(output, "this block is 1m") {
		t.Errorf("the output is %s, expected the block's age", output)
	}
	f.requireOutput(buildArguments(sendWords, f.walletFlags))
}
