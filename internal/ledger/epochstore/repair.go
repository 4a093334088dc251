package epochstore

import (
	"fmt"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file replaces the proofs that damage removes while the node runs. At a start, Open stops before such an epoch.

// ErrLostProof reports a proof that the database has lost, until a peer has supplied it again.
var ErrLostProof error = api.NewError(api.CodeNotReady, "a stored epoch proof is damaged, and is being fetched again")

// GetLostIndex returns the index of a proof that a read has found missing, or 0. It does not block.
func (s *Store) GetLostIndex() uint64 { return s.lostIndex.Load() }

// VerifyKnownProof checks a proof of an epoch after the first that Chain has.
func (s *Store) VerifyKnownProof(proof *protocol.EpochProof) error {
	header, hash, epoch := &proof.Certificate.Header, proof.Record.Hash(), s.Chain.GetEpoch(proof.Record.FirstNumber)
	if epoch.RegistryHash != hash || header.NextEpochHash != hash || s.Chain.GetEpoch(header.Number).Index+1 != epoch.Index {
		return fmt.Errorf("%w: the certificate of number %d does not announce epoch %d", protocol.ErrInvalid, header.Number, epoch.Index)
	}
	return s.Chain.VerifyCertificate(&proof.Certificate)
}

// RestoreProofs syncs proofs that have passed VerifyKnownProof, and updates GetLostIndex.
func (s *Store) RestoreProofs(proofs []protocol.EpochProof) error {
	entries := make([]storage.Entry, len(proofs))
	for index := range proofs {
		entries[index] = storage.Entry{Key: makeIndexKey(tableProof, proofs[index].Record.Index), Value: protocol.Encode(&proofs[index])}
	}
	if err := s.writeDurably(entries...); err != nil {
		return err
	}
	s.lostIndex.Store(0)
	for index := uint64(2); ; {
		page, err := s.readPage(index, MaxPageCount)
		if err != nil || !page.HasMore || s.GetLostIndex() != 0 {
			return err
		}
		index += uint64(len(page.Proofs))
	}
}
