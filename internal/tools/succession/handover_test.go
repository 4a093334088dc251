package succession

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// buildHandover ends history with a block of two deposits, whose certificate it returns.
func buildHandover(t *testing.T, history *testchain.History) (*Handover, *protocol.Certificate) {
	parent := history.GetHead()
	last := history.AddBlock(history.NewDeposit(3, testchain.BondAmount, 0), history.NewDeposit(4, testchain.BondAmount, 0))
	accounts, err := state.Build(parent.Header.Number, parent.Accounts.ListLeaves())
	if err != nil {
		t.Fatal(err)
	}
	epochs, replay := &genesis.EpochHistory{}, accounts.NewReplay()
	for index := 2; index < len(history.Proofs); index++ {
		epochs.AddEpoch(history.Proofs[index], history.States[index])
	}
	replayError := errors.Join(replay.AddBlock(history.Chain.GetEpoch(last.Header.Number), last.Header.Number, last.Header.StateRoot, last.Transfers), replay.Flush())
	handover, err := NewHandover(history.Chain, epochs, last.Certificate, accounts)
	if err := errors.Join(replayError, err); err != nil {
		t.Fatal(err)
	}
	return handover, last.Certificate
}

func TestHandoverProvesEveryStakeAndNoOther(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration, options.MinFee = time.Hour, 100_000
	history := testchain.NewHistory(options)
	history.SkipToNextEpoch()
	// The fee makes the table of the announced epoch 3 differ from that of epoch 2.
	history.AddBlock(history.NewTransfer(0, 1, 1, 0))
	history.AnnounceEpoch(history.NewUpdate())
	handover, last := buildHandover(t, history)

	chain, inherited, err := handover.Verify(history.First.Chain, last)
	if err != nil || chain.GetLatestEpoch().Index != 3 || history.States[2].Table.Hash() == history.States[3].Table.Hash() {
		t.Fatalf("the error is %v, expected a chain up to epoch 3 with its own table", err)
	}
	queued := []protocol.Transfer{history.NewDeposit(3, testchain.BondAmount, 0), history.NewDeposit(4, testchain.BondAmount, 0)}
	if expected := protocol.InheritBonds(&history.States[2].Table, queued); inherited.Hash() != expected.Hash() {
		t.Errorf("the inherited bonds are %+v, expected those of epoch 2 and two deposits", inherited)
	}
	phone, err := history.First.Genesis.Light().Open(chain.ID)
	for _, encoded := range handover.ListEpochProofs() {
		var proof protocol.EpochProof
		if err = errors.Join(err, protocol.Decode(encoded, &proof)); err == nil {
			phone, err = protocol.ApplyEpochProof(phone, &proof)
		}
	}
	if err != nil || phone.VerifyCertificate(last) != nil {
		t.Errorf("a phone with the genesis and these proofs cannot verify the last block: %v", err)
	}

	unsigned := *last
	unsigned.Header.TimestampMS++
	if _, _, err := handover.Verify(history.First.Chain, &unsigned); err == nil {
		t.Error("a last block that nobody has signed is accepted")
	}

	encodeDeposits := func(deposits ...protocol.Transfer) []byte {
		return protocol.Encode((*protocol.TransferList)(&deposits))
	}
	for name, edit := range map[string]func(*Handover){
		"another chain":      func(h *Handover) { h.ChainID[0]++ },
		"no announced epoch": func(h *Handover) { h.Epochs = h.Epochs[:2] },
		"no table":           func(h *Handover) { h.Epochs[1].State = nil },
		"another table":      func(h *Handover) { h.Epochs[1].State = h.Epochs[2].State },
		"no deposits":        func(h *Handover) { h.Deposits = nil },
		"only the last page": func(h *Handover) { h.Deposits = h.Deposits[1:] },
		"one deposit":        func(h *Handover) { h.Deposits[0].Transfers = encodeDeposits(queued[0]) },
		"another owner": func(h *Handover) {
			h.Deposits[0].Transfers = encodeDeposits(queued[0], history.NewDeposit(5, testchain.BondAmount, 0))
		},
	} {
		edited := Handover{handover.Format, handover.ChainID, slices.Clone(handover.Epochs), slices.Clone(handover.Deposits)}
		edit(&edited)
		if _, _, err := edited.Verify(history.First.Chain, last); err == nil {
			t.Errorf("%s: the handover is accepted", name)
		}
	}
}
