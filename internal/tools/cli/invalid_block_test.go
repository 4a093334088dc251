package cli

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"testing"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/platform/storage/segmentdb"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/succession"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// writeDataDirectory stores the certificates of blocks.
func (f *fixture) writeDataDirectory(name string, chain *protocol.Chain, blocks ...*testchain.Block) string {
	database, err := segmentdb.Open(f.getPath(name), segmentdb.HostProfile, slog.New(slog.DiscardHandler))
	f.requireSuccess(err)
	store, err := records.Open(database, chain, records.NewArchiveRetention())
	f.requireSuccess(err)
	for _, block := range blocks {
		f.requireSuccess(store.PutCertificate(block.Certificate))
	}
	f.requireSuccess(database.Close())
	return f.getPath(name)
}

func TestOperatorWithoutTheAlarmVerifiesTheSuccessorOfAnInvalidBlock(t *testing.T) {
	t.Parallel()
	f, options := &fixture{t: t, directory: t.TempDir()}, testchain.NewOptions()
	options.CheckerCount, options.BucketCount, options.AccountCount = 8, 1, 2
	first := testchain.New(options)
	start := first.BuildBlock(first.GenesisBlock)
	invalid := first.BuildEditedBlock(start, testchain.Edits{Accounts: func(_ int, accounts testchain.Accounts) {
		accounts[testchain.GetAddress(77).TrieKey()] = trie.Account{Balance: 1}
	}}, first.NewTransfer(0, 1, 1, 0))
	child, valid := first.BuildBlock(invalid), first.BuildBlock(start)
	grandchild, successor := first.BuildBlock(child), testchain.NewSuccessor(options, start)
	for name, network := range map[string]*testchain.Network{"first.json": first, genesis.FileName: successor} {
		network.ProvePossession()
		f.requireSuccess(genesis.Create(f.getPath(name), network.Genesis))
	}
	verify := func(flags ...string) []string {
		return append([]string{"genesis", "verify", "--genesis", f.getPath(genesis.FileName), "--predecessor", f.getPath("first.json")}, flags...)
	}
	verifyStatement := func(latest *testchain.Block, recentHeaders ...*protocol.Header) []string {
		directory := t.TempDir()
		_, err := succession.SignStatement(first.Chain, 0, first.PoolKeys, latest.Header.Number, latest.Certificate, recentHeaders...).Save(directory)
		f.requireSuccess(err)
		return verify("--accept-revert-risk", "--stop-statements", directory)
	}
	const revertMessage = "reverts a final block"
	f.requireFailure(revertMessage, verifyStatement(invalid))

	command := &cobra.Command{}
	command.SetErr(io.Discard)
	f.storeFraudProof(first.Chain, invalid.Certificate, invalid.BuildFraudProof(0))
	assembler := &successionFlags{output: NewOutput(command), predecessorPath: f.getPath("first.json"), dataDirectory: f.directory, acceptsRisk: true}
	f.requireSuccess(assembler.verifySuccession(successor.Genesis, f.directory))
	f.requireSuccess(assembler.saveEvidence(successor.Genesis, f.directory))
	f.requireOutput(verifyStatement(invalid))
	f.requireFailure("pass --accept-revert-risk", verify())
	f.requireFailure(revertMessage, verifyStatement(valid))

	// A later certificate is excused only if headers link it to the invalid block.
	f.requireFailure(revertMessage, verifyStatement(grandchild))
	f.requireOutput(verifyStatement(grandchild, &child.Header))
	f.requireOutput(verify("--accept-revert-risk", "--predecessor-data", f.writeDataDirectory("host", first.Chain, child, grandchild)))
	f.requireFailure(revertMessage, verifyStatement(first.BuildBlock(valid), &child.Header, &valid.Header))

	// The assembler is not trusted.
	for _, proof := range []*protocol.FraudProof{invalid.BuildFraudProof(0), valid.BuildFraudProof(0)} {
		f.requireSuccess((&succession.InvalidBlock{Certificate: valid.Certificate, Proof: proof}).Save(f.directory, nil))
		f.requireFailure(succession.InvalidBlockFileName, verifyStatement(valid))
	}
	forgedCertificate := *valid.Certificate
	forgedCertificate.Header = invalid.Header
	f.requireSuccess((&succession.InvalidBlock{Certificate: &forgedCertificate, Proof: invalid.BuildFraudProof(0)}).Save(f.directory, nil))
	f.requireFailure(succession.InvalidBlockFileName, verifyStatement(start))
	// The file of an earlier succession is ignored.
	f.requireSuccess((&succession.InvalidBlock{Certificate: successor.BuildBlock(successor.GenesisBlock).Certificate, Proof: invalid.BuildFraudProof(0)}).Save(f.directory, nil))
	f.requireOutput(verifyStatement(start))
}

func TestSuccessorCommandWritesTheInvalidBlockThatVerifyAndAuditRead(t *testing.T) {
	t.Parallel()
	f, options := &fixture{t: t, directory: t.TempDir()}, testchain.NewOptions()
	options.CheckerCount, options.BucketCount, options.AccountCount = 8, 1, 2
	first := testchain.New(options)
	forged, start := first.NewTransfer(0, 1, 5, 0), first.BuildBlock(first.GenesisBlock)
	forged.Signature[0]++
	invalid := first.BuildBlock(start, forged)
	child := first.BuildBlock(invalid)
	grandchild, public := first.BuildBlock(child), f.getPath("public")
	f.requireSuccess(genesis.Create(f.getPath("first.json"), first.Genesis))
	accounts, err := genesis.BuildAccounts(start.Accounts.ListLeaves())
	f.requireSuccess(err)
	snapshot := accounts.State.OpenSnapshot()
	defer snapshot.Close()
	_, err = genesis.WriteFinalState(f.getPath("state"), first.Chain, snapshot, start.Certificate)
	f.requireSuccess(errors.Join(err, os.Mkdir(public, 0o700)))
	// Only the assembler's data has the header of child, which links this statement to the invalid block.
	_, err = succession.SignStatement(first.Chain, 0, first.PoolKeys, grandchild.Header.Number, grandchild.Certificate).Save(public)
	f.requireSuccess(err)
	for name, flags := range map[string]string{"p": "--role producer", "h": "--role checker --checkers 8"} {
		f.requireOutput(buildArguments("keys new --address 127.0.0.1:7400 "+flags, nil, "--name", name, "--dir", f.getPath(name)))
		f.writeFile("public/"+name+".identity.json", f.readFile(name+"/"+name+".identity.json"))
	}
	for _, round := range []string{"deal", "finish"} {
		f.requireOutput([]string{"dkg", round, "--keys", f.getPath("p/keys.json"), "--public", public})
	}
	f.storeFraudProof(first.Chain, invalid.Certificate, invalid.BuildFraudProof(0))
	evidence := []string{"--predecessor", f.getPath("first.json"), "--stop-statements", public, "--accept-revert-risk"}
	f.requireOutput(buildArguments("genesis successor --name new --test-network", evidence, "--public", public, "--state", f.getPath("state"), "--dir", f.getPath("new"),
		"--predecessor-data", f.writeDataDirectory(".", first.Chain, child)))

	verify := buildArguments("genesis verify", evidence, "--genesis", f.getPath("new/genesis.json"))
	// The service checks the succession before it parses --metrics-address, and contacts no endpoint until then.
	audit := buildArguments("audit --follow --metrics-address no-port --endpoints http://127.0.0.1:0", evidence, "--genesis", f.getPath("new/genesis.json"), "--state-dir", f.getPath("audit"))
	f.requireOutput(verify)
	f.requireFailure("missing port", audit)
	f.requireSuccess(os.Remove(f.getPath("new/" + succession.InvalidBlockFileName)))
	f.requireFailure("reverts a final block", verify)
	f.requireFailure("reverts a final block", audit)
}

// The node crashes between the sync of a fraud proof and that of its alarm.
func TestAlarmThatAStartDerivesIsStored(t *testing.T) {
	t.Parallel()
	f, network, logger := &fixture{t: t, directory: t.TempDir()}, testchain.New(testchain.NewOptions()), slog.New(slog.DiscardHandler)
	forged := network.NewTransfer(0, 1, 5, 0)
	forged.Signature[0]++
	invalid := network.BuildBlock(network.GenesisBlock, forged)
	path := f.writeDataDirectory("data", network.Chain, invalid)
	database, err := segmentdb.Open(f.getPath("data"), segmentdb.HostProfile, logger)
	f.requireSuccess(err)
	store, err := records.Open(database, network.Chain, records.NewArchiveRetention())
	f.requireSuccess(err)
	_, err = store.PutFraudProof(invalid.BuildFraudProof(blockstore.FindBucket(invalid.Descriptors, 0)), &protocol.FraudError{})
	f.requireSuccess(err)
	for range 2 { // The second start reads the stored alarm.
		_, err = finality.Open(finality.Options{Chain: network.Chain, Database: database, Records: store, Logger: logger})
		f.requireSuccess(err)
	}
	f.requireSuccess(database.Close())
	stored, err := node.ReadStoredFinality(path, network.Chain)
	if f.requireSuccess(err); !stored.HasAlarm || stored.Invalid == nil {
		t.Errorf("HasAlarm is %t and Invalid is %v, expected the alarm and its block", stored.HasAlarm, stored.Invalid)
	}
}
