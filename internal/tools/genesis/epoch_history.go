package genesis

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	epochsFileName = "epochs.json"
	epochsFormat   = "bucketchain/epochs/v1"
)

// EpochHistory holds the epochs after the first that an exported state of version 3 needs, in canonical encodings.
type EpochHistory struct {
	Format string        `json:"format"`
	Epochs []StoredEpoch `json:"epochs"`
}

// StoredEpoch has a State only if it is among the latest epochs.
type StoredEpoch struct {
	Proof []byte `json:"proof"`
	State []byte `json:"state,omitempty"`
}

// AddEpoch appends the next epoch. state may be nil.
func (h *EpochHistory) AddEpoch(proof *protocol.EpochProof, state *protocol.EpochState) {
	epoch := StoredEpoch{Proof: protocol.Encode(proof)}
	if state != nil {
		epoch.State = protocol.Encode(state)
	}
	h.Epochs = append(h.Epochs, epoch)
}

// Save writes the history beside an exported state, unless it is empty.
func (h *EpochHistory) Save(directory string) error {
	if h.Format = epochsFormat; len(h.Epochs) == 0 {
		return nil
	}
	return durablefile.Replace(filepath.Join(directory, epochsFileName), durablefile.Public, durablefile.JSON{Value: h})
}

// LoadEpochHistory reads the unverified history beside an exported state, which is empty without that file.
func LoadEpochHistory(directory string) (*EpochHistory, error) {
	history := &EpochHistory{}
	if err := durablefile.ReadJSON(filepath.Join(directory, epochsFileName), epochsFormat, history); !errors.Is(err, fs.ErrNotExist) {
		return history, err
	}
	return history, nil
}

// Extend verifies the epochs that chain lacks, and returns a copy with them. It calls onEpoch, unless that is nil, with
// each one's proof and its state or nil.
func (h *EpochHistory) Extend(chain *protocol.Chain, onEpoch func(*protocol.EpochProof, *protocol.EpochState) error) (*protocol.Chain, error) {
	chain = chain.GetSnapshot()
	for _, stored := range h.Epochs {
		var state *protocol.EpochState
		proof := &protocol.EpochProof{}
		if err := protocol.Decode(stored.Proof, proof); err != nil {
			return nil, err
		} else if proof.Record.Index <= chain.GetLatestEpoch().Index {
			continue
		}
		extended, err := protocol.ApplyEpochProof(chain, proof)
		if err == nil && stored.State != nil {
			state = &protocol.EpochState{}
			if err = protocol.Decode(stored.State, state); err == nil && state.Record.Hash() != proof.Record.Hash() {
				err = protocol.ErrUncommitted
			} else if err == nil {
				extended, err = protocol.ApplyEpochState(chain, state)
			}
		}
		if err == nil && onEpoch != nil {
			err = onEpoch(proof, state)
		}
		if err != nil {
			return nil, fmt.Errorf("epoch %d: %w", proof.Record.Index, err)
		}
		chain = extended
	}
	return chain, nil
}

// ExtendChain returns chain with the verified epochs beside the exported state in directory.
func ExtendChain(directory string, chain *protocol.Chain) (*protocol.Chain, error) {
	history, loadErr := LoadEpochHistory(directory)
	extended, err := history.Extend(chain, nil)
	if err = cmp.Or(loadErr, err); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, epochsFileName), err)
	}
	return extended, nil
}
