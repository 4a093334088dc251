package protocol_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func encodeGenesis(t testing.TB) []byte {
	options := testchain.NewOptions()
	options.CheckerCount = 6
	network := testchain.New(options)
	network.ProvePossession()
	data, err := json.Marshal(network.Genesis)
	requireNoError(t, err)
	return data
}

func TestGenesisVerificationNamesEachFault(t *testing.T) {
	data := encodeGenesis(t)
	rehash := func(g *protocol.Genesis) {
		g.Spec.RegistryHash, g.Spec.HostsHash = protocol.HashRegistry(g.CheckerKeys), protocol.HashHosts(g.Hosts)
	}
	for expectedError, edit := range map[string]func(*protocol.Genesis){
		"":                      func(*protocol.Genesis) {},
		"proof of possession":   func(g *protocol.Genesis) { copy(g.PossessionProofs[96:], g.PossessionProofs[:96]) },
		"possession_proofs has": func(g *protocol.Genesis) { g.PossessionProofs = nil },
		"registry_hash":         func(g *protocol.Genesis) { copy(g.CheckerKeys[96:], g.CheckerKeys[:96]) },
		"repeats another checker": func(g *protocol.Genesis) {
			copy(g.CheckerKeys[96:], g.CheckerKeys[:96])
			rehash(g)
		},
		"key 0": func(g *protocol.Genesis) {
			infinity := protocol.BLSKey{0x40}
			copy(g.CheckerKeys, infinity[:])
			rehash(g)
		},
		"hosts_hash":           func(g *protocol.Genesis) { g.Hosts[0].NodeKey[0] ^= 1 },
		"repeats another node": func(g *protocol.Genesis) { g.Spec.Producers[0].NodeKey = g.Hosts[0].NodeKey },
		"do not interpolate":   func(g *protocol.Genesis) { g.Spec.Producers[3].SealShareKey = g.Spec.SealKey },
		"bucket_count is 7":    func(g *protocol.Genesis) { g.Spec.BucketCount = 7 },
		"do not fit":           func(g *protocol.Genesis) { g.Spec.MaxPayloadSize = 4096 },
	} {
		genesis, err := protocol.ParseGenesis(data)
		requireNoError(t, err)
		edit(genesis)
		if err := genesis.Verify(); (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error is %v, expected %q", err, expectedError)
		}
	}
}

func TestLightGenesisOpensOnlyUnderItsHash(t *testing.T) {
	f := getFixture()
	forEachFlippedByte(protocol.Encode(f.Genesis.Light()), func(offset int, data []byte) {
		var genesis protocol.LightGenesis
		if protocol.Decode(data, &genesis) != nil {
			return
		}
		if _, err := genesis.Open(f.Chain.ID); err == nil {
			t.Fatalf("light genesis still opens after flipping byte %d", offset)
		}
	})
}

func FuzzParseGenesis(f *testing.F) {
	f.Add(encodeGenesis(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		genesis, err := protocol.ParseGenesis(data)
		if err != nil || genesis.Verify() != nil {
			return
		}
		if _, err := genesis.Light().Open(genesis.Spec.Hash()); err != nil {
			t.Fatalf("a verified genesis does not open: %v", err)
		}
	})
}
