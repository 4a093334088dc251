package genesis

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"path/filepath"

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

// WriteFinalState stores a final state and the certificate of its block as new files in directory.
func WriteFinalState(directory string, final *state.State, certificate *protocol.Certificate) error {
	if err := durablefile.CreateDirectory(directory, 0o755); err != nil {
		return err
	}
	snapshot := final.OpenSnapshot()
	defer snapshot.Close()
	if err := durablefile.Create(filepath.Join(directory, stateFileName), durablefile.Public, snapshot); err != nil {
		return err
	}
	return durablefile.Create(filepath.Join(directory, certificateFileName), durablefile.Public, bytes.NewReader(protocol.Encode(certificate)))
}

// ReadFinalState returns the accounts and the certificate that WriteFinalState stored in directory.
// It trusts neither file: the certificate must be valid on predecessor and must name the accounts' state root.
func ReadFinalState(directory string, predecessor *protocol.Chain) (*Accounts, *protocol.Certificate, error) {
	certificatePath, statePath := filepath.Join(directory, certificateFileName), filepath.Join(directory, stateFileName)
	encoded, err := os.ReadFile(certificatePath)
	if err != nil {
		return nil, nil, err
	}
	certificate := &protocol.Certificate{}
	if err = protocol.Decode(encoded, certificate); err == nil {
		err = predecessor.VerifyCertificate(certificate)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s is not a certificate of chain %s: %w", certificatePath, predecessor.ID, err)
	}
	var leaves []trie.Leaf
	manifest, err := scanAccountsFile(statePath, func(leaf trie.Leaf) error {
		leaves = append(leaves, leaf)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	if header := &certificate.Header; manifest.Root != header.StateRoot {
		return nil, nil, fmt.Errorf("%s has state root %x, expected %s of the final number %d", statePath, manifest.Root, header.StateRoot, header.Number)
	}
	accounts, err := BuildAccounts(leaves)
	return accounts, certificate, err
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
