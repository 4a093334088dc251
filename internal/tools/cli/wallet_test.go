package cli

import (
	"bytes"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

const sendWords = "wallet send --test-account 0 --to-test-account 1 --amount 250"

// sendResult is the part of wallet send's JSON that the tests read.
type sendResult struct {
	State         client.State     `json:"state"`
	Nonce         uint64           `json:"nonce,string"`
	InclusionList *wallet.ListView `json:"inclusion_list"`
}

// requireReceived compares the verified balance of test account 1.
func (f *fixture) requireReceived(amount uint64) {
	f.t.Helper()
	var view wallet.BalanceView
	f.requireJSON(&view, buildArguments("wallet balance --test-account 1", f.walletFlags))
	if view.Balance != protocol.TestAccountBalance+amount {
		f.t.Fatalf("the recipient received %d, expected %d", view.Balance-protocol.TestAccountBalance, amount)
	}
}

func TestSendPaysOnceForEachID(t *testing.T) {
	f := newFixture(t)
	for _, id := range []string{"order-1", "order-1", "order-2"} {
		f.requireOutput(buildArguments(sendWords, f.walletFlags, "--id", id))
	}
	f.requireFailure("different payment", buildArguments(sendWords, f.walletFlags, "--id", "order-1", "--memo", "other"))
	f.requireReceived(500)
}

func TestRepeatedSendContinuesTheInterruptedPayment(t *testing.T) {
	f := newFixture(t)
	f.SetHalted(true)
	f.requireFailure("may still execute", buildArguments(sendWords+" --timeout 6s", f.walletFlags))
	f.SetHalted(false)
	f.requireOutput(buildArguments(sendWords, f.walletFlags))
	f.requireReceived(250)
}

func TestExpiredIDIsPaidOnceWithAllowRetry(t *testing.T) {
	f := newFixture(t)
	servers := slices.Concat(f.Producers, f.Hosts)
	testapi.SetBehavior(testapi.RestrictToPaths(testapi.Refuse(api.CodeOverloaded), "/v1/transactions", "/v1/inclusion-lists"), servers...)
	f.requireFailure(`--id "order" --allow-retry`, buildArguments(sendWords+" --id order --expiry-blocks 2", f.walletFlags))
	testapi.SetBehavior(nil, servers...)
	f.requireFailure("is expired", buildArguments(sendWords+" --id order", f.walletFlags))
	for range 2 {
		f.requireOutput(buildArguments(sendWords+" --id order --allow-retry", f.walletFlags))
	}
	f.requireReceived(250)
}

func TestFailedTransferFailsBothSendAndVerify(t *testing.T) {
	f := newFixture(t)
	words := "wallet send --test-account 0 --to-test-account 1 --amount 9000000000000000000"
	f.requireFailure("did not execute", buildArguments(words, f.walletFlags, "--receipt", f.getPath("receipt")))
	f.requireFailure("failed", buildArguments("wallet verify", f.walletFlags, f.getPath("receipt")))
}

func TestVerifyAcceptsOnlyTheGenuineReceiptOfTheExpectedPayment(t *testing.T) {
	f := newFixture(t)
	sent := f.requireOutput(buildArguments(sendWords+" --memo order-1 --json", f.walletFlags, "--receipt", f.getPath("receipt")))
	offlineFlags := slices.Concat(f.genesisFlags, []string{"--state-dir", f.getPath("merchant")})
	for _, path := range []string{f.getPath("receipt"), f.writeFile("sent.json", []byte(sent))} {
		f.requireOutput(buildArguments("wallet verify --to-test-account 1 --amount 250 --memo order-1", offlineFlags, path))
	}
	encoded := f.readFile("receipt")
	for _, arguments := range [][]string{
		{f.getPath("receipt"), "--amount", "251"}, {f.getPath("receipt"), "--to-test-account", "2"}, {f.getPath("receipt"), "--memo", ""},
		{f.writeFile("altered", bytes.Replace(encoded, []byte("order-1"), []byte("order-2"), 1))},
		{f.writeFile("truncated", encoded[:len(encoded)-1])},
	} {
		if stdout := f.requireFailure(arguments[0], buildArguments("wallet verify", offlineFlags, arguments...)); stdout != "" {
			t.Errorf("%q printed %q", arguments, stdout)
		}
	}
}

func TestMemoReachesTheTerminalQuoted(t *testing.T) {
	f := newFixture(t)
	for _, arguments := range [][]string{
		buildArguments(sendWords, f.walletFlags, "--memo", "\x1b[2J\nVerified"), buildArguments("wallet history --test-account 1", f.walletFlags),
	} {
		if stdout := f.requireOutput(arguments); !strings.Contains(stdout, `"\x1b[2J\nVerified"`) || strings.Contains(stdout, "\x1b") {
			t.Errorf("%q printed %q", arguments, stdout)
		}
	}
}

func TestGenesisHashPinsTheChain(t *testing.T) {
	f := newFixture(t)
	pinFlags := []string{"--genesis-hash", f.Chain.ID.String(), "--state-dir", f.getPath("state")}
	endpoints := strings.Join(f.ListURLs(), ",")
	f.requireOutput(buildArguments(sendWords, pinFlags, "--endpoints", endpoints, "--receipt", f.getPath("receipt")))
	f.requireOutput(buildArguments("wallet verify", pinFlags, f.getPath("receipt")))

	otherHash := protocol.Hash{1}.String()
	f.requireFailure(otherHash, buildArguments(sendWords, pinFlags, "--endpoints", endpoints, "--genesis-hash", otherHash))
	f.requireFailure("expected --genesis-hash", buildArguments(sendWords, f.walletFlags, "--genesis-hash", otherHash))
	f.requireFailure("--genesis-hash", buildArguments(sendWords, f.walletFlags, "--genesis-hash", "abc"))
	f.requireFailure("no chain is pinned", buildArguments(sendWords, nil, "--endpoints", endpoints))
	f.requireReceived(250)
}

func TestIDHoldsAcrossASuccessorGenesis(t *testing.T) {
	f := newFixture(t)
	f.requireOutput(buildArguments(sendWords+" --id order-1", f.walletFlags))
	f.SetHalted(true)
	successor := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), f.GetLatestBlock()))
	successor.walletFlags = slices.Concat(successor.networkFlags, []string{"--state-dir", f.getPath("state")})
	successor.requireOutput(buildArguments(sendWords+" --id order-1", successor.walletFlags))
	successor.requireReceived(250)
}

func TestEndpointWithAFalsePredecessorCertificateDoesNotBlockTheSuccessor(t *testing.T) {
	f := newFixture(t)
	f.requireOutput(buildArguments(sendWords+" --id order-1", f.walletFlags))
	f.SetHalted(true)
	successor := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), f.GetLatestBlock()))
	forged := successor.Genesis.Light()
	forged.PredecessorCertificate = protocol.Encode(f.GenesisBlock.Certificate)
	testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_, _ = writer.Write(protocol.Encode(forged))
	}, "/v1/genesis"), slices.Concat(successor.Producers[1:], successor.Hosts)...)
	successor.walletFlags = []string{"--genesis-hash", successor.Chain.ID.String(), "--endpoints", strings.Join(successor.ListURLs(), ","), "--state-dir", f.getPath("state")}
	successor.requireOutput(buildArguments(sendWords+" --id order-1", successor.walletFlags))
	successor.requireReceived(250)
}

// An unset shell variable gives an empty value. Read as the default, it would pay again or drop the pin.
func TestEmptyFlagValueIsNotTheDefault(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"--id", "--genesis-hash", "--receipt"} {
		f.requireFailure(name+" is empty", buildArguments(sendWords, f.walletFlags, name, ""))
	}
	f.requireReceived(0)
}

func TestNewKeyNeedsNoNonceReadButItsBackupDoes(t *testing.T) {
	f := newFixture(t)
	keyFlags := []string{"--key", f.getPath("key"), "--passphrase-file", f.writeFile("passphrase", []byte("secret\n"))}
	address := strings.TrimSpace(f.requireOutput(buildArguments("wallet new", keyFlags)))
	original := f.readFile("key")
	f.requireFailure("never overwritten", buildArguments("wallet new", keyFlags))
	f.requireFailure("--receipt", buildArguments(sendWords, f.walletFlags, "--receipt", f.getPath("key")))
	if !bytes.Equal(f.readFile("key"), original) {
		t.Fatal("the key file changed")
	}
	f.requireOutput(buildArguments("wallet send --test-account 0 --amount 1000", f.walletFlags, "--to", address))

	testapi.SetBehavior(testapi.Refuse(api.CodeOverloaded), f.Producers...)
	testapi.SetBehavior(testapi.RestrictToPaths(testapi.Refuse(api.CodeNotFound), "/v1/accounts"), f.Hosts...)
	send := buildArguments("wallet send --to-test-account 1 --amount 7", f.walletFlags, keyFlags...)
	f.requireFailure("passphrase is wrong", slices.Concat(send, []string{"--passphrase-file", f.writeFile("wrong", []byte("other"))}))
	var first, second sendResult
	f.requireJSON(&first, send)
	testapi.SetBehavior(nil, f.Hosts...)
	f.requireJSON(&second, slices.Concat(send, []string{"--key", f.writeFile("key", original), "--state-dir", f.getPath("restored")}))
	if first.InclusionList == nil || first.State != client.StateFinal || second.State != client.StateFinal || second.Nonce != 1 {
		t.Fatalf("payments are %+v and %+v, expected two final ones through checkers", first, second)
	}
}

func TestAmountIsDecimalAndWhole(t *testing.T) {
	f := newFixture(t)
	for _, amount := range []string{"-1", "1.5", "2,500", "0x10", "1e3", "0", "18446744073709551616"} {
		f.requireFailure("amount", buildArguments(sendWords, f.walletFlags, "--amount", amount))
	}
	f.requireOutput(buildArguments(sendWords, f.walletFlags, "--amount", "010"))
	f.requireOutput(buildArguments(sendWords, f.walletFlags, "--amount", "1,000,000"))
	f.requireReceived(1_000_010)
}

func TestRecipientNeedsAChecksum(t *testing.T) {
	f := newFixture(t)
	address, send := testchain.GetAddress(1), "wallet send --test-account 0 --amount 250 --to "
	f.requireFailure("wallet address HEX", buildArguments(send+address.Hex(), f.walletFlags))
	f.requireFailure("checksum", buildArguments(send+address.String()[:56]+"qqqqqq", f.walletFlags))
	f.requireOutput(buildArguments("wallet balance "+address.Hex(), f.walletFlags))
	f.requireOutput(buildArguments(send+f.requireOutput([]string{"wallet", "address", address.Hex()}), f.walletFlags))
	f.requireReceived(250)
}

func TestSendSignsNothingWithALowFeeAnEmptyAccountOrAControlCharacter(t *testing.T) {
	t.Parallel()
	options := testapi.NewOptions()
	options.BlockIntervalMS, options.MinFee = 100, 2
	f := startFixture(t, testchain.New(options))
	batch := f.writeFile("batch.csv", []byte("id,recipient,amount\na,"+testchain.GetAddress(1).String()+",5\n"))
	for _, fee := range []string{"0", "1"} {
		f.requireFailure("below the chain's min_fee of 2", buildArguments(sendWords, f.walletFlags, "--fee", fee))
		f.requireFailure("below the chain's min_fee of 2", buildArguments("wallet send-batch --test-account 0", f.walletFlags, "--fee", fee, batch))
	}
	f.requireFailure("control character", buildArguments(sendWords, f.walletFlags, "--id", "order\x1a"))
	f.requireFailure("the balance is too low", buildArguments("wallet send --test-account 99999999 --to-test-account 1 --amount 5 --timeout 10s", f.walletFlags))
	f.requireReceived(0)
}

func TestRefusalsNameTheirFlags(t *testing.T) {
	f := newFixture(t)
	f.requireFailure("--allow-high-fee", buildArguments(sendWords+" --fee 2000000000", f.walletFlags))
	f.requireOutput(buildArguments(sendWords+" --fee 2000 --allow-high-fee --id order-1", f.walletFlags, "--receipt", f.getPath("receipt")))
	verify := "wallet verify --to-test-account 1 --amount 250"
	f.requireFailure("--any-order", buildArguments(verify, f.walletFlags, f.getPath("receipt")))
	f.requireFailure("order-2", buildArguments(verify+" --id order-2", f.walletFlags, f.getPath("receipt")))
	f.requireOutput(buildArguments(verify+" --id order-1", f.walletFlags, f.writeFile("edited", append(f.readFile("receipt"), "\r\n"...))))
	f.requireOutput(buildArguments(verify+" --any-order", f.walletFlags, f.writeFile("edited", append(f.readFile("receipt"), '\n'))))
	f.requireReceived(250)
}

func TestIDAndReceiptsHoldAcrossASkippedSuccessor(t *testing.T) {
	f := newFixture(t)
	send, stateFlags := sendWords+" --id order-1", []string{"--state-dir", f.getPath("state")}
	f.requireOutput(buildArguments(send, f.walletFlags, "--receipt", f.getPath("receipt")))
	second := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), f.GetLatestBlock()))
	reverted := f.writeFile("reverted", protocol.Encode(f.AddBlock(f.NewTransfer(2, 1, 5, 0)).BuildReceipt(0)))
	third := startFixture(t, testchain.NewSuccessor(testapi.NewOptions(), second.GetLatestBlock()))
	third.walletFlags = slices.Concat(third.networkFlags, stateFlags)
	f.requireFailure("--predecessor-genesis", buildArguments(send, third.walletFlags))
	f.requireOutput(buildArguments(send, third.walletFlags, "--predecessor-genesis", second.genesisFlags[1]))
	third.requireReceived(250)
	for _, pinFlags := range [][]string{f.genesisFlags, third.genesisFlags} {
		f.requireOutput(buildArguments("wallet verify", slices.Concat(pinFlags, stateFlags), f.getPath("receipt")))
		f.requireFailure("reverts", buildArguments("wallet verify", slices.Concat(pinFlags, stateFlags), reverted))
	}
}

func TestSendBatchPaysEachRowOnceHoweverTheFileIsSaved(t *testing.T) {
	f := newFixture(t)
	buildCommand := func(content string) []string {
		path := f.writeFile("batch.csv", []byte(strings.ReplaceAll(content, "@", testchain.GetAddress(1).String())))
		return buildArguments("wallet send-batch --test-account 0", f.walletFlags, path)
	}
	const clean = "id,recipient,amount,memo\na,@,1000000,rent\n\u00e9,@,5,\n"
	for lastRow, message := range map[string]string{
		"c," + testchain.GetAddress(1).Hex() + ",5": "wallet address HEX", "c,@,12,500": "line 4", "a,@,5": "occurs twice", "caf\xe9,@,5": "UTF-8", "c,@,999999999": "balance",
	} {
		f.requireFailure(message, buildCommand(clean+lastRow))
	}
	f.requireReceived(0)
	f.requireOutput(buildCommand(clean))
	var view wallet.BatchView
	f.requireJSON(&view, buildCommand("\ufeffPayroll\r\nMemo;Amount;Recipient;ID\r\n;5;@;e\u0301\r\nrent;1.000.000;@;a\r\n;70;@;c\r\n"))
	if f.requireReceived(1_000_075); view.FinalCount != 3 {
		t.Fatalf("the result is %+v", view)
	}
}

func TestRecoveryPhraseRestoresTheKey(t *testing.T) {
	f := newFixture(t)
	flags := []string{"--passphrase-file", f.writeFile("passphrase", []byte("secret"))}
	address := f.requireOutput(buildArguments("wallet new", flags, "--key", f.getPath("key")))
	phrase := f.requireOutput(buildArguments("wallet phrase", flags, "--key", f.getPath("key")))
	restored := f.requireOutput(buildArguments("wallet restore", flags, "--key", f.getPath("restored"), "--phrase-file", f.writeFile("phrase", []byte(phrase))))
	if markers, _ := filepath.Glob(f.getPath("restored.unused-*")); restored != address || len(markers) > 0 {
		t.Fatalf("the address is %s with markers %q, expected %s without one", restored, markers, address)
	}
}

func TestVerifyWithOnlyAnIDRefusesAMemoThatNamesAnotherOrder(t *testing.T) {
	f := newFixture(t)
	f.requireOutput(buildArguments(sendWords, f.walletFlags, "--id", "order-1", "--memo", "order-2", "--receipt", f.getPath("receipt")))
	f.requireFailure("could name another order", buildArguments("wallet verify --id order-1", f.walletFlags, f.getPath("receipt")))
	f.requireOutput(buildArguments("wallet verify --id order-1 --memo order-2", f.walletFlags, f.getPath("receipt")))
}
