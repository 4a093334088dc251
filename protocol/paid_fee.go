package protocol

import "slices"

// resultFailedWithFee is the encoding of ResultFailed in version 3. The paid fee follows it.
const resultFailedWithFee = 4

// codeResult transcodes a result. A failed one is followed by paidFee exactly if hasPaidFee is set.
func (c *codec) codeResult(result *Result, hasPaidFee *bool, paidFee *uint64) {
	encoded := uint8(*result)
	if *hasPaidFee && *result == ResultFailed {
		encoded = resultFailedWithFee
	}
	c.codeUint8(&encoded)
	if encoded < uint8(ResultExecuted) || encoded > resultFailedWithFee {
		c.fail("result is %d, expected 1 to %d", encoded, resultFailedWithFee)
	}
	if c.isDecoding {
		if *result, *hasPaidFee = Result(encoded), encoded == resultFailedWithFee; *hasPaidFee {
			*result = ResultFailed
		}
	}
	if encoded == resultFailedWithFee {
		c.codeUint64(paidFee)
	}
}

// codeResults transcodes each result. Either every failed result has its paid fee, or paidFees is nil.
func (c *codec) codeResults(results []Result, paidFees *[]uint64) {
	hasFailureWithoutFee := false
	for index := range results {
		hasPaidFee, paidFee := *paidFees != nil, uint64(0)
		if index < len(*paidFees) {
			paidFee = (*paidFees)[index]
		}
		c.codeResult(&results[index], &hasPaidFee, &paidFee)
		if c.isDecoding && hasPaidFee {
			if *paidFees == nil {
				*paidFees = make([]uint64, len(results))
			}
			(*paidFees)[index] = paidFee
		}
		hasFailureWithoutFee = hasFailureWithoutFee || results[index] == ResultFailed && !hasPaidFee
	}
	if hasFailureWithoutFee && *paidFees != nil {
		c.fail("some failed results have a paid fee and some have none")
	}
}

// checkTransactionFormat checks that transactions use only the encodings of the epoch's version.
func (e *Epoch) checkTransactionFormat(transfers []Transfer, results []Result, paidFees []uint64) error {
	if (paidFees != nil) != e.isVersion3 && slices.Contains(results, ResultFailed) {
		return newInvalidError("a failed result does not have the encoding of protocol version %d", e.GetVersion())
	}
	return e.checkKindsExist(transfers)
}

// NewResultTreeWithFees is NewResultTree for every version. paidFees is nil or parallel to results.
func NewResultTreeWithFees(ids []Hash, results []Result, paidFees []uint64) *MerkleTree {
	if paidFees == nil || !slices.Contains(results, ResultFailed) {
		return NewResultTree(ids, results)
	}
	leaves := make([]Hash, len(ids))
	for index := range ids {
		leaves[index] = hashResultWithFee(ids[index], results[index], paidFees[index])
	}
	return NewMerkleTree(leaves)
}

func hashResultWithFee(id Hash, result Result, paidFee uint64) Hash {
	if result != ResultFailed {
		return hashResult(id, result)
	}
	return hashTagged(tagResult, id[:], []byte{resultFailedWithFee}, encodeUint64(paidFee))
}

// SlicePaidFees returns the PaidFees of the transactions [start, end), or nil if paidFees is nil.
func SlicePaidFees(paidFees []uint64, start, end int) []uint64 {
	if paidFees == nil {
		return nil
	}
	return paidFees[start:end]
}

// AppendTransactions appends the transfers, results and paid fees of a payload to the block.
func (b *Block) AppendTransactions(payload *Payload) {
	b.PaidFees = AppendPaidFees(b.PaidFees, len(b.Results), payload.PaidFees, len(payload.Results))
	b.Transfers, b.Results = append(b.Transfers, payload.Transfers...), append(b.Results, payload.Results...)
}

// AppendPaidFees joins the PaidFees of count transactions with those of the next nextCount. It returns nil if both are nil.
func AppendPaidFees(paidFees []uint64, count int, next []uint64, nextCount int) []uint64 {
	if paidFees == nil && next == nil {
		return nil
	}
	paidFees = append(paidFees, make([]uint64, count+nextCount-len(paidFees))...)
	copy(paidFees[count:], next)
	return paidFees
}
