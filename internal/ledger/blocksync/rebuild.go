package blocksync

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// rebuild is one block that is being collected. Only its buckets with transfers are needed, because they determine
// the descriptors of the others.
type rebuild struct {
	// number is 0 for a block that is not final.
	number uint64
	// certificate is nil until it is verified, and for a block that is not final.
	certificate *protocol.Certificate
	header      protocol.Header
	hash        protocol.Hash
	epoch       *protocol.Epoch
	committees  *protocol.Committees
	// buckets holds the bucketCount verified ones, with transferCount transfers.
	buckets                    []*rebuiltBucket
	bucketCount, transferCount int
	// isVerifying marks the buckets that have arrived since the last request.
	isVerifying  []bool
	requestCount int
	// firstRequest and lastRequest are uptimes.
	firstRequest, lastRequest time.Duration
	// block and its transfers' ids are set once it is complete.
	block *protocol.Block
	ids   []protocol.Hash
}

type rebuiltBucket struct {
	protocol.BucketData
	payload protocol.Payload
	ids     []protocol.Hash
}

func (r *rebuild) setCertificate(chain *protocol.Chain, certificate *protocol.Certificate) {
	r.certificate, r.requestCount = certificate, 0
	r.setHeader(chain, certificate.SealedHeader())
}

func (r *rebuild) setHeader(chain *protocol.Chain, sealed *protocol.SealedHeader) {
	epoch := chain.GetEpoch(sealed.Header.Number)
	r.header, r.hash, r.epoch, r.committees = sealed.Header, sealed.Header.Hash(), epoch, epoch.NewCommittees(sealed.Seed())
	r.buckets, r.isVerifying = make([]*rebuiltBucket, epoch.BucketCount), make([]bool, epoch.BucketCount)
	r.addBuckets()
}

// listHostBuckets yields the bucket of each of host's checkers, in draw 0 and in the backup committees that signed.
func (r *rebuild) listHostBuckets(epoch *membership.Epoch, host wire.Peer) iter.Seq[uint32] {
	var backups []protocol.Backup
	if r.certificate != nil {
		backups = r.certificate.Backups
	}
	first, end := epoch.CheckerRange(epoch.GetHostIndex(host))
	return func(yield func(uint32) bool) {
		for checker, draw := first, r.committees.Draw(0); checker < end; checker++ {
			if bucket, _ := draw.Locate(checker); !yield(bucket) {
				return
			}
		}
		for _, backup := range backups {
			isMember := slices.ContainsFunc(r.committees.Draw(backup.Draw).Committee(backup.Bucket), func(checker uint32) bool { return first <= checker && checker < end })
			if isMember && !yield(backup.Bucket) {
				return
			}
		}
	}
}

// addBuckets adds verified buckets, and sets block if they complete it.
func (r *rebuild) addBuckets(buckets ...*rebuiltBucket) {
	for _, bucket := range buckets {
		if r.buckets[bucket.Bucket] == nil {
			r.buckets[bucket.Bucket], r.bucketCount, r.transferCount = bucket, r.bucketCount+1, r.transferCount+len(bucket.ids)
		}
	}
	if r.block != nil || r.transferCount != int(r.header.TransactionCount) {
		return
	}
	block := &protocol.Block{Header: r.header, Descriptors: make([]protocol.Descriptor, len(r.buckets))}
	end := &protocol.Descriptor{StateRoot: r.header.StateRoot, EndIndex: r.header.TransactionCount}
	for index, bucket := range slices.Backward(r.buckets) {
		if bucket == nil {
			block.Descriptors[index] = protocol.NewEmptyDescriptor(end)
		} else {
			block.Descriptors[index], end = bucket.Current.Descriptor, &bucket.Previous.Descriptor
		}
	}
	if protocol.NewDescriptorTree(block.Descriptors).Root() != r.header.DescriptorRoot {
		return // The block has an invalid bucket, which no honest host stores.
	}
	for _, bucket := range r.buckets {
		if bucket != nil {
			block.AppendTransactions(&bucket.payload)
			r.ids = append(r.ids, bucket.ids...)
		}
	}
	r.block = block
}

// verify decodes the payload. It has no multiproof, so its hash cannot be checked: the result root binds the
// transfers, and only a sender could make another valid signature.
func (b *rebuiltBucket) verify(chain *protocol.Chain, header *protocol.Header) error {
	if !chain.GetEpoch(header.Number).AreDescriptorsCommitted(header, &b.BucketData) {
		return fmt.Errorf("%w: descriptors of bucket %d", protocol.ErrUncommitted, b.Bucket)
	}
	if err := protocol.Decode(b.Payload, &b.payload); err != nil {
		return err
	}
	descriptor := &b.Current.Descriptor
	b.ids, b.Payload, b.payload.Multiproof = protocol.ComputeTransferIDs(chain.ID, b.payload.Transfers), nil, nil
	if len(b.ids) != int(descriptor.TransactionCount) || protocol.NewResultTreeWithFees(b.ids, b.payload.Results, b.payload.PaidFees).Root() != descriptor.ResultRoot {
		return fmt.Errorf("%w: transactions of bucket %d", protocol.ErrUncommitted, b.Bucket)
	}
	return ledger.VerifyCommittedTransfers(chain.GetEpoch(header.Number), b.payload.Transfers)
}
