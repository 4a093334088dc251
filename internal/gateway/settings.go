package gateway

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/protocol"
)

// Settings holds a gateway's configuration.
type Settings struct {
	Name        string   `toml:"name" comment:"The gateway's name in its status, logs and metrics."`
	GenesisHash string   `toml:"genesis_hash" comment:"The chain ID in hex. It is all that the gateway trusts."`
	Upstreams   []string `toml:"upstreams" comment:"API URLs of producers or other gateways, and of the hosts that supply the blocks if those refuse."`
	ledger.Settings
}

// NewDefaultSettings returns the settings of an archive, without a chain or upstreams.
func NewDefaultSettings() Settings {
	settings := Settings{Name: "gateway", Upstreams: []string{}, Settings: ledger.NewDefaultSettings()}
	settings.Archive = true
	return settings
}

// Validate checks each setting that has a value.
func (s *Settings) Validate() error {
	return cmp.Or(CheckChainSource(s.GenesisHash, "upstreams", s.Upstreams), s.Settings.Validate())
}

// CheckChainSource checks genesisHash unless it is empty, and the URLs of the configuration key urlKey.
func CheckChainSource(genesisHash, urlKey string, urls []string) error {
	if _, err := ParseGenesisHash(genesisHash); err != nil && genesisHash != "" {
		return err
	}
	for _, url := range urls {
		if err := client.CheckEndpointURL(url); err != nil {
			return fmt.Errorf("%s: %w", urlKey, err)
		}
	}
	return nil
}

// ParseGenesisHash parses the value of a genesis_hash key.
func ParseGenesisHash(text string) (protocol.Hash, error) {
	hash, err := protocol.ParseHash(strings.TrimSpace(text))
	if err != nil {
		return hash, fmt.Errorf("genesis_hash (--genesis-hash) is %q: %w", text, err)
	}
	return hash, nil
}
