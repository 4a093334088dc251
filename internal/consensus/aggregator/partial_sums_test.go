package aggregator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// Random sums of early rounds, of which some are invalid, and own signatures arrive during each other's verification.
// The disjoint sums of a later round must then complete a valid quorum.
func TestPartialSumsOfTheLatestRoundReplaceEarlierOnes(t *testing.T) {
	const hostCount, honestSenderCount = 12, 2
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount, options.BucketCount = hostCount, hostCount, 1
	network, message := testchain.New(options), []byte("message")
	epoch := network.Chain.GetGenesisEpoch()
	for seed := range uint64(30) {
		scheduler := looptest.NewScheduler(seed)
		random := scheduler.Random()
		var result *protocol.QuorumSignature
		collector := aggregator.NewCollector(aggregator.NewVerifier(scheduler.NewLoop(), network.Chain, 2), message, func(quorum protocol.QuorumSignature) { result = &quorum })
		addSum := func(sender, round int, signers []int, signed []byte) {
			var checkers []uint32
			for _, host := range slices.Sorted(slices.Values(signers)) {
				checkers = append(checkers, uint32(host))
			}
			collector.AddPartialSum(aggregator.HostSignature{Host: sender, Round: round, Signers: slices.Sorted(slices.Values(signers)), Signature: network.PoolKeys.Sign(signed, checkers)})
			if random.IntN(2) == 0 {
				collector.VerifyPending()
			}
			scheduler.RunFor(scheduler.DrawDuration(0, time.Millisecond))
		}
		for range 6 {
			addSum(honestSenderCount+random.IntN(hostCount-honestSenderCount), random.IntN(3), random.Perm(hostCount)[:1+random.IntN(4)], message[:len(message)-random.IntN(4)/3])
			host := random.IntN(hostCount)
			collector.AddHostSignature(host, network.PoolKeys.Sign(message, []uint32{uint32(host)}))
		}
		for sender, signers := range slices.Collect(slices.Chunk(random.Perm(hostCount), hostCount/honestSenderCount)) {
			addSum(sender, 3, signers, message)
		}
		if scheduler.RunFor(time.Second); result == nil {
			t.Fatalf("seed %d: no quorum", seed)
		}
		signers := result.Signers.Indexes()
		if err := epoch.VerifyCheckerSignature(result.Signature, protocol.SignerGroup{Message: message, Checkers: signers}); err != nil || len(signers) < epoch.PoolQuorum() {
			t.Fatalf("seed %d: the quorum has the signers %v, and the error %v", seed, signers, err)
		}
	}
}
