package aggregator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

// blsBlock is a sealed header with one real vote per host, in a random order.
type blsBlock struct {
	chain  *protocol.Chain
	sealed *protocol.SealedHeader
	votes  []*protocol.Vote
	hints  map[protocol.Signature][]byte
}

func runInParallel(count int, work func(index int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error { work(index); return nil })
	}
	_ = group.Wait()
}

func makeBLSBlock(t testing.TB, hostCount, checkersPerHost, bucketCount int) *blsBlock {
	keys := make([]*bls.SecretKey, hostCount*checkersPerHost)
	genesis := protocol.Genesis{Spec: makeSpec(len(keys), bucketCount), Hosts: makeHosts(hostCount, checkersPerHost)}
	genesis.CheckerKeys = make([]byte, len(keys)*bls.PublicKeySize)
	runInParallel(len(keys), func(checker int) {
		keys[checker] = bls.DeriveSecretKey(sha256.Sum256(fmt.Append(nil, checker)))
		publicKey := keys[checker].PublicKey().Bytes()
		copy(genesis.CheckerKeys[checker*bls.PublicKeySize:], publicKey[:])
	})
	sealKey := bls.DeriveSecretKey([32]byte{1})
	spec := &genesis.Spec
	spec.SealKey, spec.ListAuthorCount = sealKey.PublicKey().Bytes(), 1
	spec.Producers = []protocol.Producer{{Name: "producer", SealShareKey: spec.SealKey}}
	spec.HostsHash, spec.RegistryHash = protocol.HashHosts(genesis.Hosts), protocol.HashRegistry(genesis.CheckerKeys)
	chain, err := genesis.Open()
	if err != nil {
		t.Fatal(err)
	}
	header := protocol.Header{ChainID: chain.ID, Height: 1, Number: 1}
	sealed := &protocol.SealedHeader{Header: header, Seal: sealKey.Sign(chain.BuildSealMessage(header.Hash()))}
	message := chain.BuildVoteMessage(header.Hash(), sealed.Seed(), protocol.ListSet{}.Hash(), 0)
	votes, hosts := make([]*protocol.Vote, hostCount), rand.New(rand.NewPCG(1, 2)).Perm(hostCount)
	runInParallel(hostCount, func(index int) {
		checkers := listCheckers(chain, hosts[index])
		signature := (&protocol.BLSCheckerKeys{Keys: keys}).Sign(message, checkers)
		votes[index] = &protocol.Vote{HeaderHash: header.Hash(), ListSetHash: protocol.ListSet{}.Hash(), Checkers: checkers, Signature: signature}
	})
	hints := map[protocol.Signature][]byte{}
	for _, vote := range votes {
		hints[vote.Signature] = chain.GetGenesisEpoch().Scheme.ComputeHint(vote.Signature)
	}
	return &blsBlock{chain, sealed, votes, hints}
}

// corruptVotes gives up to 30% of the hosts another host's signature, which decodes but does not verify.
// Every bucket keeps a quorum, so no backup is needed.
func (b *blsBlock) corruptVotes() *blsBlock {
	draw, votes := b.chain.GetGenesisEpoch().NewCommittees(b.sealed.Seed()).Draw(0), slices.Clone(b.votes)
	for index, vote := range b.votes {
		_, position := draw.Locate(vote.Checkers[0])
		if isSingle := len(vote.Checkers) == 1; isSingle && position%10 < 3 || !isSingle && position%9 < 2 {
			corrupted := *vote
			corrupted.Signature = b.votes[(index*index+1)%len(votes)].Signature
			votes[index] = &corrupted
		}
	}
	return &blsBlock{b.chain, b.sealed, votes, b.hints}
}

// aggregate posts the votes to loop, spread evenly over arrivalTime. It returns the certificate, the time
// from the first vote to the certificate, and the time from the vote that completed every quorum.
func (b *blsBlock) aggregate(t testing.TB, verifier *Verifier, arrivalTime time.Duration) (certificate *protocol.Certificate, total, tail time.Duration) {
	loop, isDone, start := verifier.loop, make(chan struct{}), time.Now()
	var aggregator *Aggregator
	var completeTime time.Time
	loop.Post(func() {
		aggregator = New(Config{
			Verifier: verifier, Responsiveness: NewResponsiveness(len(b.votes)), Sealed: b.sealed, Committees: b.chain.GetGenesisEpoch().NewCommittees(b.sealed.Seed()),
			OnCertificate: func(result *protocol.Certificate) {
				certificate, total, tail = result, time.Since(start), time.Since(completeTime)
				aggregator.Stop()
				close(isDone)
			},
			RequestBackups: func(protocol.ListSet, []wire.Committee) {},
		})
		aggregator.AddListSet(nil)
	})
	for index, vote := range b.votes {
		time.Sleep(arrivalTime*time.Duration(index)/time.Duration(len(b.votes)) - time.Since(start))
		loop.Post(func() {
			if err := aggregator.AddVote(b.chain.GetGenesisEpoch().FindHost(vote.Checkers[0]), vote, b.hints[vote.Signature]); err != nil {
				t.Error(err)
			}
			if completeTime.IsZero() && !aggregator.isStopped && aggregator.tallies[0].isComplete(getClaimed) {
				completeTime = time.Now()
			}
		})
	}
	<-isDone
	return certificate, total, tail
}

func startVerifier(t testing.TB, chain *protocol.Chain) *Verifier {
	runner := eventloop.NewRunner()
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() error { runner.Run(ctx); return nil })
	t.Cleanup(func() { cancel(); _ = group.Wait() })
	return NewVerifier(runner, chain, runtime.GOMAXPROCS(0))
}

func TestRealSignaturesYieldAValidCertificateDespiteInvalidOnes(t *testing.T) {
	block := makeBLSBlock(t, 300, 1, 3).corruptVotes()
	certificate, _, _ := block.aggregate(t, startVerifier(t, block.chain), 0)
	if err := block.chain.VerifyCertificate(certificate); err != nil {
		t.Fatal(err)
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkCertificate(b *testing.B) {
	separate, summed := makeBLSBlock(b, 20_000, 1, 100), makeBLSBlock(b, 1000, 20, 100)
	corrupted := separate.corruptVotes()
	for _, condition := range []struct {
		name           string
		block          *blsBlock
		arrivalTime    time.Duration
		forgetSuspects bool
	}{
		{name: "hosts=20000/burst", block: separate},
		{name: "hosts=20000/spread=200ms", block: separate, arrivalTime: 200 * time.Millisecond},
		{name: "hosts=1000/burst", block: summed},
		{name: "hosts=1000/spread=20ms", block: summed, arrivalTime: 20 * time.Millisecond},
		{name: "hosts=1000/invalid=22%/unknown", block: summed.corruptVotes(), forgetSuspects: true},
		{name: "hosts=20000/invalid=30%/known", block: corrupted},
		{name: "hosts=20000/invalid=30%/unknown", block: corrupted, forgetSuspects: true},
	} {
		b.Run(condition.name, func(b *testing.B) {
			block := condition.block
			verifier := startVerifier(b, block.chain)
			// Each run finds only the invalid votes that precede its certificate.
			for index := 0; index < 2 && !condition.forgetSuspects; index++ {
				block.aggregate(b, verifier, 0)
			}
			var totals, tails []time.Duration
			var cpuTime time.Duration
			for b.Loop() {
				if condition.forgetSuspects {
					verifier = startVerifier(b, block.chain)
				}
				cpuTime -= getCPUTime()
				certificate, total, tail := block.aggregate(b, verifier, condition.arrivalTime)
				cpuTime += getCPUTime()
				if err := block.chain.VerifyCertificate(certificate); err != nil {
					b.Fatal(err)
				}
				totals, tails = append(totals, total), append(tails, tail)
			}
			slices.Sort(totals)
			slices.Sort(tails)
			b.ReportMetric(cpuTime.Seconds()*1000/float64(b.N), "cpu-ms")
			b.ReportMetric(totals[len(totals)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(slices.Max(totals).Seconds()*1000, "max-ms")
			b.ReportMetric(tails[len(tails)/2].Seconds()*1000, "after-last-needed-ms")
		})
	}
}
