package genesis

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// The files of an exported final state.
const (
	stateFileName       = "state.bin"
	certificateFileName = "certificate.bin"
)

// StateSummary describes a final state.
type StateSummary struct {
	*protocol.Header
	AccountCount int
	TotalBalance uint64
}

// AddAccount counts one account. It never fails.
func (s *StateSummary) AddAccount(account trie.Leaf) error {
	s.AccountCount, s.TotalBalance = s.AccountCount+1, s.TotalBalance+account.Balance
	return nil
}

// WriteFinalState stores an encoded state snapshot and the certificate of its block as new files in directory.
// It writes the certificate last, and only after it has verified both. After an error it leaves no new file.
func WriteFinalState(directory string, chain *protocol.Chain, snapshot io.WriterTo, certificate *protocol.Certificate) (StateSummary, error) {
	summary := StateSummary{Header: &certificate.Header}
	if certificate.Header.Number == 0 {
		return summary, errors.New("the producer holds no final block, only the genesis state; use another producer, or restore a backup")
	}
	if err := errors.Join(chain.VerifyCertificate(certificate), durablefile.CreateDirectory(directory, 0o755)); err != nil {
		return summary, err
	}
	if err := durablefile.Create(filepath.Join(directory, stateFileName), durablefile.Public, snapshot); err != nil {
		return summary, err
	}
	manifest, err := scanState(filepath.Join(directory, stateFileName), &certificate.Header, summary.AddAccount)
	if epoch := chain.GetEpoch(summary.Number); err == nil && epoch.HasState() {
		err = manifest.CheckDeposits(epoch)
	}
	if err == nil {
		err = durablefile.Create(filepath.Join(directory, certificateFileName), durablefile.Public, bytes.NewReader(protocol.Encode(certificate)))
	}
	if err != nil {
		return summary, errors.Join(err, os.Remove(filepath.Join(directory, stateFileName)))
	}
	return summary, nil
}

// RemoveFinalState undoes WriteFinalState.
func RemoveFinalState(directory string) error {
	return errors.Join(os.Remove(filepath.Join(directory, certificateFileName)), os.Remove(filepath.Join(directory, stateFileName)))
}

// ReadFinalState returns the accounts and the certificate that WriteFinalState stored in directory.
// It trusts neither file: the certificate must be valid on chain and must name the accounts' state root.
func ReadFinalState(directory string, chain *protocol.Chain) (leaves []trie.Leaf, _ *protocol.Certificate, _ error) {
	certificate, statePath, err := OpenFinalState(directory, chain)
	if err == nil {
		err = ScanState(statePath, &certificate.Header, func(leaf trie.Leaf) error { leaves = append(leaves, leaf); return nil })
	}
	return leaves, certificate, err
}

// LoadFinalState is ReadFinalState for a ledger: the state has the certificate's number, and the queued deposits.
func LoadFinalState(directory string, chain *protocol.Chain) (*state.State, *protocol.Certificate, StateSummary, error) {
	certificate, statePath, err := OpenFinalState(directory, chain)
	if err != nil {
		return nil, nil, StateSummary{}, err
	}
	summary := StateSummary{Header: &certificate.Header}
	if err := ScanState(statePath, summary.Header, summary.AddAccount); err != nil {
		return nil, nil, summary, err
	}
	file, err := os.Open(statePath)
	if err != nil {
		return nil, nil, summary, err
	}
	defer file.Close()
	accounts, err := state.ReadSnapshotAs(bufio.NewReader(file), summary.Header)
	if err == nil {
		err = accounts.CheckDeposits(epochstore.GetDepositEpoch(chain, summary.Number))
	}
	if err != nil {
		return nil, nil, summary, fmt.Errorf("%s: %w", statePath, err)
	}
	return accounts, certificate, summary, nil
}

// OpenFinalState returns the verified certificate in directory, and the path for ScanState.
func OpenFinalState(directory string, chain *protocol.Chain) (_ *protocol.Certificate, statePath string, _ error) {
	certificatePath := filepath.Join(directory, certificateFileName)
	encoded, err := os.ReadFile(certificatePath)
	if err != nil {
		return nil, "", err
	}
	certificate := &protocol.Certificate{}
	if err = protocol.Decode(encoded, certificate); err == nil {
		err = chain.VerifyCertificate(certificate)
	}
	if err != nil {
		return nil, "", fmt.Errorf("%s is not a certificate of chain %s: %w", certificatePath, chain.ID, err)
	}
	return certificate, filepath.Join(directory, stateFileName), nil
}

// ScanState passes each account of the snapshot file at path to visit. They are those of header only if it returns nil.
func ScanState(path string, header *protocol.Header, visit func(trie.Leaf) error) error {
	_, err := scanState(path, header, visit)
	return err
}

func scanState(path string, header *protocol.Header, visit func(trie.Leaf) error) (*state.Manifest, error) {
	manifest, err := scanAccountsFile(path, visit)
	if err == nil && manifest.Root != header.StateRoot {
		return nil, fmt.Errorf("%s has state root %x, expected %s of the final number %d", path, manifest.Root, header.StateRoot, header.Number)
	}
	return manifest, err
}

func scanAccountsFile(path string, visit func(trie.Leaf) error) (*state.Manifest, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	manifest, err := state.ScanSnapshot(bufio.NewReader(file), visit)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}
