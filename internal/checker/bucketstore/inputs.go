package bucketstore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// inputTag || last number || kind || identifier maps to an input. The last number is the highest whose block can need it.
const (
	inputTag = 'i'

	certificateKind = 'c' // The identifier is the certificate's hash.
	listKind        = 'l' // The identifier is the list's author.
	voidKind        = 'v' // The identifier is the void height.

	// kindOffset is the index of the kind in a key.
	kindOffset = 11
)

// Inputs holds what blocks need besides their buckets. Headers and certificates have only the hashes of these values.
type Inputs struct {
	Certificates []*protocol.Certificate
	Lists        []*protocol.CertifiedList
	Voids        []*protocol.VoidCertificate
}

// inputChange writes value, or deletes key if value is nil.
type inputChange struct {
	key   string
	value protocol.Encodable
}

func (c inputChange) encode() storage.Entry {
	entry := storage.Entry{Key: []byte(c.key)}
	if c.value != nil {
		entry.Value = protocol.Encode(c.value)
	}
	return entry
}

func buildInputKey(lastNumber uint64, kind byte, identifier []byte) string {
	return string(slices.Concat(buildHeightKey(inputTag, lastNumber), []byte{kind}, identifier))
}

// AddInputs keeps the inputs of a vote on number, whatever Limits.DiskSize is. It does no I/O.
func (s *Store) AddInputs(number uint64, inputs Inputs) {
	var changes []inputChange
	for _, certificate := range inputs.Certificates {
		hash := certificate.Hash()
		changes = append(changes, inputChange{buildInputKey(certificate.Header.Number+s.chain.GetDepth(), certificateKind, hash[:]), certificate})
	}
	for _, list := range inputs.Lists {
		lastNumber := s.chain.GetListEpoch(list.Proposal.Slot).GetLastListVoteNumber(list.Proposal.Slot) + s.chain.GetDepth()
		changes = append(changes, inputChange{buildInputKey(lastNumber, listKind, binary.BigEndian.AppendUint32(nil, list.Proposal.Author)), list})
	}
	for _, void := range inputs.Voids {
		changes = append(changes, inputChange{buildInputKey(number, voidKind, binary.BigEndian.AppendUint64(nil, void.Height)), void})
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, change := range changes {
		if index, exists := slices.BinarySearch(s.inputKeys, change.key); !exists {
			s.inputKeys, s.inputChanges = slices.Insert(s.inputKeys, index, change.key), append(s.inputChanges, change)
			s.addedCount++
		}
	}
}

// ReleaseInputs makes the next Flush delete the inputs that no block from finalNumber on can need.
// The certificate of finalNumber is durable.
func (s *Store) ReleaseInputs(finalNumber uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count, _ := slices.BinarySearch(s.inputKeys, string(buildHeightKey(inputTag, finalNumber)))
	for _, key := range s.inputKeys[:count] {
		s.inputChanges = append(s.inputChanges, inputChange{key: key})
	}
	s.inputKeys = slices.Delete(s.inputKeys, 0, count)
}

// LoadInputs returns the stored inputs, with certificates in ascending order of number. It precedes AddInputs.
func (s *Store) LoadInputs() (inputs Inputs, err error) {
	scanErr := s.database.Scan(buildHeightKey(inputTag, 0), buildHeightKey(inputTag+1, 0), func(key, value []byte) bool {
		s.inputKeys = append(s.inputKeys, string(key))
		switch key[kindOffset] {
		case certificateKind:
			inputs.Certificates, err = appendDecoded(inputs.Certificates, value)
		case listKind:
			inputs.Lists, err = appendDecoded(inputs.Lists, value)
		case voidKind:
			inputs.Voids, err = appendDecoded(inputs.Voids, value)
		}
		return err == nil
	})
	if err := cmp.Or(err, scanErr); err != nil {
		return Inputs{}, fmt.Errorf("reading the stored inputs of blocks: %w", err)
	}
	return inputs, nil
}

// FindLists returns the written lists whose proposals have one of hashes. It is safe for concurrent use.
func (s *Store) FindLists(hashes protocol.ListSet) (found []protocol.CertifiedList, err error) {
	scanErr := s.database.Scan(buildHeightKey(inputTag, 0), buildHeightKey(inputTag+1, 0), func(key, value []byte) bool {
		if key[kindOffset] == listKind {
			var list protocol.CertifiedList
			if err = protocol.Decode(slices.Clone(value), &list); err == nil && slices.Contains(hashes, list.Proposal.Hash()) {
				found = append(found, list)
			}
		}
		return err == nil
	})
	return found, cmp.Or(err, scanErr)
}

// appendDecoded copies encoded, which the database reuses.
func appendDecoded[T any, P interface {
	*T
	protocol.Encodable
}](values []P, encoded []byte) ([]P, error) {
	value := P(new(T))
	return append(values, value), protocol.Decode(slices.Clone(encoded), value)
}
