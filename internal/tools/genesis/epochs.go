package genesis

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/protocol"
)

// DefaultTestBondAmount is a thousandth of a derived account's balance. Other networks have no default.
const DefaultTestBondAmount = 1_000_000

// EpochOptions holds choices of protocol version 3. A zero field takes its default.
type EpochOptions struct {
	Duration                    time.Duration
	UnbondingEpochs, BondAmount uint64
	Unit                        protocol.Unit
}

// IsSet reports whether any option is set.
func (o EpochOptions) IsSet() bool { return o != EpochOptions{} }

// selectsVersion3 reports whether a new chain has version 3. Only tests of a migration need version 2.
func (o EpochOptions) selectsVersion3(isVersion2 bool) bool { return o.IsSet() || !isVersion2 }

// GetEpochOptions returns the options of the chain's epoch 1, which are zero without one.
func GetEpochOptions(chain *protocol.Chain) EpochOptions {
	state := chain.GetFirstEpochState()
	if state == nil {
		return EpochOptions{}
	}
	configuration := state.Record.Configuration
	return EpochOptions{time.Duration(configuration.EpochDurationMS) * time.Millisecond, configuration.UnbondingEpochs, configuration.BondAmount, configuration.Unit}
}

// AddEpochFlags defines the flags of options.
func AddEpochFlags(flags *pflag.FlagSet, options *EpochOptions) {
	flags.Var((*epochDurationFlag)(&options.Duration), "epoch-duration", "the least length of an epoch (24h if omitted)")
	flags.Var((*positiveFlag)(&options.UnbondingEpochs), "unbonding-epochs", "epochs until a stake is repaid after its exit (28 if omitted)")
	flags.Var((*positiveFlag)(&options.BondAmount), "bond-amount", fmt.Sprintf("the stake of one checker (%d on a test network if omitted)", DefaultTestBondAmount))
	flags.StringVar(&options.Unit.Name, "unit", "", "the `name` that wallets show after an amount, such as INR")
	flags.Uint8Var(&options.Unit.Decimals, "unit-decimals", 0, "the decimal places of --unit, such as 2 if the smallest unit is a hundredth of it")
}

// RewardOptions holds the remaining choices of configuration 0. The zero value selects the defaults.
type RewardOptions struct {
	ProducerShare    *uint64
	MinCommitteeSize uint64
	// PayoutAddresses is keyed by a producer's name. The default is the account of its node key.
	PayoutAddresses map[string]string
}

// AddRewardFlags defines the flags of options.
func AddRewardFlags(flags *pflag.FlagSet, options *RewardOptions) {
	options.ProducerShare = flags.Uint64("producer-share", protocol.NewDefaultEpochSettings().ProducerShare, "the producers' part of the fees, of 10000")
	flags.Var((*positiveFlag)(&options.MinCommitteeSize), "min-committee-size", "a smaller pool gets fewer buckets (if omitted, the lowest safe value from 3/4 of the committee size)")
	flags.StringToStringVar(&options.PayoutAddresses, "payout-addresses", nil, "NAME=ADDRESS of each producer's rewards, separated by commas (its node key's account if omitted)")
}

// NewEpochSettings returns valid settings for the producers and parameters of spec.
func NewEpochSettings(spec *protocol.Spec, epochs EpochOptions, rewards RewardOptions) (*protocol.EpochSettings, error) {
	settings := protocol.NewDefaultEpochSettings()
	settings.EpochDurationMS = cmp.Or(uint64(epochs.Duration.Milliseconds()), settings.EpochDurationMS)
	settings.UnbondingEpochs = cmp.Or(epochs.UnbondingEpochs, settings.UnbondingEpochs)
	settings.Unit = epochs.Unit
	settings.ProducerShare = *cmp.Or(rewards.ProducerShare, &settings.ProducerShare)
	settings.MinCommitteeSize = cmp.Or(rewards.MinCommitteeSize, spec.GetDefaultMinCommitteeSize())
	if settings.BondAmount = cmp.Or(epochs.BondAmount, DefaultTestBondAmount); epochs.BondAmount == 0 && !spec.IsTestNetwork {
		return nil, errors.New("--bond-amount, the stake of one checker, is required; it has a default only on a test network")
	}
	for _, producer := range spec.Producers {
		settings.PayoutAddresses = append(settings.PayoutAddresses, producer.NodeKey.Address())
	}
	if err := SetPayoutAddresses(&settings, spec.Producers, rewards.PayoutAddresses); err != nil {
		return nil, err
	}
	if err := spec.CheckEpochSettings(&settings); err != nil || spec.IsTestNetwork {
		return &settings, err
	}
	return &settings, secureMinCommitteeSize(spec, &settings, rewards.MinCommitteeSize != 0)
}

// SetPayoutAddresses applies the value of --payout-addresses to settings, which has an address for each of producers.
func SetPayoutAddresses(settings *protocol.EpochSettings, producers []protocol.Producer, addresses map[string]string) error {
	for name, text := range addresses {
		index := slices.IndexFunc(producers, func(producer protocol.Producer) bool { return producer.Name == name })
		if index < 0 {
			return fmt.Errorf("--payout-addresses names %q, which is no producer", name)
		}
		var err error
		if settings.PayoutAddresses[index], err = protocol.ParseAddress(text); err != nil {
			return fmt.Errorf("--payout-addresses of %q: %w", name, err)
		}
	}
	return nil
}

// epochDurationFlag is a positive whole number of milliseconds, or 0 until it is set.
type epochDurationFlag time.Duration

func (d *epochDurationFlag) String() string {
	if *d == 0 {
		return ""
	}
	return time.Duration(*d).String()
}

func (d *epochDurationFlag) Type() string { return "duration" }

func (d *epochDurationFlag) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err == nil && (duration <= 0 || duration%time.Millisecond != 0) {
		return errors.New("expected a positive whole number of milliseconds")
	}
	*d = epochDurationFlag(duration)
	return err
}

// positiveFlag is 0 until it is set.
type positiveFlag uint64

func (p *positiveFlag) String() string { return strconv.FormatUint(uint64(*p), 10) }

func (p *positiveFlag) Type() string { return "uint" }

func (p *positiveFlag) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value == 0 {
		return errors.New("expected a whole number from 1 to 18446744073709551615")
	}
	*p = positiveFlag(value)
	return nil
}
