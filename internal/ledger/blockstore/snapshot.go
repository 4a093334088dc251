package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A snapshot is due after max(minSnapshotTransfers, accounts/snapshotAccountRatio) transfers, which bounds the
	// replay after a restart, or after the blocks of maxSnapshotAge.
	minSnapshotTransfers = 100_000
	snapshotAccountRatio = 4
	maxSnapshotAge       = 4096 * time.Second
	// minSnapshotAgePerAccount limits the snapshots of a busy chain to 5 MB/s.
	minSnapshotAgePerAccount = 10 * time.Microsecond
	// blockReplayCost is the count of transfers that the replay of a block itself counts as.
	blockReplayCost = 25
)

// Progress counts what a restart would replay on top of the stored snapshot.
type Progress struct {
	BlockCount, TransferCount uint64
}

// IsSnapshotDue reports whether a state with accountCount accounts should be saved, to bound the replay or to let
// pruning proceed. It does no I/O.
func (s *Store) IsSnapshotDue(progress Progress, accountCount int) bool {
	current, _ := s.getView()
	retainedCount := s.countRetained(&current)
	isPruningBlocked := retainedCount > 0 && progress.BlockCount > retainedCount ||
		s.isOverByteLimit(&current) && current.First >= s.snapshotNumber.Load()
	age := time.Duration(progress.BlockCount) * s.Chain.GetEpoch(current.Head).BlockInterval()
	isReplayLong := progress.TransferCount+blockReplayCost*progress.BlockCount >= uint64(max(minSnapshotTransfers, accountCount/snapshotAccountRatio))
	return isPruningBlocked || age >= maxSnapshotAge || isReplayLong && age >= time.Duration(accountCount)*minSnapshotAgePerAccount
}

// WriteSnapshot atomically and durably replaces the stored snapshot, unless that one is newer.
// certificate belongs to the snapshot's block.
func (s *Store) WriteSnapshot(certificate *protocol.Certificate, snapshot *state.Snapshot) error {
	return s.replaceSnapshot(snapshot.Number, func() error { return s.writeSnapshotFile(snapshotFileName, certificate, snapshot) })
}

// CommitDownload is WriteSnapshot for the complete download of the state after number.
func (s *Store) CommitDownload(number uint64) error {
	return s.replaceSnapshot(number, func() error { return s.renameDurably(downloadFileName, snapshotFileName) })
}

func (s *Store) replaceSnapshot(number uint64, replace func() error) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if number <= s.snapshotNumber.Load() {
		return nil
	}
	if err := replace(); err != nil {
		return fmt.Errorf("writing the snapshot of number %d: %w", number, err)
	}
	s.snapshotNumber.Store(number)
	return nil
}

// LoadState returns the state after the head: the stored snapshot, or the genesis state, with later blocks replayed.
// A newer snapshot moves the head forward if verify accepts its certificate. If the node has lost that epoch, the
// checksum suffices, because the certificate was verified before it was stored.
// With no snapshot and a nil loadGenesisState, the state is empty.
func (s *Store) LoadState(loadGenesisState func() (*state.State, error), verify func(*protocol.Certificate) error) (*state.State, Progress, error) {
	certificate, accounts, err := s.readSnapshotFile(snapshotFileName)
	if errors.Is(err, fs.ErrNotExist) {
		if loadGenesisState == nil {
			accounts, err = state.Build(0, nil)
			return accounts, Progress{}, err
		}
		certificate = s.Chain.GenesisCertificate()
		if accounts, err = loadGenesisState(); err == nil {
			err = s.checkState(accounts, &certificate.Header)
		}
	} else if err != nil && s.Archive {
		err = fmt.Errorf("%w; if that file is damaged, move only it away, because segments/ holds this archive's history", err)
	}
	if err != nil {
		return nil, Progress{}, fmt.Errorf("loading the state: %w", err)
	}
	s.snapshotNumber.Store(certificate.Header.Number)
	if certificate.Header.Number > s.GetHead().Header.Number {
		if err := verify(certificate); err != nil && (!errors.Is(err, protocol.ErrUnknownEpoch) || !s.hasCertificateChecksum()) {
			return nil, Progress{}, fmt.Errorf("%w: %s: %w", ErrCorrupt, snapshotFileName, err)
		}
		return accounts, Progress{}, s.rebase(certificate)
	}
	progress, err := s.replayBlocks(accounts, certificate)
	if errors.Is(err, state.ErrInvalidBlock) && !s.hasEpochOfHead() { // A lost epoch has changed the rules of execution.
		if number, _ := accounts.GetHead(); number > certificate.Header.Number {
			if certificate, err = s.GetCertificate(number); err != nil {
				return nil, progress, err
			}
		}
		err = s.truncate(certificate)
	}
	return accounts, progress, err
}

// replayBlocks applies the blocks after head to accounts. It truncates the store before the first damaged one.
func (s *Store) replayBlocks(accounts *state.State, head *protocol.Certificate) (progress Progress, err error) {
	replay := accounts.NewReplay()
	for number := head.Header.Number + 1; number <= s.metadata.Head; number++ {
		final, err := s.GetFinal(number)
		if err != nil && ignoreMissingBlock(err) == nil && number >= s.metadata.First {
			return progress, errors.Join(s.truncate(head), replay.Flush())
		}
		head = final.Certificate
		if err == nil {
			err = replay.AddBlock(s.Chain.GetEpoch(number), number, final.Block.Header.StateRoot, final.Block.Transfers)
		}
		if err != nil {
			return progress, fmt.Errorf("replaying number %d: %w", number, err)
		}
		progress.BlockCount++
		progress.TransferCount += uint64(len(final.Block.Transfers))
	}
	return progress, replay.Flush()
}
