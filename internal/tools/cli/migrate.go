package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/internal/tools/migration"
	"github.com/sitarapay/bucketchain/internal/tools/succession"
	"github.com/sitarapay/bucketchain/protocol"
)

func newMigrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "migrate",
		Short: "Move a stopped node to protocol version 3, or prepare its network's plan",
		Long: `Verify the plan, add its migration to the node's genesis file, and convert the node's data. The chain ID, the history,
the inclusion lists and the signing record stay. The command may be interrupted and repeated. Earlier releases refuse the result.
Before it, operators run 'migrate sign' and 'checker record stop', and one of them runs 'migrate plan'.`,
		Args: cobra.NoArgs,
	}
	command.AddCommand(newMigrateSignCommand(), newMigratePlanCommand())
	output, flags := NewOutput(command), NewConfigFlags(command)
	planPath := command.Flags().String("plan", "", "the `file` that 'migrate plan' wrote")
	requireFlags(command, "plan")
	command.RunE = func(*cobra.Command, []string) error {
		plan, err := migration.LoadPlan(*planPath)
		if err != nil {
			return err
		}
		configuration, role, err := loadAnyRole(flags)
		if err != nil {
			return err
		}
		genesisPath, err := node.Migrate(configuration, role, plan)
		if err != nil {
			return err
		}
		record := &plan.GetFirstEpochState().Record
		result := map[string]any{"first_number": record.FirstNumber, "epoch_hash": record.Hash(), "genesis_file": genesisPath}
		return output.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "%s runs protocol version 3 from number %d, in epoch %s\n%s holds the migration\n", configuration.DataDirectory, record.FirstNumber, record.Hash(), genesisPath)
		})
	}
	return command
}

// loadAnyRole takes the role from the keys. A node without keys is a gateway. A leaf or gateway may have only --data-dir.
func loadAnyRole(flags *ConfigFlags) (*config.Config, api.Role, error) {
	if _, err := os.Stat(flags.path); errors.Is(err, fs.ErrNotExist) && !flags.command.Flags().Changed("config") && flags.command.Flags().Changed("data-dir") {
		flags.path = ""
	}
	configuration, err := flags.Load(api.RoleChecker)
	if err != nil {
		return nil, "", err
	}
	role := api.RoleGateway
	if private, err := keys.LoadPrivate(configuration.KeysFile); err == nil && configuration.Gateway.GenesisHash == "" {
		role = private.Role
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, "", err
	}
	configuration, err = flags.Load(role)
	return configuration, role, err
}

func newMigrateSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sign",
		Short: "Sign the settings of protocol version 3 with a producer's or host's keys",
		Long:  "Write NAME.consent.json. Every operator passes the same settings. The node may be running. It later refuses a plan without the settings that it signed last.",
		Args:  cobra.NoArgs,
	}
	output, flags := NewOutput(command), NewConfigFlags(command)
	outputDirectory := command.Flags().String("dir", "", "output `directory`")
	var epochs genesis.EpochOptions
	var rewards genesis.RewardOptions
	genesis.AddEpochFlags(command.Flags(), &epochs)
	genesis.AddRewardFlags(command.Flags(), &rewards)
	declareGenesisAmountFlags(command, &epochs.Unit, "bond-amount")
	requireFlags(command, "dir")
	command.RunE = func(*cobra.Command, []string) error {
		configuration, role, err := loadAnyRole(flags)
		if err != nil {
			return err
		} else if role == api.RoleGateway {
			return fmt.Errorf("only a producer or host signs, and %s has no keys of one", configuration.KeysFile)
		}
		member, err := node.LoadMember(configuration, role)
		if err != nil {
			return err
		}
		if err := migration.CheckChain(member.Chain); err != nil {
			return err
		}
		settings, err := genesis.NewEpochSettings(&member.Chain.Spec, epochs, rewards)
		if err != nil {
			return err
		}
		consent, err := migration.SignConsent(member, settings)
		if err != nil {
			return err
		}
		path, err := consent.Save(*outputDirectory)
		if err != nil {
			return err
		}
		return output.PrintResult(map[string]any{"epochs": settings, "consent_file": path}, func(writer io.Writer) {
			writeEpochSettings(writer, settings)
			fmt.Fprintf(writer, "Hand over %s\n", path)
		})
	}
	return command
}

// planInputs holds the flags of "migrate plan".
type planInputs struct {
	genesisPath, consentDirectory, statementDirectory, dataDirectory, outputPath string
}

func newMigratePlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan",
		Short: "Assemble the one file with which every node migrates",
		Long: `Write the genesis file with the proof of its migration: the signed settings, the last block's certificate and the stop
statements of a pool quorum. Anyone may assemble it, because every node verifies it.
Without --stop-statements, it only checks that the consents suffice. Do that before any host stops.`,
		Args:    cobra.NoArgs,
		PreRunE: rejectEmptyFlags,
	}
	output, flags := NewOutput(command), command.Flags()
	var inputs planInputs
	flags.StringVar(&inputs.genesisPath, "genesis", genesis.FileName, "the chain's genesis `file`")
	flags.StringVar(&inputs.consentDirectory, "consents", "", "`directory` with the files that 'migrate sign' wrote")
	flags.StringVar(&inputs.statementDirectory, "stop-statements", "", "`directory` with the files that 'checker record stop' wrote")
	flags.StringVar(&inputs.dataDirectory, "data-dir", "", "data `directory` of a stopped node that has the last block's certificate, if no statement has it")
	flags.StringVar(&inputs.outputPath, "plan", "", "the output `file`")
	requireFlags(command, "consents")
	command.MarkFlagsRequiredTogether("stop-statements", "plan")
	command.RunE = func(*cobra.Command, []string) error { return inputs.writePlan(output) }
	return command
}

func (p *planInputs) writePlan(output *Output) error {
	file, chain, err := genesis.Load(p.genesisPath)
	if err != nil {
		return err
	}
	if err := migration.CheckChain(chain); err != nil {
		return err
	}
	configuration, err := migration.LoadConfiguration(p.consentDirectory, chain)
	if err != nil {
		return err
	}
	if settings := configuration.Configuration.GetEpochSettings(); p.statementDirectory == "" {
		return output.PrintResult(map[string]any{"epochs": settings}, func(writer io.Writer) {
			writeEpochSettings(writer, settings)
			fmt.Fprintln(writer, "The consents suffice. The plan also needs --stop-statements and --plan")
		})
	}
	statements, err := succession.LoadStatements(p.statementDirectory, chain)
	if err != nil {
		return err
	}
	var known *protocol.Certificate
	if p.dataDirectory != "" {
		stored, err := node.ReadStoredFinality(p.dataDirectory, chain)
		if known = stored.Latest; err != nil {
			return err
		}
	}
	plan, _, err := migration.BuildPlan(file, chain, configuration, statements, known)
	if errors.Is(err, succession.ErrUnproven) && known == nil {
		return fmt.Errorf("%w; if those are final, pass a stopped node's directory as --data-dir", err)
	} else if err != nil {
		return err
	}
	if err := genesis.Create(p.outputPath, plan); err != nil {
		return err
	}
	return printGenesisSummary(output, plan)
}
