package chaos

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// junkRate is twice what the lists hold. It goes to floodedHostCount hosts, the only ones that the wallets know,
	// so that their tables of pending transfers overflow within floodPeriod.
	junkRate         = 2000
	floodedHostCount = 4
	junkWorkerCount  = 512
	floodPeriod      = 14 * time.Second
	floodWalletCount = 5
	floodBlockSize   = 300
	// The memory limits suit the default size, whose hosts are small (journal/byzantine-scenarios.md).
	maxHostMemoryMB     = 200
	maxProducerMemoryMB = 1000

	pendingMetric = "bucketchain_checker_list_backlog"
)

func init() {
	registerScenario(&Scenario{
		Name: "list-flood", Summary: "junk from unfunded keys fills every list while blocks are full and producers censor",
		SupportsRemote: true, Prepare: fundCensoredKeys(floodWalletCount),
		// The load that exceeds the blocks can only be refused.
		EditDefaults: func(settings *Settings) {
			settings.Size.MaxBlockTransactions, settings.Load.Timeout = floodBlockSize, 5*time.Second
		},
		// Shorter blocks get the same capacity per second, so that the same load fills them.
		EditSize: func(size *genesis.Size) {
			if size.MaxBlockTransactions == floodBlockSize {
				size.MaxBlockTransactions = min(size.BlockIntervalMS, 1000) * floodBlockSize / 1000
			}
		},
		AssignBehaviors: func(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) []byzantine.Instruction {
			switch {
			case positions.IsProducer(chain, peer):
				return []byzantine.Instruction{{Name: byzantine.Censor, FromNumber: fromNumber}}
			case isDishonestHost(chain, peer):
				return []byzantine.Instruction{{Name: byzantine.JunkLists, FromNumber: fromNumber}}
			}
			return nil
		},
		Execute: executeListFlood,
	})
}

func executeListFlood(ctx context.Context, r *Run) error {
	hosts := bench.SampleEvenly(r.ListHonestHosts(), floodedHostCount)
	wallets, err := r.openCensoredWallets(ctx, floodWalletCount, hosts...)
	if err != nil {
		return err
	}
	if _, err := r.Observer.WaitForNumber(ctx, r.FromNumber); err != nil {
		return err
	}
	stopFlood := startFlood(ctx, r, hosts)
	defer stopFlood()
	halfDuration := max(floodPeriod, r.Load.Duration/2)
	endTime := time.Now().Add(2 * halfDuration)
	if err := Sleep(ctx, halfDuration); err != nil {
		return err
	}
	firstNumber := r.Observer.GetLatestNumber()
	earlierMemory, earlierErr := r.fetchMaxMetric(ctx, residentMemoryMetric, hosts)
	traces, err := r.sendFromEach(ctx, wallets)
	r.Measure("funded.send_to_list_ms", bench.ConvertToMS(r.expectListedPayments("funded", traces...)))
	if err := errors.Join(earlierErr, err, Sleep(ctx, time.Until(endTime))); err != nil {
		return err
	}
	hostMemory, hostErr := r.fetchMaxMetric(ctx, residentMemoryMetric, r.ListHonestHosts())
	floodedMemory, floodedErr := r.fetchMaxMetric(ctx, residentMemoryMetric, hosts)
	producerMemory, producerErr := r.fetchMaxMetric(ctx, residentMemoryMetric, r.ListProducers())
	pendingCount, pendingErr := r.fetchMaxMetric(ctx, pendingMetric, hosts)
	limit := float64(checker.NewDefaultSettings().MaxPendingTransfers)
	r.ExpectAtLeast("junk_per_flooded_host", float64(stopFlood())/float64(len(hosts)), 2*limit)
	r.ExpectAtMost("pending_transfers_on_flooded_host", pendingCount, limit)
	r.ExpectAtMost("host_memory_mb", hostMemory/1e6, maxHostMemoryMB)
	r.Measure("flooded_host_memory_growth_in_second_half_mb", (floodedMemory-earlierMemory)/1e6)
	r.ExpectAtMost("producer_memory_mb", producerMemory/1e6, maxProducerMemoryMB)
	r.ExpectWithin("max_block_gap", r.Observer.ComputeMaxGap(r.FromNumber), maxBlockGap)
	return errors.Join(hostErr, floodedErr, producerErr, pendingErr, expectFullBlocks(ctx, r, firstNumber), r.ExpectBehaviorCounts(ctx, byzantine.Censor, byzantine.JunkLists))
}

// expectFullBlocks expects that the flood took effect: in the mean, lists and blocks are nearly full.
func expectFullBlocks(ctx context.Context, r *Run, firstNumber uint64) error {
	blocks := r.Observer.ListBlocks(firstNumber)
	var otherCount float64
	lists, junk := map[protocol.Hash]bool{}, map[protocol.Ed25519Signature]bool{}
	for _, final := range blocks[:len(blocks)-1] {
		block, err := r.GetEndpoint(r.ListProducers()[0]).GetBlock(ctx, final.Header.Number)
		if err != nil {
			return err
		}
		for _, hash := range final.ListSet {
			lists[hash] = true
		}
		for index, result := range block.Results {
			if result == protocol.ResultSkipped {
				junk[block.Transfers[index].Signature] = true
			} else {
				otherCount++
			}
		}
	}
	blockCount := float64(max(1, len(blocks)-1))
	// In one period, which is a block or the blocks of a second, each of list_author_count authors proposes.
	periodCount := blockCount / float64(r.Chain.GetGenesisEpoch().CountBlocks(time.Second))
	r.ExpectAtLeast("lists_per_period", float64(len(lists))/periodCount, 0.9*float64(r.Chain.GetGenesisEpoch().ListAuthorCount))
	// Lists overlap, because a transfer goes to several authors.
	r.ExpectAtLeast("distinct_junk_per_period", float64(len(junk))/periodCount, 0.4*float64(r.Chain.GetGenesisEpoch().ListAuthorCount)*float64(r.Chain.GetGenesisEpoch().GetListLengthLimit()))
	r.ExpectAtLeast("load_per_block", otherCount/blockCount, 0.9*float64(r.Chain.GetGenesisEpoch().MaxBlockTransactions))
	return nil
}

// startFlood submits junk at junkRate. stop returns the count of submissions that a host answered.
func startFlood(ctx context.Context, r *Run, hosts []wire.Peer) (stop func() int64) {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	var nextIndex, answeredCount atomic.Int64
	startTime := time.Now()
	for range junkWorkerCount {
		workers.Go(func() {
			for {
				index := nextIndex.Add(1)
				if Sleep(ctx, time.Until(startTime.Add(time.Duration(index)*time.Second/junkRate))) != nil || ctx.Err() != nil {
					return
				}
				transfer := byzantine.NewJunkTransfer(r.Chain, uint64(index))
				request := &api.InclusionRequest{Transaction: protocol.Encode(&transfer)}
				_, err := r.GetEndpoint(hosts[int(index)%len(hosts)]).SubmitForInclusion(ctx, request, time.Millisecond)
				if _, isRefusal := errors.AsType[*api.Error](err); err == nil || isRefusal {
					answeredCount.Add(1)
				}
			}
		})
	}
	return func() int64 {
		cancel()
		workers.Wait()
		return answeredCount.Load()
	}
}
