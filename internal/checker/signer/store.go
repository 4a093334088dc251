package signer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// FileName is the name of the signing record in the data directory. Backups must leave it out.
const FileName = "signing-record.log"

// exportMarkerName is the name of the empty file that MarkExported creates.
const exportMarkerName = FileName + ".exported"

// The errors of reading a record.
var (
	// ErrFormat reports bytes that are not a signing record of this version.
	ErrFormat = errors.New("invalid signing record")
	// ErrForeignRecord reports the record of another chain or host.
	ErrForeignRecord = errors.New("signing record belongs to another chain or host")
)

// CreateRecord creates the record of keys that have never signed. nodeKey is the host's node public key.
// chainID is zero if no genesis exists yet: the first change then binds the record to its chain.
// The error wraps fs.ErrExist if a record exists.
func CreateRecord(fileSystem storage.FileSystem, chainID protocol.Hash, nodeKey protocol.PublicKey) error {
	return createRecordLog(fileSystem, &record{ChainID: chainID, NodeKey: nodeKey})
}

func createRecordLog(fileSystem storage.FileSystem, content *record) error {
	log, err := storage.CreateMirroredLog(fileSystem, FileName, content.encode())
	if err != nil {
		return err
	}
	return log.Close()
}

// ForceCreateRecord gives a host that lost its record an empty one. It is the operator's exit from the halt that
// follows the loss of a third of stake's records. The host then trusts the empty record as it would an old one,
// so it may count toward the dishonest stake at the undecided height. It keeps the contents of a partial record.
// The error wraps fs.ErrExist if any other record exists.
func ForceCreateRecord(fileSystem storage.FileSystem, chain *protocol.Chain, nodeKey protocol.PublicKey) error {
	log, stored, err := openRecord(fileSystem, chain, nodeKey, slog.Default())
	if err != nil {
		return err
	}
	if !stored.IsPartial {
		return errors.Join(fmt.Errorf("signing record %s: %w", FileName, fs.ErrExist), log.Close())
	}
	stored.IsPartial, stored.IsForced = false, true
	return replaceRecord(fileSystem, log, stored)
}

// replaceRecord makes content the whole record, and closes log. It creates the log if that is nil.
func replaceRecord(fileSystem storage.FileSystem, log *storage.FileLog, content *record) error {
	if log == nil {
		return createRecordLog(fileSystem, content)
	}
	return errors.Join(log.Replace(content.encode()), log.Close())
}

// ExportRecord returns the record as JSON. The host must be stopped. The error wraps fs.ErrNotExist if there is none.
func ExportRecord(fileSystem storage.FileSystem) ([]byte, error) {
	log, stored, err := readRecord(fileSystem, slog.Default())
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	err = errors.Join(json.Indent(&output, stored.encode(), "", "  "), log.Close())
	return append(output.Bytes(), '\n'), err
}

// ImportRecord merges an exported record into the host's, and creates that if needed. The result refuses
// everything that either refuses. It is partial if the export is, since the host may have voted after the stored record
// and then lost that vote. The host must be stopped.
func ImportRecord(fileSystem storage.FileSystem, chain *protocol.Chain, nodeKey protocol.PublicKey, exported []byte) error {
	imported, err := decodeRecord(exported)
	if err != nil {
		return err
	}
	if err := cmp.Or(imported.checkOwner(chain, nodeKey), imported.migrate(chain)); err != nil {
		return err
	}
	log, stored, err := openRecord(fileSystem, chain, nodeKey, slog.Default())
	if err != nil {
		return err
	}
	stored.merge(imported)
	stored.ChainID, stored.IsPartial = chain.ID, imported.IsPartial
	stored.prune(chain, newCommandEpochCheck(chain))
	if err := replaceRecord(fileSystem, log, stored); err != nil {
		return err
	}
	return removeExportMarker(fileSystem)
}

// MarkExported notes that the host may continue from a copy of the record. RecordLastNumber then refuses this record,
// until a start or an import shows that the host uses it.
func MarkExported(fileSystem storage.FileSystem) error {
	file, err := fileSystem.OpenFile(exportMarkerName, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), fileSystem.SyncDirectory())
}

func removeExportMarker(fileSystem storage.FileSystem) error {
	if _, err := fileSystem.ReadFile(exportMarkerName); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(fileSystem.Remove(exportMarkerName), fileSystem.SyncDirectory())
}

// ReadFinality returns the unverified certificate that justified the latest vote, and whether the record has an alarm.
// parent is nil if the record holds none, or is lost. The host must be stopped.
func ReadFinality(fileSystem storage.FileSystem) (parent *protocol.Certificate, votedNumber uint64, hasAlarm bool, err error) {
	log, stored, err := readRecord(fileSystem, slog.Default())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, storage.ErrCorrupt) {
		return nil, 0, false, nil
	} else if err != nil {
		return nil, 0, false, err
	}
	if stored.Parent != nil {
		parent = &stored.Parent.value
	}
	return parent, stored.getVotedNumberLimit(), stored.Alarm != "", log.Close()
}

func (r *record) checkOwner(chain *protocol.Chain, nodeKey protocol.PublicKey) error {
	if r.ChainID != chain.ID && r.ChainID != (protocol.Hash{}) {
		return fmt.Errorf("%w: chain ID is %s, expected %s", ErrForeignRecord, r.ChainID, chain.ID)
	}
	if r.NodeKey != nodeKey {
		return fmt.Errorf("%w: node key is %x, the host has %x", ErrForeignRecord, r.NodeKey[:], nodeKey[:])
	}
	return nil
}

// readRecord opens the log and merges its entries.
func readRecord(fileSystem storage.FileSystem, logger *slog.Logger) (*storage.FileLog, *record, error) {
	log, entries, isRepaired, err := storage.OpenMirroredLog(fileSystem, FileName)
	if err != nil {
		return nil, nil, err
	}
	if isRepaired {
		logger.Error("signing record was damaged and is repaired from its other copy; check the disk", "file", FileName)
	}
	merged := &record{}
	for index, entry := range entries {
		change, err := decodeRecord(entry)
		if err != nil {
			return nil, nil, errors.Join(fmt.Errorf("entry %d of %s: %w", index, FileName, err), log.Close())
		}
		merged.merge(change)
	}
	// The first entry is written atomically with the file, so only damage can remove it.
	if len(entries) == 0 {
		return nil, nil, errors.Join(fmt.Errorf("%s has no entry: %w", FileName, storage.ErrCorrupt), log.Close())
	}
	return log, merged, nil
}

// newCommandEpochCheck is Options.IsEpochKnown for a command, which has only the genesis file.
func newCommandEpochCheck(chain *protocol.Chain) func(number uint64) bool {
	latest := chain.GetLatestEpoch()
	return func(number uint64) bool { return latest.Record == nil || number < latest.FirstNumber }
}

// openRecord is openPrunedRecord for a command.
func openRecord(fileSystem storage.FileSystem, chain *protocol.Chain, nodeKey protocol.PublicKey, logger *slog.Logger) (*storage.FileLog, *record, error) {
	return openPrunedRecord(fileSystem, chain, newCommandEpochCheck(chain), nodeKey, logger)
}

// openPrunedRecord returns the host's record, compacted. If the record is lost, it returns a nil log
// and an empty partial record. A record that its two copies cannot restore counts as lost and is renamed.
func openPrunedRecord(fileSystem storage.FileSystem, chain *protocol.Chain, isEpochKnown func(number uint64) bool, nodeKey protocol.PublicKey, logger *slog.Logger) (*storage.FileLog, *record, error) {
	owner := &record{ChainID: chain.ID, NodeKey: nodeKey, IsPartial: true, IsMigrated: chain.GetMigration() != nil}
	log, stored, err := readRecord(fileSystem, logger)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, owner, nil
	case errors.Is(err, storage.ErrCorrupt):
		logger.Error("signing record is corrupt and counts as lost", "error", err, "renamed_to", FileName+".corrupt")
		return nil, owner, fileSystem.Rename(FileName, FileName+".corrupt")
	case err != nil:
		return nil, nil, err
	}
	if err = cmp.Or(stored.checkOwner(chain, nodeKey), stored.migrate(chain)); err == nil {
		stored.prune(chain, isEpochKnown)
		err = log.Replace(stored.encode())
	}
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	return log, stored, nil
}
