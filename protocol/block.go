package protocol

import "cmp"

// Block is a block without its multiproofs, which anyone who has the parent's state can recompute.
type Block struct {
	Header      Header
	Descriptors []Descriptor
	Transfers   []Transfer
	// Results is parallel to Transfers.
	Results []Result
	// PaidFees is as in Payload.
	PaidFees []uint64
}

func (b *Block) transcode(c *codec) {
	b.Header.transcode(c)
	codeList(c, &b.Descriptors, MaxBucketCount, descriptorSize, (*Descriptor).transcode)
	c.codeTransactions(&b.Transfers, &b.Results, &b.PaidFees)
}

// CheckBlockCommitment checks that the header commits to the descriptors, the transfer IDs and the results,
// and returns the IDs. It neither executes the block nor checks the transfers' signatures, which IDs do not cover.
func (c *Chain) CheckBlockCommitment(block *Block) ([]Hash, error) {
	header := &block.Header
	if len(block.Descriptors) != int(c.GetEpoch(header.Number).BucketCount) || NewDescriptorTree(block.Descriptors).Root() != header.DescriptorRoot {
		return nil, newInvalidError("descriptors are not those of number %d", header.Number)
	}
	if len(block.Transfers) != int(header.TransactionCount) || len(block.Results) != len(block.Transfers) {
		return nil, newInvalidError("number %d has %d transactions, received %d", header.Number, header.TransactionCount, len(block.Transfers))
	}
	epoch := c.GetEpoch(header.Number)
	if err := cmp.Or(epoch.checkHeaderVersion(header), epoch.checkTransactionFormat(block.Transfers, block.Results, block.PaidFees)); err != nil {
		return nil, err
	}
	ids := ComputeTransferIDs(c.ID, block.Transfers)
	var start uint32
	for bucket, descriptor := range block.Descriptors {
		end := descriptor.EndIndex
		if end < start || end > header.TransactionCount || block.computeResultRoot(ids, start, end) != descriptor.ResultRoot {
			return nil, newInvalidError("transactions are not those of bucket %d of number %d", bucket, header.Number)
		}
		start = end
	}
	if start != header.TransactionCount {
		return nil, newInvalidError("buckets of number %d end at index %d of %d", header.Number, start, header.TransactionCount)
	}
	return ids, nil
}

func (b *Block) computeResultRoot(ids []Hash, start, end uint32) Hash {
	return NewResultTreeWithFees(ids[start:end], b.Results[start:end], SlicePaidFees(b.PaidFees, int(start), int(end))).Root()
}
