// Package reconfiguration collects the signatures with which a running chain of version 3 changes its configuration.
package reconfiguration

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

const proposalFormat = "bucketchain/configuration-proposal/v1"

// Proposal is the readable form of a protocol.Configuration.
type Proposal struct {
	Format   string        `json:"format"`
	ChainID  protocol.Hash `json:"chain_id"`
	Sequence uint64        `json:"sequence"`
	// Parameters has no CheckerCount and no PipelineDepth.
	Parameters protocol.Parameters    `json:"parameters"`
	SealKey    protocol.BLSKey        `json:"seal_key"`
	Producers  []protocol.Producer    `json:"producers"`
	Epochs     protocol.EpochSettings `json:"epochs"`
}

// NewProposal returns the successor of the configuration of epoch, with the same values.
func NewProposal(epoch *protocol.Epoch) *Proposal {
	current := epoch.Configuration
	return &Proposal{
		Format: proposalFormat, ChainID: epoch.GetChainID(), Sequence: current.Sequence + 1, Parameters: current.Parameters,
		SealKey: current.SealKey, Producers: slices.Clone(epoch.Producers), Epochs: *current.GetEpochSettings(),
	}
}

// ReplaceProducers keeps the payout address of each producer that stays. That of a new one is its node key's account.
func (p *Proposal) ReplaceProducers(sealKey protocol.BLSKey, producers []protocol.Producer) {
	addresses := make([]protocol.Address, len(producers))
	for index, producer := range producers {
		addresses[index] = producer.NodeKey.Address()
		if previous := slices.IndexFunc(p.Producers, func(other protocol.Producer) bool { return other.NodeKey == producer.NodeKey }); previous >= 0 {
			addresses[index] = p.Epochs.PayoutAddresses[previous]
		}
	}
	p.SealKey, p.Producers, p.Epochs.PayoutAddresses = sealKey, producers, addresses
}

// LoadProposal reads a file of Save.
func LoadProposal(path string) (*Proposal, error) {
	proposal := &Proposal{}
	return proposal, durablefile.ReadJSON(path, proposalFormat, proposal)
}

// Save writes a new file. It replaces none, because operators may have signed that.
func (p *Proposal) Save(path string) error {
	return durablefile.Create(path, durablefile.Public, durablefile.JSON{Value: p})
}

// GetConfiguration returns what operators sign.
func (p *Proposal) GetConfiguration() *protocol.Configuration {
	configuration := (&protocol.Spec{Parameters: p.Parameters, SealKey: p.SealKey, Producers: p.Producers}).NewFirstConfiguration(&p.Epochs)
	configuration.Sequence = p.Sequence
	return configuration
}

// Check returns an error unless the proposal changes the configuration of epoch, may follow it, and keeps its committees safe at every pool size.
func (p *Proposal) Check(epoch *protocol.Epoch) error {
	switch {
	case p.ChainID != epoch.GetChainID():
		return fmt.Errorf("the proposal is for chain %s, expected %s", p.ChainID, epoch.GetChainID())
	case len(p.Epochs.PayoutAddresses) != len(p.Producers):
		return fmt.Errorf("payout_addresses has %d addresses, expected one for each of %d producers", len(p.Epochs.PayoutAddresses), len(p.Producers))
	}
	if err := epoch.CheckNextConfiguration(p.GetConfiguration()); err != nil {
		return err
	} else if len(p.ListChanges(epoch)) == 0 {
		return fmt.Errorf("the proposal changes nothing in the configuration of epoch %d", epoch.Index)
	} else if epoch.IsTestNetwork() {
		return nil
	}
	next := epoch.GetNextParameters(p.GetConfiguration())
	if err := genesis.CheckDraws(&next); err != nil && (next.MaxDraws < epoch.MaxDraws || genesis.CheckDraws(&epoch.Parameters) == nil) {
		return err
	}
	return cmp.Or(genesis.CheckCaptureTimeChange(&epoch.Parameters, &next), genesis.CheckEveryPoolSize(epoch.Configuration, p.GetConfiguration()))
}

// Change is one value that a proposal replaces.
type Change struct {
	Name     string `json:"name"`
	Current  string `json:"current"`
	Proposed string `json:"proposed"`
}

// ListChanges compares the proposal with the configuration of epoch.
func (p *Proposal) ListChanges(epoch *protocol.Epoch) (changes []Change) {
	current, proposed := listValues(epoch.Configuration), listValues(p.GetConfiguration())
	names := slices.Concat(slices.Collect(maps.Keys(current)), slices.Collect(maps.Keys(proposed)))
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if current[name] != proposed[name] {
			changes = append(changes, Change{name, current[name], proposed[name]})
		}
	}
	return changes
}

// listValues returns every signed value but the sequence, by name.
func listValues(f *protocol.Configuration) map[string]string {
	parameters, values := &f.Parameters, map[string]string{}
	for name, value := range map[string]any{
		"bucket_count": parameters.BucketCount, "max_draws": parameters.MaxDraws, "block_interval": parameters.BlockInterval(), "max_clock_drift": parameters.MaxClockDrift(),
		"max_block_transactions": parameters.MaxBlockTransactions, "max_payload_size": parameters.MaxPayloadSize, "list_author_count": parameters.ListAuthorCount,
		"max_list_transactions": parameters.MaxListTransactions, "min_fee": parameters.MinFee, "epoch_duration": time.Duration(f.EpochDurationMS) * time.Millisecond,
		"unbonding_epochs": f.UnbondingEpochs, "bond_amount": f.BondAmount, "producer_share": f.ProducerShare, "min_committee_size": f.MinCommitteeSize,
		"unit": f.Unit.Name, "unit_decimals": f.Unit.Decimals, "seal_key": fmt.Sprintf("%x", f.SealKey[:]),
	} {
		values[name] = fmt.Sprint(value)
	}
	for index, producer := range f.Producers {
		values[fmt.Sprintf("producer %d", index)] = fmt.Sprintf("%q with node key %x and share key %x", producer.Name, producer.NodeKey[:], producer.SealShareKey[:])
		values[fmt.Sprintf("payout address of producer %d", index)] = producer.PayoutAddress.String()
	}
	return values
}
