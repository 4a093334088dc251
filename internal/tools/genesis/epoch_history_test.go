package genesis

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestExportedStateOfALaterEpochKeepsItsEpochsAndQueuedDeposits(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration, options.BlockIntervalMS = 4*time.Second, 250
	source, directory, history := testchain.NewHistory(options), t.TempDir(), &EpochHistory{}
	first := source.Chain
	parent := source.SkipToNextEpoch()
	history.AddEpoch(source.Proofs[2], source.States[2])
	deposit := source.NewDeposit(0, testchain.BondAmount, 0)
	block := source.AddBlock(deposit)
	accounts, err := state.Build(parent.Header.Number, parent.Accounts.ListLeaves())
	if err != nil {
		t.Fatal(err)
	}
	replay := accounts.NewReplay()
	if err := errors.Join(replay.AddBlock(source.Chain.GetLatestEpoch(), block.Header.Number, block.Header.StateRoot, block.Transfers), replay.Flush()); err != nil {
		t.Fatal(err)
	}
	if _, err := WriteFinalState(directory, source.Chain, accounts.OpenSnapshot(), block.Certificate); errors.Join(err, history.Save(directory)) != nil {
		t.Fatal(err)
	}
	if _, _, _, err := LoadFinalState(directory, first); !errors.Is(err, protocol.ErrUnknownEpoch) {
		t.Errorf("error is %v without the epochs, expected ErrUnknownEpoch", err)
	}
	chain, err := ExtendChain(directory, first)
	if err != nil {
		t.Fatal(err)
	}
	loaded, _, _, err := LoadFinalState(directory, chain)
	if err != nil {
		t.Fatal(err)
	}
	if queued, _, err := loaded.ProveDeposits(&source.States[2].Table); err != nil || len(queued) != 1 || queued[0].ComputeID(chain.ID) != deposit.ComputeID(chain.ID) {
		t.Errorf("the loaded queue is %v with error %v", queued, err)
	}

	withoutQueue, err := state.Build(block.Header.Number, block.Accounts.ListLeaves())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := WriteFinalState(t.TempDir(), chain, withoutQueue.OpenSnapshot(), block.Certificate); !errors.Is(err, state.ErrInvalidSnapshot) {
		t.Errorf("a state without its queue gives error %v, expected ErrInvalidSnapshot", err)
	}
	history.Epochs[0].State[len(history.Epochs[0].State)-10] ^= 1
	if _, err := history.Extend(first, nil); !errors.Is(err, protocol.ErrUncommitted) {
		t.Errorf("an altered table gives error %v, expected ErrUncommitted", err)
	}
}
