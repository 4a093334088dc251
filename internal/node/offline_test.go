package node

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/succession"
	"github.com/sitarapay/bucketchain/protocol"
)

// stoppedProducer is a data directory with a default configuration file.
type stoppedProducer struct {
	*testchain.Network
	t             *testing.T
	configuration *config.Config
}

func newStoppedProducer(t *testing.T, options testchain.Options) *stoppedProducer {
	p := &stoppedProducer{testchain.New(options), t, config.NewDefault(api.RoleProducer)}
	p.configuration.DataDirectory, p.configuration.GenesisFile = t.TempDir(), filepath.Join(t.TempDir(), genesis.FileName)
	p.configuration.AccountsFile = ""
	p.requireSuccess(genesis.Create(p.configuration.GenesisFile, p.Genesis))
	return p
}

func (p *stoppedProducer) requireSuccess(errs ...error) {
	p.t.Helper()
	if err := errors.Join(errs...); err != nil {
		p.t.Fatal(err)
	}
}

// useRecords opens the records as a node whose flags keep every certificate and vote.
func (p *stoppedProducer) useRecords(use func(*records.Store) error) {
	p.t.Helper()
	configuration := *p.configuration
	configuration.Retention = records.NewArchiveRetention()
	running := &process{Member: &Member{Chain: p.Chain}, config: &configuration, logger: slog.New(slog.DiscardHandler)}
	p.requireSuccess(running.openStorage(api.RoleProducer))
	p.requireSuccess(use(running.records), running.closeAll())
}

func (p *stoppedProducer) restoreBlock(block *testchain.Block) {
	p.t.Helper()
	directory := p.t.TempDir()
	accounts, err := state.Build(block.Header.Number, block.Accounts.ListLeaves())
	p.requireSuccess(err)
	_, writeErr := genesis.WriteFinalState(directory, p.Chain, accounts.OpenSnapshot(), block.Certificate)
	_, err = RestoreState(p.t.Context(), p.configuration, directory)
	p.requireSuccess(writeErr, err)
}

func TestRestoreAndExportDeleteNoCertificate(t *testing.T) {
	p := newStoppedProducer(t, testchain.NewOptions())
	first := p.BuildBlock(p.GenesisBlock)
	p.useRecords(func(store *records.Store) error { return store.PutCertificate(first.Certificate) })
	lateNumber := p.Chain.GetGenesisEpoch().CountBlocks(48 * time.Hour)
	p.restoreBlock(p.BuildEditedBlock(first, testchain.Edits{Header: func(header *protocol.Header) { header.Number, header.Height = lateNumber, lateNumber }}))
	_, err := ExportState(t.Context(), p.configuration, t.TempDir())
	p.requireSuccess(err)
	p.useRecords(func(store *records.Store) error {
		certificate, err := store.GetCertificate(1)
		if certificate == nil {
			t.Error("the certificate of number 1 is deleted")
		}
		return err
	})
}

func TestKnownBugSuccessorRepaysACheckerWithPendingEvidence(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	p, directory := newStoppedProducer(t, options), t.TempDir()
	last := p.BuildBlock(p.GenesisBlock)
	p.restoreBlock(last)
	evidence := &protocol.Evidence{Kind: protocol.EvidenceDoubleVote}
	for side := range evidence.Headers {
		sealed := p.BuildBlock(last, p.NewTransfer(uint64(side), 9, 1, 0)).Sealed
		evidence.Headers[side], evidence.Votes[side] = *sealed, p.Vote(sealed, nil, 0, []uint32{0})
	}
	p.useRecords(func(store *records.Store) error {
		_, err := store.PutEvidence(evidence)
		return errors.Join(p.Chain.VerifyEvidence(evidence), err)
	})
	_, exportErr := ExportState(t.Context(), p.configuration, directory)
	handover, err := succession.ReadHandover(directory, p.Chain)
	p.requireSuccess(exportErr, err)
	_, inherited, err := handover.Verify(p.Chain, last.Certificate)
	p.requireSuccess(err)
	var violation error
	if inherited.ForfeitedTotal == 0 {
		violation = fmt.Errorf("the successor repays all %d bonds, although checker 0 has voted twice", len(inherited.Bonds))
	}
	knownbug.ExpectFailure(t, violation)
}
