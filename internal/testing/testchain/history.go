package testchain

import (
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// History is a growing chain of version 3 whose members never change. It holds no deposit.
type History struct {
	// Network has every announced epoch in its Chain. First has only epoch 1, like a node that has just started.
	*Network
	First *Network
	// Blocks is indexed by number. States and Proofs are indexed by epoch index, and have nil for the genesis.
	Blocks []*Block
	States []*protocol.EpochState
	Proofs []*protocol.EpochProof
}

// NewHistory returns a chain with one block. options.EpochDuration must not be 0.
func NewHistory(options Options) *History {
	first := New(options)
	h := &History{Network: new(*first), First: first, Blocks: []*Block{first.GenesisBlock}, States: []*protocol.EpochState{nil, first.Chain.GetFirstEpochState()}}
	h.Proofs = []*protocol.EpochProof{nil, {Certificate: *h.AddBlock().Certificate, Record: h.States[1].Record}}
	return h
}

// GetHead returns the last block.
func (h *History) GetHead() *Block { return h.Blocks[len(h.Blocks)-1] }

// AddBlock appends a block with transfers, after the payouts if it starts an epoch.
func (h *History) AddBlock(transfers ...protocol.Transfer) *Block {
	return h.addEditedBlock(Edits{}, transfers)
}

func (h *History) addEditedBlock(edits Edits, transfers []protocol.Transfer) *Block {
	head := h.GetHead()
	h.Blocks = append(h.Blocks, h.BuildEditedBlock(head, edits, append(h.Chain.BuildListed(&head.Header, nil), transfers...)...))
	return h.GetHead()
}

// NewUpdate returns the earliest valid update of the latest epoch whose first number is two leads above the head.
func (h *History) NewUpdate() *protocol.Update {
	head, epoch, bondCount := h.GetHead(), h.Chain.GetLatestEpoch(), len(h.States[len(h.States)-1].Table.Bonds)
	return &protocol.Update{
		FirstNumber: head.Header.Number + 2*epoch.Configuration.GetLead(), TimestampMS: epoch.Record.TimestampMS + epoch.Configuration.EpochDurationMS,
		Snapshot: *head.Certificate, Multiproof: trie.BuildMultiproof(head.Accounts.ListLeaves(), protocol.ListUpdateKeys(h.Chain.ID, nil)),
		Exiting: protocol.NewBitmap(bondCount), Alive: protocol.NewBitmap(bondCount), Guilty: protocol.NewBitmap(bondCount), Suspected: protocol.NewBitmap(bondCount),
	}
}

// ComputeState returns the result of an update of the latest epoch.
func (h *History) ComputeState(update *protocol.Update) *protocol.EpochState {
	return requireValue(protocol.ComputeNextEpoch(h.Chain, &h.States[len(h.States)-1].Table, update))
}

// Approve returns the signature of record by the first signerCount checkers.
func (h *History) Approve(record *protocol.EpochRecord, signerCount int) protocol.QuorumSignature {
	return h.SignQuorum(protocol.BuildApprovalMessage(h.Chain.ID, record.Hash()), h.ListCheckers()[:signerCount])
}

// AnnounceEpoch appends a block that announces the result of update.
func (h *History) AnnounceEpoch(update *protocol.Update) *Block {
	state := h.ComputeState(update)
	block := h.addEditedBlock(Edits{Header: func(header *protocol.Header) { header.NextEpochHash = state.Record.Hash() }}, nil)
	h.Chain = requireValue(protocol.ApplyEpochState(h.Chain, state))
	h.States, h.Proofs = append(h.States, state), append(h.Proofs, &protocol.EpochProof{Certificate: *block.Certificate, Record: state.Record})
	return block
}

// ReachLatestEpoch appends blocks up to the first one of the announced epoch, which it returns.
func (h *History) ReachLatestEpoch() *Block {
	for h.GetHead().Header.Number < h.Chain.GetLatestEpoch().FirstNumber {
		h.AddBlock()
	}
	return h.GetHead()
}

// SkipToNextEpoch announces an epoch and appends its first block, which it returns. That block's parent has no
// ancestors, and Blocks is no longer indexed by number, which saves the signatures of a lead of blocks.
func (h *History) SkipToNextEpoch() *Block {
	h.AnnounceEpoch(h.NewUpdate())
	last := h.Chain.GetLatestEpoch().FirstNumber - 1
	h.addEditedBlock(Edits{Header: func(header *protocol.Header) { header.Number, header.Height = last, last }}, nil)
	return h.AddBlock()
}
