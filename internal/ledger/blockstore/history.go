package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file keeps old snapshots, from which the state after any later stored block can be computed.

const (
	oldSnapshotFormat   = "state-%d.snapshot"
	oldSnapshotInterval = 6 * time.Hour
)

// listOldSnapshots returns the numbers of the old snapshots among the files names, in ascending order.
func listOldSnapshots(names []string) (numbers []uint64) {
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, oldSnapshotFormat, &number); err == nil && name == fmt.Sprintf(oldSnapshotFormat, number) {
			numbers = append(numbers, number)
		}
	}
	return slices.Sorted(slices.Values(numbers))
}

// KeepSnapshot stores snapshot as an old one, unless the stored blocks of less than oldSnapshotInterval lead to it from
// another. If none leads to it, it keeps the stored snapshot instead, from which the blocks since a download can be exported. It deletes those whose next block is pruned.
func (s *Store) KeepSnapshot(certificate *protocol.Certificate, snapshot *state.Snapshot) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	names, err := s.FileSystem.ListFiles()
	current, _ := s.getView()
	storedNumber, firstNumber, isFirst := s.snapshotNumber.Load(), s.GetFirstNumber(snapshot.Number), true
	isDue := snapshot.Number >= storedNumber // Otherwise a download has replaced its state.
	for _, number := range listOldSnapshots(names) {
		if number+1 < current.First {
			err = errors.Join(err, s.FileSystem.Remove(fmt.Sprintf(oldSnapshotFormat, number)))
		} else if number+1 >= firstNumber {
			isFirst, isDue = false, isDue && number+epochstore.CountBlocks(s.Chain, snapshot.Number, oldSnapshotInterval) <= snapshot.Number
		}
	}
	if err != nil || !isDue {
		return err
	} else if isFirst && storedNumber > 0 && storedNumber+1 >= firstNumber {
		return s.copySnapshotFile(fmt.Sprintf(oldSnapshotFormat, storedNumber))
	}
	return s.writeSnapshotFile(fmt.Sprintf(oldSnapshotFormat, snapshot.Number), certificate, snapshot)
}

// FindOldSnapshot returns the number of the oldest old snapshot from number on in a data directory, if there is one.
func FindOldSnapshot(directory fs.FS, number uint64) (found uint64, exists bool, _ error) {
	names, err := fs.Glob(directory, "*")
	for _, old := range listOldSnapshots(names) {
		if old >= number {
			return old, true, nil
		}
	}
	return 0, false, err
}

// ReadSnapshotBefore loads and verifies the newest intact snapshot up to number from a data directory, which may be in use.
func ReadSnapshotBefore(chain *protocol.Chain, directory fs.FS, number uint64) (*protocol.Certificate, *state.State, error) {
	oldNames, err := fs.Glob(directory, "*")
	if err != nil {
		return nil, nil, err
	}
	names, oldest := []string{snapshotFileName}, uint64(0)
	var readErrs []error
	for _, old := range slices.Backward(listOldSnapshots(oldNames)) {
		names = append(names, fmt.Sprintf(oldSnapshotFormat, old))
	}
	for _, name := range names {
		if certificate, accounts, err := readVerifiedSnapshot(chain, directory, name, number); err != nil {
			readErrs = append(readErrs, fmt.Errorf("%s: %w", name, err))
		} else if oldest = certificate.Header.Number; accounts != nil {
			return certificate, accounts, nil
		}
	}
	if len(readErrs) > 0 {
		return nil, nil, fmt.Errorf("no intact state up to number %d is stored: %w", number, errors.Join(readErrs...))
	}
	return nil, nil, fmt.Errorf("the oldest stored state has number %d, which is above %d", oldest, number)
}

// readVerifiedSnapshot returns no state if the snapshot's number is above maxNumber.
func readVerifiedSnapshot(chain *protocol.Chain, directory fs.FS, name string, maxNumber uint64) (*protocol.Certificate, *state.State, error) {
	file, err := directory.Open(name)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	certificate, accounts, err := decodeSnapshotFile(file, maxNumber)
	if err == nil {
		err = chain.VerifyCertificate(certificate)
	}
	if err == nil && accounts != nil {
		err = snapshotFiles{chainID: chain.ID}.checkState(accounts, &certificate.Header)
	}
	if err != nil && accounts != nil {
		accounts.Release()
		accounts = nil
	}
	return certificate, accounts, err
}
