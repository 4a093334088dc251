package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/platform/storage/segmentdb"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/succession"
	"github.com/sitarapay/bucketchain/protocol"
)

// CheckDataDirectory returns an error unless a node has run in the data directory at path.
func CheckDataDirectory(path string) error {
	if err := segmentdb.CheckExistence(path); err != nil {
		return fmt.Errorf("no node has run in the data directory %s (%w)", path, err)
	}
	return nil
}

// StoredFinality is what a stopped node knows about the end of its chain.
type StoredFinality struct {
	// Chain has the epochs that the node stores.
	Chain *protocol.Chain
	// Latest is verified.
	Latest   *protocol.Certificate
	HasAlarm bool
	// VotedNumber is the highest number on which a host may have voted, by its signing record.
	VotedNumber uint64
	// Invalid is the final block of the alarm if the node stores a valid fraud proof against it, and otherwise nil.
	Invalid *succession.InvalidBlock
	// RecentHeaders holds the stored final headers among the last recentHeaderCount numbers.
	RecentHeaders []*protocol.Header
}

// recentHeaderCount bounds the distance over which one node links its latest certificate to an invalid final block.
const recentHeaderCount = 64

// ReadStoredFinality reads the data directory of a stopped node of any role. It converts nothing, because the directory
// may belong to another chain that still runs an earlier release.
func ReadStoredFinality(path string, chain *protocol.Chain) (StoredFinality, error) {
	// Opening a signing record converts it, so a copy in memory is opened.
	recordCopy := storage.NewMemoryFileSystem()
	content, err := os.ReadFile(filepath.Join(path, signer.FileName))
	if err == nil {
		file, _ := recordCopy.OpenFile(signer.FileName, 0) // Only an injected fault fails this file system.
		_, err = file.Write(content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return StoredFinality{}, err
	}
	return readFinality(path, recordCopy, chain)
}

// ReadHostFinality is ReadStoredFinality for a host, whose signing record may know more than its database.
func ReadHostFinality(directory *storage.Directory, chain *protocol.Chain) (StoredFinality, error) {
	return readFinality(directory.GetPath(""), directory, chain)
}

func readFinality(path string, recordFileSystem storage.FileSystem, chain *protocol.Chain) (StoredFinality, error) {
	stored, err := readDatabaseFinality(path, chain)
	if err != nil {
		return stored, err
	}
	parent, votedNumber, hasAlarm, err := signer.ReadFinality(recordFileSystem)
	if parent != nil && parent.Header.Number > stored.Latest.Header.Number {
		stored.Latest, err = parent, cmp.Or(err, stored.Chain.VerifyCertificate(parent))
	}
	stored.VotedNumber, stored.HasAlarm = votedNumber, stored.HasAlarm || hasAlarm
	return stored, err
}

func readDatabaseFinality(path string, chain *protocol.Chain) (stored StoredFinality, err error) {
	// Opening the database writes to it.
	if err := cmp.Or(CheckDataDirectory(path), storage.CheckOwner(path)); err != nil {
		return stored, err
	}
	database, err := segmentdb.OpenWithoutMigration(path, slog.Default())
	if err != nil {
		return stored, fmt.Errorf("%w; the node must be stopped", err)
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	store, err := records.OpenForReading(database, chain)
	if err != nil {
		return stored, fmt.Errorf("%s: %w", path, err)
	}
	stored.Chain = store.Epochs.Chain
	if stored.Latest, err = store.GetHighestCertificate(); err != nil {
		return stored, err
	}
	latestNumber := store.GetLatestCertificate().Header.Number
	for age := range min(recentHeaderCount, latestNumber) {
		if certificate, err := store.GetCertificate(latestNumber - age); err != nil {
			return stored, err
		} else if certificate != nil {
			stored.RecentHeaders = append(stored.RecentHeaders, &certificate.Header)
		}
	}
	alarm, err := finality.ReadAlarm(database)
	if stored.HasAlarm = alarm != nil; stored.HasAlarm {
		stored.Invalid, err = findInvalidFinalBlock(alarm, store, stored.Chain)
	}
	return stored, cmp.Or(err, stored.Chain.VerifyCertificate(stored.Latest))
}

func findInvalidFinalBlock(alarm *api.Alarm, store *records.Store, chain *protocol.Chain) (*succession.InvalidBlock, error) {
	evidence, err := finality.DecodeEvidence(alarm)
	if err != nil {
		return nil, err
	}
	for _, certificate := range evidence.Certificates {
		if proof, err := store.GetSealedFraudProof(certificate.Header.Hash()); err != nil {
			return nil, err
		} else if proof != nil {
			block := &succession.InvalidBlock{Certificate: certificate, Proof: proof}
			return block, block.Verify(chain)
		}
	}
	return nil, nil
}

// useStoppedLedger calls use with the ledger of a stopped producer. It needs no keys.
func useStoppedLedger(ctx context.Context, configuration *config.Config, use func(*protocol.Chain, *ledger.Ledger) error) (err error) {
	_, chain, err := genesis.Load(configuration.GenesisFile)
	if err != nil {
		return err
	}
	if err := CheckChainVersion(chain); err != nil {
		return err
	}
	p := &process{Member: &Member{Chain: chain}, config: configuration, logger: newLogger(configuration, os.Stderr)}
	defer func() { err = errors.Join(err, p.closeAll()) }()
	if err := p.openStorage(api.RoleProducer); err != nil {
		return err
	}
	p.records.RetainAllCertificates() // The node's flags may keep more than configuration does.
	chain = p.records.Epochs.SelectChain(chain)
	stored, err := producer.OpenLedger(producer.Options{
		Chain: chain, FileSystem: p.directory, Database: p.database, Records: p.records, Logger: p.logger, Settings: configuration.Producer,
		LoadGenesisState: func() (*state.State, error) { return p.loadGenesisState(ctx) },
	})
	if err != nil {
		return err
	}
	p.closers = append(p.closers, stored.Store)
	return use(chain, stored)
}

// ExportState writes the last final state of a stopped producer to outputDirectory.
// It fails if the producer has seen a later certificate, because that state would revert a block.
func ExportState(ctx context.Context, configuration *config.Config, outputDirectory string) (summary genesis.StateSummary, err error) {
	if err := CheckDataDirectory(configuration.DataDirectory); err != nil {
		return summary, err
	}
	err = useStoppedLedger(ctx, configuration, func(chain *protocol.Chain, stored *ledger.Ledger) error {
		certificate, err := stored.Records.GetHighestCertificate()
		if err != nil {
			return err
		}
		snapshot := stored.GetState().OpenSnapshot()
		defer snapshot.Close()
		if header := &certificate.Header; header.Number < snapshot.Number || header.StateRoot != snapshot.Root {
			return fmt.Errorf("the stored state has number %d, but the latest stored certificate has number %d; let this producer catch up, or export from another",
				snapshot.Number, header.Number)
		}
		if summary, err = genesis.WriteFinalState(outputDirectory, chain, snapshot, certificate); err != nil {
			return err
		}
		if err := saveEpochHistory(stored.Records.Epochs, outputDirectory); err != nil {
			return err
		}
		return writeNextInputs(outputDirectory, func() (*nextInputs, error) { return readNextInputs(stored.Store, stored.Records, summary.Number) })
	})
	return summary, err
}

// RestoreState moves a stopped producer forward to the verified state in inputDirectory.
func RestoreState(ctx context.Context, configuration *config.Config, inputDirectory string) (summary genesis.StateSummary, err error) {
	if err := storage.CheckOwner(configuration.DataDirectory); err != nil {
		return summary, err
	}
	err = useStoppedLedger(ctx, configuration, func(chain *protocol.Chain, stored *ledger.Ledger) error {
		if err := restoreEpochHistory(stored.Records.Epochs, inputDirectory); err != nil {
			return err
		}
		accounts, certificate, loaded, err := genesis.LoadFinalState(inputDirectory, chain)
		if err != nil {
			return err
		}
		header := &certificate.Header
		summary = loaded
		if number := stored.Store.GetHead().Header.Number; number >= header.Number {
			return fmt.Errorf("%s already has number %d, and the backup has number %d", configuration.DataDirectory, number, header.Number)
		}
		if err := restoreNextInputs(inputDirectory, chain, header.Number, stored); err != nil {
			return err
		}
		if err := stored.Records.PutCertificate(certificate); err != nil {
			return err
		}
		return cmp.Or(stored.Store.Database.Sync(), stored.Store.WriteSnapshot(certificate, accounts.OpenSnapshot()))
	})
	return summary, err
}
