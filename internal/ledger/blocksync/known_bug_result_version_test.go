package blocksync

import (
	"errors"
	"math"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// A rebuild checks results only against the result root, which dishonest producers and a dishonest committee have certified here.
func TestKnownBugRebuildAcceptsAResultOfVersion3OnAChainOfVersion2(t *testing.T) {
	edits := testchain.Edits{Payload: func(_ int, payload *protocol.Payload) {
		if len(payload.Results) > 0 {
			payload.PaidFees = make([]uint64, len(payload.Results))
		}
	}}
	block, r := network.BuildEditedBlock(network.GenesisBlock, edits, network.NewTransfer(0, 1, math.MaxUint64/2, 0)), &rebuild{}
	if network.Chain.GetLatestEpoch().Record != nil || block.Results[0] != protocol.ResultFailed {
		t.Fatalf("the result is %s, expected a failure on a chain without epochs", block.Results[0])
	}
	r.setCertificate(network.Chain, block.Certificate)
	for _, data := range block.Buckets {
		if bucket := (&rebuiltBucket{BucketData: data}); bucket.verify(network.Chain, &block.Header) == nil {
			r.addBuckets(bucket)
		}
	}
	var violation error
	if r.block != nil {
		violation = errors.New("the block is rebuilt with result 4, which a fetched block may not have")
	}
	knownbug.ExpectFailure(t, violation)
}
