package cli

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage/segmentdb"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/succession"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

// storeFraudProof writes the database of a node that has the certificate of final, and then receives proof.
func (f *fixture) storeFraudProof(chain *protocol.Chain, final *protocol.Certificate, proof *protocol.FraudProof) {
	logger, scheduler := slog.New(slog.DiscardHandler), looptest.NewScheduler(1)
	database, err := segmentdb.Open(f.getPath(""), segmentdb.HostProfile, logger)
	f.requireSuccess(err)
	defer func() { f.requireSuccess(database.Close()) }()
	store, err := records.Open(database, chain, records.NewArchiveRetention())
	f.requireSuccess(err)
	f.requireSuccess(store.PutCertificate(final))
	tracker, err := finality.Open(finality.Options{
		Chain: chain, Loop: scheduler.NewLoop(), Network: wiretest.NewNetwork(scheduler, len(chain.GetGenesisEpoch().Producers)+len(chain.GetGenesisEpoch().Hosts)).NewEndpoint(0),
		Database: database, Records: store, Logger: logger, OnAlarm: func(string) {}, OnFatal: f.requireSuccess,
	})
	f.requireSuccess(err)
	fraud, err := chain.VerifyFraudProof(proof)
	f.requireSuccess(err)
	_, err = store.PutFraudProof(proof, fraud)
	f.requireSuccess(err)
	tracker.HandleFraud(proof.Header)
	scheduler.RunFor(time.Second)
}

func TestPredecessorDataExcusesOnlyAFinalBlockWithAFraudProof(t *testing.T) {
	t.Parallel()
	network := testchain.New(testchain.NewOptions())
	forged, start := network.NewTransfer(0, 1, 5, 0), network.BuildBlock(network.GenesisBlock)
	forged.Signature[0]++
	invalid, valid := network.BuildBlock(start, forged), network.BuildBlock(start)
	for final, expected := range map[*testchain.Block]error{invalid: succession.ErrUnproven, valid: succession.ErrReverts} {
		f := &fixture{t: t, directory: t.TempDir()}
		f.storeFraudProof(network.Chain, final.Certificate, invalid.BuildFraudProof(blockstore.FindBucket(invalid.Descriptors, 0)))
		evidence, err := (&successionFlags{dataDirectory: f.directory}).loadEvidence(network.Chain, f.directory)
		f.requireSuccess(err)
		if err := evidence.CheckLastBlock(protocol.Predecessor{Number: start.Header.Number, HeaderHash: start.Header.Hash()}); !errors.Is(err, expected) {
			t.Errorf("after a final block with %d transfers the error is %v, expected %v", len(final.Transfers), err, expected)
		}
	}
}

func TestSuccessorWithAKeyOfItsPredecessorGetsAWarning(t *testing.T) {
	t.Parallel()
	f, network, options := &fixture{t: t, directory: t.TempDir()}, testchain.New(testchain.NewOptions()), testchain.NewOptions()
	network.ProvePossession()
	f.requireSuccess(genesis.Create(f.getPath(genesis.FileName), network.Genesis))
	options.Name = "successor"
	last, old := network.BuildBlock(network.GenesisBlock), network.Genesis
	for name, reuseKey := range map[string]func(*protocol.Genesis) string{
		"none":     func(*protocol.Genesis) string { return "" },
		"seal key": func(file *protocol.Genesis) string { file.Spec.SealKey = old.Spec.SealKey; return "the seal" },
		"node key in another role": func(file *protocol.Genesis) string {
			file.Spec.Producers[1].NodeKey = old.Hosts[0].NodeKey
			return `producer "` + file.Spec.Producers[1].Name + `"`
		},
		"checker key": func(file *protocol.Genesis) string {
			copy(file.CheckerKeys[len(file.CheckerKeys)-bls.PublicKeySize:], old.CheckerKeys)
			return `host "` + file.Hosts[len(file.Hosts)-1].Name + `"`
		},
	} {
		var stderr strings.Builder
		command, file := &cobra.Command{}, testchain.NewSuccessor(options, last).Genesis
		command.SetErr(&stderr)
		expected, flags := reuseKey(file), successionFlags{output: NewOutput(command), predecessorPath: f.getPath(genesis.FileName), acceptsRisk: true}
		f.requireSuccess(flags.verifySuccession(file, f.directory))
		_, names, _ := strings.Cut(stderr.String(), "can sign on this chain as ")
		if names, _, _ = strings.Cut(names, ";"); names != expected {
			t.Errorf("%s: the warning names %q, expected %q", name, names, expected)
		}
	}
}
