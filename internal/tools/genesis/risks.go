package genesis

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/tools/odds"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// DishonestFraction is the share of the stake that a network must resist for MinYearsToCapture, unless it is a test network.
	DishonestFraction = 0.3
	// MinYearsToCapture is the lowest accepted mean time to a captured committee.
	MinYearsToCapture = 1e6
	// DefaultMinFee is the min_fee of a new network that is not a test network.
	DefaultMinFee = 1

	// minYearsToHalt is the lowest accepted mean time to a block that DishonestFraction of silent stake keeps from finality.
	minYearsToHalt = 100
	hoursPerYear   = 365.25 * 24

	// maxTimestampLead is fixed, because the assembler chooses the chain's own clock drift.
	maxTimestampLead = time.Minute
	// minTestAccountCount is the count of accounts that a default devnet funds.
	minTestAccountCount = 10_000
)

// CaptureRisk describes an attacker with DishonestFraction of the stake, or the largest host if that has more.
type CaptureRisk struct {
	*odds.Result
	StakeFraction float64
	LargestHost   protocol.Host
}

// ComputeCaptureRisk returns the risk of a genesis that opens.
func ComputeCaptureRisk(genesis *protocol.Genesis) (risk CaptureRisk, err error) {
	spec := &genesis.Spec
	risk.LargestHost = slices.MaxFunc(genesis.Hosts, func(a, b protocol.Host) int { return cmp.Compare(a.CheckerCount, b.CheckerCount) })
	risk.StakeFraction = max(DishonestFraction, float64(risk.LargestHost.CheckerCount)/float64(spec.CheckerCount))
	risk.Result, err = computeOdds(&spec.Parameters, risk.StakeFraction)
	return risk, err
}

func computeOdds(parameters *protocol.Parameters, dishonestFraction float64) (*odds.Result, error) {
	return odds.Compute(odds.Inputs{
		CheckerCount: int(parameters.CheckerCount), BucketCount: int(parameters.BucketCount), MaxDraws: int(parameters.MaxDraws),
		BlockInterval: parameters.BlockInterval(), DishonestFraction: dishonestFraction, SilentFraction: DishonestFraction,
	})
}

// CheckCaptureTimeChange refuses next if its capture time is below both MinYearsToCapture and that of current, which may be nil.
func CheckCaptureTimeChange(current, next *protocol.Parameters) error {
	before, currentErr := computeOdds(cmp.Or(current, next), DishonestFraction)
	after, nextErr := computeOdds(next, DishonestFraction)
	if err := cmp.Or(currentErr, nextErr); err != nil || after.YearsToCapture == nil {
		return err
	}
	if years := *after.YearsToCapture; years < MinYearsToCapture && (current == nil || before.YearsToCapture == nil || years < *before.YearsToCapture) {
		return fmt.Errorf("an attacker with %.0f%% of the stake captures a committee of %d (%d checkers, %d buckets, %d draws) in %.3g years, expected at least %.0f; use fewer buckets",
			100*DishonestFraction, after.CommitteeSize, next.CheckerCount, next.BucketCount, next.MaxDraws, years, MinYearsToCapture)
	}
	return nil
}

// CheckDraws refuses a max_draws with which the tolerated stake halts finality by staying silent. A seal fixes its
// committees, so a bucket without a quorum in any draw waits until that stake returns.
func CheckDraws(parameters *protocol.Parameters) error {
	result, err := computeOdds(parameters, DishonestFraction)
	if err != nil || parameters.MaxDraws == protocol.MaxDrawsLimit {
		return err
	}
	if blockCount := minYearsToHalt * hoursPerYear / parameters.BlockInterval().Hours(); result.BlockStallProbability*blockCount > 1 {
		return fmt.Errorf("with max_draws %d, %.0f%% of silent stake halts finality once in %.3g blocks, expected at most once in %d years; use %d draws",
			parameters.MaxDraws, 100*DishonestFraction, 1/result.BlockStallProbability, minYearsToHalt, protocol.MaxDrawsLimit)
	}
	return nil
}

// checkNewDraws is CheckDraws for a first genesis outside a test network. An existing chain and its successor only get a warning.
func checkNewDraws(spec *protocol.Spec) error {
	if spec.IsTestNetwork || spec.Predecessor != (protocol.Predecessor{}) {
		return nil
	}
	return CheckDraws(&spec.Parameters)
}

// checkPoolSizes is CheckEveryPoolSize outside a test network. Verify only warns, because a running chain's genesis cannot change.
func checkPoolSizes(spec *protocol.Spec) error {
	if spec.IsTestNetwork || spec.Epochs == nil {
		return nil
	}
	return CheckEveryPoolSize(nil, spec.NewFirstConfiguration(spec.Epochs))
}

// checkRisks refuses a future timestamp, and outside a test network a short capture time.
func checkRisks(genesis *protocol.Genesis) error {
	spec := &genesis.Spec
	if spec.TimestampMS > uint64(time.Now().Add(maxTimestampLead).UnixMilli()) {
		return fmt.Errorf("timestamp_ms is %d, more than %s ahead of this machine's clock; the chain would be halted until then", spec.TimestampMS, maxTimestampLead)
	}
	risk, err := ComputeCaptureRisk(genesis)
	if err != nil || spec.IsTestNetwork {
		return err
	}
	if risk.YearsToCapture == nil || *risk.YearsToCapture >= MinYearsToCapture {
		return nil
	}
	attacker, fix := "an attacker", "add checkers, use fewer buckets"
	if risk.StakeFraction > DishonestFraction {
		attacker, fix = fmt.Sprintf("host %q", risk.LargestHost.Name), "spread the stake over more operators"
	}
	return fmt.Errorf("%s with %.0f%% of the stake captures a committee of %d (%d checkers, %d buckets, %d draws) in %.3g years, expected at least %.0f; %s, or create it with --test-network",
		attacker, 100*risk.StakeFraction, risk.CommitteeSize, spec.CheckerCount, spec.BucketCount, spec.MaxDraws, *risk.YearsToCapture, MinYearsToCapture, fix)
}

// ListWarnings returns the weaknesses that Verify accepts.
func ListWarnings(spec *protocol.Spec, risk CaptureRisk) (warnings []string) {
	if spec.IsTestNetwork {
		return []string{fmt.Sprintf("this is a test network, which must hold nothing of value: its committees of %d and its account keys are not checked", risk.CommitteeSize)}
	}
	if risk.StakeFraction > DishonestFraction {
		warnings = append(warnings, fmt.Sprintf("host %q has %.1f%% of the stake, and the guarantees tolerate the failure of %.0f%%",
			risk.LargestHost.Name, 100*risk.StakeFraction, 100*DishonestFraction))
	}
	if err := CheckDraws(&spec.Parameters); err != nil {
		warnings = append(warnings, err.Error())
	}
	if err := checkPoolSizes(spec); err != nil {
		warnings = append(warnings, err.Error())
	}
	if spec.MinFee == 0 {
		warnings = append(warnings, "min_fee is 0, so filling blocks costs nothing")
	}
	return warnings
}

// CheckNoTestAccounts refuses a first genesis that funds a test account without being a test network. Test accounts
// cannot be recognized, only enumerated, so it tries as many as the genesis has accounts, and at least minTestAccountCount.
// A successor is exempt, because anyone can pay a test account on a running chain.
func CheckNoTestAccounts(spec *protocol.Spec, accounts *state.State) error {
	if spec.IsTestNetwork || spec.Predecessor != (protocol.Predecessor{}) {
		return nil
	}
	return parallel.RunChunks(max(minTestAccountCount, accounts.GetAccountCount()), derivationChunkSize, func(start, end int) error {
		for index := start; index < end; index++ {
			if address := deriveTestAddress(index); accounts.GetAccount(address.TrieKey()).Balance > 0 {
				return fmt.Errorf("the genesis funds %s, which is test account %d: anyone can compute its key; remove it, or use --test-network", address, index)
			}
		}
		return nil
	})
}
