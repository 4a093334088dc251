package records

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// After a chain's migration, the format record is migratedFormatVersion and the hash of epoch 1. Earlier releases refuse it.
const (
	migratedFormatVersion = 3
	migratedFormatSize    = 1 + len(protocol.Hash{})
)

func (s *Store) checkMigratedFormat(format []byte) error {
	if hash := protocol.Hash(format[1:]); s.chain.GetMigration() == nil || s.chain.GetFirstEpochState().Record.Hash() != hash {
		return fmt.Errorf("%w: the data has migrated to protocol version 3 with epoch %s, but the genesis file lacks that migration; use its plan as the genesis file", storage.ErrFormat, hash)
	}
	return nil
}

// CheckMigration returns an error if highest, a node's highest certificate, contradicts the last block of migration.
func CheckMigration(migration *protocol.Migration, highest *protocol.Header) error {
	if last := &migration.Last.Header; !highest.IsVersion3 && highest.Number >= last.Number && *highest != *last {
		return fmt.Errorf("%w: the migration follows number %d, block %s, but this node has the final number %d, block %s", ErrConflict, last.Number, last.Hash(), highest.Number, highest.Hash())
	}
	return nil
}

// migrate converts the records for the chain's migration, once. It adds the last block's certificate, and drops the
// votes and void certificates above its height, at which version 3 signs again.
func (s *Store) migrate() error {
	migration := s.chain.GetMigration()
	format, err := s.readFormat()
	if err != nil || migration == nil || len(format) == migratedFormatSize {
		return err
	}
	highest, err := s.GetHighestCertificate()
	if err != nil {
		return err
	}
	if err := CheckMigration(migration, &highest.Header); err != nil {
		return err
	}
	if highest.Header.Number > 0 && highest.Header.Number < migration.Last.Header.Number {
		if err := s.PutCertificate(&migration.Last); err != nil {
			return err
		}
	}
	hash, firstHeight := s.chain.GetFirstEpochState().Record.Hash(), migration.Last.Header.Height+1
	entries := []storage.Entry{{Key: makeKey(tableFormat), Value: append([]byte{migratedFormatVersion}, hash[:]...)}}
	if !highest.Header.IsVersion3 { // Otherwise only the format record was lost.
		for _, table := range []byte{tableVotes, tableVoid} {
			entries = append(entries, storage.Entry{Key: makeKey(table, firstHeight), End: makeKey(table, math.MaxUint64)})
		}
	}
	return cmp.Or(s.database.Write(entries...), s.database.Sync())
}

// deleteSupersededRecords deletes the fraud proofs and evidence about headers that the migration has superseded.
// It runs at every start, because earlier builds kept them.
func (s *Store) deleteSupersededRecords() error {
	if s.chain.GetMigration() == nil {
		return nil
	}
	for _, record := range slices.Clone(s.index.ordered) {
		isSuperseded, err := s.isSuperseded(record)
		if isSuperseded {
			s.index.remove(record)
			err = s.database.Write(storage.Entry{Key: makeKey(tableMetadata, record.Sequence)}, storage.Entry{Key: makeKey(tableData, record.Sequence)})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) isSuperseded(record *Metadata) (bool, error) {
	switch key, kind := makeKey(tableData, record.Sequence), record.Key.Kind; {
	case kind.IsFraudProof():
		proof, err := readValue[protocol.FraudProof](s.database, key)
		return proof != nil && s.chain.IsSuperseded(&proof.Header, proof.GetParent()), err
	case kind == wire.KindDoubleSeal || kind == wire.KindDoubleVote:
		evidence, err := readValue[protocol.Evidence](s.database, key)
		return evidence != nil && (s.chain.IsSuperseded(&evidence.Headers[0].Header, nil) || s.chain.IsSuperseded(&evidence.Headers[1].Header, nil)), err
	}
	return false, nil
}
