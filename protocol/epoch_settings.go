package protocol

// EpochSettings holds the values of a Configuration that a genesis of version 1 or 2 lacks. Configuration describes them.
type EpochSettings struct {
	EpochDurationMS  uint64 `json:"epoch_duration_ms"`
	UnbondingEpochs  uint64 `json:"unbonding_epochs"`
	BondAmount       uint64 `json:"bond_amount,string"`
	ProducerShare    uint64 `json:"producer_share"`
	MinCommitteeSize uint64 `json:"min_committee_size"`
	Unit             Unit   `json:"unit,omitzero"`
	// PayoutAddresses is parallel to the producers.
	PayoutAddresses []Address `json:"payout_addresses"`
}

// NewDefaultEpochSettings returns the defaults of every value that has one, other than MinCommitteeSize.
func NewDefaultEpochSettings() EpochSettings {
	return EpochSettings{EpochDurationMS: 24 * 60 * 60 * 1000, UnbondingEpochs: 28, ProducerShare: 2000}
}

// GetDefaultMinCommitteeSize returns three quarters of the smallest committee, rounded up.
func (p *Parameters) GetDefaultMinCommitteeSize() uint64 {
	return (3*uint64(p.CheckerCount/max(p.BucketCount, 1)) + 3) / 4
}

// NewFirstConfiguration returns configuration 0, which has the spec's keys and parameters.
func (s *Spec) NewFirstConfiguration(settings *EpochSettings) *Configuration {
	configuration := &Configuration{
		Parameters: s.Parameters, SealKey: s.SealKey, Producers: make([]PaidProducer, len(s.Producers)),
		EpochDurationMS: settings.EpochDurationMS, UnbondingEpochs: settings.UnbondingEpochs, BondAmount: settings.BondAmount,
		ProducerShare: settings.ProducerShare, MinCommitteeSize: settings.MinCommitteeSize, Unit: settings.Unit,
	}
	configuration.Parameters.CheckerCount, configuration.Parameters.PipelineDepth = 0, 0
	for index := range s.Producers {
		if configuration.Producers[index].Producer = s.Producers[index]; index < len(settings.PayoutAddresses) {
			configuration.Producers[index].PayoutAddress = settings.PayoutAddresses[index]
		}
	}
	return configuration
}

// CheckEpochSettings checks that settings give a valid configuration 0 that keeps the spec's bucket count.
func (s *Spec) CheckEpochSettings(settings *EpochSettings) error {
	if len(settings.PayoutAddresses) != len(s.Producers) {
		return newInvalidError("payout_addresses has %d addresses, expected one for each of %d producers", len(settings.PayoutAddresses), len(s.Producers))
	}
	if maximum := uint64(s.CheckerCount / max(s.BucketCount, 1)); settings.MinCommitteeSize > maximum {
		return newInvalidError("min_committee_size is %d, expected 1 to %d", settings.MinCommitteeSize, maximum)
	}
	return s.NewFirstConfiguration(settings).validate(int(s.CheckerCount), s.GetDepth())
}

// GetEpochSettings is the inverse of Spec.NewFirstConfiguration.
func (f *Configuration) GetEpochSettings() *EpochSettings {
	settings := &EpochSettings{f.EpochDurationMS, f.UnbondingEpochs, f.BondAmount, f.ProducerShare, f.MinCommitteeSize, f.Unit, nil}
	for _, producer := range f.Producers {
		settings.PayoutAddresses = append(settings.PayoutAddresses, producer.PayoutAddress)
	}
	return settings
}
