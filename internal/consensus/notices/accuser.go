package notices

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A record is read accusationDelay after the accuser has first seen it, when the votes for its header are stored too.
	accusationDelay   = time.Second
	maxAccusationPage = 64
)

// accuser turns the node's stored double votes, and its stored votes for proven invalid buckets, into notices.
// It reads every record again after a restart.
type accuser struct {
	exchange *Exchange
	// lastSequence is that of the last record that it has listed.
	lastSequence uint64
	// nextPollTime is a value of Loop.Elapsed.
	nextPollTime time.Duration
	isBusy       bool
}

func (a *accuser) tick() {
	e := a.exchange
	if a.isBusy || e.Loop.Elapsed() < a.nextPollTime {
		return
	}
	a.nextPollTime = e.Loop.Elapsed() + accusationDelay
	page := e.Records.ListRecords(a.lastSequence, maxAccusationPage, wire.KindDoubleVote, wire.KindSealedFraud)
	if len(page) > 0 {
		a.isBusy, a.lastSequence = true, page[len(page)-1].Sequence
		e.Loop.After(accusationDelay, func() { a.convertRecords(page) })
	}
}

// convertRecords takes one record at a time, because a fraud proof can have megabytes.
func (a *accuser) convertRecords(page []*records.Metadata) {
	if a.isBusy = len(page) > 0; !a.isBusy {
		return
	}
	e := a.exchange
	e.AddOwn(func() []protocol.Notice {
		notices, err := buildAccusations(e.Chain, e.Records, page[0])
		if err != nil {
			e.Logger.Error("reading the evidence for a notice failed", "height", page[0].Key.Height, "error", err)
		}
		return notices
	}, func() { a.convertRecords(page[1:]) })
}

func buildAccusations(chain *protocol.Chain, store *records.Store, record *records.Metadata) ([]protocol.Notice, error) {
	data, err := store.ReadRecord(record)
	if data == nil {
		return nil, err
	}
	if record.Key.Kind == wire.KindDoubleVote {
		var evidence protocol.Evidence
		if err := protocol.Decode(data, &evidence); err != nil {
			return nil, err
		}
		return []protocol.Notice{{Kind: protocol.NoticeDoubleVote, Headers: evidence.Headers, Votes: evidence.Votes}}, nil
	}
	var proof protocol.FraudProof
	if err := protocol.Decode(data, &proof); err != nil {
		return nil, err
	}
	blocks, err := store.GetVotes(proof.Header.Height)
	var notices []protocol.Notice
	for _, block := range blocks {
		if block.Sealed.Header == proof.Header {
			for _, vote := range selectGuiltyVotes(chain.GetFraudEpoch(&proof), &block, proof.Data.Bucket) {
				notices = append(notices, protocol.Notice{Kind: protocol.NoticeInvalidVote, Fraud: proof, Votes: [2]protocol.Vote{vote}})
			}
		}
	}
	return notices, err
}

// selectGuiltyVotes returns valid votes that name every checker which has voted for bucket. Each notice repeats the fraud
// proof, so it adds up the votes that share a message.
func selectGuiltyVotes(epoch *protocol.Epoch, block *records.BlockVotes, bucket uint32) (sums []protocol.Vote) {
	committees, isAccused := epoch.NewCommittees(block.Sealed.Seed()), map[uint32]bool{}
	for _, vote := range block.Votes {
		if epoch.CheckVoteFields(&vote) != nil {
			continue
		}
		guilty := slices.DeleteFunc(slices.Clone(committees.Draw(vote.Draw).Committee(bucket)), func(checker uint32) bool {
			return isAccused[checker] || !hasChecker(&vote, checker)
		})
		if len(guilty) == 0 || epoch.VerifyVote(&block.Sealed, &vote) != nil {
			continue
		}
		for _, checker := range guilty {
			isAccused[checker] = true
		}
		index := slices.IndexFunc(sums, func(sum protocol.Vote) bool {
			return sum.Draw == vote.Draw && sum.ListSetHash == vote.ListSetHash && !slices.ContainsFunc(vote.Checkers, func(checker uint32) bool { return hasChecker(&sum, checker) })
		})
		if index < 0 {
			sums = append(sums, vote)
			continue
		}
		// Both signatures are valid, so they decode.
		first, _ := epoch.Scheme.DecodeSignature(sums[index].Signature)
		second, _ := epoch.Scheme.DecodeSignature(vote.Signature)
		sums[index].Signature = epoch.Scheme.EncodeSignature(epoch.Scheme.Aggregate([]protocol.Point{first, second}))
		sums[index].Checkers = slices.Sorted(slices.Values(slices.Concat(sums[index].Checkers, vote.Checkers)))
	}
	return sums
}

func hasChecker(vote *protocol.Vote, checker uint32) bool {
	_, exists := slices.BinarySearch(vote.Checkers, checker)
	return exists
}
