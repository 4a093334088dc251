package protocol

import "time"

// Upper bounds of the parameters. Decoders enforce them without knowing the chain.
const (
	MaxProducerCount          = 64
	MaxCheckerCount           = 1 << 20
	MaxBucketCount            = 4096
	MaxDrawsLimit             = 64
	MaxBlockTransactionsLimit = 1 << 17
	MaxPayloadSizeLimit       = 4 << 20
	// MaxFraudProofSize adds the most listed deposits and the largest certificate to a payload.
	MaxFraudProofSize        = MaxPayloadSizeLimit + 4<<20
	MaxListAuthorCount       = 16
	MaxListTransactionsLimit = 64
	MaxPipelineDepth         = 2

	MaxVersion3BlockTransactionsLimit = 1 << 19
	// MaxBlockTransactionCount includes the payouts and the listed transfers.
	MaxBlockTransactionCount = MaxVersion3BlockTransactionsLimit + MaxPayoutCount + MaxListedCount
)

// transactionSizeBudget is the payload space reserved for one transaction: the largest transfer and two trie
// paths of depth 56, where every level has a sibling. Building such a path takes over 2^56 hashes.
const transactionSizeBudget = 4096

// Parameters are the sizes and limits that a genesis fixes.
type Parameters struct {
	CheckerCount    uint32 `json:"checker_count"`
	BucketCount     uint32 `json:"bucket_count"`
	MaxDraws        uint32 `json:"max_draws"`
	BlockIntervalMS uint32 `json:"block_interval_ms"`
	// MaxClockDriftMS is how far a timestamp may be ahead of a voting host's clock. Producers allow half as much.
	MaxClockDriftMS uint32 `json:"max_clock_drift_ms"`
	// MaxBlockTransactions excludes listed transactions, so a full block always has room for them.
	MaxBlockTransactions uint32 `json:"max_block_transactions"`
	MaxPayloadSize       uint32 `json:"max_payload_size"`
	ListAuthorCount      uint32 `json:"list_author_count"`
	MaxListTransactions  uint32 `json:"max_list_transactions"`
	MinFee               uint64 `json:"min_fee,string"`
	// PipelineDepth is the count of blocks that may be in flight. It is 0 in a spec of version 1, which allows one.
	PipelineDepth uint32 `json:"pipeline_depth,omitzero"`
	// isVersion3 is set in an epoch that has an EpochRecord. No genesis can set it.
	isVersion3 bool
}

// NewDefaultParameters returns the parameters of a full-scale network.
func NewDefaultParameters() Parameters {
	return Parameters{
		CheckerCount:         20_000,
		BucketCount:          100,
		MaxDraws:             MaxDrawsLimit,
		BlockIntervalMS:      1000,
		MaxClockDriftMS:      60_000,
		MaxBlockTransactions: MaxBlockTransactionsLimit,
		MaxPayloadSize:       MaxPayloadSizeLimit,
		ListAuthorCount:      MaxListAuthorCount,
		MaxListTransactions:  MaxListTransactionsLimit,
		PipelineDepth:        2,
	}
}

func (p *Parameters) transcode(c *codec) {
	c.codeUint32(&p.CheckerCount)
	p.transcodeLimits(c)
}

// transcodeLimits transcodes the parameters that a Configuration can change.
func (p *Parameters) transcodeLimits(c *codec) {
	for _, field := range []*uint32{
		&p.BucketCount, &p.MaxDraws, &p.BlockIntervalMS, &p.MaxClockDriftMS,
		&p.MaxBlockTransactions, &p.MaxPayloadSize, &p.ListAuthorCount, &p.MaxListTransactions,
	} {
		c.codeUint32(field)
	}
	c.codeUint64(&p.MinFee)
}

// CountBlocks returns the count of block intervals that cover duration.
func (p *Parameters) CountBlocks(duration time.Duration) uint64 {
	return uint64((duration + p.BlockInterval() - 1) / p.BlockInterval())
}

// GetVersion returns the version of the rules.
func (p *Parameters) GetVersion() uint8 {
	if p.isVersion3 {
		return Version3
	}
	return 1 + uint8(min(p.PipelineDepth, 1))
}

// GetDepth returns the distance from a header's number to that of the certificate that it names.
func (p *Parameters) GetDepth() uint64 { return uint64(max(p.PipelineDepth, 1)) }

// BlockInterval returns the time between honest blocks.
func (p *Parameters) BlockInterval() time.Duration {
	return time.Duration(p.BlockIntervalMS) * time.Millisecond
}

// MaxClockDrift returns MaxClockDriftMS as a duration.
func (p *Parameters) MaxClockDrift() time.Duration {
	return time.Duration(p.MaxClockDriftMS) * time.Millisecond
}

// PoolQuorum returns the size of a pool quorum.
func (p *Parameters) PoolQuorum() int { return Quorum(int(p.CheckerCount)) }

// BucketCapacity returns a transaction count that always fits in one payload.
func (p *Parameters) BucketCapacity() int {
	return int(p.MaxPayloadSize / p.getTransactionSizeBudget())
}

// getTransactionSizeBudget allows four trie paths in version 3, for a sponsor or a deposit marker and the treasury.
func (p *Parameters) getTransactionSizeBudget() uint32 {
	if p.isVersion3 {
		return 2 * transactionSizeBudget
	}
	return transactionSizeBudget
}

// Validate checks every parameter's range, and that the largest listed prefix fits in a block.
func (p *Parameters) Validate() error {
	const dayMS = 24 * 60 * 60 * 1000
	transactionLimit := uint32(MaxBlockTransactionsLimit)
	if p.isVersion3 {
		transactionLimit = MaxVersion3BlockTransactionsLimit
	}
	for _, parameter := range []struct {
		name                    string
		value, minimum, maximum uint32
	}{
		{"checker_count", p.CheckerCount, 1, MaxCheckerCount},
		{"bucket_count", p.BucketCount, 1, min(MaxBucketCount, p.CheckerCount)},
		{"max_draws", p.MaxDraws, 1, MaxDrawsLimit},
		{"block_interval_ms", p.BlockIntervalMS, 10, dayMS},
		{"max_clock_drift_ms", p.MaxClockDriftMS, 1, dayMS},
		{"max_block_transactions", p.MaxBlockTransactions, 1, transactionLimit},
		{"max_payload_size", p.MaxPayloadSize, p.getTransactionSizeBudget(), MaxPayloadSizeLimit},
		{"list_author_count", p.ListAuthorCount, 1, MaxListAuthorCount},
		{"max_list_transactions", p.MaxListTransactions, 1, MaxListTransactionsLimit},
		{"pipeline_depth", uint32(p.GetDepth()), 1, MaxPipelineDepth},
	} {
		if parameter.value < parameter.minimum || parameter.value > parameter.maximum {
			return newInvalidError("%s is %d, expected %d to %d", parameter.name, parameter.value, parameter.minimum, parameter.maximum)
		}
	}
	// Version 2 shortens its lists to fit.
	listed := p.GetListSetLimit()
	if p.GetVersion() == 1 {
		listed *= int(p.MaxListTransactions)
	}
	if capacity := int(p.BucketCount) * p.BucketCapacity(); listed > capacity {
		return newInvalidError("%d listed transactions do not fit in bucket_count %d payloads of max_payload_size %d", listed, p.BucketCount, p.MaxPayloadSize)
	}
	return nil
}
