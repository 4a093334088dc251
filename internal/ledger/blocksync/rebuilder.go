package blocksync

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// rebuildInterval is the time between requests for what is still missing.
	rebuildInterval = 300 * time.Millisecond
	// askedHostCount is the count of hosts that are asked at once for a bucket or a certificate.
	askedHostCount = 3
)

// Rebuilder collects a block that no producer has from the hosts that verified its buckets. Its methods run on the loop.
type Rebuilder struct {
	*environment.Environment
	// current is nil while the Rebuilder is idle.
	current *rebuild
	// queriedNumber is the last number whose certificate was requested from hosts.
	queriedNumber uint64
	nextQuery     time.Duration
}

type rebuild struct {
	header     protocol.Header
	hash       protocol.Hash
	committees *protocol.Committees
	// backups names the later draws that signed a final block.
	backups []protocol.Backup
	// buckets holds the verified buckets so far.
	buckets     []*rebuiltBucket
	nextRequest time.Duration
	onComplete  func(*protocol.Block)
}

type rebuiltBucket struct {
	descriptor protocol.Descriptor
	payload    protocol.Payload
}

// Start collects the block of sealed, in place of any other. For the same block, it keeps the collected buckets.
func (b *Rebuilder) Start(sealed *protocol.SealedHeader, backups []protocol.Backup, onComplete func(*protocol.Block)) {
	if hash := sealed.Header.Hash(); b.current == nil || b.current.hash != hash {
		b.Logger.Info("rebuilding a block from hosts", "number", sealed.Header.Number, "height", sealed.Header.Height)
		b.current = &rebuild{header: sealed.Header, hash: hash, committees: b.Chain.NewCommittees(sealed.Seed()), buckets: make([]*rebuiltBucket, b.Chain.BucketCount)}
	}
	b.current.backups, b.current.onComplete = backups, onComplete
	b.Tick()
}

// Release abandons a block at height or below.
func (b *Rebuilder) Release(height uint64) {
	if b.current != nil && b.current.header.Height <= height {
		b.current = nil
	}
}

func (b *Rebuilder) requestCertificate(number uint64) {
	if b.queriedNumber != number || b.Uptime >= b.nextQuery {
		b.queriedNumber, b.nextQuery = number, b.Uptime+rebuildInterval
		b.Network.Send(&wire.FinalRequest{Number: number}, b.SampleHosts(askedHostCount)...)
	}
}

// Tick requests the missing buckets if that is due.
func (b *Rebuilder) Tick() {
	r := b.current
	if r == nil || !b.IsTimerDue(&r.nextRequest, rebuildInterval) {
		return
	}
	for bucket := range b.Chain.BucketCount {
		if r.buckets[bucket] != nil {
			continue
		}
		members := r.committees.Draw(0).Committee(bucket)
		if index := slices.IndexFunc(r.backups, func(backup protocol.Backup) bool { return backup.Bucket == bucket }); index >= 0 {
			members = slices.Concat(members, r.committees.Draw(r.backups[index].Draw).Committee(bucket))
		}
		var hosts []wire.Peer
		for _, member := range members {
			hosts = append(hosts, wire.GetHostPeer(b.Chain, b.Chain.FindHost(member)))
		}
		slices.Sort(hosts)
		hosts = wire.SamplePeers(b.Network, b.Random, slices.Compact(hosts), askedHostCount)
		b.Network.Send(&wire.StoredBucketRequest{Height: r.header.Height, HeaderHash: r.hash, Bucket: bucket}, hosts...)
	}
}

// HandleStoredBucket takes a host's answer.
func (b *Rebuilder) HandleStoredBucket(sender wire.Peer, message *wire.StoredBucket) {
	r, data := b.current, &message.Data
	isNeeded := func() bool {
		return r != nil && b.current == r && message.HeaderHash == r.hash && data.Bucket < b.Chain.BucketCount && r.buckets[data.Bucket] == nil
	}
	if !isNeeded() {
		return
	}
	bucket := &rebuiltBucket{descriptor: data.Current.Descriptor}
	b.Verify(sender, verification.Key{}, func() error { return verifyStoredBucket(b.Chain, &r.header, data, &bucket.payload) }, func() {
		if !isNeeded() {
			return
		}
		if r.buckets[data.Bucket] = bucket; slices.Contains(r.buckets, nil) {
			return
		}
		block := &protocol.Block{Header: r.header}
		for _, part := range r.buckets {
			block.Descriptors = append(block.Descriptors, part.descriptor)
			block.Transfers, block.Results = append(block.Transfers, part.payload.Transfers...), append(block.Results, part.payload.Results...)
		}
		b.current = nil
		r.onComplete(block)
	})
}

// verifyStoredBucket decodes data into payload. The multiproof may be absent, so the payload hash cannot be checked:
// the result root binds the transfers, and only a sender could make another valid signature.
func verifyStoredBucket(chain *protocol.Chain, header *protocol.Header, data *protocol.BucketData, payload *protocol.Payload) error {
	descriptor := &data.Current.Descriptor
	if !protocol.VerifyMerklePath(header.DescriptorRoot, descriptor.Hash(), data.Bucket, chain.BucketCount, data.Current.Path) {
		return fmt.Errorf("%w: descriptor of bucket %d", protocol.ErrUncommitted, data.Bucket)
	}
	if err := protocol.Decode(data.Payload, payload); err != nil {
		return err
	}
	ids := protocol.ComputeTransferIDs(chain.ID, payload.Transfers)
	if len(ids) != int(descriptor.TransactionCount) || protocol.NewResultTree(ids, payload.Results).Root() != descriptor.ResultRoot {
		return fmt.Errorf("%w: transactions of bucket %d", protocol.ErrUncommitted, data.Bucket)
	}
	payload.Multiproof = nil
	return ledger.VerifyTransfers(chain, payload.Transfers)
}
