package blocksync

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// rebuildInterval is the first wait before a request for what is still missing. It doubles up to maxRebuildInterval.
	// Both yield to three times the answerDelay.
	rebuildInterval    = 150 * time.Millisecond
	maxRebuildInterval = 1200 * time.Millisecond
	// askedHostCount is the count of hosts that are asked at once for a bucket.
	askedHostCount = 2
	// The window of requested transfers starts at minWindowSize. It grows by a block whose answerDelay is below
	// half of targetAnswerDelay, and halves after one above it.
	minWindowSize     = 1000
	maxWindowSize     = 2 * maxTransfersPerAnswer
	targetAnswerDelay = time.Second
	maxAnswerDelay    = 10 * time.Second
)

// Rebuilder collects blocks that no source supplies from the hosts that verified their buckets. It works on up to
// backlogWindow final blocks at once. Its methods run on the loop.
type Rebuilder struct {
	*environment.Environment
	// finals has consecutive numbers. onFinalBlock runs when one has progressed.
	finals       []*rebuild
	onFinalBlock func()
	// sealed is a block that is not final, or nil.
	sealed        *rebuild
	onSealedBlock func(*protocol.Block)
	// answerDelay is the time in which the last block got half of its transfers. Only verified buckets count, and a minority of hosts cannot delay that half.
	answerDelay time.Duration
	windowSize  uint32
}

// takeBlocks drops the blocks below number, and removes and returns the complete ones from number on.
func (b *Rebuilder) takeBlocks(number uint64) (blocks []verifiedBlock) {
	b.finals = slices.DeleteFunc(b.finals, func(r *rebuild) bool { return r.number < number })
	if len(b.finals) > 0 && b.finals[0].number > number {
		b.finals = nil
	}
	for len(b.finals) > 0 && b.finals[0].block != nil {
		r := b.finals[0]
		blocks = append(blocks, verifiedBlock{&wire.FinalBlock{Certificate: *r.certificate, Block: *r.block}, r.ids, rebuiltSource})
		b.finals = slices.Delete(b.finals, 0, 1)
	}
	return blocks
}

// collectBlocks sends the due requests for the final blocks from number on. It follows takeBlocks(number).
func (b *Rebuilder) collectBlocks(number uint64, backlog *Backlog) {
	for next := number + uint64(len(b.finals)); next <= backlog.GetHighestNumber() && len(b.finals) < backlogWindow; next++ {
		b.finals = append(b.finals, &rebuild{number: next})
	}
	transferCount := uint32(0)
	for _, r := range b.finals {
		if certificate := backlog.Get(r.number); r.certificate == nil && certificate != nil {
			r.setCertificate(b.Chain, certificate)
		}
		if r.certificate == nil && b.isRequestDue(r) {
			b.Network.Send(&wire.FinalRequest{Number: r.number}, b.SampleHosts(min(r.requestCount, 1+askedHostCount))...)
		} else if r.certificate != nil && transferCount < max(b.windowSize, minWindowSize) {
			b.requestBuckets(r)
			transferCount += r.header.TransactionCount
		}
	}
	if b.finals[0].block != nil {
		b.Loop.Post(b.onFinalBlock) // A block without transfers needs no bucket.
	}
}

// HandleCertificate reports whether the Rebuilder lacks a certificate of that number, and verifies it if so.
func (b *Rebuilder) HandleCertificate(sender wire.Peer, certificate *protocol.Certificate) bool {
	index := slices.IndexFunc(b.finals, func(r *rebuild) bool { return r.number == certificate.Header.Number && r.certificate == nil })
	if index >= 0 {
		r := b.finals[index]
		b.Verify(sender, verification.ComputeKey(certificate), func() error { return b.Chain.VerifyCertificate(certificate) }, func() {
			if r.certificate == nil {
				r.setCertificate(b.Chain, certificate)
				b.onFinalBlock()
			}
		})
	}
	return index >= 0
}

// collectSealedBlock replaces any other sealed block. For the same block, it keeps the collected buckets.
func (b *Rebuilder) collectSealedBlock(sealed *protocol.SealedHeader, onComplete func(*protocol.Block)) {
	if b.sealed == nil || b.sealed.header != sealed.Header {
		b.Logger.Info("rebuilding a block from hosts", "number", sealed.Header.Number, "height", sealed.Header.Height)
		b.sealed = &rebuild{}
		b.sealed.setHeader(b.Chain, sealed)
	}
	b.onSealedBlock = onComplete
	b.requestBuckets(b.sealed)
}

// Release abandons a sealed block at height or below.
func (b *Rebuilder) Release(height uint64) {
	if b.sealed != nil && b.sealed.header.Height <= height {
		b.sealed = nil
	}
}

// Tick delivers the sealed block if it is complete, or sends its due requests.
func (b *Rebuilder) Tick() {
	if r := b.sealed; r != nil && r.block != nil {
		b.sealed = nil
		b.onSealedBlock(r.block)
	} else if r != nil {
		b.requestBuckets(r)
	}
}

func (b *Rebuilder) isRequestDue(r *rebuild) bool {
	if r.requestCount == 0 {
		r.firstRequest = b.Uptime
	} else if r.block != nil || b.Uptime < r.lastRequest+max(min(rebuildInterval<<min(r.requestCount-1, maxTimeoutDoublings), maxRebuildInterval), 3*b.answerDelay) {
		return false
	}
	r.requestCount, r.lastRequest = r.requestCount+1, b.Uptime
	return r.block == nil
}

// addBuckets measures the link when buckets bring r to half of its transfers.
func (b *Rebuilder) addBuckets(r *rebuild, buckets []*rebuiltBucket) {
	hasHalf := func() bool { return 2*r.transferCount >= int(r.header.TransactionCount) }
	hadHalf := hasHalf()
	if r.addBuckets(buckets...); hadHalf || !hasHalf() {
		return
	}
	switch b.answerDelay = min(b.Uptime-r.firstRequest, maxAnswerDelay); {
	case b.answerDelay > targetAnswerDelay:
		b.windowSize /= 2
	case b.answerDelay < targetAnswerDelay/2:
		b.windowSize = min(max(b.windowSize, minWindowSize)+r.header.TransactionCount, maxWindowSize)
	}
}

// requestBuckets asks random hosts for all the missing buckets that each has verified, until askedHostCount hosts
// are asked for every one. On a slow link, a second copy delays a block more than a silent host does, so one is asked first.
func (b *Rebuilder) requestBuckets(r *rebuild) {
	if !b.isRequestDue(r) {
		return
	}
	hostCount := askedHostCount
	if r.requestCount == 1 && b.answerDelay > rebuildInterval {
		hostCount = 1
	}
	askedCounts, remainingCount := make([]int, len(r.buckets)), hostCount*(len(r.buckets)-r.bucketCount)
	clear(r.isVerifying)
	epoch := b.Directory.GetEpoch(r.epoch.FirstNumber)
	if !epoch.HasKnownHosts() {
		b.requestBucketsFromAnyHosts(r)
		return
	}
	for host := range wire.ShufflePeers(b.IsReachable, b.Random, epoch.HostPeers) {
		request := &wire.StoredBucketsRequest{Height: r.header.Height, HeaderHash: r.hash, Buckets: protocol.NewBitmap(len(r.buckets))}
		previousCount := remainingCount
		for bucket := range r.listHostBuckets(epoch, host) {
			if r.buckets[bucket] == nil && askedCounts[bucket] < hostCount && !request.Buckets.Has(bucket) {
				request.Buckets.Set(bucket)
				askedCounts[bucket]++
				remainingCount--
			}
		}
		if remainingCount < previousCount {
			b.Network.Send(request, host)
		}
		if remainingCount == 0 {
			return
		}
	}
}

// requestBucketsFromAnyHosts is for an epoch whose bond table is gone, so that the node cannot tell who verified a bucket.
func (b *Rebuilder) requestBucketsFromAnyHosts(r *rebuild) {
	request := &wire.StoredBucketsRequest{Height: r.header.Height, HeaderHash: r.hash, Buckets: protocol.NewBitmap(len(r.buckets))}
	for bucket := range r.buckets {
		if r.buckets[bucket] == nil {
			request.Buckets.Set(uint32(bucket))
		}
	}
	// That many hosts are expected to hold askedHostCount copies of each bucket.
	hostCount := askedHostCount * (1 + len(r.buckets)*len(b.Hosts)/int(r.epoch.CheckerCount))
	b.Network.Send(request, wire.SamplePeers(b.IsReachable, b.Random, b.Hosts, hostCount)...)
}

func (b *Rebuilder) handleBuckets(sender wire.Peer, message *wire.StoredBuckets) {
	for _, r := range append([]*rebuild{b.sealed}, b.finals...) {
		if r == nil || r.buckets == nil || r.hash != message.HeaderHash || b.Verifications.IsBanned(sender) {
			continue
		}
		var received []*rebuiltBucket
		for _, data := range message.Buckets {
			if data.Bucket < r.epoch.BucketCount && r.buckets[data.Bucket] == nil && !r.isVerifying[data.Bucket] {
				r.isVerifying[data.Bucket], received = true, append(received, &rebuiltBucket{BucketData: data})
			}
		}
		if len(received) == 0 {
			continue
		}
		b.Verify(sender, verification.Key{}, func() error {
			return parallel.RunChunks(len(received), 1, func(index, _ int) error { return received[index].verify(b.Chain, &r.header) })
		}, func() {
			b.addBuckets(r, received)
			if r.block != nil {
				b.Tick()
				b.onFinalBlock()
			}
		})
	}
}
