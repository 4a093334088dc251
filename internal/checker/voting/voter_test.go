package voting_test

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/blocks"
	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/checker/budget"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/checker/verification"
	"github.com/sitarapay/bucketchain/internal/checker/voting"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// stubs implements the network, the inclusion lists and the storage.
type stubs struct{ votes []*wire.Vote }

func (s *stubs) Send(message wire.Message, _ ...wire.Peer) {
	s.votes = append(s.votes, message.(*wire.Vote))
}
func (*stubs) IsConnected(wire.Peer) bool                             { return true }
func (*stubs) GetCertifiedList(protocol.Hash) *protocol.CertifiedList { return nil }
func (*stubs) FindUnknownLists(set protocol.ListSet) protocol.ListSet { return set }
func (*stubs) AddInputs(uint64, bucketstore.Inputs)                   {}
func (*stubs) AfterSync(callback func())                              { callback() }
func (*stubs) IsBacklogged() bool                                     { return false }

func TestChildIsVerifiedAtOnceAndSignedOnlyOnceItIsJustified(t *testing.T) {
	network, scheduler, stub := testchain.New(testchain.NewOptions()), looptest.NewScheduler(1), &stubs{}
	chain, fail := network.Chain, func(err error) { t.Fatal(err) }
	e := environment.New(scheduler.NewLoop(), environment.Options{
		Chain: chain, Self: positions.GetHostPeer(chain, 0), Network: stub, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 1)), Fail: fail,
	})
	keys, signerErr := signer.Open(signer.Options{Chain: chain, Keyring: signer.Keyring{NodeKey: chain.GetGenesisEpoch().Hosts[0].NodeKey, Keys: network.HostKeys[0]}, Loop: e.Loop, FileSystem: storage.NewMemoryFileSystem(), OnFatal: fail})
	store, storeErr := records.Open(storage.NewMemoryDatabase(), chain, records.NewArchiveRetention())
	if err := errors.Join(signerErr, storeErr); err != nil {
		t.Fatal(err)
	}
	keys.Enable(signer.Floors{})
	parent := network.BuildBlock(network.GenesisBlock)
	built, verifiedHeights := []*testchain.Block{parent, network.BuildBlock(parent)}, map[uint64]bool{}
	voter := voting.New(voting.Options{
		Environment: e, Signer: keys, Records: store, Lists: stub, Storage: stub, NewBudget: budget.NewFactory(e.Loop, nil),
		IsDecided: func(uint64) bool { return false },
		MaySign:   func(*protocol.Header) bool { return true }, GetHoldDelay: func(uint64) time.Duration { return 0 },
		Verification: verification.Options{
			Loop: e.Loop, ListCheckers: func(epoch *membership.Epoch) []uint32 { return keys.GetKeys(epoch.Epoch).Checkers },
			Fetch: func(header *protocol.Header, _ *protocol.Committees, bucket uint32, _ func(wire.Peer) bool, done func(*protocol.BucketData)) {
				e.Loop.Post(func() { done(&built[header.Height-1].Buckets[bucket]) })
			},
			OnValid: func(block *protocol.BlockContext, _ *protocol.BucketData, _ protocol.BucketResult) {
				if verifiedHeights[block.Header.Height] = true; verifiedHeights[block.Header.Height+1] {
					t.Errorf("a bucket of height %d was verified after one of its child", block.Header.Height)
				}
			},
		},
	}, 0)
	var opened []*blocks.Block
	for _, source := range built {
		block := &blocks.Block{
			Epoch:  e.GetCurrentEpoch(),
			Sealed: source.Sealed, Hash: source.Header.Hash(), Committees: chain.GetGenesisEpoch().NewCommittees(source.Sealed.Seed()), Context: source.Context, RecordStage: func(string) {},
		}
		opened = append(opened, block)
		voter.OpenBlock(block)
		voter.RequestVote(block, 0, nil)
	}
	for index, block := range opened {
		if scheduler.RunFor(time.Second); len(stub.votes) != index || len(verifiedHeights) != 2 {
			t.Fatalf("%d justified blocks have %d votes, and the verified heights are %v", index, len(stub.votes), verifiedHeights)
		}
		block.Justification = &signer.Block{Sealed: block.Sealed, Parent: block.Context.Named}
		voter.AdvanceBlock(block)
		if scheduler.RunFor(time.Second); len(stub.votes) != index+1 || chain.GetGenesisEpoch().VerifyVote(block.Sealed, &stub.votes[index].Vote) != nil {
			t.Fatalf("height %d has no valid vote among %+v", block.GetHeight(), stub.votes)
		}
	}
}
