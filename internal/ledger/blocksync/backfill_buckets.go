package blocksync

import (
	"iter"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file has the rules of a rebuild that a host needs to fetch its own old buckets again.

// NewBucketLister returns a function that yields the buckets of a final block that a host of its epoch has verified.
func NewBucketLister(epoch *membership.Epoch, certificate *protocol.Certificate) func(host wire.Peer) iter.Seq[uint32] {
	r := &rebuild{certificate: certificate, committees: epoch.NewCommittees(certificate.SealedHeader().Seed())}
	return func(host wire.Peer) iter.Seq[uint32] { return r.listHostBuckets(epoch, host) }
}

// VerifyStoredBucket checks a bucket of a wire.StoredBuckets against its header, and returns it without a multiproof, and its count of transfers.
func VerifyStoredBucket(chain *protocol.Chain, header *protocol.Header, data protocol.BucketData) (protocol.BucketData, int, error) {
	bucket := &rebuiltBucket{BucketData: data}
	if err := bucket.verify(chain, header); err != nil {
		return data, 0, err
	}
	data.Payload = bucket.payload.Encode()
	return data, len(bucket.ids), nil
}
