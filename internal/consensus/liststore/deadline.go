package liststore

import (
	"errors"
	"math"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// Missing certificates are requested once a fetchInterval, at most maxFetchCount times for each list.
	fetchInterval = 500 * time.Millisecond
	maxFetchCount = 32
	// maxFetchSize certificates are requested at once, which is within a host's reply budget.
	maxFetchSize = 16
	// A start examines an expired list only if it is among the maxExaminedListCount newest, which bounds its reads.
	maxExaminedListCount = 256
)

// deadlineMonitor reports a confirmed list that the final blocks provably ignored. It does nothing without Options.OnMissed.
type deadlineMonitor struct {
	*Store
	// openLists holds the confirmed lists that no final block is known to have resolved in time.
	openLists []openList
	// certificates is keyed by number.
	certificates  *lru.Cache[uint64, *protocol.Certificate]
	nextFetchTime time.Duration
}

type openList struct {
	*protocol.InclusionList
	hash protocol.Hash
	// fetchCount is the count of rounds that have requested certificates for the list.
	fetchCount int
}

// getCertificateCacheSize allows for fetched certificates, which span up to two windows, and may be older than all recent ones.
func (s *Store) getCertificateCacheSize() int { return recentSetCount + 3*s.window }

func newDeadlineMonitor(store *Store) *deadlineMonitor {
	m := &deadlineMonitor{Store: store, certificates: verification.NewCache[uint64, *protocol.Certificate](store.getCertificateCacheSize())}
	if store.options.OnMissed != nil {
		// Expired lists are first, so that their certificates evict none of the others'.
		if err := errors.Join(m.restoreExpiredLists(), m.restoreLists()); err != nil {
			// Other hosts have the same lists, so a damaged record must not stop this one.
			store.options.Logger.Error("reading the stored inclusion lists failed, so this node does not check their deadlines", "error", err)
		}
	}
	return m
}

// restoreLists loads the stored lists that the latest stored block or a later one may resolve, and the certificates
// since their slots.
func (m *deadlineMonitor) restoreLists() error {
	chain, finalNumber := m.options.Chain, m.options.Records.GetLatestCertificate().Header.Number
	firstNumber := finalNumber + 1
	for _, record := range m.options.Records.ListRecords(0, math.MaxInt, wire.KindInclusionList) {
		slot := record.Key.Height
		if m.isSlotExpired(slot, finalNumber) {
			continue
		}
		list, err := m.readList(record)
		if err != nil {
			return err
		}
		if list != nil {
			m.openLists, firstNumber = append(m.openLists, *list), min(firstNumber, chain.GetListEpoch(slot).GetListVoteNumber(slot))
		}
	}
	return m.loadCertificates(firstNumber, finalNumber)
}

// restoreExpiredLists loads the expired lists whose check a stop has interrupted: the stored certificates are
// incomplete, or prove a missed deadline.
func (m *deadlineMonitor) restoreExpiredLists() error {
	chain, finalNumber := m.options.Chain, m.options.Records.GetLatestCertificate().Header.Number
	for _, record := range m.options.Records.ListNewestRecords(maxExaminedListCount, wire.KindInclusionList) {
		firstNumber := chain.GetListEpoch(record.Key.Height).GetListVoteNumber(record.Key.Height)
		if !m.isSlotExpired(record.Key.Height, finalNumber) || firstNumber < m.options.Records.GetFirstNumber() {
			continue
		}
		list, err := m.readList(record)
		if err != nil {
			return err
		}
		if list == nil {
			continue
		}
		if err := m.loadCertificates(firstNumber, chain.GetLastResolvingNumber(list.InclusionList)); err != nil {
			return err
		}
		if len(m.listMissingNumbers(*list, finalNumber)) > 0 || m.buildEvidence(list.InclusionList) != nil {
			m.openLists = append(m.openLists, *list)
		}
	}
	// The certificates of the resolved lists may have evicted these.
	for _, list := range m.openLists {
		if err := m.loadCertificates(chain.GetListEpoch(list.Proposal.Slot).GetListVoteNumber(list.Proposal.Slot), chain.GetLastResolvingNumber(list.InclusionList)); err != nil {
			return err
		}
	}
	return nil
}

// readList returns nil if a repair has lost the data of record.
func (m *deadlineMonitor) readList(record *records.Metadata) (*openList, error) {
	data, err := m.options.Records.ReadRecord(record)
	if data == nil || err != nil {
		return nil, err
	}
	list := &protocol.InclusionList{}
	if err := protocol.Decode(data, list); err != nil {
		return nil, err
	}
	return &openList{InclusionList: list, hash: list.Proposal.Hash()}, nil
}

// loadCertificates caches the stored certificates from firstNumber to lastNumber.
func (m *deadlineMonitor) loadCertificates(firstNumber, lastNumber uint64) error {
	for number := firstNumber; number <= lastNumber; number++ {
		if _, isCached := m.certificates.Get(number); isCached {
			continue
		}
		certificate, err := m.options.Records.GetCertificate(number)
		if err != nil {
			return err
		}
		if certificate != nil {
			m.certificates.Add(number, certificate)
		}
	}
	return nil
}

func (m *deadlineMonitor) addOpenList(list *protocol.InclusionList, hash protocol.Hash) {
	if m.options.OnMissed != nil {
		m.openLists = append(m.openLists, openList{InclusionList: list, hash: hash})
		m.checkDeadlines(m.finalNumber)
	}
}

func (m *deadlineMonitor) addCertificate(certificate *protocol.Certificate) {
	if m.options.OnMissed != nil {
		m.certificates.Add(certificate.Header.Number, certificate)
		m.checkDeadlines(max(m.finalNumber, certificate.Header.Number))
	}
}

// checkDeadlines keeps a list for one window after its deadline, because certificates arrive in any order,
// and longer while it lacks some that peers may still supply.
func (m *deadlineMonitor) checkDeadlines(finalNumber uint64) {
	chain := m.options.Chain
	m.openLists = slices.DeleteFunc(m.openLists, func(list openList) bool {
		lastNumber, resolvedNumber := chain.GetLastResolvingNumber(list.InclusionList), m.resolvedNumbers[list.hash]
		if resolvedNumber > 0 && resolvedNumber <= lastNumber {
			return true
		}
		if lastNumber > finalNumber {
			return false
		}
		if missed := m.buildEvidence(list.InclusionList); missed != nil {
			m.options.OnMissed(missed)
			return true
		}
		return lastNumber+chain.GetListEpoch(list.Proposal.Slot).GetListWindow() < finalNumber && len(m.listMissingNumbers(list, finalNumber)) == 0
	})
}

// FetchMissingCertificates asks peers for the certificates that decide whether a confirmed list met its deadline.
// A role with Options.OnMissed calls it on each tick.
func (s *Store) FetchMissingCertificates() {
	m, o := s.deadlines, &s.options
	if len(m.openLists) == 0 || o.Loop.Elapsed() < m.nextFetchTime {
		return
	}
	m.nextFetchTime = o.Loop.Elapsed() + fetchInterval
	var numbers []uint64
	var peers []wire.Peer
	for index := range m.openLists {
		list := &m.openLists[index]
		missing := m.listMissingNumbers(*list, m.finalNumber)
		if len(missing) > 0 && len(peers) == 0 {
			// Producers that ignored the list have a reason to withhold the certificates.
			peers = append(o.SampleHosts(1), wire.SamplePeers(o.Network.IsConnected, o.Random, o.Producers, 1)...)
		}
		if len(missing) > 0 && len(peers) > 0 {
			numbers = append(numbers, missing...)
			list.fetchCount++
		}
	}
	slices.Sort(numbers)
	numbers = slices.Compact(numbers)
	for _, number := range numbers[:min(len(numbers), maxFetchSize)] {
		o.Network.Send(&wire.FinalRequest{Number: number}, peers...)
	}
}

// listMissingNumbers returns the numbers of the certificates that buildEvidence lacks. It returns none before the
// deadline, for a list that is resolved in time, and after maxFetchCount rounds.
func (m *deadlineMonitor) listMissingNumbers(list openList, finalNumber uint64) (numbers []uint64) {
	chain := m.options.Chain
	lastNumber := chain.GetLastResolvingNumber(list.InclusionList)
	if lastNumber > finalNumber || list.fetchCount >= maxFetchCount {
		return nil
	}
	for number := list.Proposal.GetFirstNumber(); number <= lastNumber; number++ {
		certificate, exists := m.certificates.Get(number)
		if !exists {
			numbers = append(numbers, number)
		} else if set, isKnown := m.findResolvedSet(&certificate.Header); isKnown && slices.Contains(set, list.hash) {
			return nil
		} else if namedNumber := number - chain.GetDepth(); !isKnown && !m.certificates.Contains(namedNumber) {
			numbers = append(numbers, namedNumber)
		}
	}
	return numbers
}

func (m *deadlineMonitor) findResolvedSet(header *protocol.Header) (set protocol.ListSet, isKnown bool) {
	if named, exists := m.certificates.Get(header.Number - m.options.Chain.GetDepth()); exists && named.ListSet.Hash() == header.ResolvedListsHash {
		return named.ListSet, true
	}
	set = m.FindListSet(header.ResolvedListsHash)
	return set, set.Hash() == header.ResolvedListsHash
}

// buildEvidence returns nil unless the known headers and list sets prove that list missed its deadline.
func (m *deadlineMonitor) buildEvidence(list *protocol.InclusionList) *wire.MissedDeadline {
	chain := m.options.Chain
	last, exists := m.certificates.Get(chain.GetLastResolvingNumber(list))
	if !exists {
		return nil
	}
	missed := &wire.MissedDeadline{List: *list, Certificate: *last}
	// IsDeadlineMissed visits the numbers in descending order.
	isMissed := chain.IsDeadlineMissed(list, func(number uint64) (protocol.ListSet, bool) {
		certificate, exists := m.certificates.Get(number)
		if !exists {
			return nil, false
		}
		if number < last.Header.Number {
			missed.Ancestors = append(missed.Ancestors, certificate.Header)
		}
		set, isKnown := m.findResolvedSet(&certificate.Header)
		if !slices.ContainsFunc(missed.ListSets, func(other wire.ResolvedSet) bool { return slices.Equal(other.Hashes, set) }) {
			missed.ListSets = append(missed.ListSets, wire.ResolvedSet{Hashes: set})
		}
		return set, isKnown
	})
	if !isMissed {
		return nil
	}
	return missed
}
