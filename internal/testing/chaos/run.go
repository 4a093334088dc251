package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/tools/audit"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	historyFileName = "history.jsonl"
	// leadBlockCount separates the latest final number from the first with a behavior, so that every node has its
	// instructions, and the blocks carry load, by then.
	leadBlockCount = 3
)

// Run is one execution of a scenario. Its methods are safe for concurrent use.
type Run struct {
	// Settings has Directory, GenesisPath, Endpoints and Seed set, and FromNumber from Execute on.
	Settings
	nodeSet
	expectationLog
	Observer *Observer
	// History takes the records of the scenario's own clients, for the audit.
	History *history.Writer
	// Random is not safe for concurrent use.
	Random *rand.Rand

	load     backgroundLoad
	commands commandRunner
	// extendChain adds epochs to Chain. It is nil on a remote network.
	extendChain func(*protocol.Chain)
}

// runScenario returns a result in every case, and an error unless the result passed.
func runScenario(ctx context.Context, scenario *Scenario, settings Settings, printProgress func(string, ...any)) (*Result, error) {
	if settings.Seed == 0 {
		settings.Seed = 1 + rand.Uint64N(1<<53-1) // exact in any JSON reader
	}
	settings.Load.Seed = settings.Seed
	run := &Run{
		Settings: settings, Random: rand.New(rand.NewPCG(settings.Seed, 0)),
		nodeSet: nodeSet{scenario: scenario}, expectationLog: expectationLog{PrintProgress: printProgress},
	}
	run.load.run, run.commands.run = run, run
	result := &Result{Scenario: scenario.Name, Seed: settings.Seed}
	err := run.createDirectory()
	if err == nil {
		run.directory = run.Directory
		samplingContext, stopSampling := context.WithCancel(ctx)
		stolenShares := make(chan StolenShares)
		go func() { stolenShares <- sampleStolenShares(samplingContext) }()
		err = run.runOnNetwork(ctx, result)
		stopSampling()
		result.StolenShares = <-stolenShares
	}
	result.Expectations, result.Directory = run.expectations, run.Directory
	if err = errors.Join(err, result.collectFailures()); err != nil {
		result.Error = err.Error()
		return result, fmt.Errorf("scenario %s failed; its logs are in %s:\n%w", scenario.Name, run.Directory, err)
	}
	if result.Passed = true; settings.Directory == "" {
		result.Directory = ""
		return result, os.RemoveAll(run.Directory)
	}
	return result, nil
}

func (r *Run) createDirectory() (err error) {
	if r.Directory == "" {
		r.Directory, err = os.MkdirTemp("", "bucketchain-chaos-"+r.scenario.Name+"-")
		return err
	}
	if r.Directory, err = filepath.Abs(r.Directory); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(r.Directory); len(entries) > 0 { // MkdirAll reports any other error
		return fmt.Errorf("--dir %s is not empty", r.Directory)
	}
	return os.MkdirAll(r.Directory, 0o755)
}

func (r *Run) runOnNetwork(ctx context.Context, result *Result) (err error) {
	if r.GenesisPath != "" {
		err = r.connectToRemoteNetwork(ctx)
	} else if err = r.startNetwork(ctx); err == nil {
		defer func() { err = errors.Join(err, r.Network.Stop()) }()
	}
	if err != nil {
		return err
	}
	historyPath := filepath.Join(r.Directory, historyFileName)
	if r.History, err = history.Create(historyPath, r.Chain.ID); err != nil {
		return err
	}
	r.Observer = startObserver(ctx, r)
	result.Bench, err = r.load.executeUnderLoad(ctx)
	r.Observer.stop()
	r.expectNoExits()
	for _, check := range r.load.deferredChecks {
		check()
	}
	if err = errors.Join(err, r.History.Close()); ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	var auditErr error
	result.Audit, auditErr = audit.Run(ctx, r.buildAuditOptions(historyPath))
	if err = errors.Join(err, auditErr); err == nil {
		r.ExpectAtLeast("load_executed_count", float64(result.Bench.Executed), 1)
		if r.scenario.Evaluate != nil {
			r.scenario.Evaluate(r, result)
		}
	}
	return err
}

func (r *Run) buildAuditOptions(historyPath string) audit.Options {
	options := audit.Options{Chain: r.Chain, Endpoints: r.Endpoints, HistoryPaths: []string{historyPath}}
	if r.Network != nil {
		options.AccountsPath = filepath.Join(r.Directory, genesis.AccountsFileName)
	}
	for host, peer := range positions.ListHosts(r.Chain) {
		if !r.IsHonest(peer) {
			options.DishonestHosts = append(options.DishonestHosts, host)
		}
	}
	r.PrintProgress("auditing")
	return options
}

// runStep calls one of the scenario's functions, if it is not nil, with the timeout.
func (r *Run) runStep(ctx context.Context, step func(context.Context, *Run) error) error {
	if step == nil {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, r.Timeout, fmt.Errorf("--scenario-timeout %s has passed", r.Timeout))
	defer cancel()
	return step(ctx, r)
}

func executeScenario(ctx context.Context, r *Run) error {
	latest, err := r.Observer.WaitForNumber(ctx, 0)
	if err != nil {
		return err
	}
	if r.Network == nil {
		if latest.Header.Number+1 >= r.FromNumber {
			return fmt.Errorf("number %d was final when the load started, too late for --from-number %d", latest.Header.Number, r.FromNumber)
		}
	} else {
		r.FromNumber = latest.Header.Number + leadBlockCount*r.Chain.GetGenesisEpoch().CountBlocks(time.Second)
		err := runForEach(r.ListDishonestNodes(), func(peer wire.Peer) error {
			return r.SetFaults(ctx, byzantine.Faults{Behaviors: r.scenario.listBehaviors(r.Chain, peer, r.FromNumber)}, peer)
		})
		if err != nil {
			return err
		}
	}
	return r.scenario.Execute(ctx, r)
}
