package audit

import (
	"context"
	"errors"

	"github.com/sitarapay/bucketchain/internal/tools/succession"
	"github.com/sitarapay/bucketchain/protocol"
)

// checkSingleChain checks that final blocks never revert and that everyone sees one chain: the headers link up,
// and every valid certificate and every node's status names one of them.
func (a *auditor) checkSingleChain(context.Context) error {
	finalNumber := a.getFinalNumber()
	for number := uint64(1); number <= finalNumber; number++ {
		header, parent := &a.final[number].Header, &a.final[number-1].Header
		a.report.check(PromiseSingleChain, header.ParentHash == a.finalHashes[number-1] && header.Height > parent.Height,
			"number %d at height %d does not extend the final number %d", number, header.Height, number-1)
	}
	for _, certificate := range a.certificates.values {
		// A higher number is from a history, which is checked below, or from a node that served it for another number.
		if number, hash := certificate.Header.Number, certificate.Header.Hash(); number <= finalNumber {
			a.report.check(PromiseSingleChain, a.isFinal(number, hash), "number %d has two final headers, %s and %s", number, a.finalHashes[number], hash)
		}
	}
	for _, data := range a.history.certificates {
		if certificate, err := a.verifyCertificate(nil, data); err == nil {
			a.report.check(PromiseSingleChain, certificate.Header.Number <= finalNumber,
				"a client saw number %d final, but the nodes' chain ends at number %d", certificate.Header.Number, finalNumber)
		}
	}
	for _, node := range a.nodes {
		if status := node.status; status.FinalNumber <= finalNumber && (status.FinalNumber > 0 || status.FinalHash != protocol.Hash{}) {
			a.report.check(PromiseSingleChain, a.isFinal(status.FinalNumber, status.FinalHash),
				"%s reports header %s for number %d, which is not the final one", node.URL, status.FinalHash, status.FinalNumber)
		}
	}
	return nil
}

// checkSuccession checks that a successor genesis reverts no final block of its predecessor.
func (a *auditor) checkSuccession(context.Context) error {
	if a.SuccessionError != nil && !errors.Is(a.SuccessionError, succession.ErrReverts) {
		return a.SuccessionError
	}
	if a.Chain.Predecessor != (protocol.Predecessor{}) {
		a.report.check(PromiseSingleChain, a.SuccessionError == nil, "%v", a.SuccessionError)
	}
	return nil
}
