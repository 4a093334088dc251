package protocol

import (
	"fmt"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// BlockContext holds the inputs that all buckets of a block share. It is immutable.
type BlockContext struct {
	Header     Header
	HeaderHash Hash
	// Parent is the certificate that the header names. Its signature is not verified here.
	Parent *Certificate
	// Lists are the proposals of Parent.ListSet, in its order.
	Lists []ListProposal
	// Listed are the transactions that the block must begin with.
	Listed      []Transfer
	chain       *Chain
	headerFraud error
}

// NewBlockContext binds the shared inputs to header. It returns ErrUncommitted if header does not commit to them.
func (c *Chain) NewBlockContext(header *Header, parent *Certificate, lists []ListProposal) (*BlockContext, error) {
	if parent.Hash() != header.ParentCertificateHash {
		return nil, fmt.Errorf("%w: parent certificate", ErrUncommitted)
	}
	if len(lists) != len(parent.ListSet) {
		return nil, fmt.Errorf("%w: %d lists, the parent certificate has %d", ErrUncommitted, len(lists), len(parent.ListSet))
	}
	for index := range lists {
		if lists[index].Hash() != parent.ListSet[index] {
			return nil, fmt.Errorf("%w: list %d", ErrUncommitted, index)
		}
	}
	block := &BlockContext{Header: *header, HeaderHash: header.Hash(), Parent: parent, Lists: lists, chain: c}
	block.Listed = c.MergeLists(lists)
	block.headerFraud = block.checkHeader()
	return block, nil
}

// HeaderFraud returns the *FraudError that every bucket has because of the header alone, or nil.
func (b *BlockContext) HeaderFraud() error { return b.headerFraud }

func (b *BlockContext) checkHeader() error {
	header, parent := &b.Header, &b.Parent.Header
	switch count := uint64(header.TransactionCount); {
	case header.ChainID != b.chain.ID || header.RegistryHash != b.chain.RegistryHash:
		return newFraudError(FraudHeader, "chain ID %s or registry hash %s is not this chain's", header.ChainID, header.RegistryHash)
	case header.ParentHash != parent.Hash():
		return newFraudError(FraudHeader, "parent hash %s is not the header of the named certificate", header.ParentHash)
	case header.Number != parent.Number+1 || header.Height <= parent.Height:
		return newFraudError(FraudHeader, "number %d at height %d does not follow number %d at height %d",
			header.Number, header.Height, parent.Number, parent.Height)
	case header.TimestampMS <= parent.TimestampMS:
		return newFraudError(FraudHeader, "timestamp %d is not after the parent's %d", header.TimestampMS, parent.TimestampMS)
	case header.ResolvedListsHash != b.Parent.ListSet.Hash():
		return newFraudError(FraudListed, "resolved lists are not the list set of the named parent certificate")
	case count < uint64(len(b.Listed)):
		return newFraudError(FraudListed, "block has %d transactions but %d are listed", count, len(b.Listed))
	case count > uint64(len(b.Listed))+uint64(b.chain.MaxBlockTransactions):
		return newFraudError(FraudHeader, "%d transactions exceed %d listed plus max_block_transactions %d",
			count, len(b.Listed), b.chain.MaxBlockTransactions)
	}
	return nil
}

// CheckBucketCommitment returns ErrUncommitted unless header commits to every byte of data.
func (c *Chain) CheckBucketCommitment(header *Header, data *BucketData) error {
	descriptor := &data.Current.Descriptor
	if !c.isDescriptorCommitted(header, data.Bucket, &data.Current) ||
		data.Bucket > 0 && !c.isDescriptorCommitted(header, data.Bucket-1, &data.Previous) {
		return fmt.Errorf("%w: descriptors of bucket %d", ErrUncommitted, data.Bucket)
	}
	if descriptor.PayloadSize > c.MaxPayloadSize && len(data.Payload) == 0 {
		return nil
	}
	if len(data.Payload) != int(descriptor.PayloadSize) || HashPayload(data.Payload) != descriptor.PayloadHash {
		return fmt.Errorf("%w: payload of bucket %d", ErrUncommitted, data.Bucket)
	}
	return nil
}

// VerifyBucket re-executes one bucket. It is total and deterministic. It returns the decoded payload of a valid
// bucket, a *FraudError if committed data breaks a rule, and ErrUncommitted for data that is not the block's.
func VerifyBucket(block *BlockContext, data *BucketData) (*Payload, error) {
	chain, descriptor := block.chain, &data.Current.Descriptor
	if err := chain.CheckBucketCommitment(&block.Header, data); err != nil {
		return nil, err
	}
	if descriptor.PayloadSize > chain.MaxPayloadSize {
		return nil, newFraudError(FraudOversized, "payload size %d exceeds max_payload_size %d", descriptor.PayloadSize, chain.MaxPayloadSize)
	}
	if block.headerFraud != nil {
		return nil, block.headerFraud
	}
	previous := Descriptor{StateRoot: block.Parent.Header.StateRoot}
	if data.Bucket > 0 {
		previous = data.Previous.Descriptor
	}
	if err := block.checkJoins(data.Bucket, &previous, descriptor); err != nil {
		return nil, err
	}
	var payload Payload
	if err := Decode(data.Payload, &payload); err != nil {
		return nil, newFraudError(FraudUnparsable, "%v", err)
	}
	if len(payload.Transfers) != int(descriptor.TransactionCount) {
		return nil, newFraudError(FraudJoin, "payload has %d transactions, its descriptor %d", len(payload.Transfers), descriptor.TransactionCount)
	}
	listed := block.Listed[min(int(previous.EndIndex), len(block.Listed)):]
	ids, err := chain.checkTransactions(payload.Transfers, listed)
	if err != nil {
		return nil, err
	}
	stateRoot, err := executePayload(&payload, block.Header.Number, previous.StateRoot, len(listed))
	if err != nil {
		return nil, err
	}
	if stateRoot != descriptor.StateRoot {
		return nil, newFraudError(FraudStateRoot, "execution gives state root %s, the descriptor has %s", stateRoot, descriptor.StateRoot)
	}
	if resultRoot := NewResultTree(ids, payload.Results).Root(); resultRoot != descriptor.ResultRoot {
		return nil, newFraudError(FraudResultRoot, "transactions give result root %s, the descriptor has %s", resultRoot, descriptor.ResultRoot)
	}
	return &payload, nil
}

func (b *BlockContext) checkJoins(bucket uint32, previous, current *Descriptor) error {
	if uint64(previous.EndIndex)+uint64(current.TransactionCount) != uint64(current.EndIndex) || current.EndIndex > b.Header.TransactionCount {
		return newFraudError(FraudJoin, "%d transactions from index %d cannot end at index %d of %d",
			current.TransactionCount, previous.EndIndex, current.EndIndex, b.Header.TransactionCount)
	}
	if bucket == b.chain.BucketCount-1 && (current.EndIndex != b.Header.TransactionCount || current.StateRoot != b.Header.StateRoot) {
		return newFraudError(FraudJoin, "last bucket ends at index %d with root %s, the header at %d with %s",
			current.EndIndex, current.StateRoot, b.Header.TransactionCount, b.Header.StateRoot)
	}
	return nil
}

// checkTransactions checks that transfers agree with listed where both have an index, makes the stateless checks,
// and returns the IDs.
func (c *Chain) checkTransactions(transfers, listed []Transfer) ([]Hash, error) {
	for index := range min(len(transfers), len(listed)) {
		if transfers[index] != listed[index] {
			return nil, newFraudError(FraudListed, "transaction %d is not the listed transfer %s", index, listed[index].ComputeID(c.ID))
		}
	}
	ids, errs := c.VerifyTransfers(transfers)
	for index, err := range errs {
		if err != nil {
			return nil, newFraudError(FraudTransfer, "transaction %d: %v", index, err)
		}
	}
	return ids, nil
}

// executePayload checks each claimed result and returns the state root after the payload.
// The first listedCount transactions may be skipped.
func executePayload(payload *Payload, number uint64, stateRoot Hash, listedCount int) (Hash, error) {
	touched := GetTouchedKeys(payload.Transfers)
	state, err := trie.OpenMultiproof(stateRoot, touched.Keys, payload.Multiproof)
	if err != nil {
		return Hash{}, newFraudError(FraudMultiproof, "against state root %s: %v", stateRoot, err)
	}
	for index := range payload.Transfers {
		sender, recipient := &state.Slots[touched.SenderIndexes[index]], &state.Slots[touched.RecipientIndexes[index]]
		result := ApplyTransfer(&payload.Transfers[index], number, sender, recipient)
		if result != payload.Results[index] {
			return Hash{}, newFraudError(FraudResult, "transaction %d is %s, the payload claims %s", index, result, payload.Results[index])
		}
		if result == ResultSkipped && index >= listedCount {
			return Hash{}, newFraudError(FraudResult, "transaction %d is skipped but not listed", index)
		}
	}
	return state.ComputeRoot(), nil
}
