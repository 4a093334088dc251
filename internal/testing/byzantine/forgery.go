package byzantine

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Forgery is one way to make a block invalid. Each spoils exactly one bucket, so that a single committee must find it.
type Forgery struct {
	Name string
	// Kind is the rule that the bucket breaks.
	Kind protocol.FraudKind
	// editSelection may be nil.
	editSelection func(listed, pending []*mempool.Entry) (newListed, newPending []*mempool.Entry)
	// editBlock gets a block with at least one transfer. It may be nil.
	editBlock func(*forgedBlock)
}

// Forgeries holds every forgery. The last has an effect only in a block with listed transfers.
var Forgeries = []Forgery{
	{Name: "minted-money", Kind: protocol.FraudStateRoot, editBlock: func(f *forgedBlock) {
		f.replaceLastTransaction(func(transfer *protocol.Transfer, sender, recipient *trie.Slot) protocol.Result {
			result := protocol.ApplyTransfer(transfer, f.input.Number, sender, recipient)
			recipient.Balance, recipient.Exists = recipient.Balance+protocol.TestAccountBalance, true
			return result
		})
	}},
	{Name: "forged-signature", Kind: protocol.FraudTransfer, editBlock: func(f *forgedBlock) {
		f.editMiddlePayload(func(payload *protocol.Payload) { payload.Transfers[len(payload.Transfers)-1].Signature[40] ^= 1 })
	}},
	{
		Name: "replay", Kind: protocol.FraudResult,
		editSelection: func(listed, pending []*mempool.Entry) ([]*mempool.Entry, []*mempool.Entry) {
			return listed, slices.Concat(pending, pending[:min(1, len(pending))])
		},
		editBlock: func(f *forgedBlock) {
			f.replaceLastTransaction(func(transfer *protocol.Transfer, sender, recipient *trie.Slot) protocol.Result {
				sender.Balance -= transfer.Amount + transfer.Fee
				recipient.Balance += transfer.Amount
				return protocol.ResultExecuted
			})
		},
	},
	{Name: "wrong-root", Kind: protocol.FraudStateRoot, editBlock: func(f *forgedBlock) { f.Descriptors[f.getLastBucket()].StateRoot[0] ^= 1 }},
	{Name: "broken-root-join", Kind: protocol.FraudMultiproof, editBlock: (*forgedBlock).restartFromParent},
	{Name: "broken-index-join", Kind: protocol.FraudJoin, editBlock: func(f *forgedBlock) {
		f.editMiddlePayload(func(payload *protocol.Payload) {
			payload.Transfers, payload.Results = payload.Transfers[1:], payload.Results[1:]
		})
	}},
	{Name: "false-failure", Kind: protocol.FraudResult, editBlock: func(f *forgedBlock) {
		f.replaceLastTransaction(func(transfer *protocol.Transfer, sender, _ *trie.Slot) protocol.Result {
			sender.Nonce++
			sender.Balance -= transfer.Fee
			return protocol.ResultFailed
		})
	}},
	{Name: "bad-multiproof", Kind: protocol.FraudMultiproof, editBlock: func(f *forgedBlock) {
		f.editMiddlePayload(func(payload *protocol.Payload) { payload.Multiproof[len(payload.Multiproof)-1] ^= 1 })
	}},
	{Name: "unparsable-bytes", Kind: protocol.FraudUnparsable, editBlock: func(f *forgedBlock) {
		payload := f.Payloads[0]
		f.setPayloadBytes(0, payload[:len(payload)-1])
	}},
	{Name: "omitted-listed-transfer", Kind: protocol.FraudListed, editSelection: func(listed, pending []*mempool.Entry) ([]*mempool.Entry, []*mempool.Entry) {
		return listed[:max(0, len(listed)-1)], pending
	}},
}

// forgeBlock executes a block without any check and spoils it. Every producer gets the same result.
func (f *Forgery) forgeBlock(input producer.BlockInput) (*state.Execution, error) {
	execution, err := input.State.Execute(input.Block)
	if err == nil && f.editBlock != nil && len(input.Transfers) > 0 {
		f.editBlock(&forgedBlock{execution, input})
		execution.StateRoot = execution.Descriptors[len(execution.Descriptors)-1].StateRoot
	}
	return execution, err
}

// forgedBlock panics if the honest execution that it starts from does not verify.
type forgedBlock struct {
	*state.Execution
	input producer.BlockInput
}

func (f *forgedBlock) getLastBucket() int { return len(f.Descriptors) - 1 }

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

// replaceLastTransaction executes the block's last transfer with apply, and commits to the outcome.
func (f *forgedBlock) replaceLastTransaction(apply func(transfer *protocol.Transfer, sender, recipient *trie.Slot) protocol.Result) {
	bucket, startRoot := f.getLastBucket(), f.input.Parent.StateRoot
	if bucket > 0 {
		startRoot = f.Descriptors[bucket-1].StateRoot
	}
	payload := f.decodePayload(bucket)
	touched, last := protocol.GetTouchedKeys(payload.Transfers), len(payload.Transfers)-1
	accounts, err := trie.OpenMultiproof(startRoot, touched.Keys, payload.Multiproof)
	if err != nil {
		panic(err)
	}
	for index := range payload.Transfers {
		sender, recipient := &accounts.Slots[touched.SenderIndexes[index]], &accounts.Slots[touched.RecipientIndexes[index]]
		if index < last {
			protocol.ApplyTransfer(&payload.Transfers[index], f.input.Number, sender, recipient)
		} else {
			payload.Results[last] = apply(&payload.Transfers[last], sender, recipient)
		}
	}
	f.Results[len(f.Results)-1] = payload.Results[last]
	f.Descriptors[bucket].StateRoot = accounts.ComputeRoot()
	f.Descriptors[bucket].ResultRoot = protocol.NewResultTree(f.input.IDs[len(f.input.IDs)-last-1:], payload.Results).Root()
	f.setPayloadBytes(bucket, payload.Encode())
}

// restartFromParent executes the last bucket on the parent's state, which undoes every other bucket.
func (f *forgedBlock) restartFromParent() {
	bucket := f.getLastBucket()
	descriptor := &f.Descriptors[bucket]
	start := descriptor.EndIndex - descriptor.TransactionCount
	alone, err := f.input.State.Execute(state.Block{
		Number: f.input.Number, Transfers: f.input.Transfers[start:], IDs: f.input.IDs[start:], EndIndexes: []uint32{descriptor.TransactionCount},
	})
	if err != nil {
		return // the state has advanced, so the block is obsolete
	}
	descriptor.StateRoot, descriptor.ResultRoot = alone.StateRoot, alone.Descriptors[0].ResultRoot
	f.setPayloadBytes(bucket, alone.Payloads[0])
}
