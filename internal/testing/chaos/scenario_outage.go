package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "producers-dark", Summary: "all producers lose their disks, then all are down while a payment gets an inclusion list",
		Execute: executeProducersDark,
	})
	registerEpisodeScenario(&Scenario{
		Name: "stopped-stake", Summary: "3 of 8 producers, 30% and 40% of the stake are stopped; with --max-draws 1, 30% halts finality",
		KeepsLoadOutcomes: true, Execute: executeStoppedStake,
	})
}

func executeProducersDark(ctx context.Context, r *Run) error {
	producers := r.ListProducers()
	if _, err := r.Observer.WaitForNumber(ctx, r.FromNumber); err != nil {
		return err
	}
	var listed *listedTransfer
	err := r.runEpisodes(ctx,
		// Only the hosts have the blocks afterwards. The audit reads each of them from the producers.
		episode{name: "empty_disks", faults: []fault{r.newDiskFault(r.removeData, producers...)}, haltsFinality: true},
		episode{
			name: "down", faults: []fault{r.newKillFault(producers...)}, haltsFinality: true,
			whileFaulty: func(ctx context.Context, start checkpoint) (err error) {
				if listed, err = r.listPayment(ctx, r.ListHonestHosts()[0], 1); err != nil {
					return err
				}
				r.ExpectWithin("down.send_to_list", time.Since(start.time), maxListDelay)
				return waitForStalledStatus(ctx, r, r.ListHonestHosts())
			},
		})
	if err != nil {
		return err
	}
	return r.expectListedResult(ctx, "down.listed", producers[0], listed, protocol.ResultExecuted)
}

// waitForStalledStatus returns once each of peers reports that finality is stalled.
func waitForStalledStatus(ctx context.Context, r *Run, peers []wire.Peer) error {
	return runForEach(peers, func(peer wire.Peer) error {
		return WaitUntil(ctx, r.GetName(peer)+" to report the stall", func() bool {
			status, err := r.GetEndpoint(peer).GetStatus(ctx)
			return err == nil && status.Stalled
		})
	})
}

func hasBackups(block *FinalBlock) bool { return len(block.Backups) > 0 }

func executeStoppedStake(ctx context.Context, r *Run) error {
	v, err := r.selectVictims(ctx)
	if err != nil {
		return err
	}
	tolerated := episode{
		name: "tolerated_hosts", faults: []fault{r.newKillFault(v.toleratedHosts...)},
		maxGap: maxBlockGap, whileFaulty: r.Observer.awaitBlock("a certificate with a backup committee", hasBackups),
	}
	if r.Chain.GetGenesisEpoch().MaxDraws == 1 {
		// Blocks are final until the first committee of some bucket lacks a quorum.
		tolerated.haltsFinality, tolerated.whileFaulty = true, nil
		tolerated.faults[0].inject = chainSteps(tolerated.faults[0].inject, func(ctx context.Context) error {
			return waitForStalledStatus(ctx, r, r.ListProducers())
		})
		err := r.runEpisodes(ctx, tolerated)
		r.ExpectCount("certificates_with_backups", countMatches(r.Observer.ListBlocks(1), hasBackups), 0)
		return err
	}
	if r.Size.LeafHostCount > 0 {
		stop := &tolerated.faults[0]
		stop.inject = measureWorstWindow(r, tolerated.name, stop.inject)
	}
	return r.runEpisodes(ctx, tolerated,
		episode{name: "blocking_hosts", faults: []fault{r.newKillFault(v.blockingHosts...)}, haltsFinality: true},
		episode{
			name: "blocking_producers", faults: []fault{r.newKillFault(v.blockingProducers...)}, haltsFinality: true,
			whileFaulty: func(ctx context.Context, _ checkpoint) error {
				survivors := excludePeers(r.ListProducers(), v.blockingProducers...)
				return errors.Join(expectDelayOrRefusal(ctx, r, survivors[0]), waitForStalledStatus(ctx, r, survivors))
			},
		})
}

// measureWorstWindow returns a step that runs inject, and bounds the receipt p99 of the 10 s windows that start within 2 s of it.
func measureWorstWindow(r *Run, name string, inject step) step {
	const windowSize, margin, maxP99MS = 10 * time.Second, 2 * time.Second, 2500
	return func(ctx context.Context) error {
		startTime := time.Now()
		r.load.deferCheck(func() {
			var worstP99MS float64
			for offset := time.Duration(0); offset <= 2*margin; offset += time.Second {
				worstP99MS = max(worstP99MS, r.load.computeP99MS(r.load.listOutcomes(startTime.Add(offset), startTime.Add(offset+windowSize))))
			}
			r.ExpectAtMost(name+".worst_window_p99_ms", worstP99MS, maxP99MS)
		})
		return errors.Join(Sleep(ctx, margin), inject(ctx), Sleep(ctx, margin+windowSize))
	}
}

// expectDelayOrRefusal submits a payment during a halt. It must stay pending, or be refused with a retryable code.
func expectDelayOrRefusal(ctx context.Context, r *Run, producer wire.Peer) error {
	transfer, id := r.signPayment(protocol.DeriveTestAccountKey(1), 0)
	r.recordSubmission(transfer)
	list, err := r.GetEndpoint(producer).SubmitTransactions(ctx, [][]byte{protocol.Encode(transfer)}, minHaltTime)
	if refusal := (api.Error{Code: client.GetErrorCode(err)}); refusal.IsRetryable() {
		return nil
	}
	if err == nil && (len(list.Results) != 1 || list.Results[0].Status != api.StatusPending) {
		return fmt.Errorf("transfer %s has the results %+v during a halt, expected %s", id, list.Results, api.StatusPending)
	}
	return err
}
