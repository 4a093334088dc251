package protocol

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// Version3 is the version byte of a header and of a Configuration in protocol version 3.
	Version3 = 3
	// ProducerShareDenominator is the ProducerShare that gives the producers every fee.
	ProducerShareDenominator = 10_000

	minGracePeriodMS = 1000
	// minEpochDurationMS keeps a heartbeat ahead of its bond's removal although each timestamp may be off by a grace period.
	minEpochDurationMS = 4 * minGracePeriodMS
	maxEpochDurationMS = 366 * 24 * 60 * 60 * 1000
	// minLead exceeds the distance from an anchor to its deadline, and the numbers in flight.
	minLead = 8
)

// Configuration holds everything in an epoch that operators choose. A pool quorum can replace it at a boundary.
type Configuration struct {
	// Sequence counts the earlier configurations.
	Sequence uint64
	// Parameters is encoded without CheckerCount, which follows the pool, and PipelineDepth, which stays the genesis's.
	// Its BucketCount is an upper bound.
	Parameters Parameters
	SealKey    BLSKey
	Producers  []PaidProducer
	// EpochDurationMS is the least time between the timestamps of two epochs.
	EpochDurationMS uint64
	// UnbondingEpochs is how long a stake can still be forfeited after its bond has left the pool.
	UnbondingEpochs uint64
	// BondAmount is the amount of a deposit.
	BondAmount uint64
	// ProducerShare is the producers' part of the fees, in units of 1 / ProducerShareDenominator.
	ProducerShare uint64
	// MinCommitteeSize lowers the bucket count of a small pool.
	MinCommitteeSize uint64
	Unit             Unit
}

// PaidProducer is a producer with the account that receives its share of the fees.
type PaidProducer struct {
	Producer
	PayoutAddress Address
}

func (f *Configuration) transcode(c *codec) {
	version := uint8(Version3)
	c.codeUint8(&version)
	if version != Version3 {
		c.fail("configuration has protocol version %d, and this release runs version %d", version, Version3)
	}
	c.codeUint64(&f.Sequence)
	f.Parameters.transcodeLimits(c)
	c.codeFixed(f.SealKey[:])
	codeList(c, &f.Producers, MaxProducerCount, 4+32+96+32, func(producer *PaidProducer, c *codec) {
		producer.transcode(c)
		c.codeFixed(producer.PayoutAddress[:])
	})
	for _, field := range []*uint64{&f.EpochDurationMS, &f.UnbondingEpochs, &f.BondAmount, &f.ProducerShare, &f.MinCommitteeSize} {
		c.codeUint64(field)
	}
	f.Unit.transcode(c)
}

// Hash returns the hash that operators sign.
func (f *Configuration) Hash() Hash { return hashEncoded(tagConfiguration, f) }

// GetGracePeriod returns the time within which honest nodes are assumed to hear each other.
// An update's timestamp may differ from an approving host's clock by as much.
func (f *Configuration) GetGracePeriod() time.Duration {
	return time.Duration(max(f.EpochDurationMS/24, minGracePeriodMS)) * time.Millisecond
}

// GetLead returns the least distance from the number that announces an epoch to that epoch's first number.
func (f *Configuration) GetLead() uint64 {
	return max(f.Parameters.CountBlocks(f.GetGracePeriod()), minLead)
}

// getParameters returns the parameters of an epoch with poolSize checkers.
func (f *Configuration) getParameters(poolSize int, depth uint64) Parameters {
	parameters := f.Parameters
	parameters.CheckerCount, parameters.PipelineDepth, parameters.isVersion3 = uint32(poolSize), uint32(depth), true
	parameters.BucketCount = uint32(min(uint64(parameters.BucketCount), uint64(poolSize)/f.MinCommitteeSize))
	return parameters
}

func (f *Configuration) listProducers() []Producer {
	producers := make([]Producer, len(f.Producers))
	for index := range producers {
		producers[index] = f.Producers[index].Producer
	}
	return producers
}

func (f *Configuration) hasProducer(nodeKey PublicKey) bool {
	return slices.ContainsFunc(f.Producers, func(producer PaidProducer) bool { return producer.NodeKey == nodeKey })
}

// validate checks every range for a pool of poolSize checkers, and that the producers are distinct.
func (f *Configuration) validate(poolSize int, depth uint64) error {
	for _, field := range []struct {
		name                    string
		value, minimum, maximum uint64
	}{
		{"epoch_duration_ms", f.EpochDurationMS, max(minEpochDurationMS, 2*minLead*uint64(f.Parameters.BlockIntervalMS)), maxEpochDurationMS},
		{"unbonding_epochs", f.UnbondingEpochs, 2, 1024},
		{"bond_amount", f.BondAmount, 1, math.MaxUint64},
		{"producer_share", f.ProducerShare, 0, ProducerShareDenominator},
		{"min_committee_size", f.MinCommitteeSize, 1, uint64(poolSize)},
		{"bucket_count", uint64(f.Parameters.BucketCount), 1, MaxBucketCount},
		{"checker_count", uint64(poolSize), 1, MaxPoolSize},
		{"producer count", uint64(len(f.Producers)), 1, MaxProducerCount},
	} {
		if field.value < field.minimum || field.value > field.maximum {
			return newInvalidError("%s is %d, expected %d to %d", field.name, field.value, field.minimum, field.maximum)
		}
	}
	for index, producer := range f.Producers {
		if err := checkName(producer.Name); err != nil {
			return err
		}
		if slices.ContainsFunc(f.Producers[:index], func(other PaidProducer) bool { return other.Name == producer.Name || other.NodeKey == producer.NodeKey }) {
			return newInvalidError("producer %q repeats another producer's name or node key", producer.Name)
		}
		if producer.PayoutAddress == GetTreasuryAddress() {
			return newInvalidError("the payout address of producer %q is the treasury", producer.Name)
		}
	}
	if err := f.Unit.validate(); err != nil {
		return err
	}
	parameters := f.getParameters(poolSize, depth)
	return parameters.Validate()
}

// SignedConfiguration is a configuration with the consent of a pool quorum and of its own producers.
// Both sign BuildConfigurationMessage.
type SignedConfiguration struct {
	Configuration Configuration
	Quorum        QuorumSignature
	// Seal is the signature of Configuration.SealKey. It shows that a quorum of the new producers holds working shares.
	Seal Signature
}

func (s *SignedConfiguration) transcode(c *codec) {
	s.Configuration.transcode(c)
	s.Quorum.transcode(c)
	c.codeFixed(s.Seal[:])
}

// CheckNextConfiguration checks the sequence and the values of a configuration that is to follow the epoch's.
func (e *Epoch) CheckNextConfiguration(configuration *Configuration) error {
	sequence := uint64(0)
	if e.Configuration != nil {
		sequence = e.Configuration.Sequence + 1
	}
	if configuration.Sequence != sequence {
		return newInvalidError("configuration has sequence %d, expected %d", configuration.Sequence, sequence)
	}
	return configuration.validate(int(e.CheckerCount), e.GetDepth())
}

// IsTestNetwork returns Spec.IsTestNetwork of the epoch's chain.
func (e *Epoch) IsTestNetwork() bool { return e.chain.IsTestNetwork }

// GetNextParameters returns the parameters that configuration gives the epoch's pool. CheckNextConfiguration has accepted it.
func (e *Epoch) GetNextParameters(configuration *Configuration) Parameters {
	return configuration.getParameters(int(e.CheckerCount), e.GetDepth())
}

// VerifyConfiguration checks that signed may follow the epoch, whose bonds are in table. The outcome depends on nothing
// that changes within the epoch, so a host that requires a configuration never faces an update that cannot hold it.
func (e *Epoch) VerifyConfiguration(table *BondTable, signed *SignedConfiguration) error {
	configuration, sequence := &signed.Configuration, signed.Configuration.Sequence
	if err := e.CheckNextConfiguration(configuration); err != nil {
		return err
	}
	message := BuildConfigurationMessage(e.chain.ID, configuration.Hash())
	if err := e.VerifyQuorumSignature(message, &signed.Quorum); err != nil {
		return fmt.Errorf("configuration %d: %w", sequence, err)
	}
	for index := range table.Bonds {
		if bond := &table.Bonds[index]; bond.Status <= BondLeaving && configuration.hasProducer(bond.NodeKey) {
			return newInvalidError("a producer of configuration %d has the node key of bond %d", sequence, bond.ID)
		}
	}
	scheme, err := newSealScheme(configuration.SealKey, configuration.listProducers())
	if err != nil {
		return err
	}
	if err := scheme.checkSealKeys(); err != nil {
		return err
	}
	if !scheme.VerifySeal(message, signed.Seal) {
		return newInvalidError("configuration %d is not signed by its own seal_key", sequence)
	}
	return nil
}
