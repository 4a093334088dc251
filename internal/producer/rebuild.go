package producer

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// rebuildInterval is the time between requests for the buckets that are still missing.
	rebuildInterval = 300 * time.Millisecond
	// hostsPerBucket is the count of committee members whose hosts are asked at once.
	hostsPerBucket = 3
)

// rebuild collects a block that no producer has from the hosts that verified its buckets.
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

func (p *Producer) startRebuild(sealed *protocol.SealedHeader, backups []protocol.Backup, onComplete func(*protocol.Block)) {
	if hash := sealed.Header.Hash(); p.rebuild == nil || p.rebuild.hash != hash {
		p.logger.Info("rebuilding a block from hosts", "number", sealed.Header.Number, "height", sealed.Header.Height)
		p.rebuild = &rebuild{
			header: sealed.Header, hash: hash, committees: p.chain.NewCommittees(sealed.Seed()), buckets: make([]*rebuiltBucket, p.chain.BucketCount),
		}
	}
	p.rebuild.backups, p.rebuild.onComplete = backups, onComplete
	p.advanceRebuild()
}

// rebuildFinalBlock rebuilds the block after the head, once a host has sent its certificate.
func (p *Producer) rebuildFinalBlock() {
	certificate, number := p.finality.next, p.height.getNumber()
	if certificate != nil {
		p.startRebuild(certificate.SealedHeader(), certificate.Backups, func(block *protocol.Block) {
			if !p.catchUp.isExecuting {
				p.executeFinalBlock(localSource, certificate, block)
			}
		})
	} else if u := &p.catchUp; u.queriedNumber != number || p.uptime >= u.nextQuery {
		u.queriedNumber, u.nextQuery = number, p.uptime+rebuildInterval
		p.network.Send(&wire.FinalRequest{Number: number}, p.sampleHosts(pollHostCount)...)
	}
}

// rebuildSealedBlock rebuilds the open height's sealed block, so that this producer can relay and commit it.
func (p *Producer) rebuildSealedBlock(c *candidate) {
	p.startRebuild(p.height.sealed.sealed, nil, func(block *protocol.Block) {
		if c.phase == phaseFetching {
			p.startValidation(c, localSource, &wire.ProposalBody{Header: block.Header, Descriptors: block.Descriptors, Transfers: block.Transfers})
		}
	})
}

func (p *Producer) advanceRebuild() {
	r := p.rebuild
	if r == nil || !p.isTimerDue(&r.nextRequest, rebuildInterval) {
		return
	}
	for bucket := range p.chain.BucketCount {
		if r.buckets[bucket] != nil {
			continue
		}
		members := r.committees.Draw(0).Committee(bucket)
		if index := slices.IndexFunc(r.backups, func(backup protocol.Backup) bool { return backup.Bucket == bucket }); index >= 0 {
			members = slices.Concat(members, r.committees.Draw(r.backups[index].Draw).Committee(bucket))
		}
		var hosts []wire.Peer
		for range hostsPerBucket {
			hosts = append(hosts, wire.GetHostPeer(p.chain, p.chain.FindHost(members[p.random.IntN(len(members))])))
		}
		slices.Sort(hosts)
		p.network.Send(&wire.StoredBucketRequest{Height: r.header.Height, HeaderHash: r.hash, Bucket: bucket}, slices.Compact(hosts)...)
	}
}

func (p *Producer) handleStoredBucket(sender wire.Peer, message *wire.StoredBucket) {
	r, data := p.rebuild, &message.Data
	isNeeded := func() bool {
		return r != nil && p.rebuild == r && message.HeaderHash == r.hash && data.Bucket < p.chain.BucketCount && r.buckets[data.Bucket] == nil
	}
	bucket := &rebuiltBucket{descriptor: data.Current.Descriptor}
	p.verify(sender, isNeeded, func() error { return p.verifyStoredBucket(&r.header, data, &bucket.payload) }, func() {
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
		p.rebuild = nil
		r.onComplete(block)
	})
}

// verifyStoredBucket decodes data into payload. The multiproof may be absent, so the payload hash cannot be checked:
// the result root binds the transfers, and only a sender could make another valid signature.
func (p *Producer) verifyStoredBucket(header *protocol.Header, data *protocol.BucketData, payload *protocol.Payload) error {
	descriptor := &data.Current.Descriptor
	if !protocol.VerifyMerklePath(header.DescriptorRoot, descriptor.Hash(), data.Bucket, p.chain.BucketCount, data.Current.Path) {
		return fmt.Errorf("%w: descriptor of bucket %d", protocol.ErrUncommitted, data.Bucket)
	}
	if err := protocol.Decode(data.Payload, payload); err != nil {
		return err
	}
	ids := protocol.ComputeTransferIDs(p.chain.ID, payload.Transfers)
	if len(ids) != int(descriptor.TransactionCount) || protocol.NewResultTree(ids, payload.Results).Root() != descriptor.ResultRoot {
		return fmt.Errorf("%w: transactions of bucket %d", protocol.ErrUncommitted, data.Bucket)
	}
	payload.Multiproof = nil
	return verifyAllTransfers(p.chain, payload.Transfers)
}
