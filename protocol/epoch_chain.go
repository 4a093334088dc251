package protocol

import (
	"cmp"
	"fmt"
	"sync/atomic"
)

// ErrUnknownEpoch reports a header that names an epoch other than the latest known one, at a number that may belong to
// a later epoch. The caller should fetch EpochProofs and try again. It wraps ErrInvalid.
var ErrUnknownEpoch = fmt.Errorf("%w: unknown epoch", ErrInvalid)

// ApplyEpochProof returns a copy of the chain with the next epoch, which a certificate must prove. It is the check of a
// light client: each epoch's pool and producers vouch for the next, back to the pinned genesis.
func ApplyEpochProof(chain *Chain, proof *EpochProof) (*Chain, error) {
	header, hash, latest := &proof.Certificate.Header, proof.Record.Hash(), chain.GetLatestEpoch()
	isAnnounced := header.NextEpochHash == hash && header.Number >= latest.FirstNumber && header.Number < proof.Record.FirstNumber
	if !header.IsVersion3 || latest.isVersion3 && !isAnnounced || !latest.isVersion3 && header.RegistryHash != hash {
		return nil, newInvalidError("the certificate of number %d does not name epoch %d with hash %s", header.Number, proof.Record.Index, hash)
	}
	extended, err := ApplyEpochRecord(chain, &proof.Record)
	if err != nil {
		return nil, err
	}
	// The certificate's epoch is a proven one, or the first, which has the keys of the genesis.
	if err := extended.VerifyCertificate(&proof.Certificate); err != nil {
		return nil, err
	}
	return extended, nil
}

// ApplyEpochRecord returns a copy of the chain with the next epoch, which has no payouts, and known hosts only if the pool stays.
// It checks the hash link and no signature, so the caller must know that record, or a later one that links to it, is the chain's.
// record must not change afterwards.
func ApplyEpochRecord(chain *Chain, record *EpochRecord) (*Chain, error) {
	next, err := chain.GetLatestEpoch().applyRecord(record)
	if err != nil {
		return nil, err
	}
	return chain.WithEpoch(*next)
}

// ApplyEpochState is ApplyEpochRecord for a node: the new epoch also has its hosts and payouts.
func ApplyEpochState(chain *Chain, state *EpochState) (*Chain, error) {
	if state.Table.Hash() != state.Record.TableHash || state.Payouts.Hash() != state.Record.PayoutsHash {
		return nil, fmt.Errorf("%w: bond table or payouts of epoch %d", ErrUncommitted, state.Record.Index)
	}
	next, err := chain.GetLatestEpoch().applyRecord(&state.Record)
	if err != nil {
		return nil, err
	}
	if !next.HasKnownHosts() {
		next.Hosts = state.Table.listHosts(chain.GetGenesisEpoch().Hosts)
	}
	if state.Record.Index == 1 {
		next.firstState = state
	}
	next.CollectedDepositCount, next.state = state.Table.DepositCount, new(atomic.Pointer[retainedState])
	next.state.Store(&retainedState{state.Payouts, state.Table.listJoinedBonds(chain.GetGenesisEpoch().CheckerCount)})
	// A node prepares an epoch in the background, so that the boundary does not wait for the keys to be parsed.
	if state.Record.Index > 1 {
		next.pool.load().getRegistry()
	}
	return chain.WithEpoch(*next)
}

// getLinkHash returns the PreviousHash of the next record.
func (e *Epoch) getLinkHash() Hash {
	if e.isVersion3 {
		return e.RegistryHash
	}
	return e.chain.ID
}

// applyRecord returns the epoch after e.
func (e *Epoch) applyRecord(record *EpochRecord) (*Epoch, error) {
	if record.PreviousHash != e.getLinkHash() || record.Index != e.Index+1 {
		return nil, newInvalidError("epoch %d with previous_hash %s does not follow epoch %d with hash %s", record.Index, record.PreviousHash, e.Index, e.getLinkHash())
	}
	// A pointer into an EpochState or an EpochProof would retain its bond table or certificate for the life of the chain.
	record = new(*record)
	configuration := cmp.Or(record.Configuration, e.Configuration)
	if configuration == nil || e.pool == nil {
		return nil, newInvalidError("epoch %d has no configuration, or the chain was not opened from a genesis", record.Index)
	}
	pool, err := e.pool.applyRecord(record)
	if err != nil {
		return nil, err
	}
	if err := configuration.validate(pool.size, e.GetDepth()); err != nil {
		return nil, err
	}
	next := &Epoch{
		FirstNumber: record.FirstNumber, Parameters: configuration.getParameters(pool.size, e.GetDepth()), RegistryHash: record.Hash(),
		Producers: configuration.listProducers(), Record: record, Configuration: configuration, pool: pool,
	}
	if len(record.Removed)+len(record.Added) == 0 {
		next.Hosts = e.Hosts
	} else if len(e.Hosts) > 0 {
		next.Hosts = []Host{newUnknownHost(next.CheckerCount)}
	}
	if !e.isVersion3 {
		next.Scheme = e.Scheme
		return next, e.checkMigration(next)
	}
	scheme, err := newSealScheme(configuration.SealKey, next.Producers)
	if err != nil {
		return nil, err
	}
	scheme.registry, next.Scheme = pool, scheme
	return next, nil
}

// checkHeaderVersion checks that header has the encoding of the epoch's version. Decode accepts that of every version.
func (e *Epoch) checkHeaderVersion(header *Header) error {
	if header.IsVersion3 && !e.isVersion3 && e == e.chain.GetLatestEpoch() {
		return newInvalidError("the header at height %d has protocol version 3, expected %d; if the chain has migrated, this node needs 'bucketchain migrate'", header.Height, e.GetVersion())
	}
	if header.IsVersion3 != e.isVersion3 {
		return newInvalidError("the header at height %d does not have the encoding of protocol version %d", header.Height, e.GetVersion())
	}
	return nil
}

// CheckFinalHeader makes the checks of VerifyCertificate on the version and the epoch of header, which no signature implies:
// seals and votes have the same messages before and after a migration.
func (c *Chain) CheckFinalHeader(header *Header) error {
	c = c.GetSnapshot()
	return cmp.Or(c.GetEpoch(header.Number).checkHeaderVersion(header), checkCertifiedEpoch(c, header))
}

// checkCertifiedEpoch checks that a certificate's header of version 3 names the epoch of its number.
func checkCertifiedEpoch(chain *Chain, header *Header) error {
	e := chain.GetEpoch(header.Number)
	switch {
	case !header.IsVersion3 || e.isVersion3 && header.RegistryHash == e.RegistryHash:
		return nil
	case e == chain.GetLatestEpoch():
		return fmt.Errorf("%w: number %d has epoch_hash %s", ErrUnknownEpoch, header.Number, header.RegistryHash)
	}
	return newInvalidError("number %d has epoch_hash %s, which is not that of epoch %d", header.Number, header.RegistryHash, e.Index)
}
