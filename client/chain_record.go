package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	chainRecordKey = "chain"
	// genesisHedgeDelay and genesisTimeout allow for a download of 2 MB on a slow link.
	genesisHedgeDelay = 5 * time.Second
	genesisTimeout    = 2 * time.Minute
)

// chainRecord is what the store remembers of the chain.
type chainRecord struct {
	ChainID protocol.Hash `json:"chain_id"`
	// Latest is the encoded certificate with the highest number.
	Latest []byte `json:"latest"`
	// Conflict holds two encoded certificates, or none.
	Conflict [][]byte `json:"conflict,omitempty"`
}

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
func (c *Client) openGenesis(ctx context.Context) (genesis *protocol.LightGenesis, err error) {
	hash := c.config.GenesisHash
	if genesis, c.chain, err = loadGenesis(c.config.Store, hash); err == nil {
		return genesis, nil
	}
	if genesis = c.config.Genesis; genesis == nil {
		if genesis, err = c.downloadGenesis(ctx); err != nil {
			return nil, err
		}
	}
	if c.chain, err = genesis.Open(hash); err != nil {
		return nil, err
	}
	return genesis, c.config.Store.Save(formatGenesisKey(hash), protocol.Encode(genesis))
}

// DownloadGenesis returns the light genesis with config.GenesisHash from config.Endpoints. It stores nothing.
func DownloadGenesis(ctx context.Context, config Config) (*protocol.LightGenesis, error) {
	endpoints, err := newEndpointSet(config.Endpoints, config.HTTPClient)
	if err != nil {
		return nil, err
	}
	config.Store = &MemoryStore{}
	return (&Client{config: config, endpoints: endpoints}).downloadGenesis(ctx)
}

func (c *Client) downloadGenesis(ctx context.Context) (*protocol.LightGenesis, error) {
	genesis, _, err := hedgeRequests(ctx, c.endpoints.listEndpoints(anyRole), genesisHedgeDelay, genesisTimeout, c.readGenesis)
	if err != nil {
		return nil, fmt.Errorf("downloading the genesis %s: %w", c.config.GenesisHash, err)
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
	// The hash does not cover the predecessor's certificate, so a false one must not reach the cache.
	if predecessorID := genesis.Spec.Predecessor.ChainID; predecessorID != (protocol.Hash{}) {
		if _, predecessor, err := loadGenesis(c.config.Store, predecessorID); err == nil {
			return genesis, genesis.VerifySuccession(predecessor, nil)
		}
	}
	return genesis, nil
}

// saveProgress makes the latest block or a conflict durable. It returns the conflict, if there is one.
// Every result that depends on a certificate passes through it before the caller sees it.
func (c *Client) saveProgress() error { return c.synchronizeChainRecord(context.Background(), nil) }

// synchronizeChainRecord merges the stored record, which other processes may have advanced, with the verifier's state.
// genesis is set only by Open, which alone may move the store to a successor.
func (c *Client) synchronizeChainRecord(ctx context.Context, genesis *protocol.LightGenesis) error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	if c.alarm.Err() != nil {
		return context.Cause(c.alarm)
	}
	if genesis == nil && c.verifier.CheckConflict() == nil && c.getLatestNumber() == c.savedNumber {
		return nil
	}
	err := c.updateChainRecord(ctx, genesis)
	if conflict, isConflict := errors.AsType[*ConflictError](c.verifier.CheckConflict()); isConflict {
		c.raiseAlarm(conflict)
		if c.config.OnConflict != nil {
			c.config.OnConflict(conflict)
		}
		return errors.Join(conflict, err)
	}
	return err
}

func (c *Client) updateChainRecord(ctx context.Context, genesis *protocol.LightGenesis) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	unlock, err := c.config.Store.Lock(ctx, chainRecordKey)
	if err != nil {
		return err
	}
	defer unlock()
	stored, err := loadRecord[chainRecord](c.config.Store, chainRecordKey)
	switch {
	case err != nil || stored == nil:
	case stored.ChainID == c.chain.ID:
		err = c.restoreChainRecord(stored)
	case genesis == nil:
		err = fmt.Errorf("another process has moved the store to chain %s", stored.ChainID)
	default:
		err = c.checkSuccession(stored, genesis)
	}
	if err != nil {
		return err
	}
	latest := c.GetLatestCertificate()
	record := &chainRecord{ChainID: c.chain.ID, Latest: protocol.Encode(latest)}
	if conflict, isConflict := errors.AsType[*ConflictError](c.verifier.CheckConflict()); isConflict {
		record.Conflict = [][]byte{protocol.Encode(conflict.First), protocol.Encode(conflict.Second)}
	}
	if err := saveRecord(c.config.Store, chainRecordKey, record); err != nil {
		return err
	}
	c.savedNumber = latest.Header.Number
	return nil
}

// restoreChainRecord passes the stored certificates to the verifier, which keeps any conflict among them.
func (c *Client) restoreChainRecord(stored *chainRecord) error {
	for _, encoded := range append(stored.Conflict, stored.Latest) {
		if _, err := c.verifier.VerifyCertificate(encoded); err != nil && c.verifier.CheckConflict() == nil {
			return fmt.Errorf("stored record %s is damaged: %w", chainRecordKey, err)
		}
	}
	return nil
}

// checkSuccession checks that genesis continues the stored chain from a block that reverts nothing seen final.
func (c *Client) checkSuccession(stored *chainRecord, genesis *protocol.LightGenesis) error {
	var latest protocol.Certificate
	_, predecessor, err := loadGenesis(c.config.Store, stored.ChainID)
	if err = cmp.Or(err, protocol.Decode(stored.Latest, &latest)); err == nil {
		err = genesis.VerifySuccession(predecessor, &latest.Header)
	}
	if err != nil {
		return fmt.Errorf("the store holds chain %s, and the pinned chain %s is not an acceptable successor: %w", stored.ChainID, c.chain.ID, err)
	}
	return nil
}
