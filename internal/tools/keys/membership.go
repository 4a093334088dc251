package keys

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

// FindIndex returns the node's index among the producers or the hosts of genesis, whose opened form is chain.
// It fails unless the genesis lists exactly this node's name and keys.
func (p *Private) FindIndex(genesis *protocol.Genesis, chain *protocol.Chain) (int, error) {
	nodeKey := p.NodeKey.PublicKey()
	var index int
	if p.Role == api.RoleProducer {
		index = slices.IndexFunc(chain.GetGenesisEpoch().Producers, func(producer protocol.Producer) bool { return producer.NodeKey == nodeKey && producer.Name == p.Name })
	} else {
		index = slices.IndexFunc(chain.GetGenesisEpoch().Hosts, func(host protocol.Host) bool { return host.NodeKey == nodeKey && host.Name == p.Name })
	}
	if index < 0 {
		return 0, fmt.Errorf("genesis %s has no %s named %q with node key %x", chain.ID, p.Role, p.Name, nodeKey)
	}
	if p.Role == api.RoleProducer {
		if p.SealShare == nil {
			return 0, fmt.Errorf("producer %q has no seal share; run 'bucketchain dkg finish'", p.Name)
		}
		if p.SealShare.PublicKey().Bytes() != chain.GetGenesisEpoch().Producers[index].SealShareKey {
			return 0, fmt.Errorf("seal share of producer %q does not match its seal_share_key in genesis %s", p.Name, chain.ID)
		}
		return index, nil
	}
	var publicKeys []byte
	for _, key := range p.CheckerKeys {
		encoded := key.PublicKey().Bytes()
		publicKeys = append(publicKeys, encoded[:]...)
	}
	first, end := chain.GetGenesisEpoch().CheckerRange(index)
	if !bytes.Equal(publicKeys, genesis.CheckerKeys[int(first)*bls.PublicKeySize:int(end)*bls.PublicKeySize]) {
		return 0, fmt.Errorf("the %d checker keys of host %q are not checkers %d to %d of genesis %s", len(p.CheckerKeys), p.Name, first, end-1, chain.ID)
	}
	return index, nil
}
