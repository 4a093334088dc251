package bucketstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/blocksync"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// restoreWindow is the count of blocks that are restored at once, and of consecutive unavailable ones that end a restore.
	restoreWindow = 8
	// restoredBlocksPerPeer keeps the requests of one tick within half of a peer's reply budget. They go to maxPeersPerTick peers.
	restoredBlocksPerPeer = 3
	maxPeersPerTick       = 10
	// maxRestoredTransfers bounds the transfers of the blocks whose buckets are requested at once, except for the first.
	maxRestoredTransfers = 16_000
	// maxAskedHosts is the count of hosts that are asked, one after another, for a certificate or a bucket.
	maxAskedHosts      = 4
	certificateTimeout = 500 * time.Millisecond
	bucketsTimeout     = 10 * time.Second
	// reconnectTimeout is the total time for which a restore waits for one disconnected peer while another is connected.
	reconnectTimeout = 30 * time.Second
	// maxTickDuration bounds what one tick adds to that time, because there is no tick while finality is stalled.
	maxTickDuration = time.Second
	// unstartedNumber is Restorer.nextNumber until the host's first vote.
	unstartedNumber = math.MaxUint64
)

// restoreKey maps to the highest number that is not restored yet. It exists only during a restore.
var restoreKey = []byte{'c', formatVersion, 'r'}

// Restorer fetches the certificates and buckets within the retention from other mesh hosts, newest first, after a start
// with an empty database. So replacing every host's disk in turn loses no block. Its methods run on the loop.
type Restorer struct {
	*environment.Environment
	store   *Store
	records *records.Store
	// onConflict takes a verified certificate whose number has another stored header.
	onConflict func(*protocol.Certificate)

	isActive, isWriting bool
	// window holds the blocks above nextNumber, in descending order.
	window           []*restoredBlock
	nextNumber       uint64
	unavailableCount int
	// lacksCertificate marks the peers whose last request for a certificate timed out, and isSilent those whose request
	// for buckets timed out again after firstTimeouts. They are asked last, and the silent ones only if no other has answered.
	lacksCertificate, isSilent           map[wire.Peer]bool
	firstTimeouts, disconnectedDurations map[wire.Peer]time.Duration
	// The rest belongs to the last tick. peers holds the other mesh hosts, connected or not.
	// allowedCount is the count of blocks that may still enter the window.
	peers, connectedPeers []wire.Peer
	tickTime              time.Duration
	expiredNumber         uint64
	allowedCount          int
}

type restoredBlock struct {
	number      uint64
	certificate *protocol.Certificate
	listBuckets func(host wire.Peer) iter.Seq[uint32]
	// peers is in the order of the requests. Once the certificate has arrived, it holds those that are yet to be asked.
	peers []wire.Peer
	// requestCount counts the requests for the certificate. They are repeated if isInterrupted by a disconnection.
	requestCount  int
	isInterrupted bool
	// maxAskedCount is the count of hosts that are asked for one bucket, and transferCount that of the transfers in buckets.
	maxAskedCount, transferCount int
	// askedCounts has an entry for each missing bucket.
	askedCounts map[uint32]int
	buckets     []protocol.BucketData
	// deadline is the value of Loop.Elapsed until which the answer of peer is awaited.
	peer                                                  wire.Peer
	deadline                                              time.Duration
	isVerifying, hasAnswer, hasLostRequest, hasNoRequests bool
}

// NewRestorer resumes a restore, or begins one if the database has no certificate. A leaf restores nothing.
func NewRestorer(environment *environment.Environment, store *Store, records *records.Store, onConflict func(*protocol.Certificate)) (*Restorer, error) {
	r := &Restorer{Environment: environment, store: store, records: records, onConflict: onConflict, nextNumber: unstartedNumber, lacksCertificate: map[wire.Peer]bool{}, isSilent: map[wire.Peer]bool{},
		firstTimeouts: map[wire.Peer]time.Duration{}, disconnectedDurations: map[wire.Peer]time.Duration{}}
	if !store.hasDisk || r.Overlay.IsLeaf(r.Self) {
		return r, nil
	}
	value, err := store.database.Get(restoreKey)
	if r.isActive = len(value) == 8; r.isActive {
		r.nextNumber = binary.BigEndian.Uint64(value)
	} else if r.isActive = err == nil && records.GetLatestCertificate().Header.Number == 0; r.isActive {
		err = store.database.Write(newProgressEntry(unstartedNumber))
	}
	return r, err
}

func newProgressEntry(nextNumber uint64) storage.Entry {
	return storage.Entry{Key: restoreKey, Value: binary.BigEndian.AppendUint64(nil, nextNumber)}
}

// GetNotReadyReason returns "" once the restore has ended, and while it is suspended because every peer is down.
func (r *Restorer) GetNotReadyReason() string {
	switch {
	case !r.isActive, len(r.peers) > 0 && len(r.connectedPeers) == 0 && !slices.ContainsFunc(r.peers, r.isAwaited):
		return ""
	case r.nextNumber == unstartedNumber:
		return "about to restore the buckets of earlier blocks from other hosts"
	}
	return fmt.Sprintf("restoring the buckets of earlier blocks from other hosts, now at number %d", r.nextNumber+uint64(len(r.window)))
}

// HandleHead takes the number of each new head. A host that follows the chain from its start lacks nothing.
func (r *Restorer) HandleHead(number uint64) {
	if r.isActive && r.nextNumber == unstartedNumber && number == 1 {
		r.isActive = false
		r.Write(func() error { return r.store.database.Write(storage.Entry{Key: restoreKey}) }, nil)
	}
}

// Tick takes the next steps. votedNumber is that of the host's last vote, or 0.
func (r *Restorer) Tick(head *protocol.Header, votedNumber uint64) {
	if r.nextNumber == unstartedNumber && votedNumber > 0 {
		r.nextNumber = min(votedNumber-1, head.Number)
	}
	if !r.isActive || r.isWriting && len(r.window) == 0 || votedNumber == 0 {
		return
	}
	r.refreshPeers()
	r.expiredNumber = head.Number - min(head.Number, epochstore.CountBlocks(r.Chain, head.Number, r.store.segments.limits.Retention))
	preferred, others := partitionPeers(r.connectedPeers, r.lacksCertificate)
	r.allowedCount = restoredBlocksPerPeer * min(cmp.Or(len(preferred), len(others)), maxPeersPerTick)
	if r.fillWindow(); len(r.window) == 0 && !r.hasNextBlock() {
		r.finishRestore()
	} else {
		r.advanceWindow()
	}
}

func (r *Restorer) refreshPeers() {
	r.connectedPeers = slices.DeleteFunc(r.SampleHosts(len(r.Hosts)), r.Overlay.IsLeaf)
	r.peers = slices.DeleteFunc(slices.Clone(r.Hosts), func(host wire.Peer) bool { return host == r.Self || r.Overlay.IsLeaf(host) })
	now := r.Loop.Elapsed()
	for _, peer := range r.peers {
		if !r.Network.IsConnected(peer) {
			r.disconnectedDurations[peer] += min(now-r.tickTime, maxTickDuration)
		}
	}
	r.tickTime = now
}

// isAwaited reports that peer is disconnected and has not used up reconnectTimeout.
func (r *Restorer) isAwaited(peer wire.Peer) bool {
	return !r.Network.IsConnected(peer) && r.disconnectedDurations[peer] < reconnectTimeout
}

// hasNextBlock reports whether the restore includes nextNumber.
func (r *Restorer) hasNextBlock() bool {
	if len(r.peers) == 0 || r.nextNumber <= r.expiredNumber || r.unavailableCount >= restoreWindow {
		return false
	}
	epoch := r.Directory.GetEpoch(r.nextNumber)
	return !epoch.HasKnownHosts() || epoch.IsHost(r.Self)
}

func partitionPeers(peers []wire.Peer, isMarked map[wire.Peer]bool) (unmarked, marked []wire.Peer) {
	for _, peer := range peers {
		if isMarked[peer] {
			marked = append(marked, peer)
		} else {
			unmarked = append(unmarked, peer)
		}
	}
	return unmarked, marked
}

func (r *Restorer) fillWindow() {
	for ; len(r.window) < restoreWindow && r.allowedCount > 0 && r.hasNextBlock(); r.allowedCount-- {
		preferred, others := partitionPeers(r.connectedPeers, r.lacksCertificate)
		disconnected := slices.DeleteFunc(slices.Clone(r.peers), func(peer wire.Peer) bool { return slices.Contains(r.connectedPeers, peer) })
		offset := r.allowedCount % max(len(preferred), 1)
		r.window, r.nextNumber = append(r.window, &restoredBlock{number: r.nextNumber, peers: slices.Concat(preferred[offset:], preferred[:offset], others, disconnected)}), r.nextNumber-1
	}
}

func (r *Restorer) finishRestore() {
	r.isWriting, r.window = true, nil
	r.Write(func() error {
		return cmp.Or(r.store.database.Write(storage.Entry{Key: restoreKey}), r.store.database.Sync())
	}, func() {
		r.isActive = false
		r.Logger.Info("restored the buckets that other hosts store", "last_missing_number", r.nextNumber+uint64(r.unavailableCount))
	})
}

// advanceWindow sends the due requests, and stores the finished blocks at the start of the window.
func (r *Restorer) advanceWindow() {
	var transferCount uint32
	for _, block := range r.window {
		if transferCount < maxRestoredTransfers && !block.hasNoRequests && !block.isVerifying && (r.Loop.Elapsed() >= block.deadline || !r.Network.IsConnected(block.peer)) {
			block.hasNoRequests = !r.sendNextRequest(block)
		}
		if block.certificate != nil && !block.hasNoRequests {
			transferCount += block.certificate.Header.TransactionCount
		}
	}
	count := 0
	for count < len(r.window) && r.window[count].hasNoRequests {
		count++
	}
	if count > 0 && !r.isWriting {
		r.storeBlocks(r.window[:count])
	}
}

// sendNextRequest reports false if nobody is left to ask or to wait for. Without any connected peer, it always waits.
func (r *Restorer) sendNextRequest(block *restoredBlock) bool {
	switch {
	case len(r.peers) > 0 && !slices.ContainsFunc(r.peers, r.Network.IsConnected):
		block.isInterrupted = true
		return true
	case block.certificate == nil:
		return r.requestCertificate(block)
	}
	return r.requestBuckets(block)
}

func (r *Restorer) requestCertificate(block *restoredBlock) bool {
	if block.requestCount > 0 && r.Network.IsConnected(block.peer) {
		r.lacksCertificate[block.peer] = true
	}
	if block.requestCount == maxAskedHosts {
		if !block.isInterrupted {
			return false
		}
		block.requestCount, block.isInterrupted = 0, false
	}
	isAwaiting := slices.ContainsFunc(block.peers, r.isAwaited)
	connected := slices.DeleteFunc(slices.Clone(block.peers), func(peer wire.Peer) bool { return !r.Network.IsConnected(peer) })
	if block.isInterrupted = block.isInterrupted || isAwaiting; len(connected) == 0 {
		return isAwaiting
	}
	block.peer = connected[block.requestCount%len(connected)]
	r.Network.Send(&wire.FinalRequest{Number: block.number}, block.peer)
	block.requestCount, block.deadline = block.requestCount+1, r.Loop.Elapsed()+certificateTimeout
	return true
}

func (r *Restorer) requestBuckets(block *restoredBlock) bool {
	if block.deadline > 0 {
		r.handleLostRequest(block)
	}
	header, epoch, isAwaiting := &block.certificate.Header, r.Directory.GetEpoch(block.number), false
	for index, peer := range block.peers {
		if len(block.askedCounts) == 0 {
			break
		}
		if epoch.HasKnownHosts() && !epoch.IsHost(peer) || r.isSilent[peer] && block.hasAnswer {
			continue
		}
		request := &wire.StoredBucketsRequest{Height: header.Height, HeaderHash: header.Hash(), Buckets: protocol.NewBitmap(int(epoch.BucketCount))}
		for bucket := range block.listBuckets(peer) {
			if count, isMissing := block.askedCounts[bucket]; isMissing && count < block.maxAskedCount {
				request.Buckets.Set(bucket)
			}
		}
		buckets := request.Buckets.Indexes()
		if len(buckets) == 0 || !r.Network.IsConnected(peer) {
			isAwaiting = isAwaiting || len(buckets) > 0 && r.isAwaited(peer)
			continue
		}
		for _, bucket := range buckets {
			block.askedCounts[bucket]++
		}
		r.Network.Send(request, peer)
		block.peers, block.peer, block.deadline = slices.Delete(block.peers, index, index+1), peer, r.Loop.Elapsed()+bucketsTimeout
		return true
	}
	return isAwaiting
}

// handleLostRequest queues block.peer again after a disconnection or a first timeout, which a restart of that peer causes.
func (r *Restorer) handleLostRequest(block *restoredBlock) {
	firstTimeout, hasTimedOut := r.firstTimeouts[block.peer]
	if !hasTimedOut {
		r.firstTimeouts[block.peer] = r.Loop.Elapsed()
	}
	if hasTimedOut && block.deadline-bucketsTimeout >= firstTimeout && r.Network.IsConnected(block.peer) {
		r.isSilent[block.peer] = true
	} else if r.Network.IsConnected(block.peer) || r.isAwaited(block.peer) || len(r.connectedPeers) == 0 {
		block.requeuePeer()
	}
	block.deadline, block.hasLostRequest = 0, true
}

// requeuePeer undoes the last request for buckets, so that its peer is asked again.
func (b *restoredBlock) requeuePeer() {
	b.peers = append(b.peers, b.peer)
	for bucket, count := range b.askedCounts {
		b.askedCounts[bucket] = max(count-1, 0)
	}
}

// HandleMessage reports whether message answers a request of the restore, and handles it if so.
func (r *Restorer) HandleMessage(sender wire.Peer, message wire.Message) bool {
	for _, block := range r.window {
		if final, isFinal := message.(*wire.Final); isFinal && final.Certificate.Header.Number == block.number && block.certificate == nil && !block.hasNoRequests {
			r.handleCertificate(sender, block, &final.Certificate)
			return true
		}
		answer, isAnswer := message.(*wire.StoredBuckets)
		if isAnswer && block.certificate != nil && block.peer == sender && block.deadline > 0 && !block.hasNoRequests && answer.HeaderHash == block.certificate.Header.Hash() {
			r.handleBuckets(block, answer.Buckets)
			return true
		}
	}
	return false
}

func (r *Restorer) handleCertificate(sender wire.Peer, block *restoredBlock, certificate *protocol.Certificate) {
	r.Verify(sender, verification.ComputeKey(certificate), func() error { return r.Chain.VerifyCertificate(certificate) }, func() {
		if block.certificate != nil || block.hasNoRequests {
			return
		}
		delete(r.lacksCertificate, sender)
		block.certificate, block.requestCount, block.deadline, block.askedCounts = certificate, 0, 0, map[uint32]int{}
		if certificate.Header.TransactionCount > 0 {
			block.peers = slices.Concat(partitionPeers(block.peers, r.isSilent))
			if epoch := r.Directory.GetEpoch(block.number); epoch.HasKnownHosts() {
				block.listBuckets, block.maxAskedCount = blocksync.NewBucketLister(epoch, certificate), maxAskedHosts
			} else { // Without the bond table, any bucket may be this host's, and any peer may store it.
				block.listBuckets, block.maxAskedCount = func(wire.Peer) iter.Seq[uint32] { return listAllBuckets(epoch.BucketCount) }, math.MaxInt
			}
			for bucket := range block.listBuckets(r.Self) {
				block.askedCounts[bucket] = 0
			}
		}
		r.advanceWindow()
	})
}

func listAllBuckets(bucketCount uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for bucket := range bucketCount {
			if !yield(bucket) {
				return
			}
		}
	}
}

func (r *Restorer) handleBuckets(block *restoredBlock, buckets []protocol.BucketData) {
	buckets = slices.DeleteFunc(slices.Clone(buckets), func(data protocol.BucketData) bool { return block.askedCounts[data.Bucket] == 0 })
	block.isVerifying, block.deadline, r.isSilent[block.peer] = true, 0, false
	delete(r.firstTimeouts, block.peer)
	r.Loop.Go(func() func() {
		var err error
		transferCounts := make([]int, len(buckets))
		for index := 0; index < len(buckets) && err == nil; index++ {
			buckets[index], transferCounts[index], err = blocksync.VerifyStoredBucket(r.Chain, &block.certificate.Header, buckets[index])
		}
		return func() {
			if block.isVerifying = false; err != nil {
				r.ReportInvalidMessage(block.peer, err)
			} else {
				block.addBuckets(buckets, transferCounts)
			}
			r.advanceWindow()
		}
	})
}

func (b *restoredBlock) addBuckets(buckets []protocol.BucketData, transferCounts []int) {
	size := 0
	for index, data := range buckets {
		if _, isMissing := b.askedCounts[data.Bucket]; isMissing {
			b.buckets, size = append(b.buckets, data), size+getCachedSize(&data)
			b.transferCount += transferCounts[index]
			delete(b.askedCounts, data.Bucket)
		}
	}
	if b.hasAnswer = true; b.transferCount == int(b.certificate.Header.TransactionCount) { // The other buckets are empty.
		clear(b.askedCounts)
	} else if size >= maxAnswerSize { // The peer may have more.
		b.requeuePeer()
	}
}

// isUnavailable reports that no peer supplied the certificate, or answered any request for the buckets.
func (b *restoredBlock) isUnavailable() bool {
	return b.certificate == nil || b.hasLostRequest && !b.hasAnswer
}

func (r *Restorer) storeBlocks(blocks []*restoredBlock) {
	r.isWriting = true
	hasSpace := true
	r.Write(func() (err error) {
		for _, block := range blocks {
			if block.certificate != nil && hasSpace && err == nil {
				if err = r.records.PutCertificate(block.certificate); err == nil {
					hasSpace, err = r.store.addOldBuckets(&block.certificate.Header, block.buckets)
				} else if errors.Is(err, records.ErrConflict) {
					r.Loop.Post(func() { r.onConflict(block.certificate) })
					hasSpace, err = false, nil
				}
			}
		}
		return cmp.Or(err, r.store.database.Write(newProgressEntry(blocks[len(blocks)-1].number-1)))
	}, func() {
		for _, block := range blocks {
			if r.unavailableCount++; !block.isUnavailable() {
				r.unavailableCount = 0
			}
		}
		if r.window, r.isWriting = r.window[len(blocks):], false; !hasSpace {
			r.finishRestore()
		} else {
			r.fillWindow()
			r.advanceWindow()
		}
	})
}
