package cli

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/sitarapay/bucketchain/internal/tools/succession"
	"github.com/sitarapay/bucketchain/protocol"
)

// loadPredecessorEpochs returns the epoch proofs in the files of --handover, and in the handover beside the genesis file if there is one.
func loadPredecessorEpochs(genesisPath string, paths []string) (map[protocol.Hash][][]byte, error) {
	proofs := map[protocol.Hash][][]byte{}
	addProofs := func(path string) error {
		handover, err := succession.LoadHandover(path)
		proofs[handover.ChainID] = handover.ListEpochProofs()
		return err
	}
	if genesisPath != "" {
		if err := addProofs(filepath.Join(filepath.Dir(genesisPath), succession.HandoverFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	for _, path := range paths {
		if err := addProofs(path); err != nil {
			return nil, err
		}
	}
	return proofs, nil
}
