package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

func newGenesisCommand() *cobra.Command {
	return newGroupCommand("genesis", "Create and verify a network's genesis",
		newGenesisCreateCommand(), newGenesisSuccessorCommand(), newGenesisTestCommand(), newGenesisVerifyCommand(),
	)
}

// genesisSummary is the result of the genesis commands.
type genesisSummary struct {
	ChainID        protocol.Hash       `json:"chain_id"`
	Name           string              `json:"name"`
	IsTestNetwork  bool                `json:"test_network"`
	ProducerCount  int                 `json:"producer_count"`
	HostCount      int                 `json:"host_count"`
	Parameters     protocol.Parameters `json:"parameters"`
	AccountCount   uint64              `json:"account_count"`
	TotalSupply    uint64              `json:"total_supply,string"`
	StateRoot      protocol.Hash       `json:"state_root"`
	SealKey        protocol.BLSKey     `json:"seal_key"`
	YearsToCapture *float64            `json:"years_to_capture"`
	// DishonestFraction is the share of the stake for which YearsToCapture holds.
	DishonestFraction       float64              `json:"dishonest_fraction"`
	LargestHostCheckerCount uint32               `json:"largest_host_checker_count"`
	TimestampMS             uint64               `json:"timestamp_ms"`
	Predecessor             protocol.Predecessor `json:"predecessor,omitzero"`
	// Epochs is nil before version 3. MigrationNumber is the last number of the earlier version, if there was one.
	Epochs          *protocol.EpochSettings `json:"epochs,omitempty"`
	MigrationNumber *uint64                 `json:"migration_number,omitempty"`
	Warnings        []string                `json:"warnings,omitempty"`
}

// summarizeGenesis also prints the warnings to standard error.
func summarizeGenesis(output *Output, file *protocol.Genesis) (*genesisSummary, error) {
	spec := &file.Spec
	risk, err := genesis.ComputeCaptureRisk(file)
	if err != nil {
		return nil, err
	}
	warnings := genesis.ListWarnings(spec, risk)
	for _, warning := range warnings {
		output.PrintProgress("warning: %s", warning)
	}
	summary := &genesisSummary{
		ChainID: spec.Hash(), Name: spec.Name, IsTestNetwork: spec.IsTestNetwork, ProducerCount: len(spec.Producers), HostCount: len(file.Hosts),
		Parameters: spec.Parameters, AccountCount: spec.AccountCount, TotalSupply: spec.TotalSupply, StateRoot: spec.StateRoot,
		SealKey: spec.SealKey, YearsToCapture: risk.YearsToCapture, DishonestFraction: risk.StakeFraction,
		LargestHostCheckerCount: risk.LargestHost.CheckerCount, TimestampMS: spec.TimestampMS, Predecessor: spec.Predecessor, Warnings: warnings, Epochs: spec.Epochs,
	}
	if migration := file.Migration; migration != nil {
		summary.Epochs, summary.MigrationNumber = migration.Configuration.Configuration.GetEpochSettings(), &migration.Last.Header.Number
	}
	return summary, nil
}

func printGenesisSummary(output *Output, file *protocol.Genesis) error {
	summary, err := summarizeGenesis(output, file)
	if err != nil {
		return err
	}
	return output.PrintResult(summary, summary.writeText)
}

func (s *genesisSummary) writeText(writer io.Writer) {
	fmt.Fprintf(writer, "Chain ID      %s\n", s.ChainID)
	fmt.Fprintf(writer, "Name          %q (test network: %t)\n", s.Name, s.IsTestNetwork)
	fmt.Fprintf(writer, "Nodes         %d producers, %d hosts with %d checkers, at most %d on one host\n", s.ProducerCount, s.HostCount, s.Parameters.CheckerCount, s.LargestHostCheckerCount)
	fmt.Fprintf(writer, "Timestamp     %s\n", time.UnixMilli(int64(s.TimestampMS)).UTC().Format(time.RFC3339))
	fmt.Fprintf(writer, "Blocks        every %s; buckets: %d, draws: %d\n", s.Parameters.BlockInterval(), s.Parameters.BucketCount, s.Parameters.MaxDraws)
	version := s.Parameters.GetVersion()
	var unit protocol.Unit
	if s.Epochs != nil {
		version, unit = protocol.Version3, s.Epochs.Unit
	}
	fmt.Fprintf(writer, "Protocol      version %d, pipeline depth %d\n", version, s.Parameters.GetDepth())
	if s.MigrationNumber != nil {
		fmt.Fprintf(writer, "Migrated      from version %d after number %d\n", s.Parameters.GetVersion(), *s.MigrationNumber)
	}
	if s.Epochs != nil {
		writeEpochSettings(writer, s.Epochs)
	}
	// Operators approve the genesis from this text, so it has every parameter.
	fmt.Fprintf(writer, "Limits        %d transactions a block, %d bytes a bucket, clock drift %s; min_fee %s\n",
		s.Parameters.MaxBlockTransactions, s.Parameters.MaxPayloadSize, s.Parameters.MaxClockDrift(), unit.FormatAmount(s.Parameters.MinFee))
	fmt.Fprintf(writer, "Lists         %d authors, %d transactions each (max_list_transactions %d)\n",
		s.Parameters.ListAuthorCount, s.Parameters.GetListLengthLimit(), s.Parameters.MaxListTransactions)
	fmt.Fprintf(writer, "Accounts      %d, total supply %s\n", s.AccountCount, unit.FormatAmount(s.TotalSupply))
	fmt.Fprintf(writer, "Capture time  %s, with %.0f%% dishonest stake\n", formatYears(s.YearsToCapture), 100*s.DishonestFraction)
	if s.Predecessor != (protocol.Predecessor{}) {
		fmt.Fprintf(writer, "Succeeds      number %d of chain %s\n", s.Predecessor.Number, s.Predecessor.ChainID)
	}
}

func writeEpochSettings(writer io.Writer, settings *protocol.EpochSettings) {
	fmt.Fprintf(writer, "Epochs        every %s; bond_amount %s, unbonding_epochs %d, min_committee_size %d\n",
		time.Duration(settings.EpochDurationMS)*time.Millisecond, settings.Unit.FormatAmount(settings.BondAmount), settings.UnbondingEpochs, settings.MinCommitteeSize)
	if settings.Unit.Name != "" {
		fmt.Fprintf(writer, "Unit          an amount of 1 is %s\n", settings.Unit.FormatAmount(1))
	}
	fmt.Fprintf(writer, "Rewards       %d of %d to the producers\n", settings.ProducerShare, protocol.ProducerShareDenominator)
	for index, address := range settings.PayoutAddresses {
		fmt.Fprintf(writer, "              producer %d to %s\n", index, address)
	}
}
