// Package genesis assembles, checks, stores and loads a genesis and its accounts.
package genesis

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/tools/odds"
	"github.com/sitarapay/bucketchain/protocol"
)

// The names of a network's shared files.
const (
	FileName         = "genesis.json"
	AccountsFileName = "accounts.bin"
)

// A network that is not a test network must resist this much dishonest stake for this long.
const (
	DishonestFraction = 0.3
	MinYearsToCapture = 1e6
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
}

// Assemble returns the genesis of inputs. It omits the slow checks of Verify, which keys from other people need.
func Assemble(inputs Inputs) (*protocol.Genesis, error) {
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
	if _, err := genesis.Open(); err != nil {
		return nil, err
	}
	return genesis, checkCaptureTime(&genesis.Spec)
}

// Verify makes the checks of protocol.Genesis.Verify, and refuses small committees outside a test network.
func Verify(genesis *protocol.Genesis) error {
	if err := genesis.Verify(); err != nil {
		return err
	}
	return checkCaptureTime(&genesis.Spec)
}

// ComputeOdds returns the odds of valid parameters with DishonestFraction of the stake dishonest or silent.
func ComputeOdds(parameters *protocol.Parameters) (*odds.Result, error) {
	return odds.Compute(odds.Inputs{
		CheckerCount: int(parameters.CheckerCount), BucketCount: int(parameters.BucketCount), MaxDraws: int(parameters.MaxDraws),
		BlockInterval: parameters.BlockInterval(), DishonestFraction: DishonestFraction, SilentFraction: DishonestFraction,
	})
}

func checkCaptureTime(spec *protocol.Spec) error {
	if spec.IsTestNetwork {
		return nil
	}
	result, err := ComputeOdds(&spec.Parameters)
	if err != nil {
		return err
	}
	if years := result.YearsToCapture; years != nil && *years < MinYearsToCapture {
		return fmt.Errorf("%.0f%% dishonest stake captures a committee of %d (%d checkers, %d buckets, %d draws) in %.3g years, expected at least %.0f; "+
			"add checkers, use fewer buckets, or pass --test-network",
			100*DishonestFraction, result.CommitteeSize, spec.CheckerCount, spec.BucketCount, spec.MaxDraws, *years, MinYearsToCapture)
	}
	return nil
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
	data, err := os.ReadFile(path)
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
