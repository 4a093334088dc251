package records

import (
	"cmp"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// writeEvent writes the entries of the event with the sequence getSession().last + 1. It then runs apply under mutex,
// and publishes the event. The caller holds writeMutex.
func (s *Store) writeEvent(entries []storage.Entry, apply func()) error {
	current := s.getSession()
	if err := s.database.Write(append(entries, session{current.start, current.last + 1}.encode())...); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	apply()
	current.last++
	close(s.changed)
	s.changed = make(chan struct{})
	return nil
}

// WatchEvents returns a sequence that no stored event exceeds and every later event does,
// and a channel that is closed by the next event.
func (s *Store) WatchEvents() (sequence uint64, changed <-chan struct{}) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.getSession().last, s.changed
}

// ListRecords returns up to limit records of the given kinds with a sequence above after, oldest first.
// It does no I/O and does not list certificates.
func (s *Store) ListRecords(after uint64, limit int, kinds ...wire.RecordKind) []*Metadata {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var page []*Metadata
	for _, record := range s.index.ordered[s.index.findSequence(after):] {
		if len(page) == limit {
			break
		}
		if record.Sequence > after && slices.Contains(kinds, record.Key.Kind) {
			page = append(page, record)
		}
	}
	return page
}

// ListNewestRecords returns up to limit records of the given kinds, newest first. It does no I/O.
func (s *Store) ListNewestRecords(limit int, kinds ...wire.RecordKind) []*Metadata {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var page []*Metadata
	for _, record := range slices.Backward(s.index.ordered) {
		if len(page) == limit {
			break
		}
		if slices.Contains(kinds, record.Key.Kind) {
			page = append(page, record)
		}
	}
	return page
}

// ListEvents returns up to limit records and certificates with a sequence above after, oldest first.
// No event that it omits can later appear before one that it returns.
func (s *Store) ListEvents(after uint64, limit int) ([]*Metadata, error) {
	last, _ := s.WatchEvents()
	if after >= last {
		return nil, nil
	}
	events := s.ListRecords(after, limit, wire.KindSealedFraud, wire.KindProposalFraud,
		wire.KindDoubleSeal, wire.KindDoubleVote, wire.KindDoubleList, wire.KindInclusionList)
	events = slices.DeleteFunc(events, func(record *Metadata) bool { return record.Sequence > last })
	end := len(events) + limit
	err := s.scanIntegers(makeKey(tableEvent, after+1), makeKey(tableEvent, last+1), func(sequence, number uint64) bool {
		recordKey := wire.RecordKey{Kind: wire.KindCertificate, Height: number}
		events = append(events, &Metadata{Sequence: sequence, Key: recordKey})
		return len(events) < end
	})
	slices.SortFunc(events, func(a, b *Metadata) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return events[:min(limit, len(events))], err
}
