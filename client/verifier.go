package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// verificationCacheSize is the count of certificate encodings whose verification result is kept.
	verificationCacheSize = 512
	// conflictWindowSize is the count of numbers whose certificates are kept, besides the latest, to detect conflicts.
	conflictWindowSize = 1024
)

// ConflictError reports two valid certificates that cannot belong to one chain. It proves that more than a third
// of the stake signed both, so no answer from the chain can be trusted.
type ConflictError struct {
	First, Second *protocol.Certificate
}

func (e *ConflictError) Error() string {
	first, second := &e.First.Header, &e.Second.Header
	return fmt.Sprintf("conflicting final blocks: number %d with hash %s, and number %d with hash %s", first.Number, first.Hash(), second.Number, second.Hash())
}

// Verifier checks the answers of untrusted endpoints. It verifies each certificate encoding once and tracks the
// latest final block. After a conflict every method fails with the *ConflictError. It is safe for concurrent use.
type Verifier struct {
	*verifierState
	// fetchEpochs, if not nil, is called for a header whose epoch is unknown.
	fetchEpochs func(*protocol.Header) error
}

// verifierState is shared by the results of Verifier.ForEndpoint.
type verifierState struct {
	// chain is that of epochs.
	chain         *protocol.Chain
	epochs        *epochSet
	onCertificate func(*protocol.Certificate)
	// searchEpoch is nil unless a Client owns the verifier.
	searchEpoch   func(context.Context, protocol.Hash, *Endpoint) error
	verifications *lru.Cache[verificationKey, func() (*protocol.Certificate, error)]

	mutex    sync.Mutex
	byNumber *lru.Cache[uint64, *protocol.Certificate]
	latest   *protocol.Certificate
	conflict *ConflictError
	// advanceTime is when latest last changed, and zero at the genesis.
	advanceTime time.Time
}

type verificationKey struct {
	encodingHash protocol.Hash
	epochCount   uint64
}

// NewVerifier returns a verifier that starts at the genesis. onCertificate, which may be nil, receives the first
// valid certificate of each header, a conflicting one included, before any result that depends on it is returned.
// Its calls are serialized, and it must not call the verifier.
func NewVerifier(chain *protocol.Chain, onCertificate func(*protocol.Certificate)) *Verifier {
	return newVerifier(newEpochSet(chain, nil), onCertificate)
}

func newVerifier(epochs *epochSet, onCertificate func(*protocol.Certificate)) *Verifier {
	// lru.New fails only for a size that is not positive.
	verifications, _ := lru.New[verificationKey, func() (*protocol.Certificate, error)](verificationCacheSize)
	byNumber, _ := lru.New[uint64, *protocol.Certificate](conflictWindowSize)
	return &Verifier{verifierState: &verifierState{
		chain: epochs.chain, epochs: epochs, onCertificate: onCertificate, verifications: verifications, byNumber: byNumber, latest: epochs.chain.GenesisCertificate(),
	}}
}

// ForEndpoint returns a verifier for one answer of endpoint, which shares all state with v. For a certificate of an epoch
// that the chain lacks, it fetches that endpoint's epoch proofs within ctx. Any other verifier fails with protocol.ErrUnknownEpoch.
func (v *Verifier) ForEndpoint(ctx context.Context, endpoint *Endpoint) *Verifier {
	return &Verifier{verifierState: v.verifierState, fetchEpochs: func(header *protocol.Header) error {
		if v.searchEpoch != nil {
			return v.searchEpoch(ctx, header.RegistryHash, endpoint)
		}
		return v.epochs.fetchEpochs(ctx, endpoint, func() bool { return !v.epochs.isUnknown(header) })
	}}
}

// GetChain returns the verifier's chain, which gains each epoch that it verifies.
func (v *Verifier) GetChain() *protocol.Chain { return v.chain }

// GetLatestCertificate returns the verified certificate with the highest number.
func (v *Verifier) GetLatestCertificate() *protocol.Certificate {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.latest
}

func (v *Verifier) getTimeSinceAdvance() time.Duration {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return time.Since(v.advanceTime)
}

// CheckConflict returns the *ConflictError if the verifier has seen one.
func (v *Verifier) CheckConflict() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.conflict != nil {
		return v.conflict
	}
	return nil
}

// VerifyCertificate decodes and verifies a certificate. The result is shared and immutable.
func (v *Verifier) VerifyCertificate(encoded []byte) (*protocol.Certificate, error) {
	certificate, err := v.verifyOnce(encoded)
	if errors.Is(err, protocol.ErrUnknownEpoch) {
		if v.epochs.loadStored(); v.epochs.isUnknown(&certificate.Header) && v.fetchEpochs != nil {
			if err := v.fetchEpochs(&certificate.Header); err != nil && v.epochs.isUnknown(&certificate.Header) {
				return nil, fmt.Errorf("fetching the epoch of number %d: %w", certificate.Header.Number, err)
			}
		}
		certificate, err = v.verifyOnce(encoded)
	}
	if err == nil {
		err = v.recordCertificate(certificate)
	}
	if err != nil {
		return nil, err
	}
	return certificate, nil
}

// verifyOnce shares the verification of an encoding among its callers. It returns the certificate also if it is invalid.
func (v *Verifier) verifyOnce(encoded []byte) (*protocol.Certificate, error) {
	// A failure holds only until the chain gains an epoch.
	key := verificationKey{sha256.Sum256(encoded), v.epochs.getNextIndex()}
	verify, isCached := v.verifications.Get(key)
	if !isCached {
		verify = sync.OnceValues(func() (*protocol.Certificate, error) {
			var certificate protocol.Certificate
			if err := protocol.Decode(encoded, &certificate); err != nil {
				return nil, err
			}
			return &certificate, v.chain.VerifyCertificateInParallel(&certificate)
		})
		if concurrent, exists, _ := v.verifications.PeekOrAdd(key, verify); exists {
			verify = concurrent
		}
	}
	return verify()
}

// recordCertificate compares a valid certificate with the latest one and with those of the window.
func (v *Verifier) recordCertificate(certificate *protocol.Certificate) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.conflict != nil {
		return v.conflict
	}
	number := certificate.Header.Number
	same, isKnown := v.byNumber.Get(number)
	if isKnown && same.Header == certificate.Header {
		return nil
	}
	if v.onCertificate != nil {
		v.onCertificate(certificate)
	}
	for _, other := range append(v.byNumber.Values(), v.latest) {
		if areConflicting(&other.Header, &certificate.Header) {
			v.conflict = &ConflictError{First: other, Second: certificate}
			return v.conflict
		}
	}
	v.byNumber.Add(number, certificate)
	if number > v.latest.Header.Number {
		v.latest, v.advanceTime = certificate, time.Now()
	}
	return nil
}

// areConflicting reports whether two headers alone prove that they are not in one chain.
func areConflicting(lower, higher *protocol.Header) bool {
	if lower.Number > higher.Number {
		lower, higher = higher, lower
	}
	distance := higher.Number - lower.Number
	if distance == 0 {
		return *lower != *higher
	}
	// Each number takes at least one height.
	return distance == 1 && higher.ParentHash != lower.Hash() || higher.Height < lower.Height || higher.Height-lower.Height < distance
}
