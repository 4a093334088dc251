package membership

import (
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestGenesisMembersKeepTheirHandlesAndOthersFollow(t *testing.T) {
	chain := testchain.New(testchain.NewOptions()).Chain
	added := Member{Key: protocol.PublicKey{1}, Name: "added"}
	directory, err := NewDirectory(append(ListGenesisMembers(chain), added))
	if err != nil {
		t.Fatal(err)
	}
	for expectedPeer, member := range map[wire.Peer]Member{
		1:                               {chain.GetGenesisEpoch().Producers[1].NodeKey, RoleProducer, chain.GetGenesisEpoch().Producers[1].Name},
		positions.GetHostPeer(chain, 2): {chain.GetGenesisEpoch().Hosts[2].NodeKey, RoleHost, chain.GetGenesisEpoch().Hosts[2].Name},
		positions.GetHostPeer(chain, len(chain.GetGenesisEpoch().Hosts)): added,
	} {
		if peer, exists := directory.FindPeer(member.Key); !exists || peer != expectedPeer || directory.GetMember(peer) != member {
			t.Errorf("%s has the handle %d (exists: %v), expected %d", member.Name, peer, exists, expectedPeer)
		}
	}
	if _, exists := directory.FindPeer(protocol.PublicKey{2}); exists {
		t.Error("an unknown key has a handle")
	}
}

func TestDuplicateKeyIsRefused(t *testing.T) {
	if _, err := NewDirectory([]Member{{Name: "a"}, {Name: "b"}}); err == nil || !strings.Contains(err.Error(), `"a" and "b"`) {
		t.Fatalf("error is %v, expected one that names both nodes", err)
	}
}
