package byzantine

import (
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Forgery is one way to make a block invalid. Each spoils exactly one bucket, so that a single committee must find it.
type Forgery struct {
	Name string
	// Kind is the rule that the bucket breaks.
	Kind protocol.FraudKind
	// Each function may be nil. editBlock applies to any block, and editTransfers only to one with a transfer.
	editSelection            func(chain *protocol.Chain, listed, pending []*mempool.Entry) (newListed, newPending []*mempool.Entry)
	editBlock, editTransfers func(*forgedBlock)
}

// TheftAccount is the index of the test account from which the forgery "theft" pays, with nonce 0.
const TheftAccount = 6

// Forgeries holds every forgery. The last has an effect only in a block with listed transfers.
var Forgeries = []Forgery{
	{Name: "minted-money", Kind: protocol.FraudStateRoot, editTransfers: func(f *forgedBlock) {
		f.replaceLastTransaction(func(last *lastTransaction) {
			last.recipient.Balance, last.recipient.Exists = last.recipient.Balance+protocol.TestAccountBalance, true
		})
	}},
	{Name: "forged-signature", Kind: protocol.FraudTransfer, editTransfers: func(f *forgedBlock) {
		f.editMiddlePayload(func(payload *protocol.Payload) { payload.Transfers[len(payload.Transfers)-1].Signature[40] ^= 1 })
	}},
	{
		Name: "replay", Kind: protocol.FraudResult,
		editSelection: func(_ *protocol.Chain, listed, pending []*mempool.Entry) ([]*mempool.Entry, []*mempool.Entry) {
			return listed, slices.Concat(pending, pending[:min(1, len(pending))])
		},
		editTransfers: func(f *forgedBlock) {
			f.replaceLastTransaction(func(last *lastTransaction) {
				if *last.result != protocol.ResultExecuted {
					last.sender.Balance -= last.Amount + last.Fee
					last.recipient.Balance += last.Amount
					*last.result = protocol.ResultExecuted
				}
			})
		},
	},
	{Name: "theft", Kind: protocol.FraudTransfer, editSelection: func(chain *protocol.Chain, listed, _ []*mempool.Entry) ([]*mempool.Entry, []*mempool.Entry) {
		unsigned := protocol.Transfer{Sender: protocol.DeriveTestAccountKey(TheftAccount).PublicKey(), Amount: 1, Fee: chain.GetSafeMinFee(0), Expiry: math.MaxUint64}
		return listed, []*mempool.Entry{mempool.NewEntry(chain.ID, unsigned)}
	}},
	{Name: "wrong-root", Kind: protocol.FraudStateRoot, editBlock: (*forgedBlock).corruptStateRoot},
	{Name: "wrong-result-root", Kind: protocol.FraudResultRoot, editBlock: func(f *forgedBlock) { f.Descriptors[f.selectBucket()].ResultRoot[0] ^= 1 }},
	{Name: "broken-root-join", Kind: protocol.FraudMultiproof, editTransfers: (*forgedBlock).restartFromParent},
	{Name: "broken-index-join", Kind: protocol.FraudJoin, editTransfers: func(f *forgedBlock) {
		f.editMiddlePayload(func(payload *protocol.Payload) {
			payload.PaidFees = protocol.SlicePaidFees(payload.PaidFees, 1, len(payload.Results))
			payload.Transfers, payload.Results = payload.Transfers[1:], payload.Results[1:]
		})
	}},
	{Name: "false-failure", Kind: protocol.FraudResult, editTransfers: func(f *forgedBlock) {
		f.replaceLastTransaction(func(last *lastTransaction) {
			if *last.result == protocol.ResultExecuted {
				last.sender.Balance += last.Amount
				last.recipient.Balance -= last.Amount
			}
			*last.result = protocol.ResultFailed
		})
	}},
	{Name: "bad-multiproof", Kind: protocol.FraudMultiproof, editTransfers: func(f *forgedBlock) {
		f.editMiddlePayload(func(payload *protocol.Payload) { payload.Multiproof[len(payload.Multiproof)-1] ^= 1 })
	}},
	{Name: "unparsable-bytes", Kind: protocol.FraudUnparsable, editBlock: func(f *forgedBlock) {
		f.setPayloadBytes(0, f.Payloads[0][:len(f.Payloads[0])-1])
	}},
	{Name: "trailing-byte", Kind: protocol.FraudUnparsable, editBlock: func(f *forgedBlock) {
		f.setPayloadBytes(f.selectBucket(), append(slices.Clone(f.Payloads[f.selectBucket()]), 0))
	}},
	{Name: "omitted-listed-transfer", Kind: protocol.FraudListed, editSelection: func(_ *protocol.Chain, listed, pending []*mempool.Entry) ([]*mempool.Entry, []*mempool.Entry) {
		return listed[:max(0, len(listed)-1)], pending
	}},
}

// MoneyForgeries break the rules that version 3 adds.
var MoneyForgeries = []Forgery{
	{Name: "unlisted-payout", Kind: protocol.FraudTransfer, editSelection: func(chain *protocol.Chain, listed, pending []*mempool.Entry) ([]*mempool.Entry, []*mempool.Entry) {
		payout := protocol.Payouts{{Recipient: protocol.Address{1}, Amount: 1}}.ListTransfers(1)[0]
		return listed, append(slices.Clone(pending), mempool.NewEntry(chain.ID, payout))
	}},
	{Name: "unsigned-sponsor", Kind: protocol.FraudTransfer, editSelection: func(chain *protocol.Chain, listed, _ []*mempool.Entry) ([]*mempool.Entry, []*mempool.Entry) {
		transfer := protocol.Transfer{Amount: 1, Fee: 1 + chain.GetLatestEpoch().MinFee, Expiry: math.MaxUint64}
		transfer.SetSponsor(protocol.DeriveTestAccountKey(1).PublicKey())
		transfer.Sign(chain.ID, protocol.DeriveTestAccountKey(TheftAccount))
		return listed, []*mempool.Entry{mempool.NewEntry(chain.ID, transfer)}
	}},
}

// NewForgeryHooks applies to each block the forgery that selectForgery returns, unless that is nil. isOwn marks a block
// that this producer proposes, and onProposal receives each forged one. Every producer gets the same result.
func NewForgeryHooks(chain *protocol.Chain, onProposal func(height uint64, name string), selectForgery func(height uint64, parent *protocol.Header, isOwn bool) *Forgery) PolicyHooks {
	return PolicyHooks{
		// A broken root join needs transfers in several buckets.
		cutBuckets: state.CutBuckets,
		EditSelection: func(height uint64, parent *protocol.Header, listed, pending []*mempool.Entry) ([]*mempool.Entry, []*mempool.Entry) {
			if forgery := selectForgery(height, parent, true); forgery != nil {
				return forgery.EditSelection(chain, listed, pending)
			}
			return listed, pending
		},
		executeBlock: func(input proposal.BlockInput) (*state.Execution, error) {
			forgery := selectForgery(input.Height, input.Parent, input.IsOwn)
			if forgery == nil || forgery.Kind == protocol.FraudListed && len(input.Listed) == 0 {
				return nil, nil
			}
			if input.IsOwn {
				onProposal(input.Height, forgery.Name)
			}
			return forgery.ExecuteBlock(input)
		},
	}
}

// EditSelection returns the two parts of the forged block. The zero Forgery leaves them unchanged.
func (f *Forgery) EditSelection(chain *protocol.Chain, listed, pending []*mempool.Entry) (newListed, newPending []*mempool.Entry) {
	if f.editSelection == nil {
		return listed, pending
	}
	return f.editSelection(chain, listed, pending)
}

// ExecuteBlock executes a block without any check and makes it invalid. The zero Forgery leaves it valid.
// If the forgery needs a transfer and the block has none, its state root is wrong instead.
func (f *Forgery) ExecuteBlock(input proposal.BlockInput) (*state.Execution, error) {
	execution, err := input.State.Execute(input.Block)
	switch block := (&forgedBlock{execution, input}); {
	case err != nil:
		return nil, err
	case f.editBlock != nil:
		f.editBlock(block)
	case f.editTransfers != nil && len(input.Transfers) == 0:
		block.corruptStateRoot()
	case f.editTransfers != nil:
		f.editTransfers(block)
	}
	execution.StateRoot = execution.Descriptors[len(execution.Descriptors)-1].StateRoot
	return execution, nil
}

// forgedBlock panics if the honest execution that it starts from does not verify.
type forgedBlock struct {
	*state.Execution
	input proposal.BlockInput
}

func (f *forgedBlock) getLastBucket() int { return len(f.Descriptors) - 1 }

// selectBucket depends only on the height, so that colluding producers agree.
func (f *forgedBlock) selectBucket() int { return int(f.input.Height % uint64(len(f.Descriptors))) }

func (f *forgedBlock) corruptStateRoot() { f.Descriptors[f.getLastBucket()].StateRoot[0] ^= 1 }

func (f *forgedBlock) decodePayload(bucket int) *protocol.Payload {
	payload := new(protocol.Payload)
	if err := protocol.Decode(slices.Clone(f.Payloads[bucket]), payload); err != nil {
		panic(err)
	}
	return payload
}

func (f *forgedBlock) setPayloadBytes(bucket int, payload []byte) {
	descriptor := &f.Descriptors[bucket]
	f.Payloads[bucket], descriptor.PayloadSize, descriptor.PayloadHash = payload, uint32(len(payload)), protocol.HashPayload(payload)
}

// editMiddlePayload edits the first bucket from the middle on that has a transfer, and keeps its roots.
func (f *forgedBlock) editMiddlePayload(edit func(*protocol.Payload)) {
	bucket := len(f.Descriptors) / 2
	for f.Descriptors[bucket].TransactionCount == 0 {
		bucket++
	}
	payload := f.decodePayload(bucket)
	edit(payload)
	f.setPayloadBytes(bucket, payload.Encode())
}

// replaceLastTransaction lets edit change the outcome of the block's last transfer, and commits to the new one.
func (f *forgedBlock) replaceLastTransaction(edit func(last *lastTransaction)) {
	bucket, startRoot := f.getLastBucket(), f.input.Parent.StateRoot
	if bucket > 0 {
		startRoot = f.Descriptors[bucket-1].StateRoot
	}
	payload := f.decodePayload(bucket)
	plan, index := f.input.Epoch.NewExecutionPlan(payload.Transfers), len(payload.Transfers)-1
	accounts, err := trie.OpenMultiproof(startRoot, plan.Keys, payload.Multiproof)
	if err != nil {
		panic(err)
	}
	plan.Execute(accounts.Slots, f.input.Number)
	if payload.PaidFees == nil && f.input.Epoch.Configuration != nil {
		payload.PaidFees = make([]uint64, len(payload.Transfers))
	}
	edit(&lastTransaction{&payload.Transfers[index], &payload.Results[index], &accounts.Slots[plan.SenderIndexes[index]], &accounts.Slots[plan.RecipientIndexes[index]]})
	f.Results[len(f.Results)-1] = payload.Results[index]
	f.PaidFees = protocol.AppendPaidFees(protocol.SlicePaidFees(f.PaidFees, 0, len(f.Results)-index-1), len(f.Results)-index-1, payload.PaidFees, index+1)
	f.Descriptors[bucket].StateRoot = accounts.ComputeRoot()
	f.Descriptors[bucket].ResultRoot = protocol.NewResultTreeWithFees(f.input.IDs[len(f.input.IDs)-index-1:], payload.Results, payload.PaidFees).Root()
	f.setPayloadBytes(bucket, payload.Encode())
}

// lastTransaction points to the parts of a block's last transaction. The accounts are those after its honest execution.
type lastTransaction struct {
	*protocol.Transfer
	result            *protocol.Result
	sender, recipient *trie.Slot
}

// restartFromParent executes the last bucket on the parent's state, which undoes every other bucket.
func (f *forgedBlock) restartFromParent() {
	bucket := f.getLastBucket()
	descriptor := &f.Descriptors[bucket]
	start := descriptor.EndIndex - descriptor.TransactionCount
	alone, err := f.input.State.Execute(state.Block{
		Number: f.input.Number, Transfers: f.input.Transfers[start:], IDs: f.input.IDs[start:], EndIndexes: []uint32{descriptor.TransactionCount}, Epoch: f.input.Epoch,
	})
	if err != nil {
		return // the state has advanced, so the block is obsolete
	}
	descriptor.StateRoot, descriptor.ResultRoot = alone.StateRoot, alone.Descriptors[0].ResultRoot
	f.setPayloadBytes(bucket, alone.Payloads[0])
}
