package attachment

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/blocks"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A leaf waits for its active host's bucket for minBlockTimeout plus twice the wait for the latest one, at most maxBlockTimeout.
	minBlockTimeout = time.Second
	maxBlockTimeout = 5 * time.Second
	// aggregationAllowance is the time that a vote may take through an honest active host.
	aggregationAllowance = 250 * time.Millisecond
	// assignmentDelay is the time after an attachment in which the producers may not know it.
	assignmentDelay = 500 * time.Millisecond
	// maxMissCount consecutive blocks that the active host has failed end the attachment.
	maxMissCount = 3
	// maxRecordCount covers minBlockTimeout at the shortest block interval.
	maxRecordCount = 128
	// spareBucketCount is the count of unrequested buckets that a leaf keeps, beyond two for each of its checkers.
	spareBucketCount = 4
)

// leaf passes each block through the active host, until that fails it.
type leaf struct {
	*selector
	// records is in order of arrival.
	records []*blockRecord
	// directHashes holds the latest headers for which each producer has sent a request that is not delegated.
	directHashes map[wire.Peer][]protocol.Hash
	// unusedBuckets holds the active host's latest buckets that no fetch has taken.
	unusedBuckets []*wire.LeafBucket
	// bucketLatency is the time from the latest header to its first bucket.
	bucketLatency time.Duration
}

// blockRecord is how one block has passed through the active host. Its times are values of Loop.Elapsed.
type blockRecord struct {
	hash protocol.Hash
	// host is the active host at the creation of the record.
	host wire.Peer
	// block is nil until it opens, and after the record has expired.
	block              *blocks.Block
	openTime, voteTime time.Duration
	// isDirect is set once buckets come from the relay, and votes go to the producers too.
	isDirect bool
	// isOverdue is set by a producer's fallback request. That producer has assigned the leaf, and so pushes it no bucket.
	isOverdue bool
	// isCounted is false for a block that may precede the attachment's effect.
	isCounted, isMissed bool
	// hasRequest and hasBucket record what the active host has delivered.
	hasRequest, hasBucket bool
	// votedSet is the list set hash of the latest vote of draw 0 that the active host has got.
	votedSet protocol.Hash
	// fetches awaits the active host's buckets, and answers holds what only the active host has got.
	fetches []*leafFetch
	answers []wire.Message
}

type leafFetch struct {
	bucket   uint32
	isSource func(producer wire.Peer) bool
	// callback is nil once it has run.
	callback   func(*protocol.BucketData)
	isChecking bool
}

func (f *leafFetch) deliverBucket(data *protocol.BucketData) {
	if callback := f.callback; callback != nil {
		f.callback = nil
		callback(data)
	}
}

func newLeaf(options Options) *leaf {
	l := &leaf{selector: newSelector(options), directHashes: map[wire.Peer][]protocol.Hash{}}
	l.SetAnswerRoute(l.routeAnswer)
	return l
}

func (l *leaf) findRecord(hash protocol.Hash) *blockRecord {
	for _, record := range slices.Backward(l.records) {
		if record.hash == hash {
			return record
		}
	}
	return nil
}

func (l *leaf) openRecord(hash protocol.Hash) *blockRecord {
	record := l.findRecord(hash)
	if record == nil {
		if len(l.records) == maxRecordCount {
			l.expireRecord(l.records[0])
		}
		record = &blockRecord{hash: hash, host: l.activeHost, isCounted: l.Loop.Elapsed() >= l.attachTime+assignmentDelay}
		l.records = appendBounded(l.records, record, maxRecordCount)
	}
	return record
}

func (l *leaf) openBlock(block *blocks.Block) {
	if !l.IsAttached() || !block.Epoch.IsHost(l.Self) || !block.Epoch.IsHost(l.activeHost) {
		return
	}
	record := l.openRecord(block.Hash)
	record.block, record.openTime = block, l.Loop.Elapsed()
	l.applyDirectRequests(record)
	l.Loop.After(min(minBlockTimeout+2*l.bucketLatency, maxBlockTimeout), func() {
		if record.hasBucket {
			l.expireAfterVote(record)
		} else {
			l.expireRecord(record)
			l.reportMiss(record)
		}
	})
}

// expireAfterVote keeps the record of an open block until its vote has had Overlay.GetMaxRetryDelay. A vote can wait
// long for the parent's certificate, and direct votes of every leaf would delay that further (journal/list-cost.md).
func (l *leaf) expireAfterVote(record *blockRecord) {
	delay := l.Overlay.GetMaxRetryDelay()
	if record.voteTime != 0 {
		delay -= l.Loop.Elapsed() - record.voteTime
	}
	if delay <= 0 || record.block == nil || record.block.IsClosed || l.IsDecided(record.block.GetHeight()) {
		l.expireRecord(record)
	} else {
		l.Loop.After(min(delay, minBlockTimeout), func() { l.expireAfterVote(record) })
	}
}

func (l *leaf) expireRecord(record *blockRecord) {
	l.switchToDirect(record)
	record.block, record.fetches = nil, nil
}

// requestVote credits the active host only with a delegated request, since any other may have taken another path.
func (l *leaf) requestVote(block *blocks.Block, producer wire.Peer, _ protocol.ListSet) {
	if record := l.findRecord(block.Hash); record != nil && !record.isDirect && !slices.Contains(l.directHashes[producer], block.Hash) {
		record.hasRequest = true
	}
}

// FetchBucket implements Role.
func (l *leaf) FetchBucket(header *protocol.Header, committees *protocol.Committees, bucket uint32, isSource func(wire.Peer) bool, callback func(*protocol.BucketData)) {
	record := l.findRecord(header.Hash())
	if record == nil || record.block == nil {
		l.Fetch(header, committees, bucket, isSource, callback)
		return
	}
	fetch := &leafFetch{bucket: bucket, isSource: isSource, callback: callback}
	if record.fetches = append(record.fetches, fetch); record.isDirect {
		l.fetchFromRelay(record, fetch)
	}
	l.matchBuckets(record)
}

func (l *leaf) fetchFromRelay(record *blockRecord, fetch *leafFetch) {
	if record.block.IsClosed {
		return
	}
	fetchBucket := l.Fetch
	if record.isOverdue {
		fetchBucket = l.FetchOverdue
	}
	fetchBucket(&record.block.Sealed.Header, record.block.Committees, fetch.bucket, fetch.isSource, fetch.deliverBucket)
}

// matchBuckets checks the active host's buckets that the block's fetches await.
func (l *leaf) matchBuckets(record *blockRecord) {
	if record == nil || record.block == nil {
		return
	}
	block := record.block
	for _, fetch := range record.fetches {
		index := slices.IndexFunc(l.unusedBuckets, func(unused *wire.LeafBucket) bool {
			return unused.HeaderHash == record.hash && unused.Data.Bucket == fetch.bucket
		})
		if index < 0 || fetch.isChecking {
			continue
		}
		data := &l.unusedBuckets[index].Data
		l.unusedBuckets, fetch.isChecking = slices.Delete(l.unusedBuckets, index, index+1), true
		l.Loop.Go(func() func() {
			err := block.Epoch.CheckBucketCommitment(&block.Sealed.Header, data)
			return func() {
				if err != nil {
					l.ReportInvalidMessage(record.host, err)
					l.switchToDirect(record)
					l.leaveHost(record.host, true)
					return
				}
				if !record.hasBucket {
					record.hasBucket, l.bucketLatency = true, l.Loop.Elapsed()-record.openTime
				}
				if !block.IsClosed {
					fetch.deliverBucket(data)
				}
			}
		})
	}
}

// routeAnswer implements pool.AnswerRoute. The active host has pushed a bucket only if a producer has assigned the leaf to it.
func (l *leaf) routeAnswer(answer wire.Message, collectors []wire.Peer) []wire.Peer {
	var record *blockRecord
	isVoid := false
	switch answer := answer.(type) {
	case *wire.Vote:
		if answer.Vote.Draw > 0 || len(answer.Vote.Checkers) == l.epoch.GetStake(l.Self) {
			record = l.findRecord(answer.Vote.HeaderHash)
		}
	case *wire.VoidVote: // The fraud proof often overtakes the bucket.
		record, isVoid = l.findRecord(answer.HeaderHash), true
	}
	if record == nil || !record.hasBucket && !isVoid || !l.Network.IsConnected(record.host) {
		return collectors
	}
	if l.Network.Send(answer, record.host); record.voteTime == 0 {
		record.voteTime = l.Loop.Elapsed()
	}
	if vote, isVote := answer.(*wire.Vote); isVote && vote.Vote.Draw == 0 {
		record.votedSet = vote.Vote.ListSetHash
	}
	if record.isDirect {
		return collectors
	}
	record.answers = append(record.answers, answer)
	return nil
}

// switchToDirect repeats, without the active host, the steps of an undecided block that depend on it.
func (l *leaf) switchToDirect(record *blockRecord) {
	block, answers := record.block, record.answers
	if record.isDirect {
		return
	}
	record.isDirect, record.answers = true, nil
	if block == nil || block.IsClosed || l.IsDecided(block.GetHeight()) {
		return
	}
	for _, fetch := range record.fetches {
		if fetch.callback != nil {
			l.fetchFromRelay(record, fetch)
		}
	}
	for _, answer := range answers {
		if _, isVote := answer.(*wire.Vote); !isVote || !block.IsInvalid {
			l.SendAnswer(answer, block.Epoch.ProducerPeers...)
		}
	}
}

// applyDirectRequests obeys one of the leaf's own producers, or more producers than may be faulty. So no dishonest one
// can make every leaf load the others. A single producer still gets an answer to its repeated request.
func (l *leaf) applyDirectRequests(record *blockRecord) {
	count := 0
	for _, producer := range l.epoch.ProducerPeers {
		if !slices.Contains(l.directHashes[producer], record.hash) {
			continue
		}
		if count++; count > l.epoch.GetFaultLimit() || l.isOwnProducer(producer) {
			l.switchToDirect(record)
		}
	}
}

func (l *leaf) isOwnProducer(peer wire.Peer) bool {
	return l.epoch.IsProducer(peer) && slices.Contains(l.Overlay.GetUplinks(l.Self)[:membership.ProducerUplinkCount], peer)
}

func (l *leaf) handleDirectRequest(sender wire.Peer, hash protocol.Hash) {
	if l.epoch.IsProducer(sender) && !slices.Contains(l.directHashes[sender], hash) {
		l.directHashes[sender] = appendBounded(l.directHashes[sender], hash, 2*protocol.MaxPipelineDepth)
		if record := l.findRecord(hash); record != nil {
			l.applyDirectRequests(record)
		}
	}
}

func (l *leaf) handleMissingVote(message *wire.MissingVote) {
	if !l.IsAttached() {
		if l.detachment == nil { // An earlier process made the attachment.
			l.detach(false)
		}
		return
	}
	record := l.openRecord(message.HeaderHash)
	record.isOverdue = true
	l.switchToDirect(record)
	// Otherwise the leaf itself is late.
	isHostLate := !record.hasRequest || !record.hasBucket || record.voteTime != 0 && l.Loop.Elapsed()-record.voteTime >= aggregationAllowance
	if isHostLate && int(message.ActiveHost) == l.epoch.GetHostIndex(record.host) {
		l.reportMiss(record)
	}
}

func (l *leaf) reportMiss(missed *blockRecord) {
	missed.isMissed = missed.isCounted
	count := 0
	for _, record := range l.records {
		if count++; !record.isMissed || !record.isCounted {
			count = 0
		} else if count == maxMissCount {
			l.leaveHost(record.host, true)
			return
		}
	}
}

// leaveHost does nothing unless host is the active one.
func (l *leaf) leaveHost(host wire.Peer, hasFailed bool) {
	if host != l.activeHost {
		return
	}
	for _, record := range l.records {
		record.isCounted = false
		l.switchToDirect(record)
	}
	l.unusedBuckets = nil
	l.detach(hasFailed)
}

// Tick implements Role. The leaf leaves an active host once either is out of the pool, or the host is no longer its uplink.
func (l *leaf) Tick() {
	if l.updateCandidates(); l.IsAttached() && l.findCandidate(l.activeHost) == nil {
		l.leaveHost(l.activeHost, false)
	}
	l.selector.Tick()
}

// HandleDisconnect implements Role.
func (l *leaf) HandleDisconnect(peer wire.Peer) { l.leaveHost(peer, false) }

// HandleMessage implements Role.
func (l *leaf) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.SealedBlock:
		hash := message.Sealed.Header.Hash()
		if !message.IsDelegated {
			l.handleDirectRequest(sender, hash)
			return false
		}
		// The voter would take a distant producer's first request for a repetition, and answer it directly.
		record := l.findRecord(hash)
		return record != nil && record.votedSet == message.ListSet.Hash()
	case *wire.BackupRequest:
		if !message.IsDelegated {
			l.handleDirectRequest(sender, message.HeaderHash)
		}
		return false
	case *wire.AttachmentOffer:
		if message.HasCapacity {
			l.acceptOffer(sender)
		} else {
			// It counts as a failure, or a host could alternate offers and refusals without end.
			l.leaveHost(sender, true)
		}
	case *wire.LeafBucket:
		if sender == l.activeHost {
			l.unusedBuckets = appendBounded(l.unusedBuckets, message, spareBucketCount+2*min(l.epoch.GetStake(l.Self), int(l.epoch.BucketCount)))
			l.matchBuckets(l.findRecord(message.HeaderHash))
		}
	case *wire.MissingVote:
		if l.isOwnProducer(sender) {
			l.handleMissingVote(message)
		}
	default:
		return false
	}
	return true
}
