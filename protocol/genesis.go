package protocol

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol/bls"
)

// Genesis is the content of a genesis file, in JSON. Network addresses are not part of it.
type Genesis struct {
	Version int    `json:"version"`
	Spec    Spec   `json:"spec"`
	Hosts   []Host `json:"hosts"`
	// CheckerKeys holds the uncompressed public keys in pool order.
	CheckerKeys []byte `json:"checker_keys"`
	// PossessionProofs holds each checker's compressed proof of possession.
	PossessionProofs []byte `json:"possession_proofs"`
	// PredecessorCertificate is the encoded certificate of Spec.Predecessor's block, for a successor genesis.
	PredecessorCertificate []byte `json:"predecessor_certificate,omitempty"`
	// InheritedBonds is nil unless the predecessor had version 3. Epoch 1 appends them to the founders' bonds.
	InheritedBonds *BondTable `json:"inherited_bonds,omitempty"`
	// Migration is nil unless a chain of version 1 or 2 has moved to version 3. The genesis hash does not cover it.
	Migration *Migration `json:"migration,omitempty"`
}

// ParseGenesis decodes a genesis file.
func ParseGenesis(data []byte) (*Genesis, error) {
	var genesis Genesis
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&genesis); err != nil {
		return nil, fmt.Errorf("%w: genesis file: %w", ErrMalformed, err)
	}
	if genesis.Version != Version {
		return nil, fmt.Errorf("%w: genesis file has version %d, expected %d", ErrMalformed, genesis.Version, Version)
	}
	return &genesis, nil
}

// Light returns the part that a light client needs.
func (g *Genesis) Light() *LightGenesis {
	return &LightGenesis{Spec: g.Spec, CheckerKeys: g.CheckerKeys, PredecessorCertificate: g.PredecessorCertificate}
}

// Open checks that the spec commits to the hosts and keys, and returns the chain. It omits the slow checks of Verify.
// A chain of version 3, and one with a Migration, has its epoch 1.
func (g *Genesis) Open() (*Chain, error) {
	chain, err := g.openGenesisEpoch()
	var state *EpochState
	switch {
	case err != nil || g.Migration == nil && g.Spec.Epochs == nil:
		return chain, err
	case g.Migration == nil:
		if state, err = computeGenesisState(chain, g.InheritedBonds); err == nil {
			// A predecessor's deposits are inherited bonds, so the state of number 0 has none queued.
			chain.GetGenesisEpoch().CollectedDepositCount = state.Table.DepositCount
		}
	case g.Spec.Epochs != nil:
		err = newInvalidError("a genesis of version 3 has no migration")
	default:
		state, err = VerifyMigration(chain, g.Migration)
	}
	if err == nil {
		chain, err = ApplyEpochState(chain, state)
	}
	if err != nil {
		return nil, err
	}
	chain.GetLatestEpoch().migration, chain.GetLatestEpoch().inheritedBonds = g.Migration, g.InheritedBonds
	return chain, nil
}

func (g *Genesis) openGenesisEpoch() (*Chain, error) {
	var checkerCount uint64
	for _, host := range g.Hosts {
		if err := checkName(host.Name); err != nil {
			return nil, err
		}
		if host.CheckerCount == 0 {
			return nil, newInvalidError("host %q has no checker", host.Name)
		}
		checkerCount += uint64(host.CheckerCount)
	}
	if HashHosts(g.Hosts) != g.Spec.HostsHash || checkerCount != uint64(g.Spec.CheckerCount) {
		return nil, newInvalidError("hosts with %d checkers do not match hosts_hash or checker_count %d", checkerCount, g.Spec.CheckerCount)
	}
	if g.InheritedBonds == nil && g.Spec.InheritedBondsHash != (Hash{}) || g.InheritedBonds != nil && g.InheritedBonds.Hash() != g.Spec.InheritedBondsHash {
		return nil, newInvalidError("inherited_bonds does not match inherited_bonds_hash %s", g.Spec.InheritedBondsHash)
	}
	return g.Light().open(g.Hosts)
}

// Verify makes the checks that pinning the genesis hash stands for: distinct names and keys, every proof of
// possession, and seal share keys that lie on one polynomial with the seal key. It uses every core.
func (g *Genesis) Verify() error {
	chain, err := g.Open()
	if err != nil {
		return err
	}
	if err := g.checkDistinctMembers(); err != nil {
		return err
	}
	if err := chain.GetGenesisEpoch().Scheme.(*blsScheme).checkSealKeys(); err != nil {
		return err
	}
	if expected := int(g.Spec.CheckerCount) * bls.SignatureSize; len(g.PossessionProofs) != expected {
		return newInvalidError("possession_proofs has %d bytes, expected %d", len(g.PossessionProofs), expected)
	}
	if checker := bls.FindInvalidPossession(g.CheckerKeys, g.PossessionProofs); checker >= 0 {
		return newInvalidError("checker %d of host %q has no valid proof of possession", checker, g.Hosts[chain.GetGenesisEpoch().FindHost(uint32(checker))].Name)
	}
	return nil
}

func (g *Genesis) getCheckerKey(checker int) []byte {
	return g.CheckerKeys[checker*bls.PublicKeySize : (checker+1)*bls.PublicKeySize]
}

func (g *Genesis) checkDistinctMembers() error {
	nodes := append([]Host(nil), g.Hosts...)
	for _, producer := range g.Spec.Producers {
		nodes = append(nodes, Host{Name: producer.Name, NodeKey: producer.NodeKey})
	}
	names, nodeKeys, checkerKeys := map[string]bool{}, map[PublicKey]bool{}, map[BLSKey]bool{}
	for _, node := range nodes {
		if names[node.Name] || nodeKeys[node.NodeKey] {
			return newInvalidError("node %q repeats another node's name or node key", node.Name)
		}
		names[node.Name], nodeKeys[node.NodeKey] = true, true
	}
	for checker := range int(g.Spec.CheckerCount) {
		key := BLSKey(g.getCheckerKey(checker))
		if checkerKeys[key] {
			return newInvalidError("checker %d repeats another checker's key", checker)
		}
		checkerKeys[key] = true
	}
	return nil
}

// checkSealKeys checks that every window of a quorum of share keys interpolates to the seal key.
// Neighboring windows share quorum-1 points and the value at 0, so all lie on one polynomial.
func (s *blsScheme) checkSealKeys() error {
	quorum := Quorum(len(s.shareKeys))
	indexes := make([]int, len(s.shareKeys))
	for index, key := range s.shareKeys {
		indexes[index] = index
		if !key.Validate() {
			return newInvalidError("seal share key of producer %d is outside the subgroup", index)
		}
	}
	for start := 0; start+quorum <= len(indexes); start++ {
		if bls.CombinePublicKeys(indexes[start:start+quorum], s.shareKeys[start:start+quorum]).Bytes() != s.sealKey.Bytes() {
			return newInvalidError("seal share keys %d to %d do not interpolate to seal_key", start, start+quorum-1)
		}
	}
	return nil
}
