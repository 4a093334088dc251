package client

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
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
//
// Each segment names the digest of those before it. A journal that has lost its last segments is then an earlier state,
// which is safe, and one that has lost others or holds those of another store is damaged.
type journal struct {
	store   Store
	address protocol.Address
	cache   *lru.Cache[uint32, *segment]
	// unindexed is the next index record, and indexCount its position. Only the writer uses them.
	unindexed  indexRecord
	indexCount int
	// digest covers all segments so far. Only the writer uses it.
	digest protocol.Hash

	mutex     sync.Mutex
	locations map[protocol.Reference]location
	checksums []shortChecksum
	// receiptNonces are the nonces whose transfer a segment holds with its receipt.
	receiptNonces nonceSet
	// keyForms holds the keys that are not canonical, of older versions and from memos, by the result of foldText.
	keyForms map[string][]string
}

// shortChecksum is the start of a segment's checksum. It stays in memory for every segment.
type shortChecksum uint64

func shortenChecksum(checksum protocol.Hash) shortChecksum {
	return shortChecksum(binary.BigEndian.Uint64(checksum[:]))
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
	// Previous is the digest of the segments before Start.
	Previous      protocol.Hash   `json:"previous"`
	Checksums     []shortChecksum `json:"checksums"`
	ReceiptNonces nonceSet        `json:"receipt_nonces"`
	KeyForms      []string        `json:"key_forms,omitempty"`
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
	j := &journal{store: store, address: address, keyForms: map[string][]string{}, locations: map[protocol.Reference]location{}}
	j.cache, _ = lru.New[uint32, *segment](segmentCacheSize) // fails only for a size that is not positive
	for j.startIndex(0); ; j.indexCount++ {
		// An index record of version 2 has no checksums, and is rebuilt.
		index, _ := loadRecord[indexRecord](store, j.formatIndexKey(), journalVersion)
		if index == nil || index.Start != j.unindexed.End || index.Previous != j.digest || len(index.Checksums) == 0 {
			break
		}
		j.addIndex(index)
		j.startIndex(index.End)
	}
	for isChained := j.indexCount > 0; ; {
		next, err := j.loadSegment(j.unindexed.End)
		if errors.Is(err, errMissingSegment) {
			if _, followingError := j.loadSegment(j.unindexed.End + 1); errors.Is(followingError, errMissingSegment) {
				break
			}
		}
		if err != nil {
			return nil, nil, err
		}
		if isChained = isChained || next.Previous != nil; isChained && (next.Previous == nil || *next.Previous != j.digest) {
			return nil, nil, newDamageError(j.formatSegmentKey(j.unindexed.End), errForeignSegment)
		}
		j.addSegment(next)
	}
	if j.unindexed.End > 0 {
		last, err = j.loadSegment(j.unindexed.End - 1)
	}
	return j, last, err
}

func (j *journal) startIndex(start uint32) {
	j.unindexed = indexRecord{Start: start, End: start, Locations: map[protocol.Reference]location{}, Previous: j.digest}
}

// addIndex makes the segments of index part of the journal.
func (j *journal) addIndex(index *indexRecord) {
	for _, form := range index.KeyForms {
		j.addKeyForm(form)
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	maps.Copy(j.locations, index.Locations)
	j.checksums = append(j.checksums, index.Checksums...)
	for _, checksum := range index.Checksums {
		j.digest = sha256.Sum256(binary.BigEndian.AppendUint64(j.digest[:], uint64(checksum)))
	}
	for _, nonces := range index.ReceiptNonces {
		j.receiptNonces = j.receiptNonces.addRange(nonces)
	}
}

// addSegment makes a stored segment part of the journal and of its next index record.
func (j *journal) addSegment(added *segment) {
	index := &indexRecord{Locations: make(map[protocol.Reference]location, len(added.Payments)), Checksums: []shortChecksum{added.checksum}}
	for reference, payment := range added.Payments {
		index.Locations[reference] = location{j.unindexed.End, payment.State.IsOpen()}
		if key := string(payment.IdempotencyKey); key != foldText(key) && (added.Previous == nil || normalizeText(key) != canonicalizeText(key)) {
			index.KeyForms = append(index.KeyForms, normalizeText(key))
			index.KeyForms = append(index.KeyForms, key)
		}
		if transfer := new(protocol.Transfer); payment.Receipt != nil && protocol.Decode(payment.Transfer, transfer) == nil {
			index.ReceiptNonces = index.ReceiptNonces.addRange(nonceRange{transfer.Nonce, transfer.Nonce + 1})
			if form, exists := findKeyFormInMemo(transfer); exists {
				index.KeyForms = append(index.KeyForms, form)
			}
		}
	}
	j.addIndex(index)
	maps.Copy(j.unindexed.Locations, index.Locations)
	for _, nonces := range index.ReceiptNonces {
		j.unindexed.ReceiptNonces = j.unindexed.ReceiptNonces.addRange(nonces)
	}
	j.unindexed.KeyForms = append(j.unindexed.KeyForms, index.KeyForms...)
	j.unindexed.Checksums = append(j.unindexed.Checksums, added.checksum)
	j.unindexed.End++
}

func (j *journal) addKeyForm(form string) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if folded := foldText(form); !slices.Contains(j.keyForms[folded], form) {
		j.keyForms[folded] = append(j.keyForms[folded], form)
	}
}

func (j *journal) hasKeyForm(form string) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return len(j.keyForms) > 0 && slices.Contains(j.keyForms[foldText(form)], form)
}

// listKeyForms also has the forms of idempotencyKey in keyForms.
func (j *journal) listKeyForms(idempotencyKey string) []string {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return append(listKeyForms(idempotencyKey), j.keyForms[foldText(idempotencyKey)]...)
}

// addReceiptNonce counts a receipt that the store holds outside the journal, until the process ends.
func (j *journal) addReceiptNonce(nonce uint64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.receiptNonces = j.receiptNonces.addRange(nonceRange{nonce, nonce + 1})
}

// findNonceWithoutReceipt returns the lowest nonce from start on whose receipt no segment holds.
func (j *journal) findNonceWithoutReceipt(start uint64) uint64 {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.receiptNonces.findMissingNonce(start)
}

var (
	errMissingSegment = errors.New("it is missing")
	errForeignSegment = errors.New("it does not belong to the other records, so some are lost or come from another store")
)

func (j *journal) loadSegment(sequence uint32) (*segment, error) {
	if cached, exists := j.cache.Get(sequence); exists {
		return cached, nil
	}
	loaded, checksum, err := loadRecordWithChecksum[segment](j.store, j.formatSegmentKey(sequence), recordVersion)
	if loaded == nil {
		return nil, cmp.Or(err, newDamageError(j.formatSegmentKey(sequence), errMissingSegment))
	}
	loaded.checksum = shortenChecksum(checksum)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if int(sequence) < len(j.checksums) && j.checksums[sequence] != loaded.checksum {
		return nil, newDamageError(j.formatSegmentKey(sequence), errForeignSegment)
	}
	j.cache.Add(sequence, loaded)
	return loaded, nil
}

// appendSegment returns when added is durable. After an error it may or may not be.
func (j *journal) appendSegment(added *segment) error {
	added.Previous = new(j.digest)
	checksum, err := saveRecordWithVersion(j.store, j.formatSegmentKey(j.unindexed.End), journalVersion, added)
	if err != nil {
		return err
	}
	added.checksum = shortenChecksum(checksum)
	if j.addSegment(added); j.unindexed.End-j.unindexed.Start < maxUnindexedSegments && len(j.unindexed.Locations) < maxUnindexedPayments {
		return nil
	}
	_, err = saveRecordWithVersion(j.store, j.formatIndexKey(), journalVersion, &j.unindexed)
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
