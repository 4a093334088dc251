package aggregator

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/protocol"
)

// linearScheme is an insecure scheme with the algebra of BLS: a signature is key times message modulo 2^64.
type linearScheme struct{ protocol.Scheme }

func signLinear(message []byte, checkers []uint32) (sum uint64) {
	digest := sha256.Sum256(message)
	for _, checker := range checkers {
		key := (uint64(checker) + 1) * 0x9e3779b97f4a7c15
		sum += (key ^ key>>29) * (binary.BigEndian.Uint64(digest[:]) | 1)
	}
	return sum
}

func (linearScheme) DecodeSignature(signature protocol.Signature) (protocol.Point, error) {
	if signature[8] != 0 {
		return nil, errors.New("byte 8 of the signature is not zero")
	}
	return binary.BigEndian.Uint64(signature[:]), nil
}

func (s linearScheme) DecodeHinted(signature protocol.Signature, _ []byte) (protocol.Point, error) {
	return s.DecodeSignature(signature)
}

func (linearScheme) EncodeSignature(point protocol.Point) (signature protocol.Signature) {
	binary.BigEndian.PutUint64(signature[:], point.(uint64))
	return signature
}

func (linearScheme) Aggregate(points []protocol.Point) protocol.Point {
	var sum uint64
	for _, point := range points {
		sum += point.(uint64)
	}
	return sum
}

func (linearScheme) VerifyCheckers(point protocol.Point, groups ...protocol.SignerGroup) bool {
	var sum uint64
	for _, group := range groups {
		sum += signLinear(group.Message, group.Checkers)
	}
	return sum == point.(uint64)
}

func (linearScheme) ComputeResidual(point protocol.Point, group protocol.SignerGroup) protocol.Residual {
	return linearResidual(point.(uint64) - signLinear(group.Message, group.Checkers))
}

type linearResidual uint64

func (r linearResidual) IsZero() bool { return r == 0 }

func (r linearResidual) Subtract(part protocol.Residual) protocol.Residual {
	return r - part.(linearResidual)
}

func (linearScheme) VerifySeal([]byte, protocol.Signature) bool { return true }

// offsetSignature adds delta to a linear signature.
func offsetSignature(signature *protocol.Signature, delta int64) {
	binary.BigEndian.PutUint64(signature[:], binary.BigEndian.Uint64(signature[:])+uint64(delta))
}

func makeHosts(hostCount, checkersPerHost int) []protocol.Host {
	hosts := make([]protocol.Host, hostCount)
	for host := range hosts {
		hosts[host] = protocol.Host{Name: "host", CheckerCount: uint32(checkersPerHost)}
	}
	return hosts
}

func makeSpec(checkerCount, bucketCount int) protocol.Spec {
	spec := protocol.Spec{Name: "test", Parameters: protocol.NewDefaultParameters()}
	spec.CheckerCount, spec.BucketCount = uint32(checkerCount), uint32(bucketCount)
	return spec
}

func listCheckers(chain *protocol.Chain, host int) (checkers []uint32) {
	for checker, end := chain.GetGenesisEpoch().CheckerRange(host); checker < end; checker++ {
		checkers = append(checkers, checker)
	}
	return checkers
}

// fixture is one producer on simulated time, with the linear scheme.
type fixture struct {
	t              testing.TB
	scheduler      *looptest.Scheduler
	chain          *protocol.Chain
	verifier       *Verifier
	responsiveness *Responsiveness

	disablePrediction bool
	// hasShortBlocks makes hosts answer five times as fast, and the next seal follow a certificate by 10 ms.
	hasShortBlocks bool
	// onRequest, if not nil, receives the timer's backup requests.
	onRequest func([]wire.Committee)

	aggregator  *Aggregator
	config      Config
	certificate *protocol.Certificate
}

func newFixture(t testing.TB, seed uint64, hostCount, checkersPerHost, bucketCount int) *fixture {
	f := &fixture{t: t, scheduler: looptest.NewScheduler(seed), responsiveness: NewResponsiveness(hostCount)}
	f.chain = protocol.NewChain(makeSpec(hostCount*checkersPerHost, bucketCount), makeHosts(hostCount, checkersPerHost), linearScheme{})
	f.verifier = NewVerifier(f.scheduler.NewLoop(), f.chain, 4)
	return f
}

// sealBlock starts a new height that tracks the empty list set. Every certificate is verified.
func (f *fixture) sealBlock() {
	if f.aggregator != nil {
		f.aggregator.Stop()
	}
	sealed := &protocol.SealedHeader{Header: protocol.Header{ChainID: f.chain.ID, Number: 1, Height: f.scheduler.Random().Uint64()}}
	binary.BigEndian.PutUint64(sealed.Seal[:], sealed.Header.Height)
	f.certificate = nil
	f.config = Config{
		Verifier: f.verifier, Responsiveness: f.responsiveness, DisablePrediction: f.disablePrediction,
		Sealed: sealed, Committees: f.chain.GetGenesisEpoch().NewCommittees(sealed.Seed()),
		OnCertificate: func(certificate *protocol.Certificate) {
			if err := f.chain.VerifyCertificate(certificate); err != nil || f.certificate != nil {
				f.t.Fatalf("invalid or second certificate: %v", err)
			}
			f.certificate = certificate
		},
		RequestBackups: func(_ protocol.ListSet, requests []wire.Committee) {
			if f.onRequest != nil {
				f.onRequest(requests)
			}
		},
	}
	f.aggregator = New(f.config)
	f.aggregator.AddListSet(nil)
}

func (f *fixture) makeVote(listSet protocol.ListSet, draw uint32, checkers []uint32) *protocol.Vote {
	vote := &protocol.Vote{HeaderHash: f.config.Sealed.Header.Hash(), ListSetHash: listSet.Hash(), Draw: draw, Checkers: checkers}
	message := f.chain.BuildVoteMessage(vote.HeaderHash, f.config.Committees.Seed, vote.ListSetHash, draw)
	vote.Signature = linearScheme{}.EncodeSignature(signLinear(message, checkers))
	return vote
}

func (f *fixture) makeCompleteVote(host int) *protocol.Vote {
	return f.makeVote(nil, 0, listCheckers(f.chain, host))
}

// makeBackupVotes returns the vote of each host in the committee, indexed by host.
func (f *fixture) makeBackupVotes(request wire.Committee) []*protocol.Vote {
	votes := make([]*protocol.Vote, len(f.chain.GetGenesisEpoch().Hosts))
	draw := f.config.Committees.Draw(request.Draw)
	for _, member := range draw.Committee(request.Bucket) {
		if host := f.chain.GetGenesisEpoch().FindHost(member); votes[host] == nil {
			var checkers []uint32
			for _, checker := range listCheckers(f.chain, host) {
				if bucket, _ := draw.Locate(checker); bucket == request.Bucket {
					checkers = append(checkers, checker)
				}
			}
			votes[host] = f.makeVote(nil, request.Draw, checkers)
		}
	}
	return votes
}

func (f *fixture) addVote(vote *protocol.Vote) {
	if err := f.aggregator.AddVote(f.chain.GetGenesisEpoch().FindHost(vote.Checkers[0]), vote, nil); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) waitForCertificate() bool {
	return f.scheduler.RunUntil(10*time.Second, func() bool { return f.certificate != nil })
}
