package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// epochSet extends a chain with the epochs that endpoints prove. It is safe for concurrent use.
type epochSet struct {
	// chain is live.
	chain   *protocol.Chain
	advance func(*protocol.Chain)
	// store is nil if the epochs stay in memory.
	store Store
	// mutex serializes the calls of advance. fetchLocks allows one fetch from each URL at a time.
	mutex      sync.Mutex
	fetchLocks MemoryStore
}

func newEpochSet(chain *protocol.Chain, store Store) *epochSet {
	s := &epochSet{store: store}
	s.chain, s.advance = protocol.NewLiveChain(chain)
	return s
}

func (s *epochSet) getNextIndex() uint64 { return s.chain.GetLatestEpoch().Index + 1 }

func (s *epochSet) formatKey(index uint64) string {
	return fmt.Sprintf("epoch-%s-%d", s.chain.ID, index)
}

// loadStored adds the epochs that this or another process has verified and saved. It stops at a missing or damaged one,
// which the next fetch replaces.
func (s *epochSet) loadStored() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.store != nil {
		encoded, err := loadRecord[[]byte](s.store, s.formatKey(s.getNextIndex()), recordVersion)
		var record protocol.EpochRecord
		if encoded == nil || err != nil || protocol.Decode(*encoded, &record) != nil {
			return
		}
		extended, err := protocol.ApplyEpochRecord(s.chain, &record)
		if err != nil {
			return
		}
		s.advance(extended)
	}
}

// addPage verifies and saves the epochs of page. It holds the mutex throughout, so that a read that is hedged meanwhile
// waits in loadStored and does not download the page again.
func (s *epochSet) addPage(page *api.EpochPage) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, served := range page.Epochs {
		if err := s.addProof(served.Proof); err != nil {
			return fmt.Errorf("epoch %d: %w", served.Index, err)
		}
	}
	return nil
}

// addProof verifies and saves the next epoch. It ignores a known one. The caller holds the mutex or is the only user of s.
func (s *epochSet) addProof(encoded []byte) error {
	var proof protocol.EpochProof
	if err := protocol.Decode(encoded, &proof); err != nil {
		return err
	}
	if proof.Record.Index < s.getNextIndex() {
		return nil
	}
	extended, err := protocol.ApplyEpochProof(s.chain, &proof)
	if err == nil && s.store != nil {
		err = saveRecord(s.store, s.formatKey(proof.Record.Index), new(protocol.Encode(&proof.Record)))
	}
	if err == nil {
		s.advance(extended)
	}
	return err
}

// fetchEpochs adds every epoch that endpoint serves, unless isSatisfied, which may be nil, holds after another caller's fetch.
func (s *epochSet) fetchEpochs(ctx context.Context, endpoint *Endpoint, isSatisfied func() bool) error {
	unlock, err := s.fetchLocks.Lock(ctx, endpoint.URL)
	if err != nil {
		return err
	}
	defer unlock()
	s.loadStored()
	if isSatisfied != nil && isSatisfied() {
		return nil
	}
	for {
		firstIndex := s.getNextIndex()
		page, err := endpoint.ListEpochs(ctx, firstIndex)
		if err != nil {
			return err
		}
		if err := s.addPage(page); err != nil {
			return endpoint.wrapError(err)
		}
		if !page.HasMore || s.getNextIndex() == firstIndex {
			return nil
		}
	}
}

// isUnknown reports whether header names an epoch that may follow the latest known one.
func (s *epochSet) isUnknown(header *protocol.Header) bool {
	chain := s.chain.GetSnapshot()
	epoch := chain.GetEpoch(header.Number)
	return header.IsVersion3 && header.ChainID == chain.ID && epoch == chain.GetLatestEpoch() && header.RegistryHash != epoch.RegistryHash
}

func (s *epochSet) hasEpoch(hash protocol.Hash) bool {
	for _, epoch := range slices.Backward(s.chain.ListEpochs()) {
		if epoch.Record != nil && epoch.RegistryHash == hash {
			return true
		}
	}
	return false
}

// ListEpochs calls GET /v1/epochs for the indexes from firstIndex on.
func (e *Endpoint) ListEpochs(ctx context.Context, firstIndex uint64) (*api.EpochPage, error) {
	return requestJSON[api.EpochPage](ctx, e, fmt.Sprint("/v1/epochs?from=", firstIndex), nil, maxPageSize)
}

// GetEpochState calls GET /v1/epochs/{index}/state.
func (e *Endpoint) GetEpochState(ctx context.Context, index uint64) (*protocol.EpochState, error) {
	var state protocol.EpochState
	if err := e.requestBinary(ctx, fmt.Sprintf("/v1/epochs/%d/state", index), &state); err != nil {
		return nil, err
	}
	return &state, nil
}

// FetchEpochs returns a copy of chain with every later epoch that endpoint proves. It returns the valid ones also with an error.
func FetchEpochs(ctx context.Context, chain *protocol.Chain, endpoint *Endpoint) (*protocol.Chain, error) {
	epochs := newEpochSet(chain, nil)
	err := epochs.fetchEpochs(ctx, endpoint, nil)
	return epochs.chain.GetSnapshot(), err
}

// verifyWithEpochs runs verify, which needs no certificate. If that fails, the value may belong to an epoch that the
// chain lacks, so it fetches those of endpoint and runs verify again.
func (s *epochSet) verifyWithEpochs(ctx context.Context, endpoint *Endpoint, verify func() error) error {
	nextIndex := s.getNextIndex()
	err := verify()
	if err == nil {
		return nil
	}
	if _ = s.fetchEpochs(ctx, endpoint, nil); s.getNextIndex() == nextIndex {
		return err
	}
	return verify()
}

// GetAnnouncedEpoch returns the latest epoch that an endpoint proves, which may not have begun.
func (c *Client) GetAnnouncedEpoch(ctx context.Context) (*protocol.Epoch, error) {
	if _, err := c.RefreshLatestCertificate(ctx); err != nil {
		return nil, err
	} else if c.chain.GetLatestEpoch().Record == nil {
		return nil, ErrNoEpochs
	}
	return hedgeRequests(ctx, c, c.endpoints.listEndpoints(anyRole), c.pageTimer.GetDelay(), requestTimeout, func(ctx context.Context, endpoint *Endpoint) (*protocol.Epoch, error) {
		err := c.verifier.epochs.fetchEpochs(ctx, endpoint, nil)
		return c.chain.GetLatestEpoch(), err
	})
}

// getMinFee returns the lowest fee that the next block and the latest known epoch accept.
func (c *Client) getMinFee() uint64 { return c.chain.GetSafeMinFee(c.getLatestNumber() + 1) }

// Bonds is the verified bond table of the epoch of a recent final block.
type Bonds struct {
	// Certificate is that block's. Its epoch's first block has paid Payouts, which the balances in Table exclude.
	Certificate *protocol.Certificate
	Epoch       *protocol.Epoch
	Table       protocol.BondTable
	Payouts     protocol.Payouts
}

// ErrNoEpochs reports a chain that has no final block of protocol version 3.
var ErrNoEpochs = errors.New("the chain has no final block of protocol version 3, and so no bonds")

// GetBonds returns the bond table of the epoch of certificate, which the client has verified. Nodes keep those of the
// latest epochs. A table has about 200 bytes for each bond.
func (c *Client) GetBonds(ctx context.Context, certificate *protocol.Certificate) (*Bonds, error) {
	return c.requestBonds(ctx, c.chain.GetEpoch(certificate.Header.Number), certificate)
}

func (c *Client) requestBonds(ctx context.Context, epoch *protocol.Epoch, certificate *protocol.Certificate) (*Bonds, error) {
	if epoch.Record == nil {
		return nil, ErrNoEpochs
	}
	return hedgeRequests(ctx, c, c.endpoints.listEndpoints(anyRole), genesisHedgeDelay, genesisTimeout, func(ctx context.Context, endpoint *Endpoint) (*Bonds, error) {
		state, err := endpoint.GetEpochState(ctx, epoch.Index)
		if err != nil {
			return nil, err
		}
		if state.Table.Hash() != epoch.Record.TableHash || state.Payouts.Hash() != epoch.Record.PayoutsHash {
			return nil, endpoint.wrapError(fmt.Errorf("%w: the bond table or the payouts are not those of epoch %d", protocol.ErrInvalid, epoch.Index))
		}
		return &Bonds{Certificate: certificate, Epoch: epoch, Table: state.Table, Payouts: state.Payouts}, nil
	})
}
