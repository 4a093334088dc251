package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// hostBucketCount is the count of buckets that a host with 20 of 20,000 checkers verifies per block.
const hostBucketCount = 18

// samplePowerLaw returns a rank below *accountCount from the distribution of the load generator. exponent is not 1.
func samplePowerLaw(random *rand.Rand, exponent float64) uint64 {
	power := 1 - exponent
	return uint64(math.Pow(1+random.Float64()*(math.Pow(float64(*accountCount), power)-1), 1/power)) - 1
}

// buildSignedBuckets returns the first hostBucketCount buckets of a block of 100 buckets of bucketSize transfers.
func buildSignedBuckets(bucketSize int, senderSkew float64) (*protocol.BlockContext, []*protocol.BucketData) {
	parameters := protocol.NewDefaultParameters()
	parameters.PipelineDepth = 1
	chain := protocol.NewChain(protocol.Spec{Parameters: parameters}, nil, nil)
	leaves, transfers := makeAccounts(*accountCount, 1), make([]protocol.Transfer, 100*bucketSize)
	random, nonces := rand.New(rand.NewPCG(1, 2)), map[uint64]uint64{}
	for index := range transfers {
		sender, recipient := samplePowerLaw(random, senderSkew), makePublicKey(int(samplePowerLaw(random, 1.001)))
		transfers[index] = protocol.Transfer{Recipient: recipient.Address(), Amount: 1, Nonce: nonces[sender], Expiry: 1}
		transfers[index].Sign(chain.ID, protocol.DeriveTestAccountKey(sender))
		if nonces[sender]++; nonces[sender] == 1 {
			leaves = append(leaves, trie.Leaf{Key: transfers[index].Sender.Address().TrieKey(), Account: trie.Account{Balance: protocol.TestAccountBalance}})
		}
	}
	s, parent := must(Build(0, leaves)), &protocol.Certificate{}
	parent.Header.StateRoot = s.root
	execution := must(s.Execute(Block{1, transfers, protocol.ComputeTransferIDs(chain.ID, transfers), CutBuckets(len(transfers), 100), testEpoch}))
	header := chain.NewHeader(&parent.Header, parent, 1, 1, execution.Descriptors)
	var buckets []*protocol.BucketData
	for _, data := range protocol.NewBucketData(execution.Descriptors, execution.Payloads)[:hostBucketCount] {
		buckets = append(buckets, &data)
	}
	return must(chain.NewBlockContext(&header, nil, parent, nil)), buckets
}

// BenchmarkVerifyBuckets times a host's verification of one block, with batchSize buckets per call.
func BenchmarkVerifyBuckets(b *testing.B) {
	for _, senderSkew := range []float64{0.8, 0} {
		for _, bucketSize := range []int{50, 500} {
			b.Run(fmt.Sprintf("skew=%v/transfers=%d", senderSkew, bucketSize), func(b *testing.B) {
				block, buckets := buildSignedBuckets(bucketSize, senderSkew)
				for _, batchSize := range []int{1, 6, hostBucketCount} {
					b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
						b.ReportAllocs()
						for b.Loop() {
							for batch := range slices.Chunk(buckets, batchSize) {
								for _, result := range protocol.VerifyBuckets(block, batch) {
									must(result.Payload, result.Err)
								}
							}
						}
						b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*hostBucketCount*bucketSize), "ns/transfer")
					})
				}
			})
		}
	}
}
