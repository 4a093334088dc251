package protocol

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// maxSignatureBatchSize bounds a batch's memory. The cost per signature stops falling at about this size.
const maxSignatureBatchSize = 2048

// batchEquation is the sum of the ZIP-215 equations of many signatures, each with a random coefficient z:
//
//	[8]( sum of [z]R + sum of [z*k]A - [sum of z*S]B ) = 0, with k = SHA-512(R || A || message)
//
// If a signature is invalid, it holds with a probability of at most 2^-128.
type batchEquation interface {
	// decode replaces the signatures. ids is parallel to transfers.
	decode(chainID Hash, transfers []*Transfer, ids []Hash)
	// isDecoded reports whether a signature's key, R and S have valid encodings.
	isDecoded(index int) bool
	// check reports whether the equation of the decoded signatures from start to before end holds.
	check(start, end int) bool
}

// batchVerifier verifies signatures with one implementation of batchEquation. An equation only ever accepts: each
// rejection is the library's, so a defect of an implementation cannot cause a false fraud proof.
type batchVerifier struct {
	// groupSizes are the descending sizes of the groups in which a failed range is checked again.
	groupSizes []int
	// decodesWithLibrary means that an invalid encoding needs no confirmation.
	decodesWithLibrary bool
	equations          sync.Pool
}

// fastestVerifier is the verifier for this processor. portableVerifier is faster below minFastestCount signatures.
var fastestVerifier, minFastestCount = selectVerifier()

// verifyTransferSignatures reports which transfers have a valid signature. ids is parallel to transfers.
func verifyTransferSignatures(chainID Hash, transfers []*Transfer, ids []Hash) []bool {
	if len(transfers) < minFastestCount {
		return portableVerifier.verify(chainID, transfers, ids)
	}
	return fastestVerifier.verify(chainID, transfers, ids)
}

func (v *batchVerifier) verify(chainID Hash, transfers []*Transfer, ids []Hash) []bool {
	isValid := make([]bool, len(transfers))
	batchCount := (len(transfers) + maxSignatureBatchSize - 1) / maxSignatureBatchSize
	for index := range batchCount {
		start, end := index*len(transfers)/batchCount, (index+1)*len(transfers)/batchCount
		v.verifyBatch(chainID, transfers[start:end], ids[start:end], isValid[start:end])
	}
	return isValid
}

func (v *batchVerifier) verifyBatch(chainID Hash, transfers []*Transfer, ids []Hash, isValid []bool) {
	verifySingle := func(index int) bool {
		// Verify checks S only after it has decompressed the key, and 15 of 16 random signatures fail that check.
		transfer := transfers[index]
		return scalar.ScMinimalVartime(transfer.Signature[32:]) && transfer.Sender.Verify(buildTransferMessage(chainID, ids[index]), transfer.Signature)
	}
	if len(transfers) == 1 { // Each equation is faster from two signatures.
		isValid[0] = verifySingle(0)
		return
	}
	equation := v.equations.Get().(batchEquation)
	defer v.equations.Put(equation)
	equation.decode(chainID, transfers, ids)
	acceptRange(equation, 0, len(transfers), v.groupSizes, isValid)
	for index := range transfers {
		if !isValid[index] && (equation.isDecoded(index) || !v.decodesWithLibrary) {
			isValid[index] = verifySingle(index)
		}
	}
}

// acceptRange sets isValid for the decoded signatures of the range if its equation holds, and otherwise tries its groups.
func acceptRange(equation batchEquation, start, end int, groupSizes []int, isValid []bool) {
	if equation.check(start, end) {
		for index := start; index < end; index++ {
			isValid[index] = equation.isDecoded(index)
		}
		return
	}
	for level, size := range groupSizes {
		if size < end-start {
			for first := start; first < end; first += size {
				acceptRange(equation, first, min(first+size, end), groupSizes[level+1:], isValid)
			}
			return
		}
	}
}
