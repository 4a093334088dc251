package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestSendBatchNamesItsTimeoutAndTheLastRefusal(t *testing.T) {
	f := newFixture(t)
	testapi.SetBehavior(testapi.RestrictToPaths(testapi.Refuse(api.CodeOverloaded), "/v1/transactions", "/v1/inclusion-lists"), slices.Concat(f.Producers, f.Hosts)...)
	path := f.writeFile("batch.csv", []byte("id,recipient,amount\na,"+testchain.GetAddress(1).String()+",5\n"))
	status, _, stderr := runCommand(buildArguments("wallet send-batch --test-account 0 --timeout 6s --expiry-blocks 1000000", f.walletFlags, path))
	if status != 1 || !strings.Contains(stderr, "--timeout of 6s") || !strings.Contains(stderr, string(api.CodeOverloaded)) {
		t.Fatalf("the command has exit status %d, expected 1 with its timeout and the refusal:\n%s", status, stderr)
	}
}
