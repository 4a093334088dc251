package config

import (
	"errors"

	"github.com/sitarapay/bucketchain/internal/gateway"
)

// LeafSettings let a leaf start without a genesis file or an address book.
type LeafSettings struct {
	GenesisHash string   `toml:"genesis_hash" comment:"The chain ID in hex. The host refuses any other genesis."`
	Seeds       []string `toml:"seeds" comment:"API URLs of nodes with http.serve_peers, best 3 or more. A leaf fetches the genesis from them once, and the address book at each start."`
}

// Validate checks each setting that has a value.
func (s *LeafSettings) Validate() error {
	if err := gateway.CheckChainSource(s.GenesisHash, "seeds", s.Seeds); err != nil {
		return err
	}
	if len(s.Seeds) > 0 && s.GenesisHash == "" {
		return errors.New("seeds (--seeds) needs genesis_hash (--genesis-hash)")
	}
	return nil
}
