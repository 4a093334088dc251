package relay

import (
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

var (
	emptyPayload     = new(protocol.Payload).Encode()
	emptyPayloadHash = protocol.HashPayload(emptyPayload)
)

// findImpliedPayload returns the protocol.BucketData.Payload of a bucket that needs no shard, because its descriptor
// determines it. Such a bucket is verified like any other, so a forged one yields a fraud proof.
func findImpliedPayload(epoch *protocol.Epoch, descriptor *protocol.Descriptor) (payload []byte, isImplied bool) {
	if descriptor.PayloadSize == uint32(len(emptyPayload)) && descriptor.PayloadHash == emptyPayloadHash {
		return emptyPayload, true
	}
	return nil, descriptor.PayloadSize > epoch.MaxPayloadSize
}

// getRelayedSize returns the total size of a bucket's shards.
func getRelayedSize(epoch *protocol.Epoch, descriptor *protocol.Descriptor) int {
	if _, isImplied := findImpliedPayload(epoch, descriptor); isImplied {
		return 0
	}
	return int(descriptor.PayloadSize)
}

// NewManifest returns the manifest of a block's buckets, without roots.
func NewManifest(buckets []protocol.BucketData) *wire.Manifest {
	manifest := &wire.Manifest{Listed: protocol.NewBitmap(len(buckets))}
	for index := range buckets {
		if data := &buckets[index]; index == 0 || data.Current.Descriptor != protocol.NewEmptyDescriptor(&data.Previous.Descriptor) {
			manifest.Listed.Set(data.Bucket)
			manifest.Descriptors = append(manifest.Descriptors, data.Current.Descriptor)
		}
	}
	return manifest
}

// descriptorList holds the descriptors to which a header commits.
type descriptorList struct {
	descriptors []protocol.Descriptor
	tree        *protocol.MerkleTree
	// roots is parallel to descriptors, and unverified.
	roots []protocol.Hash
}

// openManifest returns nil unless header commits to manifest.
func openManifest(epoch *protocol.Epoch, header *protocol.Header, manifest *wire.Manifest) *descriptorList {
	descriptors, roots, index := make([]protocol.Descriptor, epoch.BucketCount), make([]protocol.Hash, epoch.BucketCount), 0
	for bucket := range epoch.BucketCount {
		if manifest.Listed.Has(bucket) && index < len(manifest.Descriptors) {
			if descriptors[bucket] = manifest.Descriptors[index]; index < len(manifest.Roots) {
				roots[bucket] = manifest.Roots[index]
			}
			index++
		} else if bucket > 0 {
			descriptors[bucket] = protocol.NewEmptyDescriptor(&descriptors[bucket-1])
		}
	}
	tree := protocol.NewDescriptorTree(descriptors)
	if tree.Root() != header.DescriptorRoot {
		return nil
	}
	return &descriptorList{descriptors, tree, roots}
}

func (l *descriptorList) newBucketData(bucket uint32, payload []byte) *protocol.BucketData {
	data := &protocol.BucketData{Bucket: bucket, Current: l.proveDescriptor(bucket), Payload: payload}
	if bucket > 0 {
		data.Previous = l.proveDescriptor(bucket - 1)
	}
	return data
}

func (l *descriptorList) proveDescriptor(bucket uint32) protocol.DescriptorProof {
	return protocol.DescriptorProof{Descriptor: l.descriptors[bucket], Path: l.tree.Path(int(bucket))}
}
