package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// genesisHedgeDelay and genesisTimeout allow for a download of 2 MB on a slow link.
const (
	genesisHedgeDelay = 5 * time.Second
	genesisTimeout    = 2 * time.Minute
)

// ErrGenesisUnavailable is wrapped if no endpoint served the pinned genesis. It is the only error of Open that endpoints
// can cause, and a later call may succeed.
var ErrGenesisUnavailable = errors.New("no endpoint served the genesis")

func formatGenesisKey(hash protocol.Hash) string { return "genesis-" + hash.String() }

// loadGenesis returns the cached light genesis with the given hash, or an error if the cache has no valid one.
func loadGenesis(store Store, hash protocol.Hash) (*protocol.LightGenesis, *protocol.Chain, error) {
	encoded, err := store.Load(formatGenesisKey(hash))
	if err != nil {
		return nil, nil, err
	}
	var genesis protocol.LightGenesis
	if err := protocol.Decode(encoded, &genesis); err != nil {
		return nil, nil, err
	}
	chain, err := genesis.Open(hash)
	return &genesis, chain, err
}

// openGenesis sets c.chain. It replaces a missing or damaged cache.
func (c *Client) openGenesis(ctx context.Context) error {
	hash := c.config.GenesisHash
	genesis, chain, err := loadGenesis(c.config.Store, hash)
	if c.chain = chain; err == nil && c.geneses.verifyPredecessorCertificate(genesis) == nil {
		return nil
	}
	if genesis = c.config.Genesis; genesis == nil {
		if genesis, err = c.downloadGenesis(ctx); err != nil {
			return err
		}
	}
	if c.chain, err = genesis.Open(hash); err != nil {
		return err
	}
	if err := c.geneses.verifyPredecessorCertificate(genesis); err != nil {
		return err
	}
	return c.config.Store.Save(formatGenesisKey(hash), protocol.Encode(genesis))
}

// DownloadGenesis returns the light genesis with config.GenesisHash from config.Endpoints. It stores nothing,
// and does not verify the predecessor certificate of a successor.
func DownloadGenesis(ctx context.Context, config Config) (*protocol.LightGenesis, error) {
	endpoints, err := newEndpointSet(config.Endpoints, config.PreferredEndpoints, config.HTTPClient)
	if err != nil {
		return nil, err
	}
	config.Store = &MemoryStore{}
	return newClient(newChainView(config), endpoints).downloadGenesis(ctx)
}

func (c *Client) downloadGenesis(ctx context.Context) (*protocol.LightGenesis, error) {
	genesis, err := hedgeRequests(ctx, c, c.endpoints.listEndpoints(anyRole), genesisHedgeDelay, genesisTimeout, c.readGenesis)
	if err != nil {
		return nil, fmt.Errorf("%w %s: %w", ErrGenesisUnavailable, c.config.GenesisHash, err)
	}
	return genesis, nil
}

func (c *Client) readGenesis(ctx context.Context, endpoint *Endpoint) (*protocol.LightGenesis, error) {
	genesis, err := endpoint.GetLightGenesis(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := genesis.Open(c.config.GenesisHash); err != nil {
		return nil, err
	}
	return genesis, c.geneses.verifyPredecessorCertificate(genesis)
}
