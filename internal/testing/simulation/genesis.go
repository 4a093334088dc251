package simulation

import (
	"fmt"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Account indexes. The workload uses those below workloadAccountCount, of which unfundedAccount is not in the genesis.
// The two probe accounts send nothing before healing.
const (
	unfundedAccount      = 0
	workloadAccountCount = 6
	directProbeAccount   = byzantine.TheftAccount
	listProbeAccount     = 7
	accountCount         = 8
	genesisBalance       = 1000
	bondAmount           = 50
	maxCheckerCount      = 512
	maxNodeCount         = 32 + leaverCount + joinerCount
)

// Ed25519 keys are the same for every seed, because expanding them would dominate a short run.
var getTestKeys = sync.OnceValue(func() (keys []protocol.PrivateKey) {
	for index := range uint64(accountCount + maxNodeCount) {
		keys = append(keys, protocol.DeriveTestAccountKey(index))
	}
	return keys
})

func getNodeKeys() []protocol.PrivateKey { return getTestKeys()[accountCount:] }

func getAddress(account int) protocol.Address { return getTestKeys()[account].PublicKey().Address() }

func newGenesisAccounts() testchain.Accounts {
	accounts := testchain.Accounts{}
	for account := unfundedAccount + 1; account < accountCount; account++ {
		accounts[getAddress(account).TrieKey()] = trie.Account{Balance: genesisBalance}
	}
	return accounts
}

// newChain returns a chain whose ID, and therefore whose list authors, depend on seed.
func newChain(seed uint64, s *scenario, scheme *linearScheme, epochDuration time.Duration) *protocol.Chain {
	accounts := newGenesisAccounts()
	spec := protocol.Spec{
		Name: fmt.Sprint("seed-", seed), IsTestNetwork: true, Parameters: s.Parameters, TimestampMS: uint64(looptest.Epoch.UnixMilli()),
		StateRoot: accounts.ComputeRoot(), AccountCount: uint64(len(accounts)), TotalSupply: uint64(len(accounts)) * genesisBalance,
	}
	for index := range s.ProducerCount {
		spec.Producers = append(spec.Producers, protocol.Producer{Name: fmt.Sprint("producer-", index), NodeKey: getNodeKeys()[index].PublicKey()})
	}
	var hosts []protocol.Host
	for index, count := range s.CheckerCounts {
		hosts = append(hosts, protocol.Host{Name: fmt.Sprint("host-", index), NodeKey: getNodeKeys()[s.ProducerCount+index].PublicKey(), CheckerCount: count})
	}
	spec.HostsHash = protocol.HashHosts(hosts)
	if epochDuration > 0 {
		return openVersion3Chain(spec, hosts, epochDuration).ReplaceSchemes(func(epoch *protocol.Epoch) protocol.Scheme {
			return scheme.selectKeys(listKeyIndexes(epoch)).selectSealKeys(epoch)
		})
	}
	assertSuccess(spec.Validate())
	return protocol.NewChain(spec, hosts, scheme.selectKeys(listKeyIndexes(&protocol.Epoch{Parameters: s.Parameters})))
}

func getPointSecret(index int) *bls.SecretKey {
	return bls.DeriveSecretKey([32]byte{byte(index), byte(index >> 8)})
}

// getPointKeys returns distinct BLS keys, which bond tables need. Only a deposit's signature uses them.
var getPointKeys = sync.OnceValue(func() (keys []protocol.BLSKey) {
	for index := range maxCheckerCount {
		keys = append(keys, getPointSecret(index).PublicKey().Bytes())
	}
	return keys
})

func openVersion3Chain(spec protocol.Spec, hosts []protocol.Host, epochDuration time.Duration) *protocol.Chain {
	genesis, keys := &protocol.Genesis{Hosts: hosts}, getPointKeys()
	for _, key := range keys[:spec.CheckerCount] {
		genesis.CheckerKeys = append(genesis.CheckerKeys, key[:]...)
	}
	for index := range spec.Producers {
		spec.Producers[index].SealShareKey = keys[index]
	}
	spec.RegistryHash, spec.SealKey = protocol.HashRegistry(genesis.CheckerKeys), keys[0]
	if epochDuration <= maxShortEpochDuration { // The first update is due at once.
		spec.TimestampMS -= uint64(epochDuration.Milliseconds())
	}
	spec.Epochs = testchain.NewEpochSettings(&spec, epochDuration)
	spec.Epochs.BondAmount, genesis.Spec = bondAmount, spec
	chain, err := genesis.Open()
	assertSuccess(err)
	return chain
}

// assertSuccess panics on an error that only a fault of the simulator can cause.
func assertSuccess(err error) {
	if err != nil {
		panic(err)
	}
}
