package succession

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

// memberKeys are the encoded public keys of one member, or the seal key.
type memberKeys struct {
	name string
	keys []string
}

func listMemberKeys(genesis *protocol.Genesis) []memberKeys {
	members := []memberKeys{{"the seal", []string{string(genesis.Spec.SealKey[:])}}}
	for _, producer := range genesis.Spec.Producers {
		members = append(members, memberKeys{fmt.Sprintf("producer %q", producer.Name), []string{string(producer.NodeKey[:]), string(producer.SealShareKey[:])}})
	}
	checkerKeys := genesis.CheckerKeys
	for _, host := range genesis.Hosts {
		member, size := memberKeys{fmt.Sprintf("host %q", host.Name), []string{string(host.NodeKey[:])}}, min(int(host.CheckerCount)*bls.PublicKeySize, len(checkerKeys))
		for key := range slices.Chunk(checkerKeys[:size], bls.PublicKeySize) {
			member.keys = append(member.keys, string(key))
		}
		members, checkerKeys = append(members, member), checkerKeys[size:]
	}
	return members
}

// convertToGenesis returns a genesis with only the members of epoch.
func convertToGenesis(epoch *protocol.Epoch) *protocol.Genesis {
	genesis := &protocol.Genesis{Spec: protocol.Spec{Producers: epoch.Producers}, Hosts: epoch.Hosts}
	if epoch.Configuration != nil {
		genesis.Spec.SealKey = epoch.Configuration.SealKey
	}
	for checker := range epoch.CheckerCount {
		key := epoch.GetCheckerKey(checker)
		genesis.CheckerKeys = append(genesis.CheckerKeys, key[:]...)
	}
	return genesis
}

// ListKeyReusers names the members of successor that have a key of a founder of predecessor, or of a member of lastEpoch.
func ListKeyReusers(predecessor *protocol.Genesis, lastEpoch *protocol.Epoch, successor *protocol.Genesis) (names []string) {
	isOld := map[string]bool{}
	for _, member := range slices.Concat(listMemberKeys(predecessor), listMemberKeys(convertToGenesis(lastEpoch))) {
		for _, key := range member.keys {
			isOld[key] = true
		}
	}
	for _, member := range listMemberKeys(successor) {
		if slices.ContainsFunc(member.keys, func(key string) bool { return isOld[key] }) {
			names = append(names, member.name)
		}
	}
	return names
}
