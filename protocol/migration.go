package protocol

import (
	"fmt"
	"slices"
)

// firstInheritedID is the ID of a successor's first inherited bond. No deposit reaches it.
const firstInheritedID = 1 << 63

// Migration proves that a chain of version 1 or 2 has stopped, and that its pool chose configuration 0.
type Migration struct {
	// Last certifies the last block before version 3.
	Last Certificate
	// Stops holds the stop statements of a pool quorum, grouped by their content. StopSignature aggregates them.
	Stops         []StopGroup
	StopSignature Signature
	Configuration SignedConfiguration
}

// StopGroup is the content of a stop statement, with the pool indexes of the checkers that signed it.
type StopGroup struct {
	LastNumber uint64
	// FinalHash is the hash of the signers' latest final header.
	FinalHash Hash
	Signers   Bitmap
}

func (m *Migration) transcode(c *codec) {
	m.Last.transcode(c)
	codeList(c, &m.Stops, MaxPoolSize, 8+len(Hash{})+4, func(group *StopGroup, c *codec) {
		c.codeUint64(&group.LastNumber)
		group.FinalHash.transcode(c)
		group.Signers.transcode(c)
	})
	c.codeFixed(m.StopSignature[:])
	m.Configuration.transcode(c)
}

// MarshalText implements encoding.TextMarshaler with the base64 of the encoding.
func (m *Migration) MarshalText() ([]byte, error) { return marshalBase64(m), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Migration) UnmarshalText(text []byte) error { return unmarshalBase64(text, m) }

// GetMigration returns the Migration of the genesis file from which the chain was opened, or nil.
func (c *Chain) GetMigration() *Migration {
	if epochs := c.ListEpochs(); len(epochs) > 1 {
		return epochs[1].migration
	}
	return nil
}

// IsSuperseded reports whether header is from before the chain's migration, and follows its last block by height or by
// number. Version 3 signs there again, so nothing about such a header binds anyone. parent is nil if it is unknown.
func (c *Chain) IsSuperseded(header, parent *Header) bool {
	migration := c.GetMigration()
	return migration != nil && !header.IsVersion3 && (header.Height > migration.Last.Header.Height || GetClaimedNumber(header, parent) > migration.Last.Header.Number)
}

// GetInheritedBonds returns the InheritedBonds of the genesis file from which the chain was opened, or nil.
func (c *Chain) GetInheritedBonds() *BondTable {
	if epochs := c.ListEpochs(); len(epochs) > 1 {
		return epochs[1].inheritedBonds
	}
	return nil
}

// VerifyMigration checks that no block above migration.Last can become final before version 3, and returns epoch 1.
// chain has only its genesis epoch.
func VerifyMigration(chain *Chain, migration *Migration) (*EpochState, error) {
	genesis, lastNumber := chain.GetGenesisEpoch(), migration.Last.Header.Number
	var groups []SignerGroup
	hasStopped, stoppedCount := NewBitmap(int(genesis.CheckerCount)), 0
	for _, stop := range migration.Stops {
		checkers, err := stop.Signers.listMembers(int(genesis.CheckerCount))
		if err != nil {
			return nil, fmt.Errorf("stop statements: %w", err)
		}
		if stop.LastNumber > lastNumber || len(checkers) == 0 || slices.ContainsFunc(checkers, hasStopped.Has) {
			return nil, newInvalidError("stop statements with last number %d end above %d, have no signer or repeat one", stop.LastNumber, lastNumber)
		}
		for _, checker := range checkers {
			hasStopped.Set(checker)
		}
		groups, stoppedCount = append(groups, SignerGroup{Message: genesis.BuildStopMessage(stop.LastNumber, stop.FinalHash), Checkers: checkers}), stoppedCount+len(checkers)
	}
	if stoppedCount < genesis.PoolQuorum() {
		return nil, newInvalidError("stop statements of %d checkers end at number %d or earlier, quorum is %d", stoppedCount, lastNumber, genesis.PoolQuorum())
	}
	if err := genesis.VerifyCheckerSignature(migration.StopSignature, groups...); err != nil {
		return nil, fmt.Errorf("stop statements: %w", err)
	}
	return ComputeFirstEpoch(chain, &migration.Last, &migration.Configuration)
}

// ComputeFirstEpoch returns the first epoch of version 3 for a chain of version 1 or 2 that has its hosts. last certifies
// its last block. The caller must have verified a pool quorum of stop statements for that number.
func ComputeFirstEpoch(chain *Chain, last *Certificate, signed *SignedConfiguration) (*EpochState, error) {
	genesis := chain.GetLatestEpoch()
	if genesis.isVersion3 || genesis.pool == nil || len(genesis.Hosts) == 0 {
		return nil, newInvalidError("the chain has version %d and %d hosts, expected version 1 or 2 and a full genesis", genesis.GetVersion(), len(genesis.Hosts))
	}
	if err := chain.VerifyCertificate(last); err != nil {
		return nil, err
	}
	state := &EpochState{Table: genesis.newFounderTable()}
	if err := genesis.VerifyConfiguration(&state.Table, signed); err != nil {
		return nil, err
	}
	state.setFirstRecord(&last.Header, &signed.Configuration)
	if _, err := genesis.applyRecord(&state.Record); err != nil {
		return nil, err
	}
	return state, nil
}

// computeGenesisState returns epoch 1 of a chain whose Spec has version 3.
func computeGenesisState(chain *Chain, inherited *BondTable) (*EpochState, error) {
	state := &EpochState{Table: chain.GetGenesisEpoch().newFounderTable()}
	if inherited != nil {
		for index, bond := range inherited.Bonds {
			if bond != (Bond{ID: firstInheritedID + uint64(index), OwnerKey: bond.OwnerKey, Balance: bond.Balance, Status: BondClosed, StatusEpoch: 1}) {
				return nil, newInvalidError("inherited bond %d is not a closed bond of epoch 1 with ID 2^63 + %d and without keys", index, index)
			}
		}
		founders := state.Table.Bonds
		state.Table = *inherited
		if state.Table.Bonds = append(founders, inherited.Bonds...); len(state.Table.Bonds) > MaxBondCount {
			return nil, newInvalidError("the genesis has %d bonds, maximum is %d", len(state.Table.Bonds), MaxBondCount)
		}
	}
	state.setFirstRecord(&chain.GenesisCertificate().Header, chain.NewFirstConfiguration(chain.Epochs))
	return state, nil
}

// InheritBonds returns Genesis.InheritedBonds for a predecessor whose last block has table, and the deposits in queued.
func InheritBonds(table *BondTable, queued []Transfer) *BondTable {
	inherited := &BondTable{ForfeitedTotal: table.ForfeitedTotal, DepositCount: table.DepositCount + uint64(len(queued))}
	addBond := func(owner PublicKey, balance uint64) {
		inherited.Bonds = append(inherited.Bonds, Bond{ID: firstInheritedID + uint64(len(inherited.Bonds)), OwnerKey: owner, Balance: balance, Status: BondClosed, StatusEpoch: 1})
	}
	for index := range table.Bonds {
		addBond(table.Bonds[index].OwnerKey, table.Bonds[index].Balance)
	}
	for index := range queued {
		addBond(queued[index].Sender, queued[index].Amount)
	}
	return inherited
}

// newFounderTable gives each checker of e, the genesis epoch, an active bond without stake.
func (e *Epoch) newFounderTable() BondTable {
	table := BondTable{Bonds: make([]Bond, e.CheckerCount)}
	for checker := range e.CheckerCount {
		nodeKey := e.Hosts[e.FindHost(checker)].NodeKey
		table.Bonds[checker] = Bond{ID: uint64(checker), OwnerKey: nodeKey, NodeKey: nodeKey, CheckerKey: e.pool.getKey(checker), Status: BondActive, StatusEpoch: 1}
	}
	return table
}

// setFirstRecord sets the record of epoch 1, which follows the header last.
func (s *EpochState) setFirstRecord(last *Header, configuration *Configuration) {
	s.Record = EpochRecord{
		PreviousHash: last.ChainID, Index: 1, FirstNumber: last.Number + 1, TimestampMS: last.TimestampMS,
		Configuration: configuration, TableHash: s.Table.Hash(), PayoutsHash: s.Payouts.Hash(),
	}
}

// checkMigration checks that the first epoch of version 3 has the keys and parameters of e, the genesis epoch.
// A certificate of that epoch then needs the signers that the pinned genesis names, and open lists stay valid.
func (e *Epoch) checkMigration(first *Epoch) error {
	expected := e.Parameters
	expected.PipelineDepth, expected.isVersion3 = uint32(e.GetDepth()), true
	if len(first.Record.Removed)+len(first.Record.Added) > 0 || first.Parameters != expected ||
		first.Configuration.SealKey != e.chain.SealKey || !slices.Equal(first.Producers, e.Producers) {
		return newInvalidError("the first epoch of version 3 changes the pool, the producers or a parameter of the genesis")
	}
	if settings := e.chain.Epochs; settings != nil && (first.FirstNumber != 1 || first.Configuration.Hash() != e.chain.NewFirstConfiguration(settings).Hash()) {
		return newInvalidError("the first epoch does not start at number 1 with the configuration of the genesis")
	}
	return nil
}
