package records

import (
	"cmp"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// minCharge is the least size that a record counts as, so that a byte budget also bounds the index's memory.
const minCharge = 4 << 10

// Metadata describes a stored record.
type Metadata struct {
	// Sequence orders all records and certificates of one store by the time of their storage.
	Sequence uint64
	// Key.Height is the number for wire.KindCertificate.
	Key  wire.RecordKey
	Size int
	// Fraud is set for a fraud proof.
	Fraud *protocol.FraudError
}

// groupKey names the records that share one budget.
type groupKey struct {
	kind   wire.RecordKind
	signer uint32
}

type group struct {
	// records is in sequence order.
	records []*Metadata
	charge  int64
}

// index holds the metadata of every fraud proof, evidence and inclusion list.
type index struct {
	// ordered is in sequence order.
	ordered     []*Metadata
	byKey       map[wire.RecordKey]*Metadata
	sealedFraud map[protocol.Hash]*Metadata
	groups      map[groupKey]group
}

func newIndex() index {
	return index{byKey: map[wire.RecordKey]*Metadata{}, sealedFraud: map[protocol.Hash]*Metadata{}, groups: map[groupKey]group{}}
}

func getGroupKey(key wire.RecordKey) groupKey { return groupKey{key.Kind, key.Signer} }

func (m *Metadata) getCharge() int64 { return int64(max(m.Size, minCharge)) }

// add appends a record whose sequence is the highest.
func (x *index) add(record *Metadata) {
	x.ordered = append(x.ordered, record)
	x.byKey[record.Key] = record
	if record.Key.Kind == wire.KindSealedFraud {
		x.sealedFraud[record.Key.Hash] = record
	}
	members := x.groups[getGroupKey(record.Key)]
	x.groups[getGroupKey(record.Key)] = group{append(members.records, record), members.charge + record.getCharge()}
}

// remove deletes a record. It does not modify the result of an earlier selectEvictions.
func (x *index) remove(record *Metadata) {
	position := x.findSequence(record.Sequence)
	x.ordered = slices.Delete(x.ordered, position, position+1)
	delete(x.byKey, record.Key)
	if record.Key.Kind == wire.KindSealedFraud {
		delete(x.sealedFraud, record.Key.Hash)
	}
	members := x.groups[getGroupKey(record.Key)]
	remaining := members.records[1:]
	if position := slices.Index(members.records, record); position > 0 {
		remaining = slices.Concat(members.records[:position], members.records[position+1:])
	}
	x.groups[getGroupKey(record.Key)] = group{remaining, members.charge - record.getCharge()}
}

// selectEvictions returns the oldest records of record's group that must go for record to fit in budget.
// isByHeight selects the lowest heights in place of the lowest sequences.
func (x *index) selectEvictions(record *Metadata, budget int64, isByHeight bool) []*Metadata {
	members := x.groups[getGroupKey(record.Key)]
	if isByHeight && members.charge+record.getCharge() > budget {
		members.records = slices.SortedStableFunc(slices.Values(members.records), func(a, b *Metadata) int { return cmp.Compare(a.Key.Height, b.Key.Height) })
	}
	count := 0
	for charge := members.charge + record.getCharge(); charge > budget && count < len(members.records); count++ {
		charge -= members.records[count].getCharge()
	}
	return members.records[:count]
}

// findSequence returns the position in ordered of the first record with at least the given sequence.
func (x *index) findSequence(sequence uint64) int {
	position, _ := slices.BinarySearchFunc(x.ordered, sequence, func(record *Metadata, sequence uint64) int {
		return cmp.Compare(record.Sequence, sequence)
	})
	return position
}
