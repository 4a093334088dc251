package records

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sort"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// A session starts at a random distance from the last stored event. So a sequence of another disk, or one that a crash
// or a restored backup has lost, is almost never inside a session. The distances allow 30 million restarts.
const (
	minSessionDistance = 1 << 32
	maxSessionDistance = 1 << 40
)

// session is the time from one Open to the next. Its events have the consecutive sequences above start, up to last.
type session struct{ start, last uint64 }

func (s session) encode() storage.Entry {
	return storage.Entry{Key: makeKey(tableSession, s.start), Value: binary.BigEndian.AppendUint64(nil, s.last)}
}

// readFormat returns the format record, which is nil in a new database. It fails for an unknown version.
func (s *Store) readFormat() ([]byte, error) {
	format, err := s.database.Get(makeKey(tableFormat))
	if err == nil && len(format) == migratedFormatSize && format[0] == migratedFormatVersion {
		return format, s.checkMigratedFormat(format)
	}
	if isKnown := len(format) == 1 && format[0] == formatVersion || len(format) == 9 && format[0] == 1; format != nil && !isKnown {
		return nil, fmt.Errorf("%w: format record is %x, expected version %d", storage.ErrFormat, format, formatVersion)
	}
	return format, err
}

// upgradeFormat checks the format, and adds the sessions of version 1, which started at the multiples of 2^32.
func (s *Store) upgradeFormat() error {
	format, err := s.readFormat()
	if err != nil || len(format) == 1 || len(format) == migratedFormatSize {
		return err
	}
	entries := []storage.Entry{{Key: makeKey(tableFormat), Value: []byte{formatVersion}}}
	for index := uint64(0); format != nil && index < binary.BigEndian.Uint64(format[1:]); index++ {
		old := session{index << 32, index << 32}
		for _, table := range []byte{tableEvent, tableMetadata} {
			if err := s.database.Scan(makeKey(table, old.start), makeKey(table, old.start+1<<32), func(key, _ []byte) bool {
				old.last = max(old.last, parseKey(key))
				return true
			}); err != nil {
				return err
			}
		}
		entries = append(entries, old.encode())
	}
	return s.database.Write(entries...)
}

func (s *Store) startSession(random *rand.Rand) error {
	var last uint64
	if err := s.scanIntegers(makeKey(tableSession), makeKey(tableSession+1), func(start, sessionLast uint64) bool {
		last = sessionLast
		s.sessions = append(s.sessions, session{start, last})
		return true
	}); err != nil {
		return err
	}
	link, repair, err := s.loadLinks(last)
	// A damaged file may have lost the session of a stored event.
	if err := cmp.Or(err, s.scanIntegers(makeKey(tableEvent, last+1), eventKeyEnd, func(sequence, _ uint64) bool {
		last = sequence
		return true
	})); err != nil {
		return err
	}
	for _, record := range s.index.ordered {
		last = max(last, record.Sequence)
	}
	start := last + minSessionDistance + random.Uint64N(maxSessionDistance-minSessionDistance)
	s.sessions, s.links[start] = append(s.sessions, session{start, start}), link
	linkEntry := storage.Entry{Key: makeKey(tableLink, start), Value: binary.BigEndian.AppendUint64(nil, link)}
	if err := s.database.Write(s.getSession().encode(), linkEntry, storage.Entry{Key: makeKey(tableRepair), Value: repair}); err != nil {
		return err
	}
	return s.database.Sync()
}

// loadLinks returns the link of a new session after the sequence last, and the value of storage.RepairKey.
func (s *Store) loadLinks(last uint64) (link uint64, repair []byte, _ error) {
	s.links = map[uint64]uint64{}
	scanErr := s.scanIntegers(makeKey(tableLink), makeKey(tableLink+1), func(start, previousLast uint64) bool {
		s.links[start] = previousLast
		return true
	})
	previousRepair, previousErr := s.database.Get(makeKey(tableRepair))
	repair, err := s.database.Get([]byte(storage.RepairKey))
	if bytes.Equal(repair, previousRepair) {
		link = last
	}
	return link, repair, cmp.Or(scanErr, previousErr, err)
}

// getSession returns the current session. The caller holds either mutex.
func (s *Store) getSession() *session { return &s.sessions[len(s.sessions)-1] }

// GetNextSequence returns the sequence of the event that follows after, whether it is stored, pruned or still to come.
// It reports false if this store never issued after.
func (s *Store) GetNextSequence(after uint64) (next uint64, isKnown bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	index := sort.Search(len(s.sessions), func(index int) bool { return s.sessions[index].last >= after })
	if index == len(s.sessions) || after < s.sessions[index].start {
		return 0, false
	}
	for ; after == s.sessions[index].last && index+1 < len(s.sessions); index++ {
		if link, exists := s.links[s.sessions[index+1].start]; exists && link != after {
			break // Events may be lost here. No stored one has the result, unless it is the next.
		}
		after = s.sessions[index+1].start
	}
	return after + 1, true
}
