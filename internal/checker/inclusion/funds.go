package inclusion

import (
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxFundedNonceGap is how far a funded transfer's nonce may be above the proven one.
	maxFundedNonceGap = 1 << 16
	// finalCertificateCount bounds the verified certificates that are kept apart from the records.
	finalCertificateCount = 256
)

// fundsVerifier checks proofs under old certificates. It is safe for concurrent use and may block.
type fundsVerifier struct {
	chain    *protocol.Chain
	finality *finality.Tracker
	// finalCertificates is keyed by header hash.
	finalCertificates *lru.Cache[protocol.Hash, *protocol.Certificate]
}

func newFundsVerifier(chain *protocol.Chain, tracker *finality.Tracker) *fundsVerifier {
	return &fundsVerifier{chain, tracker, verification.NewCache[protocol.Hash, *protocol.Certificate](finalCertificateCount)}
}

// verifyFunds checks the candidate's funds proof, if it has one, and removes a valid one that does not cover the
// transfer. It removes one outside the two latest epochs unverified, because an older pool must first be rebuilt.
func (v *fundsVerifier) verifyFunds(candidate *wire.ListCandidate) error {
	certificate, proof, transfer := candidate.FundsCertificate, candidate.FundsProof, &candidate.Transfer
	candidate.FundsCertificate, candidate.FundsProof = nil, nil
	if proof == nil {
		return nil
	}
	if certificate == nil {
		return errors.New("the funds proof has no certificate")
	}
	if proof.Address != transfer.Sender.Address() {
		return fmt.Errorf("the funds proof is of account %s, the sender is %s", proof.Address, transfer.Sender.Address())
	}
	if v.chain.GetEpoch(certificate.Header.Number).Index+1 < v.chain.GetLatestEpoch().Index {
		return nil
	}
	account, err := v.chain.VerifyAccountProof(&certificate.Header, proof)
	if err != nil {
		return err
	}
	if certificate, err = v.resolveCertificate(certificate); errors.Is(err, protocol.ErrUnknownEpoch) {
		return nil
	} else if err != nil {
		return err
	}
	if account.Balance >= transfer.Amount+transfer.Fee && transfer.Nonce >= account.Nonce && transfer.Nonce-account.Nonce <= maxFundedNonceGap {
		candidate.FundsCertificate, candidate.FundsProof = certificate, proof
	}
	return nil
}

// resolveCertificate returns a valid certificate of the same header as certificate, and verifies that one only
// if no other is known.
func (v *fundsVerifier) resolveCertificate(certificate *protocol.Certificate) (*protocol.Certificate, error) {
	hash := certificate.Header.Hash()
	if known, exists := v.finalCertificates.Get(hash); exists {
		return known, nil
	}
	// A failed read only costs the verification.
	if stored, _ := v.finality.ReadCertificate(certificate.Header.Number); stored != nil && stored.Header == certificate.Header {
		certificate = stored
	} else if err := v.chain.VerifyCertificate(certificate); err != nil {
		return nil, err
	}
	v.finalCertificates.Add(hash, certificate)
	return certificate, nil
}
