package records

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// Evidence is never deleted. Once a signer's limit is reached, further evidence against it is refused,
// so a signer that keeps equivocating cannot keep the network busy.
const (
	// MaxDoubleSealCount is the count of heights whose double seal is kept.
	MaxDoubleSealCount = 1024
	// recentHeightCount heights around the latest final one are exempt from it, because replaced producers can fill it with their own heights.
	recentHeightCount = 16
	// MaxEvidencePerHost is the count of double votes, and of double lists, that is kept for one host.
	MaxEvidencePerHost = 4
)

// GetFraudProofKey returns the key of proof: its sealed header, or its proposer and height.
func GetFraudProofKey(proof *protocol.FraudProof) wire.RecordKey {
	if proof.IsSealed {
		return wire.RecordKey{Kind: wire.KindSealedFraud, Height: proof.Header.Height, Hash: proof.Header.Hash()}
	}
	return wire.RecordKey{Kind: wire.KindProposalFraud, Height: proof.Header.Height, Signer: proof.Proposer.Producer}
}

// GetEvidenceKey returns the key of evidence: its height or slot, and the host of its first guilty checker.
// Not every node knows the hosts of a changed pool, so there the key has that checker instead.
func GetEvidenceKey(chain *protocol.Chain, evidence *protocol.Evidence) wire.RecordKey {
	key := wire.RecordKey{Kind: wire.KindDoubleSeal, Height: evidence.Headers[0].Header.Height}
	epoch := chain.GetEpoch(evidence.Headers[0].Header.Number)
	switch evidence.Kind {
	case protocol.EvidenceDoubleVote:
		key.Kind = wire.KindDoubleVote
	case protocol.EvidenceDoubleList:
		key.Kind, key.Height, epoch = wire.KindDoubleList, evidence.Lists[0].Slot, chain.GetListEpoch(evidence.Lists[0].Slot)
	}
	if guilty := chain.ListGuiltyCheckers(evidence); len(guilty) > 0 {
		if key.Signer = guilty[0]; epoch.HasGenesisPool() {
			key.Signer = uint32(epoch.FindHost(guilty[0]))
		}
	}
	return key
}

// PutFraudProof stores proof with the fraud that it demonstrates, and syncs. It reports false if its key is stored already,
// or if it would displace a proof of a later height and its header is not final: replaced producers can sign any number for their own heights.
func (s *Store) PutFraudProof(proof *protocol.FraudProof, fraud *protocol.FraudError) (isNew bool, err error) {
	key := GetFraudProofKey(proof)
	if !s.IsFraudProofRetained(key, len(protocol.Encode(proof))) {
		if isFinal, err := s.HasFinalHeader(key.Height, key.Hash); !isFinal {
			return false, err
		}
	}
	return s.syncIfNew(s.putRecord(&Metadata{Key: key, Fraud: fraud}, proof, s.getFraudBudget(key)))
}

func (s *Store) getFraudBudget(key wire.RecordKey) int64 {
	if key.Kind == wire.KindSealedFraud {
		return s.retention.SealedFraudSize
	}
	return s.retention.ProposalFraudSize
}

// IsFraudProofRetained reports whether a proof with key and size fits in the retention beside the stored ones that are
// at least as new. One from the latest final height on always does. It does no I/O.
func (s *Store) IsFraudProofRetained(key wire.RecordKey, size int) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	members := s.index.groups[getGroupKey(key)]
	excess := members.charge + (&Metadata{Size: size}).getCharge() - s.getFraudBudget(key)
	for _, stored := range members.records {
		if excess <= 0 {
			break
		} else if stored.Key.Height < key.Height {
			excess -= stored.getCharge()
		}
	}
	return excess <= 0 || key.Height >= s.latest.Load().Header.Height
}

// PutEvidence stores evidence and syncs. It reports false if its key is stored already or its signer's limit is reached.
func (s *Store) PutEvidence(evidence *protocol.Evidence) (isNew bool, err error) {
	return s.syncIfNew(s.putRecord(&Metadata{Key: GetEvidenceKey(s.chain, evidence)}, evidence, math.MaxInt64))
}

// PutInclusionList stores the first inclusion list of each proposal.
func (s *Store) PutInclusionList(list *protocol.InclusionList) error {
	key := wire.RecordKey{Kind: wire.KindInclusionList, Height: list.Proposal.Slot, Hash: list.Proposal.Hash()}
	_, err := s.putRecord(&Metadata{Key: key}, list, s.retention.InclusionListSize)
	return err
}

func (s *Store) syncIfNew(isNew bool, err error) (bool, error) {
	if isNew {
		err = s.database.Sync()
	}
	return isNew && err == nil, err
}

// putRecord stores value and deletes the oldest records of its group that exceed budget bytes.
func (s *Store) putRecord(record *Metadata, value protocol.Encodable, budget int64) (isNew bool, err error) {
	data := protocol.Encode(value)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.IsStorable(record.Key) {
		return false, nil
	}
	record.Sequence, record.Size = s.getSession().last+1, len(data)
	metadata, err := cbor.Marshal(record)
	if err != nil {
		return false, err
	}
	entries := []storage.Entry{
		{Key: makeKey(tableMetadata, record.Sequence), Value: metadata},
		{Key: makeKey(tableData, record.Sequence), Value: data},
	}
	evictions := s.index.selectEvictions(record, budget, record.Key.Kind.IsFraudProof() && record.Key.Height < s.latest.Load().Header.Height)
	for _, evicted := range evictions {
		entries = append(entries, storage.Entry{Key: makeKey(tableMetadata, evicted.Sequence)}, storage.Entry{Key: makeKey(tableData, evicted.Sequence)})
	}
	err = s.writeEvent(entries, func() {
		for _, evicted := range evictions {
			s.index.remove(evicted)
		}
		s.index.add(record)
	})
	return err == nil, err
}

func (s *Store) loadIndex() error {
	var decodeErr error
	err := s.database.Scan(makeKey(tableMetadata), makeKey(tableMetadata+1), func(_, value []byte) bool {
		var record Metadata
		if decodeErr = cbor.Unmarshal(value, &record); decodeErr == nil {
			if earlier := s.index.byKey[record.Key]; earlier != nil { // A repair has undone its deletion.
				s.index.remove(earlier)
			}
			s.index.add(&record)
		}
		return decodeErr == nil
	})
	if err := errors.Join(err, decodeErr); err != nil {
		return err
	}
	// The read removes each record that has lost its data.
	for _, record := range slices.Clone(s.index.ordered) {
		if _, err := s.ReadRecord(record); err != nil {
			return err
		}
	}
	return nil
}

// IsStorable reports whether a record with key would be stored as new. It does no I/O.
func (s *Store) IsStorable(key wire.RecordKey) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	limit := math.MaxInt
	switch key.Kind {
	case wire.KindDoubleSeal:
		if finalHeight := s.latest.Load().Header.Height; max(key.Height, finalHeight)-min(key.Height, finalHeight) > recentHeightCount {
			limit = MaxDoubleSealCount
		}
	case wire.KindDoubleVote, wire.KindDoubleList:
		limit = MaxEvidencePerHost
	}
	return s.index.byKey[key] == nil && len(s.index.groups[getGroupKey(key)].records) < limit
}

// FindRecord returns the metadata of the record with key, or nil. It does no I/O.
func (s *Store) FindRecord(key wire.RecordKey) *Metadata {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.index.byKey[key]
}

// FindSealedFraudProof returns the metadata of the proof against a sealed header, or nil. It does no I/O.
func (s *Store) FindSealedFraudProof(headerHash protocol.Hash) *Metadata {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.index.sealedFraud[headerHash]
}

// GetSealedFraudProof returns the proof against a sealed header, or nil. It does I/O only if there is one.
func (s *Store) GetSealedFraudProof(headerHash protocol.Hash) (*protocol.FraudProof, error) {
	record := s.FindSealedFraudProof(headerHash)
	if record == nil {
		return nil, nil
	}
	data, err := s.ReadRecord(record)
	if data == nil {
		return nil, err
	}
	proof := &protocol.FraudProof{}
	if err := protocol.Decode(data, proof); err != nil {
		return nil, fmt.Errorf("fraud proof against header %s: %w", headerHash, err)
	}
	return proof, nil
}

// ReadRecord returns the canonical bytes of a record or certificate, or nil if it has been pruned or lost.
// It removes a record whose data the database has lost, so that peers can supply it again.
func (s *Store) ReadRecord(record *Metadata) ([]byte, error) {
	if record.Key.Kind == wire.KindCertificate {
		return s.database.Get(makeKey(tableCertificate, record.Key.Height))
	}
	data, err := s.database.Get(makeKey(tableData, record.Sequence))
	if data != nil || err != nil {
		return data, err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	if s.index.byKey[record.Key] == record {
		s.index.remove(record)
	}
	s.mutex.Unlock()
	return nil, s.database.Write(storage.Entry{Key: makeKey(tableMetadata, record.Sequence)})
}
