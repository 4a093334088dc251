package protocol

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

// BlockContext holds the inputs that all buckets of a block share. It is immutable.
type BlockContext struct {
	Header     Header
	HeaderHash Hash
	Parent     Header
	// Epoch is that of Parent's number plus 1, whatever Header names.
	Epoch *Epoch
	// Named is the certificate that the header names. Its signature is not verified here.
	Named *Certificate
	// Lists are the proposals of Named.ListSet, in its order.
	Lists []ListProposal
	// Listed are the transactions that the block must begin with.
	Listed []Transfer
	// payouts are the first of Listed.
	payouts     Payouts
	chain       *Chain
	headerFraud error
}

// NewBlockContext binds the shared inputs to header. It returns ErrUncommitted if header does not commit to them,
// ErrUnknownEpoch if header may be valid in an epoch that the chain lacks, and ErrInvalid for an input of a wrong version.
// At pipeline depth 1 it ignores parent, because the named certificate holds that header.
func (c *Chain) NewBlockContext(header, parent *Header, named *Certificate, lists []ListProposal) (*BlockContext, error) {
	return newBlockContext(c, header, parent, named, lists, nil)
}

// newBlockContext takes the payouts from the epoch if provenPayouts is nil.
func newBlockContext(c *Chain, header, parent *Header, named *Certificate, lists []ListProposal, provenPayouts *Payouts) (*BlockContext, error) {
	if c = c.GetSnapshot(); c.GetDepth() == 1 {
		parent = &named.Header
	} else if parent == nil || parent.Hash() != header.ParentHash {
		return nil, fmt.Errorf("%w: parent header", ErrUncommitted)
	}
	if named.Hash() != header.ParentCertificateHash {
		return nil, fmt.Errorf("%w: parent certificate", ErrUncommitted)
	}
	if len(lists) != len(named.ListSet) {
		return nil, fmt.Errorf("%w: %d lists, the parent certificate has %d", ErrUncommitted, len(lists), len(named.ListSet))
	}
	for index := range lists {
		if lists[index].Hash() != named.ListSet[index] {
			return nil, fmt.Errorf("%w: list %d", ErrUncommitted, index)
		}
	}
	block := &BlockContext{Header: *header, HeaderHash: header.Hash(), Parent: *parent, Epoch: c.GetChildEpoch(parent), Named: named, Lists: lists, chain: c}
	if err := cmp.Or(block.checkVersions(), block.checkEpochIsKnown()); err != nil {
		return nil, err
	}
	if err := block.setPayouts(provenPayouts); err != nil {
		return nil, err
	}
	block.Listed = c.joinListed(parent, block.payouts, lists)
	block.headerFraud = block.checkHeader()
	return block, nil
}

// BuildListed returns the transactions that a child of parent must begin with: an epoch's payouts in its first block,
// and then the transfers of lists. That epoch must have come from an EpochState.
func (c *Chain) BuildListed(parent *Header, lists []ListProposal) []Transfer {
	if epoch := c.GetChildEpoch(parent); parent.Number+1 == epoch.FirstNumber {
		return c.joinListed(parent, epoch.getPayouts(), lists)
	}
	return c.MergeLists(lists)
}

func (c *Chain) joinListed(parent *Header, payouts Payouts, lists []ListProposal) []Transfer {
	if len(payouts) == 0 {
		return c.MergeLists(lists)
	}
	return append(payouts.ListTransfers(parent.Number+1), c.MergeLists(lists)...)
}

// checkVersions refuses inputs that a verifier of the epoch's version cannot decode, so that they prove no fraud.
func (b *BlockContext) checkVersions() error {
	err := b.Epoch.checkHeaderVersion(&b.Header)
	if !b.Epoch.isVersion3 {
		err = cmp.Or(err, b.Epoch.checkHeaderVersion(&b.Parent), b.Epoch.checkHeaderVersion(&b.Named.Header))
		for index := range b.Lists {
			err = cmp.Or(err, b.Epoch.checkKindsExist(b.Lists[index].Transfers))
		}
	}
	return err
}

// checkEpochIsKnown keeps a chain that lacks an epoch from finding a wrong epoch hash in that epoch's valid headers.
// A valid header names its parent's epoch or the one that its parent announces, so any other hash is fraud in every epoch.
func (b *BlockContext) checkEpochIsKnown() error {
	hash, parent := b.Header.RegistryHash, &b.Parent
	mayHaveEnded := b.Epoch.isVersion3 && b.Epoch == b.chain.GetLatestEpoch() && parent.Number >= b.Epoch.FirstNumber
	if mayHaveEnded && hash != b.Epoch.RegistryHash && hash != (Hash{}) && (hash == parent.RegistryHash || hash == parent.NextEpochHash) {
		return fmt.Errorf("%w: the child of number %d has epoch_hash %s", ErrUnknownEpoch, parent.Number, hash)
	}
	return nil
}

// setPayouts requires the epoch's payouts for its first block, and none for any other.
func (b *BlockContext) setPayouts(provenPayouts *Payouts) error {
	isFirstBlock := b.Epoch.isVersion3 && b.Parent.Number+1 == b.Epoch.FirstNumber
	if provenPayouts != nil {
		b.payouts = *provenPayouts
	} else if isFirstBlock {
		b.payouts = b.Epoch.getPayouts()
	}
	if isFirstBlock && b.payouts.Hash() != b.Epoch.Record.PayoutsHash || !isFirstBlock && len(b.payouts) > 0 {
		return fmt.Errorf("%w: payouts of number %d", ErrUncommitted, b.Parent.Number+1)
	}
	return nil
}

// HeaderFraud returns the *FraudError that every bucket has because of the header alone, or nil.
func (b *BlockContext) HeaderFraud() error { return b.headerFraud }

func (b *BlockContext) checkHeader() error {
	header, parent, announcedHash := &b.Header, &b.Parent, b.Epoch.getAnnouncedHash(&b.Parent)
	switch count := uint64(header.TransactionCount); {
	case header.ChainID != b.chain.ID || header.RegistryHash != b.Epoch.RegistryHash:
		return newFraudError(FraudHeader, "chain ID %s or registry hash %s is not this chain's", header.ChainID, header.RegistryHash)
	case announcedHash != Hash{} && header.NextEpochHash != announcedHash:
		return newFraudError(FraudHeader, "next epoch hash %s is not the parent's %s", header.NextEpochHash, announcedHash)
	case header.ParentHash != parent.Hash():
		return newFraudError(FraudHeader, "parent hash %s is not the header of the named certificate", header.ParentHash)
	case b.Named.Header.Hash() != b.chain.GetNamedBlockHash(parent):
		return newFraudError(FraudHeader, "the named certificate is not that of block %s", b.chain.GetNamedBlockHash(parent))
	case header.Number != parent.Number+1 || header.Height <= parent.Height:
		return newFraudError(FraudHeader, "number %d at height %d does not follow number %d at height %d",
			header.Number, header.Height, parent.Number, parent.Height)
	case header.TimestampMS <= parent.TimestampMS:
		return newFraudError(FraudHeader, "timestamp %d is not after the parent's %d", header.TimestampMS, parent.TimestampMS)
	case header.ResolvedListsHash != b.Named.ListSet.Hash():
		return newFraudError(FraudListed, "resolved lists are not the list set of the named parent certificate")
	case count < uint64(len(b.Listed)):
		return newFraudError(FraudListed, "block has %d transactions but %d are listed", count, len(b.Listed))
	case count > uint64(len(b.Listed))+uint64(b.Epoch.MaxBlockTransactions):
		return newFraudError(FraudHeader, "%d transactions exceed %d listed plus max_block_transactions %d",
			count, len(b.Listed), b.Epoch.MaxBlockTransactions)
	}
	return nil
}

// CheckBucketCommitment returns ErrUncommitted unless header commits to every byte of data.
func (e *Epoch) CheckBucketCommitment(header *Header, data *BucketData) error {
	descriptor := &data.Current.Descriptor
	if !e.AreDescriptorsCommitted(header, data) {
		return fmt.Errorf("%w: descriptors of bucket %d", ErrUncommitted, data.Bucket)
	}
	if descriptor.PayloadSize > e.MaxPayloadSize && len(data.Payload) == 0 {
		return nil
	}
	if len(data.Payload) != int(descriptor.PayloadSize) || HashPayload(data.Payload) != descriptor.PayloadHash {
		return fmt.Errorf("%w: payload of bucket %d", ErrUncommitted, data.Bucket)
	}
	return nil
}

// BucketResult is the outcome of one bucket's verification.
type BucketResult struct {
	// Payload is the decoded payload of a valid bucket. Its Multiproof aliases the bucket's data.
	Payload *Payload
	// IDs is parallel to Payload.Transfers.
	IDs []Hash
	// Err is a *FraudError if committed data breaks a rule, and ErrUncommitted for data that is not the block's.
	Err error
}

// VerifyBucket re-executes one bucket. It is total and deterministic. It returns the decoded payload of a valid
// bucket, a *FraudError if committed data breaks a rule, and ErrUncommitted for data that is not the block's.
func VerifyBucket(block *BlockContext, data *BucketData) (*Payload, error) {
	result := VerifyBuckets(block, []*BucketData{data})[0]
	return result.Payload, result.Err
}

// VerifyBuckets returns the outcome of VerifyBucket for each bucket. It verifies the signatures of all buckets in
// one batch, which costs less per signature. It uses one core.
func VerifyBuckets(block *BlockContext, buckets []*BucketData) []BucketResult {
	results, transferCount := make([]BucketResult, len(buckets)), 0
	for index, data := range buckets {
		if results[index].Payload, results[index].Err = block.decodeBucket(data); results[index].Err == nil {
			transferCount += len(results[index].Payload.Transfers)
		}
	}
	transfers := make([]*Transfer, 0, transferCount)
	for _, result := range results {
		if result.Err == nil {
			transfers = appendPointers(transfers, result.Payload.Transfers)
		}
	}
	ids, errs := block.Epoch.verifyTransfers(transfers)
	for index, data := range buckets {
		if result := &results[index]; result.Err == nil {
			count := len(result.Payload.Transfers)
			result.IDs = ids[:count:count]
			if err := block.executeBucket(data, result.Payload, result.IDs, errs[:count]); err != nil {
				*result = BucketResult{Err: err}
			}
			ids, errs = ids[count:], errs[count:]
		}
	}
	return results
}

// getStart returns the descriptor that precedes the bucket, and the listed transfers from the bucket's first index.
func (b *BlockContext) getStart(data *BucketData) (previous Descriptor, listed []Transfer) {
	previous = Descriptor{StateRoot: b.Parent.StateRoot}
	if data.Bucket > 0 {
		previous = data.Previous.Descriptor
	}
	return previous, b.Listed[min(uint64(previous.EndIndex), uint64(len(b.Listed))):]
}

// decodeBucket makes the checks that precede the stateless checks of the transactions.
func (b *BlockContext) decodeBucket(data *BucketData) (*Payload, error) {
	epoch, descriptor := b.Epoch, &data.Current.Descriptor
	if err := epoch.CheckBucketCommitment(&b.Header, data); err != nil {
		return nil, err
	}
	if descriptor.PayloadSize > epoch.MaxPayloadSize {
		return nil, newFraudError(FraudOversized, "payload size %d exceeds max_payload_size %d", descriptor.PayloadSize, epoch.MaxPayloadSize)
	}
	if b.headerFraud != nil {
		return nil, b.headerFraud
	}
	previous, listed := b.getStart(data)
	if err := b.checkJoins(data.Bucket, &previous, descriptor); err != nil {
		return nil, err
	}
	var payload Payload
	if err := DecodeAliased(data.Payload, &payload); err != nil {
		return nil, newFraudError(FraudUnparsable, "%v", err)
	}
	if err := epoch.checkTransactionFormat(payload.Transfers, payload.Results, payload.PaidFees); err != nil {
		return nil, newFraudError(FraudUnparsable, "%v", err)
	}
	if len(payload.Transfers) != int(descriptor.TransactionCount) {
		return nil, newFraudError(FraudJoin, "payload has %d transactions, its descriptor %d", len(payload.Transfers), descriptor.TransactionCount)
	}
	for index := range min(len(payload.Transfers), len(listed)) {
		if payload.Transfers[index] != listed[index] {
			return nil, newFraudError(FraudListed, "transaction %d is not the listed transfer %s", index, listed[index].ComputeID(b.chain.ID))
		}
	}
	return &payload, nil
}

// executeBucket makes the remaining checks. ids and transferErrs are the outcome of the payload's stateless checks.
func (b *BlockContext) executeBucket(data *BucketData, payload *Payload, ids []Hash, transferErrs []error) error {
	descriptor := &data.Current.Descriptor
	previous, listed := b.getStart(data)
	for index, err := range transferErrs {
		// A payout fails the stateless checks. decodeBucket has compared those at the start of the block with the epoch's.
		if err != nil && uint64(previous.EndIndex)+uint64(index) >= uint64(len(b.payouts)) {
			return newFraudError(FraudTransfer, "transaction %d: %v", index, err)
		}
	}
	stateRoot, err := b.executePayload(payload, previous.StateRoot, len(listed))
	if err != nil {
		return err
	}
	if stateRoot != descriptor.StateRoot {
		return newFraudError(FraudStateRoot, "execution gives state root %s, the descriptor has %s", stateRoot, descriptor.StateRoot)
	}
	if resultRoot := NewResultTreeWithFees(ids, payload.Results, payload.PaidFees).Root(); resultRoot != descriptor.ResultRoot {
		return newFraudError(FraudResultRoot, "transactions give result root %s, the descriptor has %s", resultRoot, descriptor.ResultRoot)
	}
	return nil
}

func (b *BlockContext) checkJoins(bucket uint32, previous, current *Descriptor) error {
	if uint64(previous.EndIndex)+uint64(current.TransactionCount) != uint64(current.EndIndex) || current.EndIndex > b.Header.TransactionCount {
		return newFraudError(FraudJoin, "%d transactions from index %d cannot end at index %d of %d",
			current.TransactionCount, previous.EndIndex, current.EndIndex, b.Header.TransactionCount)
	}
	if bucket == b.Epoch.BucketCount-1 && (current.EndIndex != b.Header.TransactionCount || current.StateRoot != b.Header.StateRoot) {
		return newFraudError(FraudJoin, "last bucket ends at index %d with root %s, the header at %d with %s",
			current.EndIndex, current.StateRoot, b.Header.TransactionCount, b.Header.StateRoot)
	}
	return nil
}

// partialPool keeps the memory of opened multiproofs, which is three times their size.
var partialPool = sync.Pool{New: func() any { return &trie.Partial{} }}

// executePayload checks each claimed result and returns the state root after the payload.
// The first listedCount transactions may be skipped.
func (b *BlockContext) executePayload(payload *Payload, stateRoot Hash, listedCount int) (Hash, error) {
	plan := b.Epoch.NewExecutionPlan(payload.Transfers)
	state := partialPool.Get().(*trie.Partial)
	defer partialPool.Put(state)
	if err := state.Open(stateRoot, plan.Keys, payload.Multiproof); err != nil {
		return Hash{}, newFraudError(FraudMultiproof, "against state root %s: %v", stateRoot, err)
	}
	results, paidFees := plan.Execute(state.Slots, b.Header.Number)
	for index, result := range results {
		if result != payload.Results[index] {
			return Hash{}, newFraudError(FraudResult, "transaction %d is %s, the payload claims %s", index, result, payload.Results[index])
		}
		if result == ResultFailed && paidFees != nil && paidFees[index] != payload.PaidFees[index] {
			return Hash{}, newFraudError(FraudResult, "transaction %d pays a fee of %d, the payload claims %d", index, paidFees[index], payload.PaidFees[index])
		}
		if result == ResultSkipped && index >= listedCount {
			return Hash{}, newFraudError(FraudResult, "transaction %d is skipped but not listed", index)
		}
	}
	return state.ComputeRoot(), nil
}
