package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// listArrivalWindow is how long after its first block a list can still be checked.
	listArrivalWindow = 30 * time.Second
	// listedPaymentWindow is the period in which a sender's listed payments are counted.
	listedPaymentWindow = 10 * time.Minute
	maxPendingListCount = 1 << 14
	maxListedCount      = 1 << 16
	// maxSenderCount bounds the senders in the metrics.
	maxSenderCount = 20
)

var listedPaymentsDescription = prometheus.NewDesc("bucketchain_audit_listed_payments",
	"Executed transfers of the last 10 minutes that were on an inclusion list, for the senders that have the most.", []string{"sender"}, nil)

// listTracker compares inclusion lists with the recent final blocks. It is safe for concurrent use.
type listTracker struct {
	chain       *protocol.Chain
	findings    *findingSet
	listedCount prometheus.Counter
	listed      *lru.Cache[protocol.Hash, listedPayment]

	mutex sync.Mutex
	// pending holds the lists whose deadline the audit has not reached, by proposal hash.
	pending     map[protocol.Hash]*protocol.InclusionList
	occurrences map[protocol.Hash]*occurrence
	// blockIDs holds the transfer IDs of consecutive blocks up to latest.
	blockIDs [][]protocol.Hash
	latest   protocol.Header
}

type listedPayment struct {
	sender      protocol.Address
	timestampMS uint64
}

// addList takes a verified list.
func (t *listTracker) addList(list *protocol.InclusionList) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hash := list.Proposal.Hash()
	if known := t.pending[hash]; list.Deadline() <= t.latest.Number {
		t.checkList(list)
	} else if known == nil && len(t.pending) < maxPendingListCount || known != nil && list.Anchor < known.Anchor {
		t.pending[hash] = list
	}
}

func (t *listTracker) addBlock(block *fetchedBlock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	number := block.Header.Number
	if number != t.latest.Number+1 || t.occurrences == nil {
		t.blockIDs, t.occurrences = nil, map[protocol.Hash]*occurrence{}
	}
	for index, id := range block.ids {
		if t.occurrences[id] == nil {
			t.occurrences[id] = &occurrence{}
		}
		t.occurrences[id].addResult(number, block.Results[index])
	}
	t.latest, t.blockIDs = block.Header, append(t.blockIDs, block.ids)
	if uint64(len(t.blockIDs)) > getListSpan(t.chain)+t.chain.GetLatestEpoch().CountBlocks(listArrivalWindow) {
		for _, id := range t.blockIDs[0] {
			if found := t.occurrences[id]; found != nil && slices.Max(append([]uint64{found.number}, found.skippedNumbers...)) <= t.getFirstNumber() {
				delete(t.occurrences, id)
			}
		}
		t.blockIDs = t.blockIDs[1:]
	}
	for hash, list := range t.pending {
		if list.Deadline() <= number {
			t.checkList(list)
			delete(t.pending, hash)
		}
	}
}

// getListSpan returns a bound on the blocks from a list's first number to its deadline.
func getListSpan(chain *protocol.Chain) uint64 {
	return chain.GetLatestEpoch().GetListWindow() + protocol.ListDeadlineOffset
}

func (t *listTracker) getFirstNumber() uint64 { return t.latest.Number + 1 - uint64(len(t.blockIDs)) }

func (t *listTracker) checkList(list *protocol.InclusionList) {
	if list.Proposal.GetFirstNumber() < t.getFirstNumber() {
		return
	}
	for index, id := range protocol.ComputeTransferIDs(t.chain.ID, list.Proposal.Transfers) {
		sender, found := list.Proposal.Transfers[index].Sender.Address(), cmp.Or(t.occurrences[id], &occurrence{})
		if !found.meetsList(list) {
			t.findings.addFinding(findingMissedDeadline, checkerQuorum, list.Deadline(),
				fmt.Sprintf("transfer %s of %s is on list %s, but number %d is final without it", id, sender, list.Proposal.Hash(), list.Deadline()))
		} else if found.result == protocol.ResultExecuted && !t.listed.Contains(id) {
			t.listed.Add(id, listedPayment{sender, t.latest.TimestampMS})
			t.listedCount.Inc()
		}
	}
}

func (t *listTracker) Describe(output chan<- *prometheus.Desc) { output <- listedPaymentsDescription }

func (t *listTracker) Collect(output chan<- prometheus.Metric) {
	t.mutex.Lock()
	latestMS, counts := t.latest.TimestampMS, map[protocol.Address]int{}
	t.mutex.Unlock()
	for _, payment := range t.listed.Values() {
		if payment.timestampMS+uint64(listedPaymentWindow.Milliseconds()) > latestMS {
			counts[payment.sender]++
		}
	}
	senders := slices.SortedFunc(maps.Keys(counts), func(a, b protocol.Address) int { return cmp.Or(counts[b]-counts[a], slices.Compare(a[:], b[:])) })
	for _, sender := range senders[:min(len(senders), maxSenderCount)] {
		output <- prometheus.MustNewConstMetric(listedPaymentsDescription, prometheus.GaugeValue, float64(counts[sender]), sender.String())
	}
}
