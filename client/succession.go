package client

import (
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// ErrMissingPredecessor is wrapped by the error for a genesis that is needed in Config.Predecessors.
var ErrMissingPredecessor = errors.New("the genesis of a predecessor is missing")

// StoreChainError reports a store whose chain the pinned one does not continue.
type StoreChainError struct {
	// ChainID is the store's chain.
	ChainID protocol.Hash
	cause   error
}

func (e *StoreChainError) Error() string {
	return fmt.Sprintf("the store holds chain %s, and the pinned chain is not an acceptable successor: %v", e.ChainID, e.cause)
}

// Unwrap returns the cause.
func (e *StoreChainError) Unwrap() error { return e.cause }

var errStoreMoved = errors.New("another client has moved the store")

// findAncestor follows the predecessors of the pinned chain to the one with the given ID, and verifies each succession.
// latest, which may be nil, is a final header of that ancestor that its successor must not revert.
func (c *Client) findAncestor(id protocol.Hash, latest *protocol.Header) (*protocol.Chain, error) {
	successor, _, err := loadGenesis(c.config.Store, c.chain.ID)
	for err == nil {
		predecessorID := successor.Spec.Predecessor.ChainID
		if predecessorID == (protocol.Hash{}) {
			return nil, fmt.Errorf("%w: chain %s is neither the pinned chain %s nor a predecessor of it", protocol.ErrInvalid, id, c.chain.ID)
		}
		predecessor, chain, loadError := c.loadPredecessor(predecessorID)
		if loadError != nil {
			return nil, loadError
		}
		if predecessorID == id {
			return chain, successor.VerifySuccession(chain, latest)
		}
		err, successor = successor.VerifySuccession(chain, nil), predecessor
	}
	return nil, err
}

// loadPredecessor caches a genesis from Config.Predecessors, so that later processes need not supply it.
func (c *Client) loadPredecessor(id protocol.Hash) (*protocol.LightGenesis, *protocol.Chain, error) {
	for _, supplied := range c.config.Predecessors {
		if chain, err := supplied.Open(id); err == nil {
			return supplied, chain, c.config.Store.Save(formatGenesisKey(id), protocol.Encode(supplied))
		}
	}
	genesis, chain, err := loadGenesis(c.config.Store, id)
	if err != nil {
		err = fmt.Errorf("%w: chain %s", ErrMissingPredecessor, id)
	}
	return genesis, chain, err
}

// LoadChain returns the pinned chain or one of its predecessors, without a request.
func (c *Client) LoadChain(id protocol.Hash) (*protocol.Chain, error) {
	if id == c.chain.ID {
		return c.chain, nil
	}
	return c.findAncestor(id, nil)
}

// checkSuccession checks that the pinned chain continues the stored one, and reverts nothing seen final.
func (c *Client) checkSuccession(stored *chainRecord) error {
	var latest protocol.Certificate
	err := protocol.Decode(stored.Latest, &latest)
	if err == nil {
		_, err = c.findAncestor(stored.ChainID, &latest.Header)
	}
	if err != nil {
		return &StoreChainError{stored.ChainID, err}
	}
	return nil
}

// checkStoredChain fails if the store has moved to a successor. A halted chain yields no new block, so
// saveProgress would never notice.
func (c *Client) checkStoredChain() error {
	stored, err := loadRecord[chainRecord](c.config.Store, chainRecordKey, uncheckedVersion)
	if stored != nil && stored.ChainID != c.chain.ID {
		return &StoreChainError{stored.ChainID, errStoreMoved}
	}
	return err
}
