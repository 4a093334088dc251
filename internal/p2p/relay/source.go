package relay

import (
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/p2p/relay/erasure"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// source is a complete bucket. It computes its encodings on first use.
type source struct {
	data     *protocol.BucketData
	encoded  []byte
	encoding *erasure.Encoding
}

func (s *source) getEncoded() []byte {
	if s.encoded == nil {
		s.encoded = protocol.Encode(s.data)
	}
	return s.encoded
}

func (s *source) getEncoding(settings Settings) *erasure.Encoding {
	if s.encoding == nil {
		s.encoding = settings.getCode(len(s.getEncoded())).Encode(s.encoded)
	}
	return s.encoding
}

func (s *source) createShard(encoding *erasure.Encoding, index int) wire.Shard {
	return wire.Shard{
		Bucket: s.data.Bucket, Size: uint32(len(s.encoded)), Index: uint8(index),
		DataCount: uint8(encoding.Code.DataCount), TotalCount: uint8(encoding.Code.TotalCount),
		Path: encoding.GetPath(index), Data: encoding.Shards[index],
	}
}

func (s *source) createWholeShard() wire.Shard {
	return s.createShard(erasure.Whole.Encode(s.getEncoded()), 0)
}

func (s *source) createRoute(draw uint32, groupIndex, groupCount int) *wire.ShardRoute {
	return &wire.ShardRoute{Draw: draw, GroupIndex: uint8(groupIndex), GroupCount: uint8(groupCount), Descriptor: s.data.Current}
}

// Each host gets an equal share of a node's rate for answering pulls, in bytes per second.
const (
	producerServeRate = 512 << 20
	hostServeRate     = 64 << 20
	// minAnswerCost is the size charged for a smaller answer.
	minAnswerCost = 4 << 10
	// maxAnswerCost exceeds the size of the largest bucket with its parity.
	maxAnswerCost = 1 << 30
)

// server holds what both sides of the relay share, and answers pulls.
type server struct {
	*Options
	hostTable
	statistics *Statistics
	// budgets holds one second of each host's share, plus maxAnswerCost, since an answer's size is known only later.
	budgets map[wire.Peer]*rate.Limiter
}

func newServer(options *Options, statistics *Statistics) server {
	return server{Options: options, hostTable: newHostTable(options.Chain), statistics: statistics, budgets: map[wire.Peer]*rate.Limiter{}}
}

func (s *server) servePull(requester wire.Peer, pull *wire.ShardPull, bucket *source) {
	if s.budgets[requester] == nil {
		share := hostServeRate / len(s.Chain.Hosts)
		if s.Self.IsProducer(s.Chain) {
			share = producerServeRate / len(s.Chain.Hosts)
		}
		s.budgets[requester] = rate.NewLimiter(rate.Limit(share), share+maxAnswerCost)
	}
	if now, budget := s.Loop.Now(), s.budgets[requester]; budget.TokensAt(now) >= maxAnswerCost {
		size := sendShards(s.Network, pull.HeaderHash, s.selectShards(pull, bucket), requester)
		s.statistics.ServedBytes += size
		budget.ReserveN(now, int(min(max(size, minAnswerCost), maxAnswerCost)))
	}
}

func (s *server) selectShards(pull *wire.ShardPull, bucket *source) (shards []wire.Shard) {
	isForwarded := pull.PartCount > 0 && s.Self.IsProducer(s.Chain)
	if len(pull.Held) == 0 && !isForwarded {
		return []wire.Shard{bucket.createWholeShard()}
	}
	encoding := bucket.getEncoding(s.Settings)
	var missing []int
	for index := range encoding.Shards {
		if !pull.Held.Has(uint32(index)) {
			missing = append(missing, index)
		}
	}
	neededCount := encoding.Code.DataCount - (encoding.Code.TotalCount - len(missing))
	for rank, index := range missing {
		if isForwarded && rank%int(pull.PartCount) == int(pull.PartIndex) {
			shard := bucket.createShard(encoding, index)
			shard.Route = bucket.createRoute(pull.Committee.Draw, 0, 1)
			shards = append(shards, shard)
		} else if !isForwarded && rank < neededCount {
			shards = append(shards, bucket.createShard(encoding, index))
		}
	}
	return shards
}
