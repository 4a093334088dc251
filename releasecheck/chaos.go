package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
)

const (
	kindPartition     = "partition"
	kindInvalidBucket = "invalid_bucket"
	// controlHost has each node's control interface on the port of its API, which the devnet keeps reserved.
	controlHost = "127.0.0.2"
	// The behavior "invalid-bucket" forges a block every forgerySpacingUnitCount time units, each in another way.
	forgerySpacingUnitCount = 2
	forgeryCount            = 4
	// forgeryLeadUnitCount precedes the first forged number, so that the producers agree on every block.
	forgeryLeadUnitCount = 4
)

// startChaosNodes restarts every producer and host of d as chaosProgram, which is honest until it gets faults.
func (d *devnet) startChaosNodes(chaosProgram string) error {
	members := d.listMembers()
	return errors.Join(killProcesses(members), applyToAll(members, func(p *process) error {
		address, err := url.Parse(p.APIURL)
		if err != nil {
			return err
		}
		p.controlAddress = net.JoinHostPort(controlHost, address.Port())
		p.Command = slices.Concat([]string{chaosProgram, "node", "--control-address", p.controlAddress}, p.Command[2:])
		return p.startCommand()
	}))
}

// listMembers returns the producers and hosts. Their indexes are their peer numbers.
func (d *devnet) listMembers() []*process {
	return d.listProcesses(func(p *process) bool { return p.Role != roleGateway })
}

// planChaosFaults returns the faults that need startChaosNodes. The invalid buckets come first, so that their proofs must outlast the other faults.
func (i *injector) planChaosFaults() []faultPlan {
	producers, hosts := i.pickProcesses(roleProducer, len(i.devnet.Nodes)), i.pickProcesses(roleChecker, len(i.devnet.Nodes))
	minority := slices.Concat(i.pickProcesses(roleProducer, 0), hosts[:i.countSpareHosts(i.getWorkingCheckerCount())])
	return []faultPlan{
		{kindInvalidBucket, actionForge, producers, forgeryCount * forgerySpacingUnitCount, nil},
		{kindPartition, actionDisconnect, minority, longOutageUnitCount, nil},
		{kindPartition, actionDisconnect, slices.Concat(producers[:len(producers)/2], hosts[:len(hosts)/2]), longOutageUnitCount, nil},
		{kindPartition, actionDisconnect, producers, longOutageUnitCount, nil},
	}
}

// setFaults replaces the faults of processes. Their format is in docs/fault-testing.md.
func (i *injector) setFaults(ctx context.Context, processes []*process, faults map[string]any) error {
	ctx, cancel := context.WithTimeout(ctx, i.options.settleTimeout)
	defer cancel()
	payload, _ := json.Marshal(faults) // It holds only strings, numbers and booleans.
	failures := make([]error, len(processes))
	forEachConcurrently(len(processes), len(processes), func(index int) {
		response, body, err := i.exchangeHTTP(ctx, http.MethodPut, "http://"+processes[index].controlAddress+"/faults", payload)
		if failures[index] = err; err == nil && response.StatusCode != http.StatusOK {
			failures[index] = fmt.Errorf("set the faults of %s: status %d: %s", processes[index].Name, response.StatusCode, body)
		}
	})
	return errors.Join(failures...)
}

// applyPartition disconnects plan.processes from the other producers and hosts. It fails if one of them stays ready.
func (i *injector) applyPartition(ctx context.Context, plan faultPlan) (err error) {
	members := i.devnet.listMembers()
	others := slices.DeleteFunc(slices.Clone(members), func(p *process) bool { return slices.Contains(plan.processes, p) })
	disconnectSide := func(side, otherSide []*process) error {
		var peers []int
		for _, p := range otherSide {
			peers = append(peers, slices.Index(members, p))
		}
		return i.setFaults(ctx, side, map[string]any{"links": []any{map[string]any{"peers": peers, "disconnect": true}}})
	}
	defer func() { err = errors.Join(err, i.setFaults(ctx, members, map[string]any{})) }()
	if err := errors.Join(disconnectSide(plan.processes, others), disconnectSide(others, plan.processes)); err != nil {
		return err
	}
	sleepFor(ctx, i.convertUnits(plan.unitCount))
	isUnstalled := func(p *process) bool { return !i.getLastStatus(slices.Index(i.devnet.Nodes, p)).Stalled }
	if !waitUntil(ctx, i.options.settleTimeout, func() bool { return !slices.ContainsFunc(plan.processes, isUnstalled) }) {
		return errors.New("a node without a quorum on its side reports no stall")
	}
	return nil
}

// applyForgeries makes the producers seal forgeryCount invalid buckets, and returns once those numbers are final.
func (i *injector) applyForgeries(ctx context.Context, plan faultPlan) error {
	countBlocks := func(unitCount float64) uint64 {
		return uint64(i.convertUnits(unitCount).Milliseconds()) / uint64(i.BlockIntervalMS)
	}
	fromNumber := i.finalNumber.Load() + countBlocks(forgeryLeadUnitCount) + uint64(i.PipelineDepth)
	untilNumber := fromNumber + countBlocks(plan.unitCount)
	behavior := map[string]any{"name": "invalid-bucket", "from_number": fromNumber, "until_number": untilNumber}
	if err := i.setFaults(ctx, plan.processes, map[string]any{"behaviors": []any{behavior}}); err != nil {
		return err
	}
	if !waitUntil(ctx, i.options.settleTimeout, func() bool { return i.finalNumber.Load() >= untilNumber }) {
		return fmt.Errorf("number %d is not final %s after the invalid buckets began", untilNumber, i.options.settleTimeout)
	}
	return nil
}
