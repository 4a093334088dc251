// Package testchain builds chains in memory for tests: it holds every key, so it can sign anything.
// It is deterministic, executes naively, and panics on misuse.
package testchain

import (
	"crypto/sha256"
	"fmt"
	"math"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// genesisTimestampMS is 2027-01-01T00:00:00Z.
const genesisTimestampMS = 1_798_761_600_000

// Options are a network's sizes.
type Options struct {
	// Name seeds every key.
	Name                                   string
	ProducerCount, HostCount, AccountCount int
	protocol.Parameters
	// EpochDuration selects version 3 unless it is 0. The other settings are those of NewEpochSettings.
	EpochDuration time.Duration
	// Unit needs EpochDuration.
	Unit protocol.Unit
}

// NewOptions returns 4 producers, 6 hosts, 60 checkers, 4 buckets and 20 accounts.
func NewOptions() Options {
	parameters := protocol.NewDefaultParameters()
	parameters.CheckerCount, parameters.BucketCount, parameters.PipelineDepth = 60, 4, 1
	parameters.MaxBlockTransactions = 100_000 // The committed vectors have this value.
	return Options{Name: "testchain", ProducerCount: 4, HostCount: 6, AccountCount: 20, Parameters: parameters}
}

// Network is a genesis with all of its private keys. It is immutable.
type Network struct {
	Chain   *protocol.Chain
	Genesis *protocol.Genesis
	// NodeKeys holds the producers' keys, then the hosts'.
	NodeKeys []protocol.PrivateKey
	SealKeys []*bls.SecretKey
	// HostKeys holds each host's checker keys, and PoolKeys all of them.
	HostKeys []*protocol.BLSCheckerKeys
	PoolKeys *protocol.BLSCheckerKeys
	// GenesisBlock has number 0 and the genesis certificate.
	GenesisBlock *Block
}

// New returns a network whose accounts are the first derived test accounts.
func New(options Options) *Network {
	accounts := Accounts{}
	for index := range uint64(options.AccountCount) {
		accounts[GetAddress(index).TrieKey()] = trie.Account{Balance: protocol.TestAccountBalance}
	}
	return newNetwork(options, accounts, nil)
}

// NewTwoEpochs returns the keys of each epoch of one chain, whose second epoch starts at firstNumber. The epochs have
// equal sizes and share no key.
func NewTwoEpochs(firstNumber uint64) (chain *protocol.Chain, networks [2]*Network) {
	for index := range networks {
		options := NewOptions()
		options.Name = fmt.Sprint("epoch-", index)
		networks[index] = New(options)
	}
	next := *networks[1].Chain.GetGenesisEpoch()
	next.FirstNumber = firstNumber
	chain = requireValue(networks[0].Chain.WithEpoch(next))
	networks[0].Chain, networks[1].Chain = chain, chain
	return chain, networks
}

// NewSuccessor returns a network that starts from the state after a final block.
func NewSuccessor(options Options, last *Block) *Network {
	return newNetwork(options, last.Accounts, last.Certificate)
}

func newNetwork(options Options, accounts Accounts, predecessor *protocol.Certificate) *Network {
	deriveEntropy := func(purpose string, index int) [32]byte {
		return sha256.Sum256(fmt.Appendf(nil, "%s/%s/%d", options.Name, purpose, index))
	}
	genesis := &protocol.Genesis{Version: protocol.Version}
	network := &Network{Genesis: genesis, PoolKeys: &protocol.BLSCheckerKeys{}}
	for index := range options.ProducerCount + options.HostCount {
		network.NodeKeys = append(network.NodeKeys, protocol.NewPrivateKey(deriveEntropy("node", index)))
	}
	for checker := range int(options.CheckerCount) {
		key := bls.DeriveSecretKey(deriveEntropy("checker", checker))
		publicKey := key.PublicKey().Bytes()
		network.PoolKeys.Keys = append(network.PoolKeys.Keys, key)
		genesis.CheckerKeys = append(genesis.CheckerKeys, publicKey[:]...)
	}
	for host := range options.HostCount {
		first, end := host*int(options.CheckerCount)/options.HostCount, (host+1)*int(options.CheckerCount)/options.HostCount
		network.HostKeys = append(network.HostKeys, &protocol.BLSCheckerKeys{FirstChecker: uint32(first), Keys: network.PoolKeys.Keys[first:end]})
		nodeKey := network.NodeKeys[options.ProducerCount+host].PublicKey()
		genesis.Hosts = append(genesis.Hosts, protocol.Host{Name: fmt.Sprint("checker-", host), NodeKey: nodeKey, CheckerCount: uint32(end - first)})
	}
	sealKey, shares := bls.DealShares(deriveEntropy("seal", 0), protocol.Quorum(options.ProducerCount), options.ProducerCount)
	network.SealKeys = shares
	spec := &genesis.Spec
	*spec = protocol.Spec{
		Name: options.Name, IsTestNetwork: true, Parameters: options.Parameters, TimestampMS: genesisTimestampMS,
		StateRoot: accounts.ComputeRoot(), AccountCount: uint64(len(accounts)), SealKey: sealKey.Bytes(),
		RegistryHash: protocol.HashRegistry(genesis.CheckerKeys), HostsHash: protocol.HashHosts(genesis.Hosts),
	}
	for _, account := range accounts {
		spec.TotalSupply += account.Balance
	}
	for index, share := range shares {
		spec.Producers = append(spec.Producers, protocol.Producer{
			Name: fmt.Sprint("producer-", index), NodeKey: network.NodeKeys[index].PublicKey(), SealShareKey: share.PublicKey().Bytes(),
		})
	}
	if predecessor != nil {
		header := &predecessor.Header
		spec.Predecessor = protocol.Predecessor{ChainID: header.ChainID, Number: header.Number, HeaderHash: header.Hash()}
		genesis.PredecessorCertificate = protocol.Encode(predecessor)
	}
	if options.EpochDuration > 0 {
		spec.Epochs, spec.PipelineDepth = NewEpochSettings(spec, options.EpochDuration), max(spec.PipelineDepth, 1)
		spec.Epochs.Unit = options.Unit
	}
	network.Chain = requireValue(genesis.Open())
	certificate := network.Chain.GenesisCertificate()
	network.GenesisBlock = &Block{Block: protocol.Block{Header: certificate.Header}, Certificate: certificate, Accounts: accounts}
	return network
}

// ProvePossession fills Genesis.PossessionProofs, which New omits because they are slow.
func (n *Network) ProvePossession() {
	n.Genesis.PossessionProofs = nil
	for _, key := range n.PoolKeys.Keys {
		proof := key.ProvePossession()
		n.Genesis.PossessionProofs = append(n.Genesis.PossessionProofs, proof[:]...)
	}
}

// WithBlockInterval returns a copy of chain with the same ID and another block interval.
func WithBlockInterval(chain *protocol.Chain, interval time.Duration) *protocol.Chain {
	edited := chain.WrapSchemes(func(scheme protocol.Scheme) protocol.Scheme { return scheme })
	for _, epoch := range edited.ListEpochs() {
		epoch.BlockIntervalMS = uint32(interval.Milliseconds())
	}
	return edited
}

// WithIntervalChange returns a copy of chain with a further epoch from firstNumber on, which differs only in its interval.
func WithIntervalChange(chain *protocol.Chain, firstNumber uint64, interval time.Duration) *protocol.Chain {
	next := *chain.GetLatestEpoch()
	next.FirstNumber, next.BlockIntervalMS = firstNumber, uint32(interval.Milliseconds())
	return requireValue(chain.WithEpoch(next))
}

// GetAddress returns the address of a derived test account.
func GetAddress(index uint64) protocol.Address {
	return protocol.DeriveTestAccountKey(index).PublicKey().Address()
}

// NewTransfer returns a signed transfer between derived test accounts that never expires.
func (n *Network) NewTransfer(sender, recipient, amount, nonce uint64) protocol.Transfer {
	transfer := protocol.Transfer{Recipient: GetAddress(recipient), Amount: amount, Fee: n.Chain.GetGenesisEpoch().MinFee, Nonce: nonce, Expiry: math.MaxUint64}
	transfer.Sign(n.Chain.ID, protocol.DeriveTestAccountKey(sender))
	return transfer
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
