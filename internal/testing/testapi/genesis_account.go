package testapi

import (
	"context"

	"github.com/sitarapay/bucketchain/protocol"
)

// ProveGenesisAccount implements httpserver.GenesisProver.
func (p producerService) ProveGenesisAccount(_ context.Context, address protocol.Address) ([]byte, error) {
	return p.network.GenesisBlock.ProveAccount(address).Path, nil
}
