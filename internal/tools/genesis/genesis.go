// Package genesis assembles, checks, stores and loads a genesis and its accounts.
package genesis

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

// The names of a network's shared files.
const (
	FileName         = "genesis.json"
	AccountsFileName = "accounts.bin"
)

// Inputs are the parts of a genesis.
type Inputs struct {
	Name          string
	IsTestNetwork bool
	// Parameters.CheckerCount is ignored: Members determine it.
	Parameters protocol.Parameters
	Timestamp  time.Time
	Members    *Members
	Accounts   *Accounts
	// Predecessor is the certificate of the block whose state Accounts holds. It is nil for a first genesis.
	Predecessor *protocol.Certificate
	// IsVersion2 selects that version, unless Epochs is set.
	IsVersion2 bool
	Epochs     EpochOptions
	// Rewards and InheritedBonds apply only to version 3.
	Rewards        RewardOptions
	InheritedBonds *protocol.BondTable
}

// Assemble returns the genesis of inputs. It omits the slow checks of Verify, which keys from other people need.
func Assemble(inputs Inputs) (*protocol.Genesis, error) {
	if inputs.Parameters.PipelineDepth == 0 { // A spec without a depth has protocol version 1.
		return nil, fmt.Errorf("--pipeline-depth is 0, expected 1 to %d", protocol.MaxPipelineDepth)
	}
	_, stateRoot := inputs.Accounts.State.GetHead()
	genesis := &protocol.Genesis{Version: protocol.Version, Spec: protocol.Spec{
		Name: inputs.Name, IsTestNetwork: inputs.IsTestNetwork, Parameters: inputs.Parameters,
		TimestampMS: uint64(inputs.Timestamp.UnixMilli()),
		StateRoot:   stateRoot, AccountCount: uint64(inputs.Accounts.State.GetAccountCount()), TotalSupply: inputs.Accounts.TotalSupply,
	}}
	inputs.Members.fillGenesis(genesis)
	if certificate := inputs.Predecessor; certificate != nil {
		header := &certificate.Header
		genesis.Spec.Predecessor = protocol.Predecessor{ChainID: header.ChainID, Number: header.Number, HeaderHash: header.Hash()}
		genesis.PredecessorCertificate = protocol.Encode(certificate)
	}
	if inputs.Epochs.selectsVersion3(inputs.IsVersion2) {
		settings, err := NewEpochSettings(&genesis.Spec, inputs.Epochs, inputs.Rewards)
		if err != nil {
			return nil, err
		}
		if genesis.Spec.Epochs, genesis.InheritedBonds = settings, inputs.InheritedBonds; inputs.InheritedBonds != nil {
			genesis.Spec.InheritedBondsHash = inputs.InheritedBonds.Hash()
		}
	}
	if _, err := genesis.Open(); err != nil {
		return nil, err
	}
	return genesis, errors.Join(cmp.Or(checkRisks(genesis), checkPoolSizes(&genesis.Spec)), checkNewDraws(&genesis.Spec), CheckNoTestAccounts(&genesis.Spec, inputs.Accounts.State))
}

// Verify makes the checks of protocol.Genesis.Verify, and refuses a future timestamp and a short capture time.
func Verify(genesis *protocol.Genesis) error {
	if err := genesis.Verify(); err != nil {
		return err
	}
	return checkRisks(genesis)
}

// CheckAbsent returns an error if directory already holds a genesis.
func CheckAbsent(directory string) error {
	path := filepath.Join(directory, FileName)
	_, err := os.Stat(path)
	if err == nil {
		return fmt.Errorf("%s: %w; use an empty directory", path, fs.ErrExist)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Create writes a new genesis file.
func Create(path string, genesis *protocol.Genesis) error {
	return durablefile.Create(path, durablefile.Public, durablefile.JSON{Value: genesis})
}

// Load reads and opens a genesis file. It omits the slow checks of Verify.
func Load(path string) (*protocol.Genesis, *protocol.Chain, error) {
	data, err := durablefile.ReadText(path)
	if err != nil {
		return nil, nil, err
	}
	genesis, err := protocol.ParseGenesis(data)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	chain, err := genesis.Open()
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, chain, nil
}
