package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestRunningMeshAcceptsAWaitingBondAndClosesItOnceItIsGone(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Minute
	changes, configs := testchain.NewPoolChanges(options), createConfigs(t, 2)
	bond, nodeKey, _ := testchain.NewBond(uint64(options.CheckerCount), protocol.BondWaiting)
	producerKey := changes.First.NodeKeys[0]
	addresses := map[protocol.PublicKey]string{producerKey.PublicKey(): configs[0].Listener.Addr().String()}
	// The newcomer has only the genesis.
	configs[0].Key, configs[0].Directory = producerKey, membership.NewChainDirectory(changes.Live)
	configs[1].Key, configs[1].Directory, configs[1].Listener = nodeKey, membership.NewChainDirectory(changes.First.Chain), nil
	configs[1].Directory.AddMember(membership.NewJoinedHost(bond.NodeKey))
	for index := range configs {
		configs[index].Addresses, configs[index].Overlay = addresses, configs[index].Directory.NewOverlay(func(peer wire.Peer) bool { return peer == 0 }, nil)
	}
	producer, newcomer, founders := startNode(t, configs[0]), startNode(t, configs[1]), changes.CopyBonds()
	changes.AddEpoch(append(slices.Clone(founders), bond))
	expectConnection(t, producer, newcomer)
	for range 3 {
		changes.AddEpoch(founders)
	}
	producer.expectEvent(t, "disconnect", newcomer.self)
	newcomer.expectEvent(t, "disconnect", producer.self)
}

// Any host can announce the address of a third party, which every leaf of that host then dials.
func TestDialsOfAnAnnouncedAddressBackOffUntilItsNodeHasAnswered(t *testing.T) {
	t.Parallel()
	const dialCount = 7
	configs := createConfigs(t, 2)
	thirdParty, announcerKey := configs[1].Listener, configs[1].Key.PublicKey()
	configs[0].removeAddress(1)
	configs[1].removeAddress(0)
	configs[0].GetAnnouncedAddress = func(key protocol.PublicKey) string {
		return map[protocol.PublicKey]string{announcerKey: thirdParty.Addr().String()}[key]
	}
	configs[0].AllowedRanges = loopbackRanges
	dialer := startNode(t, configs[0])
	var closeTime time.Time
	for index := range dialCount {
		socket, err := thirdParty.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if delay, minDelay := time.Since(closeTime), 640*time.Millisecond; index == dialCount-1 && delay < minDelay {
			t.Errorf("dial %d follows after %v, expected at least %v", index, delay, minDelay)
		}
		closeTime, _ = time.Now(), socket.Close()
	}
	expectConnection(t, dialer, startNode(t, configs[1]))
	dialer.stop()
	if link := dialer.links.At(1); link.unprovenDialCount != 0 {
		t.Errorf("unprovenDialCount is %d after a connection, expected 0", link.unprovenDialCount)
	}
}
