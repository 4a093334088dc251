package membership

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestHandlesAreStableWhileIndexesChangeBetweenEpochs(t *testing.T) {
	chain := testchain.New(testchain.NewOptions()).Chain
	members := ListGenesisMembers(chain)
	slices.Reverse(members)
	unbound, err := NewDirectory(members)
	if err != nil {
		t.Fatal(err)
	}
	before := unbound.Bind(chain)

	// The first producer and the first host leave, and a host with 10 checkers joins.
	next := *chain.GetGenesisEpoch()
	next.FirstNumber, next.Producers = 100, next.Producers[1:]
	next.Hosts = append(slices.Clone(next.Hosts[1:]), protocol.Host{Name: "joined", NodeKey: protocol.PublicKey{1}, CheckerCount: 10})
	extended, err := chain.WithEpoch(next)
	if err != nil {
		t.Fatal(err)
	}
	directory := before.Bind(extended)
	first, second := directory.GetEpoch(99), directory.GetEpoch(100)
	for _, test := range []struct{ actual, expected []wire.Peer }{
		{first.ProducerPeers, []wire.Peer{9, 8, 7, 6}},
		{first.HostPeers, []wire.Peer{5, 4, 3, 2, 1, 0}},
		{second.ProducerPeers, []wire.Peer{8, 7, 6}},
		{second.HostPeers, []wire.Peer{4, 3, 2, 1, 0, 10}},
		{directory.ListProducers(), []wire.Peer{9, 8, 7, 6}},
		{directory.ListHosts(), []wire.Peer{5, 4, 3, 2, 1, 0, 10}},
		{before.ListHosts(), first.HostPeers},
	} {
		if !slices.Equal(test.actual, test.expected) {
			t.Errorf("handles are %v, expected %v", test.actual, test.expected)
		}
	}
	// Each row has the producer index, host index and stake in the first epoch, and then in the second.
	for peer, expected := range map[wire.Peer][6]int{
		9:  {0, -1, 0, -1, -1, 0},
		8:  {1, -1, 0, 0, -1, 0},
		5:  {-1, 0, 10, -1, -1, 0},
		4:  {-1, 1, 10, -1, 0, 10},
		10: {-1, -1, 0, -1, 5, 10},
		11: {-1, -1, 0, -1, -1, 0},
		-1: {-1, -1, 0, -1, -1, 0},
	} {
		if actual := [6]int{
			first.GetProducerIndex(peer), first.GetHostIndex(peer), first.GetStake(peer),
			second.GetProducerIndex(peer), second.GetHostIndex(peer), second.GetStake(peer),
		}; actual != expected {
			t.Errorf("handle %d has the indexes and stakes %v, expected %v", peer, actual, expected)
		}
	}
	if first.FindCheckerPeer(0) != 5 || second.FindCheckerPeer(0) != 4 || directory.GetListEpoch(99) != second {
		t.Error("checker 0 or slot 99 belongs to the wrong epoch")
	}
}
