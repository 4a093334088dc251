package liststore

import (
	"math"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// deadlineMonitor reports a confirmed list that the final blocks provably ignored. It does nothing without Options.OnMissed.
type deadlineMonitor struct {
	*Store
	// openLists holds the confirmed lists that no final block is known to have resolved in time.
	openLists []openList
	// certificates is keyed by number.
	certificates *lru.Cache[uint64, *protocol.Certificate]
}

type openList struct {
	*protocol.InclusionList
	hash protocol.Hash
}

func newDeadlineMonitor(store *Store, cacheSize int) *deadlineMonitor {
	m := &deadlineMonitor{Store: store, certificates: verification.NewCache[uint64, *protocol.Certificate](cacheSize)}
	if store.options.OnMissed != nil {
		if err := m.restoreLists(); err != nil {
			// Other hosts have the same lists, so a damaged record must not stop this one.
			store.options.Logger.Error("reading the stored inclusion lists failed, so this node does not check their deadlines", "error", err)
		}
	}
	return m
}

// restoreLists loads the stored lists that the latest stored block or a later one may resolve, and the certificates
// since their slots.
func (m *deadlineMonitor) restoreLists() error {
	chain, records := m.options.Chain, m.options.Records
	finalNumber := records.GetLatestCertificate().Header.Number
	firstNumber := finalNumber + 1
	for _, record := range records.ListRecords(0, math.MaxInt, wire.KindInclusionList) {
		slot := record.Key.Height
		if chain.GetLastListVoteNumber(slot)+chain.GetDepth() < finalNumber {
			continue
		}
		data, err := records.ReadRecord(record)
		if err != nil {
			return err
		}
		if data == nil { // A repair has lost the record's data.
			continue
		}
		list := &protocol.InclusionList{}
		if err := protocol.Decode(data, list); err != nil {
			return err
		}
		m.openLists, firstNumber = append(m.openLists, openList{list, list.Proposal.Hash()}), min(firstNumber, chain.GetListVoteNumber(slot))
	}
	for number := firstNumber; number <= finalNumber; number++ {
		certificate, err := records.GetCertificate(number)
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
		m.openLists = append(m.openLists, openList{list, hash})
		m.checkDeadlines(m.finalNumber)
	}
}

func (m *deadlineMonitor) addCertificate(certificate *protocol.Certificate) {
	if m.options.OnMissed != nil {
		m.certificates.Add(certificate.Header.Number, certificate)
		m.checkDeadlines(max(m.finalNumber, certificate.Header.Number))
	}
}

// checkDeadlines keeps a list for one window after its deadline, because certificates arrive in any order.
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
		return lastNumber+chain.GetListWindow() < finalNumber
	})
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
		hash := certificate.Header.ResolvedListsHash
		set := m.FindListSet(hash)
		if named, exists := m.certificates.Get(number - chain.GetDepth()); exists && named.ListSet.Hash() == hash {
			set = named.ListSet
		}
		if !slices.ContainsFunc(missed.ListSets, func(other wire.ResolvedSet) bool { return slices.Equal(other.Hashes, set) }) {
			missed.ListSets = append(missed.ListSets, wire.ResolvedSet{Hashes: set})
		}
		return set, set.Hash() == hash
	})
	if !isMissed {
		return nil
	}
	return missed
}
