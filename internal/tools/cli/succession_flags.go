package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/succession"
	"github.com/sitarapay/bucketchain/protocol"
)

// successionFlags name a successor's predecessor and the evidence of where it ended.
type successionFlags struct {
	output                                             *Output
	predecessorPath, statementDirectory, dataDirectory string
	acceptsRisk                                        bool
	// stored is the content of dataDirectory, once verifySuccession has read it.
	stored node.StoredFinality
	// handover is that of a predecessor of version 3. Unless it is set, verifySuccession reads it beside the genesis.
	handover *succession.Handover
}

func addSuccessionFlags(command *cobra.Command, output *Output) *successionFlags {
	f, flags := &successionFlags{output: output}, command.Flags()
	flags.StringVar(&f.predecessorPath, "predecessor", "", "the earlier chain's genesis `file`; required for a successor")
	flags.StringVar(&f.statementDirectory, "stop-statements", "", "`directory` with the files that 'checker record stop' wrote on the predecessor's hosts")
	flags.StringVar(&f.dataDirectory, "predecessor-data", "", "data `directory` of your own stopped node of the predecessor")
	flags.BoolVar(&f.acceptsRisk, "accept-revert-risk", false, "continue although no pool quorum of stop statements confirms the predecessor's last block")
	return f
}

// verifySuccession checks that a successor starts from the last final block of its predecessor. genesisDirectory
// may hold the proof against an invalid block that it reverts.
func (f *successionFlags) verifySuccession(file *protocol.Genesis, genesisDirectory string) error {
	start := file.Spec.Predecessor
	if f.predecessorPath == "" {
		if start == (protocol.Predecessor{}) {
			return nil
		}
		return fmt.Errorf("the genesis succeeds chain %s; pass that chain's genesis file as --predecessor", start.ChainID)
	}
	predecessor, chain, err := genesis.Load(f.predecessorPath)
	if err != nil {
		return err
	}
	if chain, err = f.verifyInheritance(file, chain, genesisDirectory); err != nil {
		return err
	}
	evidence, err := f.loadEvidence(chain, genesisDirectory)
	if err != nil {
		return err
	}
	if err := file.Light().VerifySuccession(evidence.Chain, nil); err != nil {
		return err
	}
	if evidence.Chain.IsTestNetwork && !file.Spec.IsTestNetwork {
		return errors.New("the predecessor is a test network, whose account keys may be public, so its successor needs --test-network")
	}
	if names := succession.ListKeyReusers(predecessor, chain.GetLatestEpoch(), file); len(names) > 0 {
		f.output.PrintProgress("warning: whoever has a copy of the predecessor's keys can sign on this chain as %s; generate new keys unless those are known to be safe", strings.Join(names, ", "))
	}
	switch err := evidence.CheckSuccessor(start); {
	case !errors.Is(err, succession.ErrUnproven):
		return err
	case f.acceptsRisk:
		f.output.PrintProgress("warning: %v; every operator of the predecessor must check this genesis with --predecessor-data", err)
		return nil
	default:
		return fmt.Errorf("%w; without a valid quorum in --stop-statements, pass --accept-revert-risk", err)
	}
}

// verifyInheritance checks that file repays exactly the predecessor's stakes, and returns that chain with its epochs.
func (f *successionFlags) verifyInheritance(file *protocol.Genesis, predecessor *protocol.Chain, genesisDirectory string) (_ *protocol.Chain, err error) {
	var expected protocol.Hash
	if predecessor.GetFirstEpochState() != nil && file.Spec.Predecessor.ChainID == predecessor.ID {
		path := filepath.Join(genesisDirectory, succession.HandoverFileName)
		if f.handover == nil {
			if f.handover, err = succession.LoadHandover(path); err != nil {
				return nil, fmt.Errorf("%w; the assembler of a successor of protocol version 3 hands that file over with the genesis", err)
			}
		}
		var last protocol.Certificate
		if err := protocol.Decode(file.PredecessorCertificate, &last); err != nil {
			return nil, err
		}
		var inherited *protocol.BondTable
		if predecessor, inherited, err = f.handover.Verify(predecessor, &last); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		expected = inherited.Hash()
	}
	if hash := file.Spec.InheritedBondsHash; hash != expected && file.Spec.Predecessor.ChainID == predecessor.ID {
		return nil, fmt.Errorf("the genesis does not repay the predecessor's stakes: inherited_bonds_hash is %s, expected %s", hash, expected)
	}
	return predecessor, nil
}

func (f *successionFlags) loadEvidence(predecessor *protocol.Chain, genesisDirectory string) (evidence succession.Evidence, err error) {
	evidence.Chain = predecessor
	if f.dataDirectory != "" {
		if f.stored, err = node.ReadStoredFinality(f.dataDirectory, evidence.Chain); err != nil {
			return evidence, err
		}
		evidence.OwnFinal, evidence.HasOwnAlarm, evidence.Headers = &f.stored.Latest.Header, f.stored.HasAlarm, f.stored.RecentHeaders
		if f.stored.Invalid != nil {
			evidence.OwnInvalid = &f.stored.Invalid.Certificate.Header
		}
	}
	if err := evidence.LoadInvalidBlock(genesisDirectory); err != nil {
		return evidence, err
	}
	if f.statementDirectory != "" {
		evidence.Statements, err = succession.LoadStatements(f.statementDirectory, evidence.Chain)
	}
	return evidence, err
}

// saveEvidence passes the handover, and the proof against the block that file reverts, on to the other operators.
func (f *successionFlags) saveEvidence(file *protocol.Genesis, genesisDirectory string) error {
	if f.handover != nil {
		f.output.PrintProgress("writing %s; hand it to every operator and wallet with the genesis", succession.HandoverFileName)
		if err := f.handover.Save(genesisDirectory); err != nil {
			return err
		}
	}
	invalid := f.stored.Invalid
	if invalid == nil || invalid.Certificate.Header.ParentHash != file.Spec.Predecessor.HeaderHash {
		return nil
	}
	f.output.PrintProgress("writing %s; hand it to every operator with the genesis", succession.InvalidBlockFileName)
	return invalid.Save(genesisDirectory, f.stored.RecentHeaders)
}
