package cli

import (
	"io"
	"log/slog"
	"testing"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/succession"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// writeDataDirectory stores the certificates of blocks.
func (f *fixture) writeDataDirectory(name string, chain *protocol.Chain, blocks ...*testchain.Block) string {
	database, err := storage.OpenDatabase(f.getPath(name+"/database"), storage.HostProfile, slog.New(slog.DiscardHandler))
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
	f.requireSuccess(assembler.saveInvalidBlock(successor.Genesis, f.directory))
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
	// The file of an earlier succession is ignored.
	f.requireSuccess((&succession.InvalidBlock{Certificate: successor.BuildBlock(successor.GenesisBlock).Certificate, Proof: invalid.BuildFraudProof(0)}).Save(f.directory, nil))
	f.requireOutput(verifyStatement(start))
}

// The node crashes between the sync of a fraud proof and that of its alarm.
func TestAlarmThatAStartDerivesIsStored(t *testing.T) {
	t.Parallel()
	f, network, logger := &fixture{t: t, directory: t.TempDir()}, testchain.New(testchain.NewOptions()), slog.New(slog.DiscardHandler)
	forged := network.NewTransfer(0, 1, 5, 0)
	forged.Signature[0]++
	invalid := network.BuildBlock(network.GenesisBlock, forged)
	path := f.writeDataDirectory("data", network.Chain, invalid)
	database, err := storage.OpenDatabase(f.getPath("data/database"), storage.HostProfile, logger)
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
