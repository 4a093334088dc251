package cli

import (
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

func TestHistoryOnASuccessorNamesThePredecessor(t *testing.T) {
	f := newFixture(t)
	f.SetHalted(true)
	successor := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), f.AddBlock(f.NewTransfer(0, 1, 7, 0))))
	for network, isSuccessor := range map[*fixture]bool{f: false, successor: true} {
		var view wallet.HistoryView
		arguments := buildArguments("wallet history --test-account 1", network.walletFlags)
		f.requireJSON(&view, arguments)
		if output := f.requireOutput(arguments); view.IsTruncated != isSuccessor || strings.Contains(output, "predecessor") != isSuccessor {
			t.Errorf("with isSuccessor %t, truncated is %t, and the output is %q", isSuccessor, view.IsTruncated, output)
		}
	}
}

func TestAddressOfATestAccountIsPaidOnlyOnATestNetwork(t *testing.T) {
	f := newFixture(t)
	realGenesis := *f.Genesis
	realGenesis.Spec.IsTestNetwork = false
	f.requireSuccess(genesis.Create(f.getPath("real.json"), &realGenesis))
	keyFlags := []string{"--key", f.getPath("key.json"), "--passphrase-file", f.writeFile("passphrase", []byte("a long test passphrase"))}
	f.requireOutput(buildArguments("wallet new", keyFlags))
	flags, recipient := append(keyFlags, "--genesis", f.getPath("real.json"), "--endpoints", f.ListURLs()[0], "--state-dir", f.getPath("state")), testchain.GetAddress(3).String()
	f.requireFailure("test account 3", buildArguments("wallet send --timeout 6s --amount 5 --to "+recipient, flags))
	f.requireFailure("test account 3", buildArguments("wallet send-batch --timeout 6s", flags, f.writeFile("batch.csv", []byte("id,recipient,amount\na,"+recipient+",5\n"))))
}
