package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

// A block is final only with a quorum of every bucket's committee: whatever a node or a client calls final
// has a certificate that verifies.

type certificateSet = verifiedSet[protocol.Certificate, *protocol.Certificate]

// verifyCertificate takes a certificate from source, which is nil for a history.
func (a *auditor) verifyCertificate(source *node, data []byte) (*protocol.Certificate, error) {
	return a.certificates.add(data, func(certificate *protocol.Certificate) error {
		if err := a.Chain.VerifyCertificate(certificate); !errors.Is(err, protocol.ErrUnknownEpoch) {
			return err
		}
		return withEpochs(a, source, a.Chain.VerifyCertificate)(certificate)
	})
}

// checkCertificate returns nil if source presents a block as final without its quorums, or its epoch is missing.
func (a *auditor) checkCertificate(source *node, sourceName string, data []byte) *protocol.Certificate {
	certificate, err := a.verifyCertificate(source, data)
	if !errors.Is(err, errMissingEpochs) {
		a.report.check(PromiseQuorums, err == nil, "%s presents an invalid certificate: %v", sourceName, err)
	}
	return certificate
}

// fetchCertificate returns the node's verified certificate of number, or its latest if number is 0. It may return nil.
func (a *auditor) fetchCertificate(ctx context.Context, node *node, number uint64) *protocol.Certificate {
	served, err := request(ctx, a, node, func(ctx context.Context) (*api.Certificate, error) {
		if number == 0 {
			return node.GetLatestCertificate(ctx)
		}
		return node.GetCertificate(ctx, number)
	})
	if err != nil {
		return nil
	}
	certificate := a.checkCertificate(node, node.URL, served.Certificate)
	if certificate != nil {
		header := &certificate.Header
		isConsistent := served.Hash == header.Hash() && served.Number == header.Number && (number == 0 || number == header.Number)
		a.report.check(PromiseServedData, isConsistent, "%s serves the certificate of number %d as number %d with hash %s",
			node.URL, header.Number, served.Number, served.Hash)
	}
	return certificate
}

// findFinalNumber returns the highest number that a node proves. Nodes get time to reach what clients and statuses claim.
// It fails if a missing epoch may be the reason that they do not.
func (a *auditor) findFinalNumber(ctx context.Context) (finalNumber uint64, _ error) {
	claimedNumber, nodes := a.history.lastNumber, a.nodes
	for _, node := range a.nodes {
		claimedNumber = max(claimedNumber, node.status.FinalNumber)
	}
	a.retry(ctx, func() bool {
		parallel.Run(maxRequestCount, len(nodes), func(index int) {
			if latest := a.fetchCertificate(ctx, nodes[index], 0); latest != nil {
				a.report.update(func() { finalNumber = max(finalNumber, latest.Header.Number) })
			}
		})
		nodes, _ = a.splitSample()
		return finalNumber >= claimedNumber
	})
	err := a.missingEpochsErr
	if a.missingEpochsErr = nil; finalNumber >= claimedNumber {
		err = nil
	}
	return finalNumber, err
}

// collectCertificates verifies the certificates of the nodes and the histories, and sets the final chain.
func (a *auditor) collectCertificates(ctx context.Context) error {
	finalNumber, err := a.findFinalNumber(ctx)
	if err != nil {
		return err
	}
	if a.report.FinalNumber = finalNumber; finalNumber == 0 {
		return fmt.Errorf("%w: no node proves a final block", ErrUnavailable)
	}
	parallel.Run(maxRequestCount, len(a.history.certificates), func(index int) { a.checkCertificate(nil, "a history", a.history.certificates[index]) })
	a.final, a.finalHashes = make([]*protocol.Certificate, finalNumber+1), make([]protocol.Hash, finalNumber+1)
	a.final[0] = a.Chain.GenesisCertificate()
	parallel.Run(maxRequestCount/4, int(finalNumber), func(index int) {
		number := uint64(index + 1)
		sample, others := a.splitByBudget(index, int(finalNumber))
		for _, nodes := range [][]*node{sample, others} {
			served := make([]*protocol.Certificate, len(nodes))
			parallel.Run(maxRequestCount/4, len(nodes), func(index int) { served[index] = a.fetchCertificate(ctx, nodes[index], number) })
			for _, certificate := range served {
				if certificate != nil && certificate.Header.Number == number {
					a.final[number] = certificate
					return
				}
			}
		}
	})
	for number, certificate := range a.final {
		if certificate == nil {
			return fmt.Errorf("%w: no node serves a valid certificate of number %d; an audit needs a node in archive mode", ErrUnavailable, number)
		}
		a.finalHashes[number] = certificate.Header.Hash()
	}
	for _, node := range a.nodes {
		number := node.status.FinalNumber
		a.report.check(PromiseQuorums, number <= finalNumber, "%s reports number %d as final, but no node has its certificate", node.URL, number)
	}
	return nil
}
