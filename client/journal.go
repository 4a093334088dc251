package client

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// An index record follows after this many segments or payments, which bounds the segments that openJournal reads.
	maxUnindexedSegments = 256
	maxUnindexedPayments = 2048
	segmentCacheSize     = 32
)

// journal is a sender's durable state: a sequence of segments that are each written once, so that a write costs only
// the payments that changed. A payment's latest segment holds its state. Reads may be concurrent with one writer.
type journal struct {
	store   Store
	address protocol.Address
	cache   *lru.Cache[uint32, *segment]
	// unindexed is the next index record, and indexCount its position. Only the writer uses them.
	unindexed  indexRecord
	indexCount int

	mutex     sync.Mutex
	locations map[protocol.Reference]location
}

type location struct {
	Segment uint32 `json:"segment"`
	IsOpen  bool   `json:"open,omitempty"`
}

// indexRecord locates the payments of the segments from Start to before End. It can be rebuilt from them.
type indexRecord struct {
	Start     uint32                          `json:"start"`
	End       uint32                          `json:"end"`
	Locations map[protocol.Reference]location `json:"locations"`
}

func formatSenderKey(address protocol.Address) string { return "sender-" + address.Hex() }

func (j *journal) formatSegmentKey(sequence uint32) string {
	return fmt.Sprint(formatSenderKey(j.address), "-", sequence)
}

func (j *journal) formatIndexKey() string {
	return fmt.Sprint(formatSenderKey(j.address), "-index-", j.indexCount)
}

// openJournal also returns the last segment, or nil if there is none.
func openJournal(store Store, address protocol.Address) (_ *journal, last *segment, err error) {
	j := &journal{store: store, address: address, locations: map[protocol.Reference]location{}}
	j.cache, _ = lru.New[uint32, *segment](segmentCacheSize) // fails only for a size that is not positive
	for j.startIndex(0); ; j.indexCount++ {
		index, _ := loadRecord[indexRecord](store, j.formatIndexKey(), recordVersion)
		if index == nil || index.Start != j.unindexed.End {
			break
		}
		maps.Copy(j.locations, index.Locations)
		j.startIndex(index.End)
	}
	for {
		next, err := j.loadSegment(j.unindexed.End)
		if errors.Is(err, errMissingSegment) {
			if _, followingError := j.loadSegment(j.unindexed.End + 1); errors.Is(followingError, errMissingSegment) {
				break
			}
		}
		if err != nil {
			return nil, nil, err
		}
		j.addLocations(next)
	}
	if j.unindexed.End > 0 {
		last, err = j.loadSegment(j.unindexed.End - 1)
	}
	return j, last, err
}

func (j *journal) startIndex(start uint32) {
	j.unindexed = indexRecord{Start: start, End: start, Locations: map[protocol.Reference]location{}}
}

func (j *journal) addLocations(added *segment) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for reference, payment := range added.Payments {
		entry := location{j.unindexed.End, payment.State.IsOpen()}
		j.locations[reference], j.unindexed.Locations[reference] = entry, entry
	}
	j.unindexed.End++
}

var errMissingSegment = errors.New("it is missing")

func (j *journal) loadSegment(sequence uint32) (*segment, error) {
	if cached, exists := j.cache.Get(sequence); exists {
		return cached, nil
	}
	loaded, err := loadRecord[segment](j.store, j.formatSegmentKey(sequence), recordVersion)
	if loaded == nil {
		return nil, cmp.Or(err, newDamageError(j.formatSegmentKey(sequence), errMissingSegment))
	}
	j.cache.Add(sequence, loaded)
	return loaded, nil
}

// appendSegment returns when added is durable. After an error it may or may not be.
func (j *journal) appendSegment(added *segment) error {
	if err := saveRecord(j.store, j.formatSegmentKey(j.unindexed.End), added); err != nil {
		return err
	}
	if j.addLocations(added); j.unindexed.End-j.unindexed.Start < maxUnindexedSegments && len(j.unindexed.Locations) < maxUnindexedPayments {
		return nil
	}
	err := saveRecord(j.store, j.formatIndexKey(), &j.unindexed)
	j.indexCount++
	j.startIndex(j.unindexed.End)
	return err
}

// loadPayment returns nil if no segment holds the payment.
func (j *journal) loadPayment(reference protocol.Reference) (*Payment, error) {
	j.mutex.Lock()
	entry, exists := j.locations[reference]
	j.mutex.Unlock()
	if !exists {
		return nil, nil
	}
	holder, err := j.loadSegment(entry.Segment)
	if err != nil {
		return nil, err
	}
	payment, err := decodePayment(holder.Payments[reference], holder.Certificates)
	if err != nil {
		return nil, newDamageError(j.formatSegmentKey(entry.Segment), err)
	}
	return payment, nil
}

// loadOpenPayments must not be concurrent with a write.
func (j *journal) loadOpenPayments() (map[protocol.Reference]*Payment, error) {
	open := map[protocol.Reference]*Payment{}
	var references []protocol.Reference
	for reference, entry := range j.locations {
		if entry.IsOpen {
			references = append(references, reference)
		}
	}
	// This order reads each segment once.
	slices.SortFunc(references, func(a, b protocol.Reference) int { return cmp.Compare(j.locations[a].Segment, j.locations[b].Segment) })
	for _, reference := range references {
		payment, err := j.loadPayment(reference)
		if err != nil {
			return nil, err
		}
		open[reference] = payment
	}
	return open, nil
}
