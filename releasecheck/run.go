package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"time"
)

// recordRun applies the load, lets the network settle, and makes the last reads. With a devnet, it also injects faults.
func (r *recorder) recordRun(ctx context.Context, o *options, local *devnet) error {
	if r.record.HasCensors = o.censorProgram != ""; r.record.HasCensors {
		if err := local.startCensors(o.censorProgram); err != nil {
			return err
		}
	}
	if o.chaosProgram != "" {
		if err := local.startChaosNodes(o.chaosProgram); err != nil {
			return err
		}
	}
	if err := r.identifyNodes(ctx, o, local); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "releasecheck")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	proxy := r.startReadOnlyProxy()
	defer proxy.Close()
	r.readOnlyURL = proxy.URL
	firstNumber := r.finalNumber.Load()
	clients, err := r.createClients(o, directory)
	if err != nil {
		return err
	}
	observerContext, stopObservers := context.WithCancel(ctx)
	var observers sync.WaitGroup
	defer observers.Wait()
	defer stopObservers()
	r.startNodeObservers(observerContext, &observers, o)
	if err := r.prepareClients(ctx, o, clients); err != nil {
		return err
	}
	for index, c := range clients {
		observers.Go(func() { c.watchPayments(observerContext, createRandom(o, 1<<59+index)) })
		observers.Go(func() { c.readStatements(observerContext, createRandom(o, 1<<58+index)) })
	}
	if err := r.exitBonds(ctx, o, local, directory); err != nil {
		return err
	}
	if err := r.applyLoad(ctx, o, local, clients); err != nil {
		return err
	}
	// Every list that a wallet obtained reaches its deadline before the sweep, and every ready node has the last payment.
	target, sinceMS := r.finalNumber.Load()+listDeadlineDistance+1, r.getElapsedMS()+r.computeTimeUnitMS()
	waitUntil(ctx, o.settleTimeout, func() bool { return r.finalNumber.Load() >= target && r.areNodesReady(sinceMS, local == nil) })
	stopObservers()
	observers.Wait()
	forEachConcurrently(len(clients), len(clients), func(index int) {
		clients[index].catchUpWatch(ctx)
		clients[index].readStatement(ctx, 1)
	})
	r.sweepNodes(ctx, firstNumber)
	return nil
}

func createRandom(o *options, stream int) *rand.Rand {
	return rand.New(rand.NewPCG(o.seed, uint64(stream)))
}

// identifyNodes waits until every node of a devnet is ready, because the clients' endpoints follow from the roles.
func (r *recorder) identifyNodes(ctx context.Context, o *options, local *devnet) error {
	waitUntil(ctx, o.settleTimeout, func() bool {
		forEachConcurrently(len(r.record.Nodes), len(r.record.Nodes), func(node int) { r.fetchStatus(ctx, node, routeStatus) })
		return local == nil || r.areNodesReady(0, false)
	})
	for _, read := range r.lastStatus {
		if read.Body.Name != "" && read.Body.ChainID != r.chainID {
			return fmt.Errorf("%s has chain ID %s, expected %s", read.Body.Name, read.Body.ChainID, r.chainID)
		}
	}
	if len(r.listNodes(roleProducer)) == 0 || len(r.listNodes(roleChecker)) == 0 || r.finalNumber.Load() == 0 {
		return errors.New("expected an answer from at least one producer and one host, and a final block")
	}
	return nil
}

func (r *recorder) startNodeObservers(ctx context.Context, group *sync.WaitGroup, o *options) {
	for node := range len(r.record.Nodes) {
		group.Go(func() { r.pollStatus(ctx, node) })
		group.Go(func() { r.followChain(ctx, node) })
		group.Go(func() { r.followEvents(ctx, node) })
	}
	for index := range int(min(o.accountCount, subscribedAccountCount)) {
		group.Go(func() {
			r.followAccount(ctx, createRandom(o, 1<<61+index), deriveAddress(o.firstAccount+uint64(index)))
		})
	}
	group.Go(func() { r.sendInvalidRequests(ctx, createRandom(o, 1<<62)) })
}

// applyLoad returns once the faults have ended and each payment has an outcome, or options.settleTimeout after the faults.
func (r *recorder) applyLoad(ctx context.Context, o *options, local *devnet, clients []*lightClient) error {
	walletContext, stopWallets := context.WithCancel(ctx)
	defer stopWallets()
	loadContext, stopLoad := context.WithCancel(ctx)
	var wallets sync.WaitGroup
	wallets.Go(func() { r.runWallets(walletContext, loadContext, o) })
	for index := uint64(0); r.record.HasCensors && index < censoredAccountCount; index++ {
		wallets.Go(func() { r.createWallet(o, firstCensoredAccount+index).payUnderCensorship(walletContext, loadContext) })
	}
	failures := make([]error, len(clients))
	for index, c := range clients {
		wallets.Go(func() { failures[index] = c.payOrders(walletContext, loadContext, createRandom(o, 1<<60+index)) })
	}
	log.Printf("load started at number %d", r.finalNumber.Load())
	if local != nil {
		(&injector{r, local, rand.New(rand.NewPCG(o.seed, 1<<63)), o}).injectFaults(ctx)
	} else {
		sleepFor(ctx, o.duration)
	}
	stopLoad()
	r.record.LoadEndMS = r.getElapsedMS()
	log.Printf("load ended at number %d; waiting for receipts", r.finalNumber.Load())
	defer time.AfterFunc(o.settleTimeout, stopWallets).Stop()
	wallets.Wait()
	return errors.Join(failures...)
}
