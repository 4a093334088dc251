package client

import (
	"cmp"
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

var (
	errStoreMoved = errors.New("another client has moved the store")
	// Two headers do not show which of the store's results lie on the successor's branch.
	errStoredConflict = fmt.Errorf("%w: the store has seen conflicting final blocks, so any successor reverts one of them, and perhaps payments that the store reports as final; "+
		"check those against the successor's predecessor, and use a new store", protocol.ErrInvalid)
)

// succession is one step between two chains. The pinned hash covers all of it but the genesis's predecessor certificate.
type succession struct {
	predecessor *protocol.Chain
	genesis     *protocol.LightGenesis
}

// genesisStore loads the geneses and epochs of the pinned chain's predecessors, and checks each succession.
type genesisStore struct{ view *chainView }

// listSuccessions follows the predecessors of the pinned chain to the one with the given ID, which is in the last step.
func (g *genesisStore) listSuccessions(id protocol.Hash) (steps []succession, _ error) {
	c := g.view
	successor, _, err := loadGenesis(c.config.Store, c.chain.ID)
	if err != nil {
		return nil, err
	}
	for {
		predecessorID := successor.Spec.Predecessor.ChainID
		if predecessorID == (protocol.Hash{}) {
			return nil, fmt.Errorf("%w: chain %s is neither the pinned chain %s nor a predecessor of it", protocol.ErrInvalid, id, c.chain.ID)
		}
		predecessor, chain, err := g.loadPredecessor(predecessorID)
		if err != nil {
			return nil, err
		}
		if steps, successor = append(steps, succession{chain, successor}), predecessor; predecessorID == id {
			return steps, nil
		}
	}
}

// findReceiptChain returns the predecessor of header, if its successor includes that block. It uses no predecessor
// certificate, since a store that began on a successor has cached that chain's without a check.
func (g *genesisStore) findReceiptChain(header *protocol.Header) (*protocol.Chain, error) {
	steps, err := g.listSuccessions(header.ChainID)
	if err != nil {
		return nil, err
	}
	last := steps[len(steps)-1]
	if named := last.genesis.Spec.Predecessor; header.Number >= named.Number && header.Hash() != named.HeaderHash {
		return nil, fmt.Errorf("%w: the successor starts from number %d and so reverts the final number %d", protocol.ErrInvalid, named.Number, header.Number)
	}
	return last.predecessor, nil
}

// loadPredecessor caches a genesis from Config.Predecessors, so that later processes need not supply it.
func (g *genesisStore) loadPredecessor(id protocol.Hash) (*protocol.LightGenesis, *protocol.Chain, error) {
	genesis, chain, err := g.loadPredecessorGenesis(id)
	if err != nil {
		return nil, nil, err
	}
	epochs, err := g.loadEpochs(chain)
	if err != nil {
		return nil, nil, err
	}
	return genesis, epochs.chain.GetSnapshot(), nil
}

// loadEpochs extends chain with the epochs of the store and of Config.EpochProofs.
func (g *genesisStore) loadEpochs(chain *protocol.Chain) (*epochSet, error) {
	epochs := newEpochSet(chain, g.view.config.Store)
	epochs.loadStored()
	for index, proof := range g.view.config.EpochProofs[chain.ID] {
		if err := epochs.addProof(proof); err != nil {
			return nil, fmt.Errorf("proof %d of chain %s in Config.EpochProofs: %w", index, chain.ID, err)
		}
	}
	return epochs, nil
}

func (g *genesisStore) loadPredecessorGenesis(id protocol.Hash) (*protocol.LightGenesis, *protocol.Chain, error) {
	c := g.view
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
	steps, err := c.geneses.listSuccessions(id)
	if err != nil {
		return nil, err
	}
	return steps[len(steps)-1].predecessor, nil
}

// checkSuccession checks that the pinned chain continues the stored one, and reverts nothing seen final.
func (g *genesisStore) checkSuccession(stored *chainRecord) error {
	var latest protocol.Certificate
	err := protocol.Decode(stored.Latest, &latest)
	var steps []succession
	if err == nil {
		steps, err = g.listSuccessions(stored.ChainID)
	}
	if err == nil && len(stored.Conflict) > 0 {
		err = errStoredConflict
	}
	for index, step := range steps {
		var latestHeader *protocol.Header
		if index == len(steps)-1 {
			latestHeader = &latest.Header
		}
		err = cmp.Or(err, step.genesis.VerifySuccession(step.predecessor, latestHeader))
	}
	if err != nil {
		return &StoreChainError{stored.ChainID, err}
	}
	return nil
}

// verifyPredecessorCertificate checks the part of a successor genesis that its hash does not cover, if the store or
// Config.Predecessors has the predecessor. A false certificate in the cache would block the move to the successor for good.
func (g *genesisStore) verifyPredecessorCertificate(genesis *protocol.LightGenesis) error {
	if predecessorID := genesis.Spec.Predecessor.ChainID; predecessorID != (protocol.Hash{}) {
		if _, predecessor, err := g.loadPredecessor(predecessorID); err == nil {
			return genesis.VerifySuccession(predecessor, nil)
		}
	}
	return nil
}

// readGenesisTimestampMS returns a time that no transfer of a predecessor follows. The genesis's own timestamp may precede
// the predecessor's last one, if the clocks of that chain were ahead.
func (g *genesisStore) readGenesisTimestampMS() uint64 {
	c := g.view
	if c.chain.Predecessor.ChainID == (protocol.Hash{}) {
		return c.chain.TimestampMS
	}
	var last protocol.Certificate
	genesis, _, err := loadGenesis(c.config.Store, c.chain.ID)
	if err != nil || protocol.Decode(genesis.PredecessorCertificate, &last) != nil || last.Header.Hash() != c.chain.Predecessor.HeaderHash {
		return c.chain.TimestampMS
	}
	return max(c.chain.TimestampMS, last.Header.TimestampMS)
}
