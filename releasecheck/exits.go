package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
)

const (
	// exitPromise applies only to a record with exits.
	exitPromise = "pool_changes_only_by_exits"
	// A run covers several epochs of up to maxExitEpochDurationMS.
	maxExitEpochDurationMS = 30_000
)

// exitBonds takes one bond of each host with several out of the pool, so that the faults meet changing pool indexes.
// It needs a devnet with short epochs, and the wallet program.
func (r *recorder) exitBonds(ctx context.Context, o *options, local *devnet, directory string) error {
	if local == nil || o.walletProgram == "" || r.Spec.Epochs == nil || r.Spec.Epochs.EpochDurationMS > maxExitEpochDurationMS {
		return nil
	}
	var bondIDs []int
	endIndex := 0
	for _, host := range r.Hosts {
		nodes := local.listProcesses(func(p *process) bool { return p.Name == host.Name })
		if endIndex += host.CheckerCount; host.CheckerCount < 2 || len(nodes) == 0 {
			continue
		}
		output, err := exec.CommandContext(ctx, o.walletProgram, "stake", "exit", "--dir", o.directory, "--state-dir", filepath.Join(directory, "exits"),
			"--bond", fmt.Sprint(endIndex-1), "--node-account", filepath.Dir(nodes[0].DataDirectory)).CombinedOutput()
		if err != nil {
			return fmt.Errorf("exit of bond %d: %w: %s", endIndex-1, err, output)
		}
		bondIDs = append(bondIDs, endIndex-1)
	}
	r.updateRecord(func(record *Record) { record.ExitedBonds, record.ExitMS = bondIDs, r.getElapsedMS() })
	return nil
}

// checkExits relies on outages that are shorter than three epochs, so that each suspected host sends its heartbeat in time.
func checkExits(a *analysis, p *promiseResult) {
	exitEpoch, previous := a.findEpoch(a.getNumberAt(a.ExitMS)), a.genesisPool
	if p.require(exitEpoch != nil, "the exits precede version 3"); exitEpoch == nil {
		return
	}
	for _, e := range a.epochs {
		p.require(len(e.added) == 0, "epoch %d adds %d checkers, although the run made no deposit", e.index, len(e.added))
		for _, index := range e.removed {
			bondID := previous.members[index].founderIndex
			p.expect(slices.Contains(a.ExitedBonds, bondID), "epoch %d removes bond %d, which has not exited", e.index, bondID)
		}
		// One later epoch may have been announced, and the update of another approved before the exits were overdue.
		if e.index > exitEpoch.index+2 && slices.ContainsFunc(e.pool.members, func(m member) bool { return slices.Contains(a.ExitedBonds, m.founderIndex) }) {
			p.expect(len(e.removed) == (len(previous.members)+99)/100, "epoch %d keeps an exited bond, and removes %d, below the churn limit", e.index, len(e.removed))
		}
		previous = e.pool
	}
}
