// Package verifier is the verifier of package protocol for phones. Its API has only the types that gomobile binds, and
// libbucketchain exports it to C.
//
// A key names a chain with its epochs: it is the 32-byte genesis hash, or the hash of the chain's latest epoch. Keys are
// content hashes, so opening a chain twice takes no more memory, and a caller has no handle to free or misuse.
//
// Every error message starts with a code and a colon: invalid_encoding, invalid_proof, unknown_epoch, wrong_chain,
// invalid_argument, or internal for a recovered panic. No method keeps a reference to its arguments.
package verifier

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/sitarapay/bucketchain/protocol"
)

var (
	errWrongChain      = errors.New("wrong genesis")
	errInvalidArgument = errors.New("invalid argument")
)

// errorCodes is ordered, because ErrUnknownEpoch wraps ErrInvalid.
var errorCodes = []struct {
	cause error
	code  string
}{
	{protocol.ErrUnknownEpoch, "unknown_epoch"},
	{protocol.ErrMalformed, "invalid_encoding"},
	{errWrongChain, "wrong_chain"},
	{errInvalidArgument, "invalid_argument"},
	{protocol.ErrInvalid, "invalid_proof"},
}

// Verifier holds opened chains. It is safe for concurrent use.
type Verifier struct {
	mutex  sync.Mutex
	chains map[protocol.Hash]*protocol.Chain
}

// NewVerifier returns a verifier without chains.
func NewVerifier() *Verifier { return &Verifier{chains: map[protocol.Hash]*protocol.Chain{}} }

// OpenChain verifies a LightGenesis against the pinned genesis hash key. It takes padded standard base64, which is how
// an app stores it. It returns the LightGenesis without its checker keys.
func (v *Verifier) OpenChain(key []byte, genesisBase64 string) ([]byte, error) {
	return runGuarded(func() ([]byte, error) {
		genesisHash, err := parseKey(key)
		if err != nil {
			return nil, err
		}
		var genesis protocol.LightGenesis
		if err := decodeBase64(genesisBase64, &genesis); err != nil {
			return nil, err
		}
		if hash := genesis.Spec.Hash(); hash != genesisHash {
			return nil, fmt.Errorf("%w: its hash is %s, expected %s", errWrongChain, hash, genesisHash)
		}
		chain, err := genesis.Open(genesisHash)
		if err != nil {
			return nil, err
		}
		v.addChain(genesisHash, chain)
		return protocol.Encode(&protocol.LightGenesis{Spec: genesis.Spec, PredecessorCertificate: genesis.PredecessorCertificate}), nil
	})
}

// CloseChain frees the chain of key with all of its epochs.
func (v *Verifier) CloseChain(key []byte) error {
	_, err := v.runWithChain(key, func(closed *protocol.Chain) ([]byte, error) {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		maps.DeleteFunc(v.chains, func(_ protocol.Hash, chain *protocol.Chain) bool { return chain.ID == closed.ID })
		return nil, nil
	})
	return err
}

// ApplyEpochProof verifies the encoded EpochProof of the epoch after that of key. It returns the new epoch's hash, which
// is its key, then its u32 checker count, then its EpochRecord without the removed and added checkers.
func (v *Verifier) ApplyEpochProof(key, proof []byte) ([]byte, error) {
	return v.runWithChain(key, func(chain *protocol.Chain) ([]byte, error) {
		var decoded protocol.EpochProof
		if err := protocol.Decode(proof, &decoded); err != nil {
			return nil, err
		}
		return v.addEpoch(protocol.ApplyEpochProof(chain, &decoded))
	})
}

// RestoreEpoch is ApplyEpochProof for the base64 of a stored EpochRecord, and verifies no signature. The caller must
// compare the hash of the last restored epoch with one that ApplyEpochProof has returned.
func (v *Verifier) RestoreEpoch(key []byte, recordBase64 string) ([]byte, error) {
	return v.runWithChain(key, func(chain *protocol.Chain) ([]byte, error) {
		var record protocol.EpochRecord
		if err := decodeBase64(recordBase64, &record); err != nil {
			return nil, err
		}
		return v.addEpoch(protocol.ApplyEpochRecord(chain, &record))
	})
}

// VerifyCertificate verifies an encoded Certificate. It returns big-endian u32 values: the count of draw 0 signers in the
// pool, then their count in each bucket's draw 0 committee. The genesis certificate has no buckets.
func (v *Verifier) VerifyCertificate(key, certificate []byte) ([]byte, error) {
	return v.runWithChain(key, func(chain *protocol.Chain) ([]byte, error) {
		var decoded protocol.Certificate
		if err := protocol.Decode(certificate, &decoded); err != nil {
			return nil, err
		}
		if err := chain.VerifyCertificate(&decoded); err != nil {
			return nil, err
		}
		return encodeSignerCounts(chain.GetEpoch(decoded.Header.Number), &decoded), nil
	})
}

// VerifyReceipt verifies an encoded Receipt, and returns its transfer's ID followed by the result: 1 for executed, 2 for
// failed or 3 for skipped. Money moved only with 1.
func (v *Verifier) VerifyReceipt(key, receipt []byte) ([]byte, error) {
	return v.runWithChain(key, func(chain *protocol.Chain) ([]byte, error) {
		var decoded protocol.Receipt
		if err := protocol.Decode(receipt, &decoded); err != nil {
			return nil, err
		}
		id, err := chain.VerifyReceipt(&decoded)
		return append(id[:], byte(decoded.Proof.Result)), err
	})
}

// VerifyCheckerSignature verifies that exactly the named checkers of the epoch of key signed a message. It checks no
// quorum. claim is the 96-byte signature, a bitmap of the whole pool, and the message.
func (v *Verifier) VerifyCheckerSignature(key, claim []byte) error {
	_, err := v.runWithChain(key, func(chain *protocol.Chain) ([]byte, error) {
		epoch := chain.GetLatestEpoch()
		bitmapStart := len(protocol.Signature{})
		messageStart := bitmapStart + len(protocol.NewBitmap(int(epoch.CheckerCount)))
		if len(claim) < messageStart {
			return nil, fmt.Errorf("%w: claim has %d bytes, expected at least %d", protocol.ErrMalformed, len(claim), messageStart)
		}
		group, signers := protocol.SignerGroup{Message: claim[messageStart:]}, protocol.Bitmap(claim[bitmapStart:messageStart])
		for checker := range uint32(8 * len(signers)) {
			if signers.Has(checker) {
				group.Checkers = append(group.Checkers, checker)
			}
		}
		if count := len(group.Checkers); count == 0 || group.Checkers[count-1] >= epoch.CheckerCount {
			return nil, fmt.Errorf("%w: the bitmap is empty or names a checker outside the pool of %d", protocol.ErrInvalid, epoch.CheckerCount)
		}
		return nil, epoch.VerifyCheckerSignature(protocol.Signature(claim), group)
	})
	return err
}

// encodeSignerCounts finds draw 0 in the cache that the verification of certificate has filled.
func encodeSignerCounts(epoch *protocol.Epoch, certificate *protocol.Certificate) []byte {
	counts := make([]byte, 4)
	if len(certificate.Signers) == 0 {
		return counts
	}
	draw := epoch.NewCommittees(certificate.SealedHeader().Seed()).Draw(0)
	var poolCount uint32
	for bucket := range epoch.BucketCount {
		var count uint32
		for _, checker := range draw.Committee(bucket) {
			if certificate.Signers.Has(checker) {
				count++
			}
		}
		counts, poolCount = binary.BigEndian.AppendUint32(counts, count), poolCount+count
	}
	binary.BigEndian.PutUint32(counts, poolCount)
	return counts
}

// addChain keeps an existing chain, whose keys are parsed already.
func (v *Verifier) addChain(key protocol.Hash, chain *protocol.Chain) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.chains[key] == nil {
		v.chains[key] = chain
	}
}

func (v *Verifier) addEpoch(chain *protocol.Chain, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	epoch := chain.GetLatestEpoch()
	v.addChain(epoch.RegistryHash, chain)
	hash, record := epoch.RegistryHash, *epoch.Record
	record.Removed, record.Added = nil, nil
	return append(binary.BigEndian.AppendUint32(hash[:], epoch.CheckerCount), protocol.Encode(&record)...), nil
}

func (v *Verifier) getChain(key protocol.Hash) *protocol.Chain {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.chains[key]
}

func (v *Verifier) runWithChain(key []byte, operation func(*protocol.Chain) ([]byte, error)) ([]byte, error) {
	return runGuarded(func() ([]byte, error) {
		hash, err := parseKey(key)
		if err != nil {
			return nil, err
		}
		chain := v.getChain(hash)
		if chain == nil {
			return nil, fmt.Errorf("%w: no open chain has the genesis or epoch hash %s", errInvalidArgument, hash)
		}
		return operation(chain)
	})
}

// runGuarded gives the error of operation its code. A panic would end the whole app, so it becomes an error too.
func runGuarded(operation func() ([]byte, error)) (result []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			result, err = nil, fmt.Errorf("internal: %v", cause)
		}
	}()
	if result, err = operation(); err == nil {
		return result, nil
	}
	for _, entry := range errorCodes {
		if errors.Is(err, entry.cause) {
			return nil, fmt.Errorf("%s: %w", entry.code, err)
		}
	}
	return nil, fmt.Errorf("internal: %w", err)
}

func parseKey(key []byte) (protocol.Hash, error) {
	if len(key) != len(protocol.Hash{}) {
		return protocol.Hash{}, fmt.Errorf("%w: key has %d bytes, expected %d", errInvalidArgument, len(key), len(protocol.Hash{}))
	}
	return protocol.Hash(key), nil
}

func decodeBase64(text string, value protocol.Encodable) error {
	data, err := base64.StdEncoding.Strict().DecodeString(text)
	if err != nil {
		return fmt.Errorf("%w: %w", protocol.ErrMalformed, err)
	}
	return protocol.DecodeAliased(data, value)
}
