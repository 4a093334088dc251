package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/tools/dkg"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
)

// ceremonyResult is the result of one round.
type ceremonyResult struct {
	Session protocol.Hash `json:"session"`
	// File is the public file to hand to every other producer.
	File    string          `json:"file"`
	SealKey protocol.BLSKey `json:"seal_key,omitzero"`
}

func newDKGCommand() *cobra.Command {
	deal := newCeremonyCommand("deal", "Round 1: write this producer's deal, from every producer's identity file",
		func(ceremony *dkg.Ceremony, keysPath string, result *ceremonyResult) error {
			private, err := keys.LoadPrivate(keysPath)
			if err == nil {
				result.File, err = ceremony.Deal(private)
			}
			return err
		})
	var keepsShares bool
	finish := newCeremonyCommand("finish", "Round 2: check every deal, store the seal share and write this producer's confirmation",
		func(ceremony *dkg.Ceremony, keysPath string, result *ceremonyResult) error {
			ceremony.KeepsShares = keepsShares
			outcome, path, err := ceremony.Finish(keysPath)
			if err == nil {
				result.File, result.SealKey = path, outcome.SealKey
			}
			return err
		})
	finish.Flags().BoolVar(&keepsShares, "keep-shares", false, "add the share to those of earlier ceremonies, to change a running chain's producers")
	return newGroupCommand("dkg", "Generate the producers' threshold key together, so that nobody learns it", deal, finish)
}

func newCeremonyCommand(name, summary string, runRound func(*dkg.Ceremony, string, *ceremonyResult) error) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	output := NewOutput(command)
	keysPath := command.Flags().String("keys", config.KeysFileName, "this producer's private key `file`")
	directory := command.Flags().String("public", "", "`directory` with the public files of all producers")
	requireFlags(command, "public")
	command.RunE = func(*cobra.Command, []string) error {
		ceremony, err := dkg.Open(*directory)
		if err != nil {
			return err
		}
		result := &ceremonyResult{Session: ceremony.Session}
		if err := runRound(ceremony, *keysPath, result); err != nil {
			return err
		}
		return output.PrintResult(result, func(writer io.Writer) {
			count := len(ceremony.Producers)
			fmt.Fprintf(writer, "Session   %s (%d of %d producers)\n", result.Session, protocol.Quorum(count), count)
			if result.SealKey != (protocol.BLSKey{}) {
				fmt.Fprintf(writer, "Seal key  %x\n", result.SealKey)
			}
			fmt.Fprintf(writer, "Hand over %s\n", result.File)
		})
	}
	return command
}
