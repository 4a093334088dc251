package cli

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

func (f *fixture) requireBalanceChange(index uint64, expected int64) {
	f.t.Helper()
	if change := int64(f.GetLatestBlock().Accounts[testchain.GetAddress(index).TrieKey()].Balance - protocol.TestAccountBalance); change != expected {
		f.t.Fatalf("the balance of account %d changed by %d, expected %d", index, change, expected)
	}
}

func TestRepeatedOfflineStepsPayOnce(t *testing.T) {
	f := newFixture(t)
	publicKey := strings.TrimSpace(f.requireOutput(buildArguments("wallet public-key --test-account 0", nil)))
	build := buildArguments("wallet build --to-test-account 1 --amount 250 --id order --from "+publicKey, f.walletFlags, "--memo", "a\x1b[2J\n  to \u202eb")
	for _, name := range []string{"first", "second"} {
		unsigned := f.requireOutput(build)
		// PowerShell redirects output to UTF-16 with CRLF.
		saved, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(unsigned, "\n", "\r\n"))
		f.requireSuccess(err)
		path := f.writeFile(name, []byte(saved))
		f.requireFailure("is not signed", buildArguments("wallet submit", f.walletFlags, path))
		f.requireFailure("the key is that of", buildArguments("wallet sign --test-account 2", nil, path))
		for range 2 {
			status, _, stderr := runCommand(buildArguments("wallet sign --test-account 0", f.genesisFlags, path, "--out", path))
			if status != 0 || !strings.Contains(stderr, `"a\x1b[2J\n  to \u202eb"`) || !strings.Contains(stderr, testchain.GetAddress(1).String()) || strings.ContainsAny(stderr, "\x1b\u202e") {
				t.Fatalf("the status is %d, expected 0 with the recipient and a quoted memo:\n%s", status, stderr)
			}
		}
	}
	for _, name := range []string{"first", "first", "second"} {
		f.requireOutput(buildArguments("wallet submit", f.networkFlags, "--state-dir", t.TempDir(), f.getPath(name)))
	}
	f.requireFailure("which is final", build)
	f.requireBalanceChange(1, 250)
}

func TestOfflineCommandsNameABadInput(t *testing.T) {
	f := newFixture(t)
	build := buildArguments("wallet build --to-test-account 1 --amount 250", f.walletFlags)
	unsigned := []byte(f.requireOutput(append(build, "--test-account", "0")))
	for problem, content := range map[string][]byte{
		"unexpected end": unsigned[:len(unsigned)/2], "over 1048576 bytes": make([]byte, 2<<20), "the format is": f.readFile("genesis.json"),
		"does not have the reference": bytes.Replace(unsigned, []byte(`_key": "`), []byte(`_key": "x`), 1),
	} {
		f.requireFailure(problem, buildArguments("wallet sign --test-account 0", nil, f.writeFile("payment", content)))
	}
	f.requireFailure("is not a prepared payment", buildArguments("wallet sign --test-account 0 --out", nil, f.getPath("genesis.json"), f.writeFile("payment", unsigned)))
	f.requireFailure("wallet public-key", append(build, "--from", testchain.GetAddress(0).String()))
	f.requireFailure("needs protocol version 3", append(build, "--test-account", "0", "--sponsor-test-account", "2"))
}

func TestSponsorKeyPaysTheFee(t *testing.T) {
	t.Parallel()
	options := testapi.NewOptions()
	options.BlockIntervalMS, options.EpochDuration, options.MinFee = 100, time.Hour, 2
	f := startFixture(t, testchain.New(options))
	file, err := wallet.CreateKeyFile(f.getPath("sponsor.json"), "sponsor's passphrase", 1)
	f.requireSuccess(err)
	f.requireOutput(buildArguments("wallet send --test-account 3 --amount 2 --to "+file.AddressText, f.walletFlags))
	send := buildArguments("wallet send --test-account 0 --to-test-account 1 --amount 1000 --sponsor-key", nil, f.getPath("sponsor.json"))
	send = append(send, f.walletFlags...)
	f.requireFailure("--sponsor-passphrase-file", append(send, "--passphrase-file", f.writeFile("wrong", []byte("wrong"))))
	var view wallet.PaymentView
	if f.requireJSON(&view, append(send, "--sponsor-passphrase-file", f.writeFile("passphrase", []byte("sponsor's passphrase")))); view.Sponsor != file.AddressText {
		t.Errorf("the sponsor is %q, expected %s", view.Sponsor, file.AddressText)
	}
	f.requireBalanceChange(0, -1000)
}
