package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// The default test chain has 4 producers, and 6 hosts with 10 checkers each.
const (
	founderCount, genesisCheckerCount, hostCheckerCount = 10, 60, 10
	firstHost                                           = wire.Peer(4)
)

func newPoolChanges() *testchain.PoolChanges {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	return testchain.NewPoolChanges(options)
}

func TestHostIsAdmittedFromItsWaitingBondUntilThreeEpochsLackIt(t *testing.T) {
	changes := newPoolChanges()
	directory, founders := NewChainDirectory(changes.Live), changes.CopyBonds()
	bond, _, _ := testchain.NewBond(genesisCheckerCount, protocol.BondWaiting)
	joiner := directory.AddMember(NewJoinedHost(bond.NodeKey))
	active := bond
	active.Status = protocol.BondActive
	for _, step := range []struct {
		name                 string
		bonds                []protocol.Bond
		isAdmitted, isInPool bool
	}{
		{"no bond", nil, false, false},
		{"waiting", []protocol.Bond{bond}, true, false},
		{"active", []protocol.Bond{active}, true, true},
		{"absent from one epoch", nil, true, false},
		{"absent from two epochs", nil, true, false},
		{"absent from three epochs", nil, false, false},
	} {
		changes.AddEpoch(slices.Concat(founders, step.bonds))
		_, hasID := directory.FindNode(founderCount)
		if directory.IsAdmitted(joiner) != step.isAdmitted || hasID != step.isAdmitted || directory.GetLatestEpoch().IsHost(joiner) != step.isInPool {
			t.Errorf("%s: admitted %t, has a node ID %t, in the pool %t", step.name, directory.IsAdmitted(joiner), hasID, directory.GetLatestEpoch().IsHost(joiner))
		}
	}
	if peer, _ := directory.FindPeer(bond.NodeKey); peer != joiner || directory.CountMembers() != founderCount+1 {
		t.Errorf("the host has handle %d of %d, expected %d of %d", peer, directory.CountMembers(), joiner, founderCount+1)
	}
}

func TestNodeThatSkipsStatesAgreesOnNodeIDsAndPoolNumbers(t *testing.T) {
	changes := newPoolChanges()
	complete := NewChainDirectory(changes.Live)
	first, _, _ := testchain.NewBond(genesisCheckerCount, protocol.BondActive)
	second, _, _ := testchain.NewBond(genesisCheckerCount+1, protocol.BondActive)
	changes.AddEpoch(append(changes.CopyBonds(), first))
	lastChange := changes.AddEpoch(append(changes.CopyBonds()[:genesisCheckerCount], second))
	changes.AddEpoch(changes.CopyBonds())

	live, advance := protocol.NewLiveChain(changes.First.Chain)
	skipping := NewChainDirectory(live)
	for _, state := range changes.States[2:4] {
		extended, err := protocol.ApplyEpochRecord(live.GetSnapshot(), &state.Record)
		if err != nil {
			t.Fatal(err)
		}
		advance(extended)
	}
	if !skipping.IsAdmitted(firstHost) {
		t.Error("a node without a later bond table does not keep the hosts of its last one")
	}
	extended, err := protocol.ApplyEpochState(live.GetSnapshot(), changes.States[4])
	if err != nil {
		t.Fatal(err)
	}
	advance(extended)
	for name, directory := range map[string]*Directory{"complete": complete, "skipping": skipping} {
		peer, _ := directory.FindNode(founderCount + 1)
		if epoch := directory.GetLatestEpoch(); directory.GetMember(peer).Key != second.NodeKey || !epoch.IsHost(peer) || epoch.PoolNumber != lastChange.FirstNumber {
			t.Errorf("%s: the second bond's node ID names %s, and the pool number is %d, expected %d", name, directory.GetMember(peer).Name, epoch.PoolNumber, lastChange.FirstNumber)
		}
	}
}

func TestMeshHostThatHasLeftIsNoUplink(t *testing.T) {
	changes := newPoolChanges()
	directory, leaf := NewChainDirectory(changes.Live), firstHost+1
	overlay := directory.NewOverlay(func(peer wire.Peer) bool { return peer <= firstHost }, nil)
	remaining := changes.CopyBonds()[hostCheckerCount:]
	for range admittedEpochCount {
		if !slices.Contains(overlay.GetUplinks(leaf)[:], firstHost) {
			t.Fatal("the only mesh host is no uplink while it is admitted")
		}
		changes.AddEpoch(remaining)
	}
	if uplinks := overlay.GetUplinks(leaf); slices.Max(uplinks[:]) >= firstHost {
		t.Errorf("the uplinks are %v, expected only producers", uplinks)
	}
}

func TestLaterProducerOfTheAddressBookIsAnUplinkWithoutAnIndex(t *testing.T) {
	changes, key := newPoolChanges(), protocol.PublicKey{1}
	directory := NewChainDirectory(changes.Live)
	directory.AddLaterProducers([]protocol.PublicKey{key, directory.GetMember(firstHost).Key})
	changes.AddEpoch(changes.CopyBonds())
	producer, _ := directory.FindPeer(key)
	overlay := directory.NewOverlay(func(peer wire.Peer) bool { return peer == producer }, nil)
	if overlay.GetUplinks(firstHost)[0] != producer || directory.GetLatestEpoch().IsProducer(producer) || directory.IsProducer(firstHost) {
		t.Errorf("the uplinks are %v, expected %d; or a role has changed", overlay.GetUplinks(firstHost), producer)
	}
}

func TestReplacedProducerWithAWaitingBondIsAHost(t *testing.T) {
	changes := newPoolChanges()
	directory, configuration := NewChainDirectory(changes.Live), *changes.Live.GetLatestEpoch().Configuration
	const replaced = wire.Peer(0)
	bond, _, _ := testchain.NewBond(genesisCheckerCount, protocol.BondWaiting)
	bond.NodeKey, configuration.Producers = configuration.Producers[replaced].NodeKey, slices.Clone(configuration.Producers)
	configuration.Sequence, configuration.Producers[replaced].NodeKey = 1, protocol.PublicKey{1}
	bonds := append(changes.CopyBonds(), bond)
	changes.AddConfiguredEpoch(bonds, &configuration)
	// It stays a producer while an admitted epoch has it as one.
	for age, isProducer := range []bool{true, true, false, false} {
		if directory.IsProducer(replaced) != isProducer || slices.Contains(directory.ListProducers(), replaced) != isProducer || slices.Contains(directory.ListHosts(), replaced) == isProducer {
			t.Errorf("%d epochs after the replacement, the producers are %v and the hosts %v", age, directory.ListProducers(), directory.ListHosts())
		}
		changes.AddEpoch(bonds)
	}
}
