package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// The assembler is not trusted, so verify must refuse what create and successor refuse.
func TestGenesisVerifySkipsNoRequestedCheck(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, directory: t.TempDir()}
	options := testchain.NewOptions()
	options.CheckerCount, options.BucketCount, options.AccountCount = 8, 1, 1
	first := testchain.New(options)
	successor := testchain.NewSuccessor(options, first.BuildBlock(first.GenesisBlock))
	writeGenesis := func(name string, network *testchain.Network, edit func(*protocol.Spec)) []string {
		network.ProvePossession()
		edited := *network.Genesis
		edit(&edited.Spec)
		f.requireSuccess(genesis.Create(f.getPath(name), &edited))
		return []string{"genesis", "verify", "--genesis", f.getPath(name)}
	}
	table := f.writeFile("accounts.csv", fmt.Appendf(nil, "address,balance\n%s,%d\n", testchain.GetAddress(0), protocol.TestAccountBalance))
	honest := writeGenesis("honest", first, func(*protocol.Spec) {})
	f.requireOutput(append(honest, "--accounts", table))
	if stdout := f.requireOutput(writeGenesis("fee", first, func(spec *protocol.Spec) { spec.MinFee = 987 })); !strings.Contains(stdout, "min_fee 987") {
		t.Errorf("the summary hides min_fee:\n%s", stdout)
	}
	for name := range strings.FieldsSeq("--accounts --accounts-file --public --keys --predecessor") {
		f.requireFailure(name+" is empty", append(honest, name, ""))
	}
	f.requireFailure("but the genesis has", append(writeGenesis("supply", first, func(spec *protocol.Spec) { spec.TotalSupply++ }), "--accounts", table))
	f.requireFailure("but the genesis has", append(writeGenesis("count", first, func(spec *protocol.Spec) { spec.AccountCount++ }), "--accounts", table))
	unmarked := writeGenesis("unmarked", successor, func(spec *protocol.Spec) { spec.IsTestNetwork = false })
	f.requireFailure("predecessor is a test network", append(unmarked, "--predecessor", f.getPath("honest")))
}

func TestGenesisVerifyRefusesOrWarnsAboutEachUnsafeChoice(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, directory: t.TempDir()}
	size := genesis.Size{ProducerCount: 1, HostCount: 3, AccountCount: 1, Parameters: protocol.NewDefaultParameters()}
	size.CheckerCount, size.BucketCount = 9, 1
	network, err := genesis.GenerateTestNetwork(t.Context(), size)
	f.requireSuccess(err)
	f.requireSuccess(errors.Join(network.Accounts.Create(f.getPath("accounts.bin")), network.Keys[1].Create(f.getPath("keys.json"))))
	buildCommand := func(isTestNetwork bool, lead time.Duration, flags ...string) []string {
		edited, path := *network.Genesis, filepath.Join(t.TempDir(), genesis.FileName)
		edited.Spec.IsTestNetwork, edited.Spec.TimestampMS = isTestNetwork, uint64(time.Now().Add(lead).UnixMilli())
		f.requireSuccess(genesis.Create(path, &edited))
		return append([]string{"genesis", "verify", "--genesis", path}, flags...)
	}
	f.requireFailure("ahead of this machine's clock", buildCommand(false, time.Hour))
	f.requireFailure("pass --test-network", buildCommand(true, 0, "--keys", f.getPath("keys.json")))
	f.requireOutput(buildCommand(true, 0, "--keys", f.getPath("keys.json"), "--test-network"))
	table := f.writeFile("accounts.csv", fmt.Appendf(nil, "address,balance\n%s,%d\n", testchain.GetAddress(0), protocol.TestAccountBalance))
	f.requireFailure("is test account 0", buildCommand(false, 0, "--accounts", table))
	f.requireFailure("is test account 0", buildCommand(false, 0, "--accounts-file", f.getPath("accounts.bin")))
	_, _, stderr := runCommand(buildCommand(false, 0))
	for _, expected := range []string{`host "host-0" has 33.3%`, "min_fee is 0", "the accounts are not checked"} {
		if !strings.Contains(stderr, "warning: "+expected) {
			t.Errorf("no warning has %q:\n%s", expected, stderr)
		}
	}
}
