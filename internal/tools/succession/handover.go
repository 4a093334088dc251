package succession

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// HandoverFileName is the file beside a successor's genesis that holds the Handover of a predecessor of version 3.
	HandoverFileName = "handover.json"
	handoverFormat   = "bucketchain/handover/v1"
)

// Handover proves the epochs and the stakes with which a chain of version 3 ended, so it may come from anyone.
type Handover struct {
	Format  string        `json:"format"`
	ChainID protocol.Hash `json:"chain_id"`
	// Epochs starts at epoch 1, and ends with the last block's epoch or the one that it announces. Only those two have a state.
	Epochs []genesis.StoredEpoch `json:"epochs"`
	// Deposits holds the queued deposits in order. Each page also proves the treasury's count of deposits.
	Deposits []DepositPage `json:"deposits"`
}

// DepositPage is an encoded protocol.TransferList with the multiproof of protocol.VerifyDepositPositions.
type DepositPage struct {
	Transfers  []byte `json:"transfers"`
	Multiproof []byte `json:"multiproof"`
}

// findLastEpochs returns the index of the epoch whose table holds the stakes after the block last, and that of the latest
// epoch that last has announced. An announced epoch's table lacks payouts that no block has paid.
func findLastEpochs(chain *protocol.Chain, last *protocol.Header) (tableIndex, latestIndex uint64) {
	tableIndex = max(chain.GetEpoch(last.Number).Index, 1)
	if last.NextEpochHash != (protocol.Hash{}) {
		return tableIndex, tableIndex + 1
	}
	return tableIndex, tableIndex
}

// ReadHandover returns the handover of the exported state in directory. chain has that export's epochs.
func ReadHandover(directory string, chain *protocol.Chain) (*Handover, error) {
	history, err := genesis.LoadEpochHistory(directory)
	if err != nil {
		return nil, err
	}
	accounts, last, _, err := genesis.LoadFinalState(directory, chain)
	if err != nil {
		return nil, err
	}
	return NewHandover(chain, history, last, accounts)
}

// NewHandover returns the handover after the block last, whose state is accounts. chain has the epochs of history.
func NewHandover(chain *protocol.Chain, history *genesis.EpochHistory, last *protocol.Certificate, accounts *state.State) (*Handover, error) {
	handover, firstCertificate := &Handover{Format: handoverFormat, ChainID: chain.ID}, last
	tableIndex, latestIndex := findLastEpochs(chain, &last.Header)
	for _, epoch := range history.Epochs {
		var proof protocol.EpochProof
		if err := protocol.Decode(epoch.Proof, &proof); err != nil {
			return nil, err
		}
		if proof.Record.Index < tableIndex {
			epoch.State = nil
		}
		if proof.Record.Index == 2 { // The certificate that announces epoch 2 also proves epoch 1.
			firstCertificate = &proof.Certificate
		}
		if proof.Record.Index <= latestIndex {
			handover.Epochs = append(handover.Epochs, epoch)
		}
	}
	if firstCertificate.Header.IsVersion3 {
		first := &protocol.EpochProof{Certificate: *firstCertificate, Record: chain.GetFirstEpochState().Record}
		handover.Epochs = slices.Insert(handover.Epochs, 0, genesis.StoredEpoch{Proof: protocol.Encode(first)})
	}
	for position := chain.ListEpochs()[tableIndex].CollectedDepositCount; ; {
		deposits, multiproof, err := accounts.ProveDeposits(&protocol.BondTable{DepositCount: position})
		if err != nil {
			return nil, err
		}
		handover.Deposits = append(handover.Deposits, DepositPage{protocol.Encode((*protocol.TransferList)(&deposits)), multiproof})
		if position += uint64(len(deposits)); len(deposits) == 0 {
			return handover, nil
		}
	}
}

// Verify returns chain with the handover's epochs, and the bonds that a successor of the block last must inherit.
// chain has only its genesis and epoch 1.
func (h *Handover) Verify(chain *protocol.Chain, last *protocol.Certificate) (_ *protocol.Chain, inherited *protocol.BondTable, err error) {
	if h.ChainID != chain.ID {
		return nil, nil, fmt.Errorf("it is of chain %s, expected %s", h.ChainID, chain.ID)
	}
	states := map[uint64]*protocol.EpochState{1: chain.GetFirstEpochState()}
	chain, err = (&genesis.EpochHistory{Epochs: h.Epochs}).Extend(chain, func(proof *protocol.EpochProof, epochState *protocol.EpochState) error {
		states[proof.Record.Index] = epochState
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	if err := chain.VerifyCertificate(last); err != nil {
		return nil, nil, err
	}
	tableIndex, latestIndex := findLastEpochs(chain, &last.Header)
	if index := chain.GetLatestEpoch().Index; index != latestIndex || states[tableIndex] == nil || states[latestIndex] == nil {
		return nil, nil, fmt.Errorf("it ends with epoch %d, expected the states of epochs %d to %d and no later epoch", index, tableIndex, latestIndex)
	}
	if announced := last.Header.NextEpochHash; latestIndex > tableIndex && states[latestIndex].Record.Hash() != announced {
		return nil, nil, fmt.Errorf("its epoch %d is not the announced one, %s", latestIndex, announced)
	}
	queued, err := h.verifyDeposits(last.Header.StateRoot, states[tableIndex].Table.DepositCount)
	if err != nil {
		return nil, nil, fmt.Errorf("the queued deposits: %w", err)
	}
	return chain, protocol.InheritBonds(&states[tableIndex].Table, queued), nil
}

func (h *Handover) verifyDeposits(stateRoot protocol.Hash, collectedCount uint64) (queued []protocol.Transfer, _ error) {
	for _, page := range h.Deposits {
		var deposits protocol.TransferList
		if err := protocol.Decode(page.Transfers, &deposits); err != nil {
			return nil, err
		}
		treasury, err := protocol.VerifyDepositPositions(h.ChainID, stateRoot, collectedCount+uint64(len(queued)), deposits, page.Multiproof)
		if queued = slices.Concat(queued, deposits); err != nil || treasury.Nonce == collectedCount+uint64(len(queued)) {
			return queued, err
		}
	}
	return nil, fmt.Errorf("no page proves that position %d is the last", collectedCount+uint64(len(queued)))
}

// ListEpochProofs returns the value for client.Config.EpochProofs.
func (h *Handover) ListEpochProofs() (proofs [][]byte) {
	for _, epoch := range h.Epochs {
		proofs = append(proofs, epoch.Proof)
	}
	return proofs
}

// Save writes HandoverFileName in directory.
func (h *Handover) Save(directory string) error {
	return durablefile.Replace(filepath.Join(directory, HandoverFileName), durablefile.Public, durablefile.JSON{Value: h})
}

// LoadHandover reads an unverified handover.
func LoadHandover(path string) (*Handover, error) {
	handover := &Handover{}
	return handover, durablefile.ReadJSON(path, handoverFormat, handover)
}
