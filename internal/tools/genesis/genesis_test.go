package genesis

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got %v, expected an error with %q", err, expected)
	}
}

func generateSmallNetwork(t *testing.T) *TestNetwork {
	size := Size{ProducerCount: 4, HostCount: 3, AccountCount: 5000, Parameters: protocol.NewDefaultParameters()}
	size.CheckerCount, size.BucketCount = 20, 4
	network, err := GenerateTestNetwork(t.Context(), size)
	requireSuccess(t, err)
	return network
}

func TestGeneratedNetworkVerifiesAndListsEveryKey(t *testing.T) {
	network, path := generateSmallNetwork(t), filepath.Join(t.TempDir(), FileName)
	requireSuccess(t, Create(path, network.Genesis))
	requireError(t, CheckAbsent(filepath.Dir(path)), "exists")
	file, chain, err := Load(path)
	requireSuccess(t, err)
	requireSuccess(t, Verify(file))
	for position, private := range network.Keys {
		if index, err := private.FindIndex(file, chain); err != nil || index != position%4 {
			t.Errorf("%s: got index %d, %v, expected %d", private.Name, index, err, position%4)
		}
	}
	network.Keys[0].SealShare = network.Keys[1].SealShare
	network.Keys[4].CheckerKeys[0] = network.Keys[5].CheckerKeys[0]
	for _, private := range []*keys.Private{network.Keys[0], network.Keys[4], keys.GenerateProducer("producer-1")} {
		_, err := private.FindIndex(file, chain)
		requireError(t, err, private.Name)
	}
	copy(file.PossessionProofs, file.PossessionProofs[bls.SignatureSize:2*bls.SignatureSize])
	requireError(t, Verify(file), "checker 0 of host \"host-0\" has no valid proof of possession")
}

func TestStoredAndDerivedAccountsMatchTheGenesis(t *testing.T) {
	network, path := generateSmallNetwork(t), filepath.Join(t.TempDir(), AccountsFileName)
	chain, err := network.Genesis.Open()
	requireSuccess(t, err)
	requireSuccess(t, network.Accounts.Create(path))
	requireSuccess(t, VerifyAccounts(&chain.Spec, path))
	for _, source := range []string{path, ""} {
		loaded, err := LoadState(t.Context(), chain, source)
		requireSuccess(t, err)
		last, next := loaded.GetAccount(testchain.GetAddress(4999).TrieKey()), loaded.GetAccount(testchain.GetAddress(5000).TrieKey())
		if last.Balance != protocol.TestAccountBalance || next.Exists {
			t.Errorf("source %q: accounts 4999 and 5000 are %+v and %+v", source, last, next)
		}
	}
	chain.TotalSupply++
	requireError(t, VerifyAccounts(&chain.Spec, path), "supply 5000000000000")
	chain.StateRoot[0]++
	_, err = LoadState(t.Context(), chain, path)
	requireError(t, err, "expected the genesis state root")
	chain.IsTestNetwork = false
	_, err = LoadState(t.Context(), chain, "")
	requireError(t, err, "only a test network")
}

func TestShortCaptureTimeIsRefusedOutsideTestNetworks(t *testing.T) {
	file := &protocol.Genesis{Spec: protocol.Spec{Parameters: protocol.NewDefaultParameters()}, Hosts: []protocol.Host{{CheckerCount: 20}, {Name: "large", CheckerCount: 16600}}}
	requireError(t, checkRisks(file), `host "large" with 83% of the stake captures`)
	file.Hosts[1].CheckerCount = 6000
	requireSuccess(t, checkRisks(file))
	file.Spec.BucketCount, file.Spec.MaxDraws = 200, 1
	requireError(t, checkRisks(file), "committee of 100")
	file.Spec.IsTestNetwork = true
	requireSuccess(t, checkRisks(file))
}

func TestMinCommitteeSizeKeepsEveryPoolSizeSafe(t *testing.T) {
	file := &protocol.Genesis{Spec: protocol.Spec{Parameters: protocol.NewDefaultParameters(), Producers: []protocol.Producer{{Name: "producer"}}}, Hosts: []protocol.Host{{CheckerCount: 20}}}
	spec, epochs := &file.Spec, EpochOptions{BondAmount: 1}
	// With 150 buckets, three quarters of the committee size are 100, which would be captured in about 200 years.
	for bucketCount, expected := range map[uint32]uint64{100: 150, 150: 131} {
		var err error
		spec.BucketCount = bucketCount
		spec.Epochs, err = NewEpochSettings(spec, epochs, RewardOptions{})
		requireSuccess(t, cmp.Or(err, checkRisks(file), checkPoolSizes(spec)))
		if spec.Epochs.MinCommitteeSize != expected {
			t.Errorf("the default min_committee_size of %d buckets is %d, expected %d", bucketCount, spec.Epochs.MinCommitteeSize, expected)
		}
	}
	spec.Epochs.MinCommitteeSize = 100
	requireError(t, checkPoolSizes(spec), "min_committee_size 100 permit a pool in which")
	if warnings := ListWarnings(spec, CaptureRisk{}); checkRisks(file) != nil || !strings.Contains(strings.Join(warnings, "\n"), "min_committee_size 100 permit") {
		t.Errorf("an existing genesis has the error %v and the warnings %q, expected only a warning", checkRisks(file), warnings)
	}
	_, err := NewEpochSettings(spec, epochs, RewardOptions{MinCommitteeSize: 100})
	requireError(t, err, "min_committee_size 100 permit a pool in which")
	spec.IsTestNetwork = true
	_, err = NewEpochSettings(spec, epochs, RewardOptions{MinCommitteeSize: 1})
	requireSuccess(t, cmp.Or(err, checkRisks(file), checkPoolSizes(spec)))
}

func TestTooFewDrawsAreRefusedOnlyForANewChainWithValue(t *testing.T) {
	spec := &protocol.Spec{Parameters: protocol.NewDefaultParameters()}
	spec.MaxDraws, spec.MinFee = 16, 1
	requireSuccess(t, checkNewDraws(spec))
	for _, drawCount := range []uint32{8, 1} {
		spec.MaxDraws = drawCount
		requireError(t, checkNewDraws(spec), fmt.Sprintf("with max_draws %d, 30%% of silent stake halts finality", drawCount))
	}
	spec.Predecessor.Number = 1
	requireSuccess(t, checkNewDraws(spec))
	if warnings := ListWarnings(spec, CaptureRisk{}); len(warnings) != 1 || !strings.Contains(warnings[0], "max_draws 1") {
		t.Errorf("the warnings are %q, expected one about max_draws", warnings)
	}
	spec.Predecessor.Number, spec.IsTestNetwork = 0, true
	requireSuccess(t, checkNewDraws(spec))
}

func TestAccountsTableIsReadExactlyOrRefused(t *testing.T) {
	first, second := testchain.GetAddress(0), testchain.GetAddress(1)
	accounts, err := ReadAccountsCSV(strings.NewReader(fmt.Sprintf("\ufeffBalance;Address\r\n1.000.000;'%s\r\n0;%X\r\n", first, second[:])), protocol.Unit{})
	requireSuccess(t, err)
	if accounts.TotalSupply != 1e6 || accounts.State.GetAccount(first.TrieKey()).Balance != 1e6 || !accounts.State.GetAccount(second.TrieKey()).Exists {
		t.Errorf("supply is %d, or an account differs", accounts.TotalSupply)
	}
	for rows, expected := range map[string]string{
		fmt.Sprintf("%s,1\n%[1]s,2", first):                         "repeats line 2",
		fmt.Sprintf("%s,18446744073709551615\n%s,1", first, second): "line 3: balance \"1\" takes the total supply above",
		fmt.Sprintf("%s,1\n%s,2", first, first.Hex()):               "repeats line 2",
		"bkt1" + second.String()[4:9] + first.String()[9:] + ",5":   "checksum does not match",
		"1.2E+63,5": "line 2: address \"1.2E+63\" is not 64 hex digits",
		"":          "no account",
	} {
		_, err := ReadAccountsCSV(bytes.NewReader([]byte("address,balance\n"+rows)), protocol.Unit{})
		requireError(t, err, expected)
	}
}

func TestFinalStateMustMatchAValidCertificate(t *testing.T) {
	network := testchain.New(testchain.NewOptions())
	block := network.BuildBlock(network.GenesisBlock, network.NewTransfer(0, 1, 7, 0))
	readBack := func(leaves []trie.Leaf, certificate *protocol.Certificate) (*Accounts, error) {
		accounts, err := BuildAccounts(leaves)
		requireSuccess(t, err)
		directory := t.TempDir()
		snapshot := accounts.State.OpenSnapshot()
		defer snapshot.Close()
		_, writeError := WriteFinalState(t.TempDir(), network.Chain, snapshot, certificate)
		requireSuccess(t, accounts.Create(filepath.Join(directory, stateFileName)))
		requireSuccess(t, os.WriteFile(filepath.Join(directory, certificateFileName), protocol.Encode(certificate), 0o600))
		if leaves, _, err = ReadFinalState(directory, network.Chain); (err == nil) != (writeError == nil) {
			t.Errorf("reading gave error %v, but writing gave %v", err, writeError)
		}
		if err != nil {
			return nil, err
		}
		return BuildAccounts(leaves)
	}
	accounts, err := readBack(block.Accounts.ListLeaves(), block.Certificate)
	requireSuccess(t, err)
	if sender := accounts.State.GetAccount(testchain.GetAddress(0).TrieKey()); sender.Nonce != 1 || sender.Balance != protocol.TestAccountBalance-7 {
		t.Errorf("sender is %+v after a transfer of 7", sender)
	}
	_, err = readBack(network.GenesisBlock.Accounts.ListLeaves(), block.Certificate)
	requireError(t, err, "has state root")
	_, err = readBack(block.Accounts.ListLeaves(), network.Certify(block.Sealed, nil, network.ListCheckers()[:1]))
	requireError(t, err, "is not a certificate of chain")
}
