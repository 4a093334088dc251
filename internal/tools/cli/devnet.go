package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
)

func newDevnetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a test network on this machine",
		Long: `Create a test network in --dir, or resume the one there, and run every node as its own process on loopback.

It writes devnet.json once a block is final and runs until SIGINT or SIGTERM. It does not restart nodes that die.
A flag of protocol version 3 migrates an existing network of an earlier version. Anyone can compute the keys of its accounts.`,
		Example: "  bucketchain devnet --demo\n  bucketchain devnet --dir devnet --producers 8 --hosts 16 --checkers 20000 --buckets 100",
		Args:    cobra.NoArgs,
	}
	output := NewOutput(command)
	var isDemo bool
	var assignments []string
	options := devnet.Options{
		Size: devnet.NewDefaultSize(), SizeFlags: command.Flags(), ReportProgress: output.PrintProgress, SharesCores: true,
		EditConfig: func(_ int, configuration *config.Config) error { return configuration.Set(assignments...) },
	}
	command.Flags().StringVar(&options.Directory, "dir", "", "the network's `directory` (with --demo, a temporary one by default)")
	command.Flags().BoolVar(&isDemo, "demo", false, "send one transfer, print its verified receipt and exit")
	command.Flags().IntVar(&options.GatewayCount, "gateways", 0, "gateway processes (with --demo, 1 by default)")
	devnet.AddSizeFlags(command.Flags(), &options.Size)
	declareGenesisAmountFlags(command, &options.Size.Epochs.Unit, "min-fee", "bond-amount")
	addSetFlag(command, &assignments)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.GatewayCount < 0 {
			return fmt.Errorf("--gateways is %d, expected at least 0", options.GatewayCount)
		} else if isDemo && !command.Flags().Changed("gateways") {
			options.GatewayCount = 1
		}
		if options.Directory == "" {
			if !isDemo {
				return errors.New("--dir is required without --demo")
			}
			if options.Directory, err = os.MkdirTemp("", "bucketchain-demo-"); err != nil {
				return err
			}
			defer os.RemoveAll(options.Directory)
		}
		return runDevnet(command.Context(), output, options, isDemo)
	}
	return command
}

func runDevnet(ctx context.Context, output *Output, options devnet.Options, isDemo bool) (err error) {
	startTime := time.Now()
	network, err := devnet.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Stop()) }()
	output.PrintProgress("blocks are final after %.1fs", time.Since(startTime).Seconds())
	if isDemo {
		return sendDemoTransfer(ctx, output, network.GetManifest())
	}
	debug.FreeOSMemory() // this process is idle from here on, so no collection would free the generated accounts
	manifest := network.GetManifest()
	err = output.PrintResult(manifest, func(writer io.Writer) {
		table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NODE\tPID\tAPI")
		for _, node := range manifest.Nodes {
			fmt.Fprintf(table, "%s\t%d\t%s\n", node.Name, node.PID, node.APIURL)
		}
		table.Flush()
		fmt.Fprintf(writer, "Chain %s is running; see %s. Ctrl-C stops it.\n", network.Chain.ID, filepath.Join(options.Directory, devnet.ManifestFileName))
	})
	if err == nil {
		<-ctx.Done()
		output.PrintProgress("stopping the nodes")
	}
	return err
}
