package main

import (
	"maps"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// forEachConcurrently calls apply for each index below count, on workerCount goroutines.
func forEachConcurrently(count, workerCount int, apply func(index int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range workerCount {
		group.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				apply(index)
			}
		})
	}
	group.Wait()
}

func forEachInParallel(count int, apply func(index int)) {
	forEachConcurrently(count, runtime.GOMAXPROCS(0), apply)
}

type verifiedCertificate struct {
	*certificate
	allSigners []uint32
	err        error
}

type verifiedVote struct {
	read     *VoteRead
	header   header
	checkers []uint32
	isValid  bool
}

// inclusion is one appearance of a transfer in the final chain.
type inclusion struct {
	number uint64
	result byte
}

type senderNonce struct {
	senderKey Hash
	nonce     uint64
}

// analysis holds what several checks derive from a record.
type analysis struct {
	*Record
	*network
	certificates map[Hash]*verifiedCertificate
	votes        []verifiedVote
	// headers has the header of the first valid certificate of each number.
	headers    map[uint64]*header
	lastNumber uint64
	// firstSeenMS[n] is when a client first had a valid certificate of number n or above.
	firstSeenMS []int64
	// blocks has the digest of a block with the header in headers.
	blocks map[uint64]Hash
	// entries has the transfers of each subscriber's and client's account, oldest first.
	entries map[Hash][]accountEntry
	// sent, inclusions and nonceUsers cover the transfers and senders of this run, and inclusions also those in entries.
	sent       map[Hash]*transfer
	inclusions map[Hash][]inclusion
	nonceUsers map[senderNonce][]Hash
	// statusesByNode has each node's polls of /v1/status in order.
	statusesByNode [][]StatusRead
	replay         replayResult
	// notes counts observations that are no violation.
	notes map[string]int
}

func analyzeRecord(record *Record) (*analysis, error) {
	n, err := parseNetwork(record.GenesisJSON)
	if err == nil {
		err = n.addEpochs(record.EpochProofs)
	}
	if err != nil {
		return nil, err
	}
	a := &analysis{Record: record, network: n, certificates: map[Hash]*verifiedCertificate{}, headers: map[uint64]*header{},
		blocks: map[uint64]Hash{}, sent: map[Hash]*transfer{}, inclusions: map[Hash][]inclusion{}, nonceUsers: map[senderNonce][]Hash{},
		statusesByNode: make([][]StatusRead, len(record.Nodes)), notes: map[string]int{}, entries: map[Hash][]accountEntry{}}
	a.indexCertificates()
	a.verifyVotes()
	for _, read := range record.Blocks {
		if h := a.headers[read.Number]; h != nil && readHeader(&decoder{data: record.Blobs[read.Blob]}).hash == h.hash {
			a.blocks[read.Number] = read.Blob
		}
	}
	for id, sent := range record.Transfers {
		t, err := decodeAll(sent.Encoded, readTransfer)
		if err != nil {
			return nil, err
		}
		a.sent[id], a.nonceUsers[senderNonce{t.senderKey, t.nonce}] = &t, nil
		a.notes["sent_"+sent.Kind]++
	}
	for _, read := range record.Statuses {
		if read.Route == "GET "+routeStatus {
			a.statusesByNode[read.Node] = append(a.statusesByNode[read.Node], read)
		}
	}
	for _, read := range record.Histories {
		a.entries[read.Address] = nil
	}
	for _, read := range record.Accounts {
		if read.IsProofOnly { // The subscriber may never have got all pages of a step.
			a.entries[read.Address] = nil
		}
	}
	for _, client := range record.Clients {
		a.entries[client.Address] = nil
	}
	a.replayChain()
	return a, nil
}

func (a *analysis) indexCertificates() {
	for _, read := range a.Certificates {
		a.certificates[read.Blob] = &verifiedCertificate{}
	}
	digests := slices.Collect(maps.Keys(a.certificates))
	forEachInParallel(len(digests), func(index int) {
		c := a.certificates[digests[index]]
		c.certificate, c.allSigners, c.err = a.verifyCertificate(a.Blobs[digests[index]])
	})
	a.headers[0] = &readCertificate(&decoder{data: a.genesisCertificate}).header
	a.firstSeenMS = []int64{0}
	reads := slices.Clone(a.Certificates)
	sort.SliceStable(reads, func(i, j int) bool { return reads[i].EndMS < reads[j].EndMS })
	for _, read := range reads {
		if h := a.getValidHeader(read.Blob); h != nil && a.headers[h.number] == nil {
			a.headers[h.number] = h
			for ; a.lastNumber < h.number; a.lastNumber++ {
				a.firstSeenMS = append(a.firstSeenMS, read.EndMS)
			}
		}
	}
}

func (a *analysis) verifyVotes() {
	a.votes = make([]verifiedVote, len(a.Votes))
	forEachInParallel(len(a.Votes), func(index int) {
		sealed, headerError := decodeAll(a.Votes[index].SealedHeader, readSealedHeader)
		v, voteError := decodeAll(a.Votes[index].Vote, readVote)
		a.votes[index] = verifiedVote{&a.Votes[index], sealed.header, v.checkers, headerError == nil && voteError == nil && a.verifyVote(&sealed, &v)}
	})
}

// getValidHeader returns nil unless digest names a valid certificate.
func (a *analysis) getValidHeader(digest Hash) *header {
	if c := a.certificates[digest]; c != nil && c.err == nil {
		return &c.header
	}
	return nil
}

// getNumberAt returns the highest number for which a client had a valid certificate at timeMS.
func (a *analysis) getNumberAt(timeMS int64) uint64 {
	return uint64(max(sort.Search(len(a.firstSeenMS), func(number int) bool { return a.firstSeenMS[number] > timeMS }), 1) - 1)
}

// findSettlement returns the first executed or failed appearance of a sent transfer. Its result is 0 if there is none.
func (a *analysis) findSettlement(id Hash) inclusion {
	for _, entry := range a.inclusions[id] {
		if entry.result != resultSkipped {
			return entry
		}
	}
	return inclusion{}
}

// findSurroundingStatuses returns the node's last poll before the call and its first poll after it, or zero values.
func (a *analysis) findSurroundingStatuses(call Call) (before, after StatusRead) {
	reads := a.statusesByNode[call.Node]
	if index := sort.Search(len(reads), func(i int) bool { return reads[i].EndMS >= call.StartMS }); index > 0 {
		before = reads[index-1]
	}
	if index := sort.Search(len(reads), func(i int) bool { return reads[i].StartMS > call.EndMS }); index < len(reads) {
		after = reads[index]
	}
	return before, after
}
