package recovery_test

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/recovery"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// startGuard starts a founder of chain at the first number of the latest epoch, with the record in fileSystem.
func (f *limitFixture) startGuard(t *testing.T, chain *protocol.Chain, host int, fileSystem storage.FileSystem) *recovery.Guard {
	return f.startGuardWithKeys(t, chain, signer.Keyring{NodeKey: chain.GetGenesisEpoch().Hosts[host].NodeKey, Keys: f.testChain.HostKeys[host]}, fileSystem)
}

func (f *limitFixture) startGuardWithKeys(t *testing.T, chain *protocol.Chain, keyring signer.Keyring, fileSystem storage.FileSystem) *recovery.Guard {
	self, _ := membership.NewChainDirectory(chain).FindPeer(keyring.NodeKey)
	e := environment.New(f.scheduler.NewLoop(), environment.Options{
		Chain: chain, Self: self, Network: f, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 1)),
	})
	e.SetFinalNumber(chain.GetLatestEpoch().FirstNumber)
	keys, err := signer.Open(signer.Options{Chain: chain, Keyring: keyring, Loop: e.Loop, FileSystem: fileSystem, Logger: e.Logger})
	if err != nil {
		t.Fatal(err)
	}
	return recovery.NewGuard(recovery.Options{Environment: e, Signer: keys, Finality: f, Headers: f, Lists: f})
}

func TestLastNumberSurvivesChangesOfThePool(t *testing.T) {
	const holderHost, ownerHost, ownerCheckerCount, lastNumber = 2, 1, 10, 9999
	newcomer, _, _ := testchain.NewBond(1000, protocol.BondActive)
	for name, edit := range map[string]func(bonds []protocol.Bond) []protocol.Bond{
		"a host joins":           func(bonds []protocol.Bond) []protocol.Bond { return append(bonds, newcomer) },
		"an earlier host leaves": func(bonds []protocol.Bond) []protocol.Bond { return bonds[ownerCheckerCount:] },
		"the owner loses a checker": func(bonds []protocol.Bond) []protocol.Bond {
			bonds[ownerCheckerCount].Status = protocol.BondClosed
			return bonds
		},
		"the owner leaves": func(bonds []protocol.Bond) []protocol.Bond { return bonds[2*ownerCheckerCount:] },
	} {
		t.Run(name, func(t *testing.T) {
			options := testchain.NewOptions()
			options.EpochDuration, options.CheckerCount = time.Hour, uint32(options.HostCount*ownerCheckerCount)
			changes, disk := testchain.NewPoolChanges(options), storage.NewMemoryFileSystem()
			chain, f := changes.Live, &limitFixture{fixture: fixture{testChain: changes.First, scheduler: looptest.NewScheduler(1)}}
			if err := signer.CreateRecord(disk, chain.ID, chain.GetGenesisEpoch().Hosts[holderHost].NodeKey); err != nil {
				t.Fatal(err)
			}
			owner, holder := f.startGuard(t, chain, ownerHost, storage.NewMemoryFileSystem()), f.startGuard(t, chain, holderHost, disk)
			owner.Signer.RestoreLastNumber(lastNumber)
			holder.HandleQuery(owner.Self, &wire.RecoveryQuery{SenderLimit: owner.Signer.GetLimit()})
			// The holder restarts in each of two later pools.
			for _, edit := range []func([]protocol.Bond) []protocol.Bond{edit, func(bonds []protocol.Bond) []protocol.Bond { return bonds[:len(bonds)-2] }} {
				f.scheduler.RunFor(time.Second)
				changes.AddEpoch(edit(changes.CopyBonds()))
				holder = f.startGuard(t, chain, holderHost, disk)
			}
			rebuilt := f.startGuard(t, chain, ownerHost, storage.NewMemoryFileSystem())
			holder.HandleQuery(rebuilt.Self, &wire.RecoveryQuery{})
			answer := f.sent.(*wire.RecoveryAnswer)
			if answer.ReceiverLimit == nil {
				t.Fatal("the holder returns no limit")
			}
			forged := *answer
			forged.ReceiverLimit = new(*answer.ReceiverLimit)
			forged.ReceiverLimit.LastNumber--
			rebuilt.HandleAnswer(positions.GetHostPeer(chain, holderHost+1), &forged)
			rebuilt.HandleAnswer(holder.Self, answer)
			f.scheduler.RunFor(time.Second)
			if restored := rebuilt.Signer.GetLastNumber(); restored == nil || *restored != lastNumber {
				t.Errorf("the rebuilt host has the last number %v, expected %d", restored, lastNumber)
			}
		})
	}
}

// requestLimitAsNewcomer returns the copy that a joining host gets from a holder of one founder's limit, or nil,
// after edit has changed the bonds.
func requestLimitAsNewcomer(t *testing.T, edit func(bonds []protocol.Bond)) *wire.SigningLimit {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	changes, disk := testchain.NewPoolChanges(options), storage.NewMemoryFileSystem()
	chain, f := changes.Live, &limitFixture{fixture: fixture{testChain: changes.First, scheduler: looptest.NewScheduler(1)}}
	owner, holder := f.startGuard(t, chain, 0, storage.NewMemoryFileSystem()), f.startGuard(t, chain, 1, storage.NewMemoryFileSystem())
	owner.Signer.RestoreLastNumber(9999)
	holder.HandleQuery(owner.Self, &wire.RecoveryQuery{SenderLimit: owner.Signer.GetLimit()})
	f.scheduler.RunFor(time.Second)
	bond, _, _ := testchain.NewBond(1000, protocol.BondActive)
	bonds := changes.CopyBonds()
	edit(bonds)
	holder.SetFinalNumber(changes.AddEpoch(append(bonds, bond)).FirstNumber)
	if err := signer.CreateRecord(disk, chain.ID, bond.NodeKey); err != nil {
		t.Fatal(err)
	}
	newcomer := f.startGuardWithKeys(t, chain, signer.Keyring{NodeKey: bond.NodeKey}, disk)
	newcomer.HandleConnect(holder.Self)
	holder.HandleQuery(newcomer.Self, f.sent.(*wire.RecoveryQuery))
	newcomer.HandleAnswer(holder.Self, f.sent.(*wire.RecoveryAnswer))
	f.scheduler.RunFor(time.Second)
	return newcomer.Signer.FindLowestLimit(chain.GetGenesisEpoch().Hosts[0].NodeKey, 0)
}

func TestJoiningHostGetsTheLastNumberOfAnAbsentHost(t *testing.T) {
	if requestLimitAsNewcomer(t, func([]protocol.Bond) {}) == nil {
		t.Error("the joining host has no copy of the last number")
	}
}

func TestKnownBugRetiredCopyOfALastNumberReachesNoOtherHost(t *testing.T) {
	var violation error
	if requestLimitAsNewcomer(t, func(bonds []protocol.Bond) { bonds[0].Status = protocol.BondClosed }) == nil {
		violation = errors.New("the joining host has no copy of the last number of a host that has lost a checker")
	}
	knownbug.ExpectFailure(t, violation)
}
