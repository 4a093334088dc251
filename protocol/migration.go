package protocol

import "slices"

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
	state := &EpochState{}
	for checker := range genesis.CheckerCount {
		nodeKey := genesis.Hosts[genesis.FindHost(checker)].NodeKey
		state.Table.Bonds = append(state.Table.Bonds, Bond{
			ID: uint64(checker), OwnerKey: nodeKey, NodeKey: nodeKey, CheckerKey: genesis.pool.getKey(checker), Status: BondActive, StatusEpoch: 1,
		})
	}
	if err := genesis.VerifyConfiguration(&state.Table, signed); err != nil {
		return nil, err
	}
	state.Record = EpochRecord{
		PreviousHash: chain.ID, Index: 1, FirstNumber: last.Header.Number + 1, TimestampMS: last.Header.TimestampMS,
		Configuration: &signed.Configuration, TableHash: state.Table.Hash(), PayoutsHash: state.Payouts.Hash(),
	}
	if _, err := genesis.applyRecord(&state.Record); err != nil {
		return nil, err
	}
	return state, nil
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
	return nil
}
