package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

type faultAction int

const (
	actionKill faultAction = iota
	actionPause
	// actionWipe also deletes the data directories of faultPlan.wiped.
	actionWipe
	// actionKillInTurn kills and restarts one process after the other, without waiting for any to recover.
	actionKillInTurn
	// actionDisconnect separates the processes from the other producers and hosts.
	actionDisconnect
	// actionForge makes the processes seal invalid buckets.
	actionForge
)

// actionSuffixes end Fault.Kind, and are indexed by faultAction.
var actionSuffixes = []string{"/kill", "/pause", "/wipe", "/kill_in_turn", "/disconnect", "/forge"}

// These are the faults that quorum_keeps_finality needs. Polls that time out hide too much of a pause.
const (
	kindLongMinority = "long_minority"
	kindMeshHosts    = "mesh_hosts"
)

var faultKinds = []string{"minority", kindLongMinority, "producers_dark", "no_producer_quorum", "halt", "no_pool_quorum", "all", kindMeshHosts, "leaves",
	kindPartition, kindInvalidBucket}

// longOutageUnitCount exceeds computeProgressMS and the clients' halt timeouts.
const longOutageUnitCount = 12

type faultPlan struct {
	kind      string
	action    faultAction
	processes []*process
	// unitCount is the length of the outage in time units.
	unitCount float64
	wiped     []*process
}

type injector struct {
	*recorder
	devnet  *devnet
	random  *rand.Rand
	options *options
}

// pickProcesses returns random nodes of a role. They are as many as possible that leave a quorum, plus extraCount.
func (i *injector) pickProcesses(role string, extraCount int) []*process {
	candidates := i.devnet.listProcesses(func(p *process) bool { return p.Role == role })
	i.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	spareCount := len(candidates) - computeQuorum(len(candidates))
	if role == roleChecker {
		spareCount = i.countSpareHosts(computeQuorum(int(i.CheckerCount)))
	}
	return candidates[:min(spareCount+extraCount, len(candidates))]
}

// countSpareHosts returns how many arbitrary hosts can stop while workingCheckerCount checkers remain.
func (i *injector) countSpareHosts(workingCheckerCount int) int {
	largestStake := 1
	for _, host := range i.Hosts {
		largestStake = max(largestStake, host.CheckerCount)
	}
	return (int(i.CheckerCount) - workingCheckerCount) / largestStake
}

func (i *injector) getWorkingCheckerCount() int {
	return (workingStakePercent*int(i.CheckerCount) + 99) / 100
}

// planRound returns every kind of fault once, in a seeded order.
func (i *injector) planRound() []faultPlan {
	pickMinority := func() []*process {
		return slices.Concat(i.pickProcesses(roleGateway, 1), i.pickProcesses(roleProducer, 0), i.pickProcesses(roleChecker, 0))
	}
	killOrPause := func() faultAction { return faultAction(i.random.IntN(2)) }
	wiped, shuffled := pickMinority(), slices.Clone(i.devnet.Nodes)
	i.random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	plans := []faultPlan{
		{"minority", actionKill, pickMinority(), 3 * i.random.Float64(), nil},
		{"minority", actionPause, pickMinority(), longOutageUnitCount, nil},
		{kindLongMinority, actionKill, pickMinority(), longOutageUnitCount, nil},
		{"minority", actionWipe, wiped, i.random.Float64(), wiped},
		{"producers_dark", killOrPause(), i.pickProcesses(roleProducer, len(i.devnet.Nodes)), longOutageUnitCount, nil},
		{"no_producer_quorum", killOrPause(), i.pickProcesses(roleProducer, 1), 3 * i.random.Float64(), nil},
		{"halt", actionKill, i.pickProcesses(roleProducer, 1), longOutageUnitCount, nil},
		{"no_pool_quorum", killOrPause(), i.pickProcesses(roleChecker, 2), 1 + 3*i.random.Float64(), nil},
		{"all", actionKill, i.devnet.Nodes, i.random.Float64(), nil},
		{"all", actionWipe, i.devnet.Nodes, i.random.Float64(), pickMinority()},
		{"all", actionKillInTurn, shuffled, 0.1 + 0.2*i.random.Float64(), nil},
	}
	plans = append(plans, i.planLeafFaults()...)
	i.random.Shuffle(len(plans), func(a, b int) { plans[a], plans[b] = plans[b], plans[a] })
	// A minority may leave less than workingStakePercent, so that quorum_keeps_finality does not apply to its outage.
	if excessCount := i.countSpareHosts(computeQuorum(int(i.CheckerCount))) - i.countSpareHosts(i.getWorkingCheckerCount()); excessCount > 0 {
		smaller := plans[slices.IndexFunc(plans, func(plan faultPlan) bool { return plan.kind == kindLongMinority })]
		smaller.processes = smaller.processes[:len(smaller.processes)-excessCount]
		plans = append(plans, smaller)
	}
	return plans
}

// planLeafFaults returns the faults that only a network with leaves has.
func (i *injector) planLeafFaults() []faultPlan {
	leaves := i.devnet.listProcesses(func(p *process) bool { return p.IsLeaf })
	if len(leaves) == 0 {
		return nil
	}
	meshHosts := i.devnet.listProcesses(func(p *process) bool { return p.Role == roleChecker && !p.IsLeaf })
	i.random.Shuffle(len(leaves), func(a, b int) { leaves[a], leaves[b] = leaves[b], leaves[a] })
	wiped := slices.Concat(meshHosts, leaves)[:i.countSpareHosts(computeQuorum(int(i.CheckerCount)))]
	return []faultPlan{
		{kindMeshHosts, actionKill, meshHosts, longOutageUnitCount, nil},
		{kindMeshHosts, actionPause, meshHosts, 1 + 4*i.random.Float64(), nil},
		{kindMeshHosts, actionWipe, wiped, i.random.Float64(), wiped},
		{"leaves", actionKill, leaves, 3 * i.random.Float64(), nil},
	}
}

// injectFaults runs one whole round, then continues until options.duration has elapsed. It stops at the first error.
func (i *injector) injectFaults(ctx context.Context) {
	for round := 0; round == 0 || len(i.record.Faults) > 0; round++ {
		plans := i.planRound()
		if i.options.chaosProgram != "" {
			plans = append(i.planChaosFaults(), plans...)
		}
		for _, plan := range plans {
			if slices.Contains(strings.Split(i.options.skippedFaults, ","), plan.kind) {
				continue
			}
			isOver := round > 0 && time.Since(i.startTime) > i.options.duration
			if isOver || !sleepFor(ctx, i.convertUnits(1+2*i.random.Float64())) {
				return
			}
			fault := Fault{Kind: plan.kind + actionSuffixes[plan.action]}
			fault.Nodes, fault.WipedNodes = joinNames(plan.processes), joinNames(plan.wiped)
			if err := i.applyFault(ctx, plan, &fault); err != nil {
				fault.Error = err.Error()
			}
			log.Printf("fault %+v", fault)
			i.updateRecord(func(record *Record) { record.Faults = append(record.Faults, fault) })
			if fault.Error != "" {
				return
			}
		}
	}
}

func (i *injector) convertUnits(count float64) time.Duration {
	return time.Duration(count * float64(i.computeTimeUnitMS()) * float64(time.Millisecond))
}

func (i *injector) applyFault(ctx context.Context, plan faultPlan, fault *Fault) error {
	// Less than a third may lack its disk at one time, so every node must have recovered before a wipe.
	// A recovering node would also leave no quorum beside the minority.
	sinceMS, timeout := i.getElapsedMS(), i.options.settleTimeout
	needsReadyNodes := plan.action == actionWipe || slices.Contains([]string{kindLongMinority, kindPartition, kindInvalidBucket}, plan.kind) ||
		plan.kind == kindMeshHosts && plan.action == actionKill
	if needsReadyNodes && !waitUntil(ctx, timeout, func() bool { return i.areNodesReady(sinceMS, false) }) {
		return fmt.Errorf("not every node is ready after %s", timeout)
	}
	fault.StartMS = i.getElapsedMS()
	var err error
	switch outage := i.convertUnits(plan.unitCount); plan.action {
	case actionPause:
		err = signalAll(plan.processes, syscall.SIGSTOP)
		sleepFor(ctx, outage)
		err = errors.Join(err, signalAll(plan.processes, syscall.SIGCONT))
	case actionKillInTurn:
		err = applyToAll(plan.processes, func(p *process) error { return restartProcesses(ctx, []*process{p}, nil, outage) })
	case actionDisconnect:
		err = i.applyPartition(ctx, plan)
	case actionForge:
		err = i.applyForgeries(ctx, plan)
	default:
		err = restartProcesses(ctx, plan.processes, plan.wiped, outage)
	}
	fault.EndMS = i.getElapsedMS()
	// The next block may have been final before the fault, so only the one after it proves progress.
	target := i.finalNumber.Load() + 2
	if err == nil && !waitUntil(ctx, timeout, func() bool { return i.finalNumber.Load() >= target }) {
		err = fmt.Errorf("number %d is not final %s after the fault ended", target, timeout)
	}
	fault.RecoveryMS = i.getElapsedMS() - fault.EndMS
	return err
}

// restartProcesses kills processes, deletes the data directories of those in wiped, and starts them after the outage.
func restartProcesses(ctx context.Context, processes, wiped []*process, outage time.Duration) error {
	if err := killProcesses(processes); err != nil {
		return err
	}
	err := applyToAll(wiped, func(p *process) error { return os.RemoveAll(p.DataDirectory) })
	sleepFor(ctx, outage)
	return errors.Join(err, applyToAll(processes, (*process).startCommand))
}

func joinNames(processes []*process) string {
	var names []string
	for _, p := range processes {
		names = append(names, p.Name)
	}
	return strings.Join(names, ",")
}
