package cli

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestCommandsTakeAndShowAmountsInTheChainsUnit(t *testing.T) {
	t.Parallel()
	options := testapi.NewOptions()
	options.BlockIntervalMS, options.EpochDuration, options.MinFee, options.Unit = 100, time.Hour, 2, protocol.Unit{Name: "INR", Decimals: 2}
	f := startFixture(t, testchain.New(options))
	const terms = " --test-account 0 --to-test-account 1 --amount"
	for _, words := range []string{"wallet send" + terms, "wallet build" + terms, "wallet request --test-account 1 --reference a --amount", "sponsor --accounts a --account-limit 1 --total-limit"} {
		f.requireFailure(`write "2500.00 INR" or 2500`, append(buildArguments(words, nil, "2500.00"), f.walletFlags...))
	}
	f.requireOutput(buildArguments("wallet send --test-account 0 --to-test-account 1", f.walletFlags, "--amount", "2500.00 INR", "--fee", "0.05", "--receipt", f.getPath("receipt")))
	f.requireBalanceChange(0, -250005)
	f.requireOutput(buildArguments("wallet verify --any-order", f.genesisFlags, "--state-dir", t.TempDir(), "--amount", "2500 INR", f.getPath("receipt")))
	for expected, arguments := range map[string][]string{
		"amount=1250&": buildArguments("wallet request --test-account 1 --reference a --amount 12.50", f.walletFlags),
		"2500.00 INR":  buildArguments("wallet statement --test-account 1", f.walletFlags),
	} {
		if stdout := f.requireOutput(arguments); !strings.Contains(stdout, expected) {
			t.Errorf("%q printed %s, expected %s", arguments, stdout, expected)
		}
	}
	// The signing machine cannot know the current unit, so its amount is the signed integer.
	unsigned := f.writeFile("unsigned", []byte(f.requireOutput(buildArguments("wallet build"+terms+" 12.50", f.walletFlags))))
	if _, _, stderr := runCommand(buildArguments("wallet sign --test-account 0", f.genesisFlags, unsigned)); !regexp.MustCompile(`amount +1250 of the smallest unit\n.*\n.*genesis +12.50 INR`).MatchString(stderr) {
		t.Errorf("sign showed %s, expected the count and then the genesis's unit", stderr)
	}

	f.requireOutput(buildArguments("genesis test --producer-addresses 127.0.0.{1..4} --host-addresses 127.0.1.{1..4} --accounts 10 --min-fee 0.05 --unit INR --unit-decimals 2", nil, "--bond-amount", "10 INR", "--dir", f.getPath("new")))
	_, chain, err := genesis.Load(f.getPath("new/genesis.json"))
	if f.requireSuccess(err); chain.MinFee != 5 || chain.Epochs.BondAmount != 1000 {
		t.Errorf("min_fee is %d and bond_amount %d, expected 5 and 1000", chain.MinFee, chain.Epochs.BondAmount)
	}
}

func TestEveryAmountFlagTakesTheUnit(t *testing.T) {
	namePattern := regexp.MustCompile(`(amount|fee|account-limit|total-limit)$`)
	var checkFlags func(*cobra.Command)
	checkFlags = func(command *cobra.Command) {
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if kind := flag.Value.Type(); namePattern.MatchString(flag.Name) && kind != "bool" && kind != "amount" {
				t.Errorf("%s --%s has the type %s, expected amount", command.CommandPath(), flag.Name, kind)
			}
		})
		for _, subcommand := range command.Commands() {
			checkFlags(subcommand)
		}
	}
	checkFlags(NewRootCommand())
}

func TestOfflineCommandThatHasSeenNoUnitTakesOnlyWholeNumbers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testchain.New(testapi.NewOptions()))
	arguments := buildArguments("wallet request --test-account 1 --reference a", f.genesisFlags, "--state-dir", t.TempDir(), "--amount")
	f.requireFailure("pass --endpoints", append(arguments[:len(arguments):len(arguments)], "2500.00"))
	f.requireOutput(append(arguments, "2500"))
}
