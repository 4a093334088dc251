// Releasecheck checks a test network's promises through its public HTTP API while nodes fail under load.
// It is written from the documentation alone and shares no code with the nodes. See docs/release-check.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"
)

type options struct {
	directory, genesisFile, endpoints      string
	recordFile, checkFile, allowUnchecked  string
	duration, settleTimeout                time.Duration
	rate, seed, firstAccount, accountCount uint64
}

func main() {
	o := &options{}
	flag.StringVar(&o.directory, "dir", "", "a running devnet, whose nodes are killed, paused and wiped")
	flag.StringVar(&o.genesisFile, "genesis", "", "the genesis of a network whose faults come from elsewhere")
	flag.StringVar(&o.endpoints, "endpoints", "", "with --genesis: the API URL of every node, separated by commas")
	flag.StringVar(&o.recordFile, "record", "", "save the record to this file")
	flag.StringVar(&o.checkFile, "check", "", "check a saved record and contact no node")
	flag.StringVar(&o.allowUnchecked, "allow-unchecked", "", "promises that may have a count of 0, separated by commas")
	flag.DurationVar(&o.duration, "duration", time.Minute, "length of the load; with --dir, at least one round of faults")
	flag.DurationVar(&o.settleTimeout, "settle-timeout", time.Minute, "time allowed for recovery after a fault and after the load")
	flag.Uint64Var(&o.rate, "rate", 200, "operations started per second, while an account is idle")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the faults and of the operations")
	flag.Uint64Var(&o.firstAccount, "first-account", 0, "index of the first test account that sends")
	flag.Uint64Var(&o.accountCount, "account-count", 2000, "number of test accounts that send; nobody else may send from them meanwhile")
	flag.Parse()
	result, err := runCheck(o)
	if err == nil {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		err = encoder.Encode(result)
	}
	if err != nil {
		log.Print(err)
		os.Exit(2)
	}
	if !result.Passed {
		os.Exit(1)
	}
}

func runCheck(o *options) (*summary, error) {
	var record *Record
	var err error
	if o.checkFile != "" {
		record, err = loadRecord(o.checkFile)
	} else if record, err = makeRecord(o); err == nil && o.recordFile != "" {
		err = saveRecord(o.recordFile, record)
	}
	if err != nil {
		return nil, err
	}
	log.Printf("checking %d requests", len(record.Calls))
	return checkRecord(record, strings.Split(o.allowUnchecked, ","))
}

func makeRecord(o *options) (*Record, error) {
	if (o.directory == "") == (o.genesisFile == "") || (o.genesisFile == "") != (o.endpoints == "") {
		return nil, errors.New("expected --dir, or --genesis with --endpoints, or --check")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var local *devnet
	genesisFile, urls := o.genesisFile, strings.Split(o.endpoints, ",")
	if o.directory != "" {
		var err error
		if local, err = loadDevnet(o.directory); err != nil {
			return nil, err
		}
		defer local.stopRestarted()
		genesisFile, urls = local.Genesis, nil
		for _, p := range local.Nodes {
			urls = append(urls, p.APIURL)
		}
	}
	genesisJSON, err := os.ReadFile(genesisFile)
	if err != nil {
		return nil, err
	}
	n, err := parseNetwork(genesisJSON)
	if err != nil {
		return nil, err
	}
	if o.rate < 1 || o.rate > 100_000 || o.accountCount < 1 || o.firstAccount+o.accountCount > n.Spec.AccountCount {
		return nil, fmt.Errorf("expected --rate %d from 1 to 100000, and --first-account %d plus --account-count %d within the %d genesis accounts",
			o.rate, o.firstAccount, o.accountCount, n.Spec.AccountCount)
	}
	r := newRecorder(n, genesisJSON, urls)
	if err := r.recordRun(ctx, o, local); err != nil {
		return nil, err
	}
	return r.record, ctx.Err()
}

// recordRun applies the load, lets the network settle, and makes the last reads. With a devnet, it also injects faults.
func (r *recorder) recordRun(ctx context.Context, o *options, local *devnet) error {
	nodeCount := len(r.record.Nodes)
	forEachConcurrently(nodeCount, nodeCount, func(node int) { r.fetchStatus(ctx, node, routeStatus) })
	for _, read := range r.lastStatus {
		if read.Body.Name != "" && read.Body.ChainID != r.chainID {
			return fmt.Errorf("%s has chain ID %s, expected %s", read.Body.Name, read.Body.ChainID, r.chainID)
		}
	}
	if len(r.listNodes(roleProducer)) == 0 || len(r.listNodes(roleChecker)) == 0 {
		return errors.New("expected an answer from at least one producer and one host")
	}
	firstNumber := r.finalNumber.Load()
	observerContext, stopObservers := context.WithCancel(ctx)
	walletContext, stopWallets := context.WithCancel(ctx)
	loadContext, stopLoad := context.WithCancel(ctx)
	var observers, wallets sync.WaitGroup
	for node := range nodeCount {
		observers.Go(func() { r.pollStatus(observerContext, node) })
		observers.Go(func() { r.followChain(observerContext, node) })
		observers.Go(func() { r.followEvents(observerContext, node) })
	}
	observers.Go(func() { r.sendInvalidRequests(observerContext, rand.New(rand.NewPCG(o.seed, 1<<62))) })
	wallets.Go(func() { r.runWallets(walletContext, loadContext, o) })
	if local != nil {
		(&injector{r, local, rand.New(rand.NewPCG(o.seed, 1<<63)), o}).injectFaults(ctx)
	} else {
		sleepFor(ctx, o.duration)
	}
	stopLoad()
	r.record.LoadEndMS = r.getElapsedMS()
	log.Printf("load ended at number %d; waiting for receipts", r.finalNumber.Load())
	timer := time.AfterFunc(o.settleTimeout, stopWallets)
	wallets.Wait()
	timer.Stop()
	stopWallets()
	// Every list that a wallet obtained reaches its deadline before the sweep.
	target, sinceMS := r.finalNumber.Load()+listDeadlineDistance+1, r.getElapsedMS()
	waitUntil(ctx, o.settleTimeout, func() bool { return r.finalNumber.Load() >= target && r.areNodesReady(sinceMS, local == nil) })
	stopObservers()
	observers.Wait()
	r.sweepNodes(ctx, firstNumber)
	return nil
}
