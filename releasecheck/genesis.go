package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

const genesisBalance = 1_000_000_000

// Parameters are the genesis parameters, in the order of their encoding.
type Parameters struct {
	CheckerCount         uint32 `json:"checker_count"`
	BucketCount          uint32 `json:"bucket_count"`
	MaxDraws             uint32 `json:"max_draws"`
	BlockIntervalMS      uint32 `json:"block_interval_ms"`
	MaxClockDriftMS      uint32 `json:"max_clock_drift_ms"`
	MaxBlockTransactions uint32 `json:"max_block_transactions"`
	MaxPayloadSize       uint32 `json:"max_payload_size"`
	ListAuthorCount      uint32 `json:"list_author_count"`
	MaxListTransactions  uint32 `json:"max_list_transactions"`
	MinFee               uint64 `json:"min_fee,string"`
	// PipelineDepth is 0 in version 1.
	PipelineDepth uint32 `json:"pipeline_depth"`
}

// computeListLimits returns the most lists of a list set, A × W, and the most listed transfers of a block, A × W × L.
func (p *Parameters) computeListLimits(isVersion3 bool) (listCount, transferCount int) {
	sizeBudget := uint32(4096)
	if isVersion3 {
		sizeBudget *= 2
	} else if p.PipelineDepth == 0 {
		return int(p.ListAuthorCount), int(p.ListAuthorCount * p.MaxListTransactions)
	}
	divideRoundingUp := func(dividend, divisor uint32) uint32 { return (dividend + divisor - 1) / divisor }
	authorCount := min(p.ListAuthorCount, divideRoundingUp(p.BlockIntervalMS, 25))
	window := max(2, divideRoundingUp(2000, p.BlockIntervalMS)) + divideRoundingUp(p.ListAuthorCount, authorCount)
	length := min(p.MaxListTransactions, min(p.BucketCount*(p.MaxPayloadSize/sizeBudget), 4096)/(authorCount*window))
	return int(authorCount * window), int(authorCount * window * length)
}

// computeStallMS returns the stall timeout of docs/operations.md: the time without a new block after which a node is not ready.
func (p *Parameters) computeStallMS() int64 { return max(4*int64(p.BlockIntervalMS)+1000, 2000) }

// computeMaxLagMS returns how late a block may reach a node that then counts it as current, also by docs/operations.md.
func (p *Parameters) computeMaxLagMS() int64 { return int64(p.BlockIntervalMS) + 1000 }

// computeStaleMS returns the time after a block is final from which no node is ready without a later one.
func (p *Parameters) computeStaleMS() int64 { return p.computeMaxLagMS() + p.computeStallMS() }

// computeMaxHeadAgeMS returns the age of docs/http-api.md above which a read needs allow_stale.
func (p *Parameters) computeMaxHeadAgeMS() int64 { return int64(p.BlockIntervalMS) + 3000 }

// computeProgressMS returns the time in which a working quorum must make a block and a list. No promise bounds that time.
func (p *Parameters) computeProgressMS() int64 { return 2 * p.computeStallMS() }

// computeTimeUnitMS returns the unit of outages, which polls must be able to see at any block interval.
func (p *Parameters) computeTimeUnitMS() int64 { return max(int64(p.BlockIntervalMS), 1000) }

// Genesis is the content of genesis.json, the only input that the checks trust.
type Genesis struct {
	Spec struct {
		Name          string
		IsTestNetwork bool `json:"test_network"`
		Parameters    Parameters
		TimestampMS   uint64 `json:"timestamp_ms"`
		StateRoot     Hash   `json:"state_root"`
		AccountCount  uint64 `json:"account_count"`
		TotalSupply   uint64 `json:"total_supply,string"`
		RegistryHash  Hash   `json:"registry_hash"`
		HostsHash     Hash   `json:"hosts_hash"`
		SealKey       string `json:"seal_key"`
		Producers     []struct {
			Name         string
			NodeKey      Hash   `json:"node_key"`
			SealShareKey string `json:"seal_share_key"`
		}
		// Epochs is nil unless the chain starts with version 3.
		Epochs *epochSettings
	}
	Hosts []struct {
		Name         string
		CheckerCount int `json:"checker_count"`
	}
	CheckerKeys []byte `json:"checker_keys"`
}

// network holds what verification needs from a genesis.
type network struct {
	Genesis
	Parameters
	chainID            Hash
	sealKey            *blst.P1Affine
	genesisPool        *pool
	genesisCertificate []byte
	// configuration is the encoded configuration 0 of a chain that starts with version 3.
	configuration []byte
	// epochs holds the proven epochs, from index 1 on.
	epochs []epoch
}

// parseNetwork accepts a test network that has no predecessor.
func parseNetwork(genesisJSON []byte) (*network, error) {
	n := &network{}
	if err := json.Unmarshal(genesisJSON, &n.Genesis); err != nil {
		return nil, fmt.Errorf("parse genesis: %w", err)
	}
	spec, p := &n.Spec, n.Spec.Parameters
	n.Parameters = p
	if !spec.IsTestNetwork {
		return nil, errors.New("genesis has test_network false, so its account keys cannot be derived")
	}
	if len(n.CheckerKeys) != int(p.CheckerCount)*publicKeySize || hashTagged(tagRegistry, n.CheckerKeys) != spec.RegistryHash {
		return nil, errors.New("genesis checker_keys do not match checker_count and registry_hash")
	}
	n.genesisPool = &pool{Parameters: p}
	var hostNames []string // Indexed by checker.
	for _, host := range n.Hosts {
		hostNames = append(hostNames, slices.Repeat([]string{host.Name}, max(host.CheckerCount, 0))...)
	}
	if len(hostNames) != int(p.CheckerCount) {
		return nil, errors.New("the genesis hosts do not have checker_count checkers")
	}
	for index, name := range hostNames {
		n.genesisPool.members = append(n.genesisPool.members, member{new(blst.P1Affine).Deserialize(n.CheckerKeys[index*publicKeySize:][:publicKeySize]), name, index})
	}
	sealKey, err := hex.DecodeString(spec.SealKey)
	n.sealKey = new(blst.P1Affine).Deserialize(sealKey)
	if err != nil || n.sealKey == nil || slices.ContainsFunc(n.genesisPool.members, func(m member) bool { return m.key == nil }) {
		return nil, errors.New("genesis seal_key or a checker key is not a G1 point")
	}
	encoded := slices.Concat([]byte{1}, encodeBytes([]byte(spec.Name)), []byte{1})
	for _, value := range []uint32{p.CheckerCount, p.BucketCount, p.MaxDraws, p.BlockIntervalMS, p.MaxClockDriftMS,
		p.MaxBlockTransactions, p.MaxPayloadSize, p.ListAuthorCount, p.MaxListTransactions} {
		encoded = append(encoded, encodeU32(value)...)
	}
	if encoded = append(encoded, encodeU64(p.MinFee)...); p.PipelineDepth > 0 {
		encoded = slices.Concat([]byte{2}, encoded[1:], encodeU32(p.PipelineDepth))
	}
	encoded = slices.Concat(encoded, encodeU64(spec.TimestampMS), spec.StateRoot[:], encodeU64(spec.AccountCount),
		encodeU64(spec.TotalSupply), spec.RegistryHash[:], spec.HostsHash[:], sealKey, encodeU32(uint32(len(spec.Producers))))
	for _, producer := range spec.Producers {
		shareKey, err := hex.DecodeString(producer.SealShareKey)
		if err != nil {
			return nil, fmt.Errorf("seal_share_key of %s: %w", producer.Name, err)
		}
		encoded = slices.Concat(encoded, encodeBytes([]byte(producer.Name)), producer.NodeKey[:], shareKey)
	}
	if spec.Epochs != nil {
		if n.configuration, err = n.encodeConfiguration(spec.Epochs); err != nil {
			return nil, err
		}
		encoded[0] = 3
	}
	n.chainID = hashTagged(tagGenesis, encoded, make([]byte, 32+8+32), n.configuration)
	n.genesisCertificate = slices.Concat([]byte{1}, n.chainID[:], make([]byte, 8+8), encodeU64(spec.TimestampMS), make([]byte, 32+32),
		spec.RegistryHash[:], spec.StateRoot[:], make([]byte, 4+32+32), make([]byte, signatureSize+4+4+4+signatureSize))
	return n, nil
}

func deriveAccountKey(index uint64) ed25519.PrivateKey {
	seed := sha256.Sum256(append([]byte("bucketchain/v1/test-account\x00"), encodeU64(index)...))
	return ed25519.NewKeyFromSeed(seed[:])
}

func getPublicKey(key ed25519.PrivateKey) Hash { return Hash(key[ed25519.SeedSize:]) }

func computeAddress(publicKey Hash) Hash { return hashTagged(tagAddress, publicKey[:]) }

func deriveAddress(index uint64) Hash { return computeAddress(getPublicKey(deriveAccountKey(index))) }
