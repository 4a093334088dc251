package main

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRoundHasLongOutagesOfTheLargestMinorityAndOfAtMostThirtyPercent(t *testing.T) {
	for hostCount, expected := range map[int][]int{10: {3}, 64: {21, 19}, 128: {42, 38}} {
		chain, nodes := &network{}, slices.Repeat([]*process{{Role: roleProducer}}, 8)
		if err := json.Unmarshal([]byte(`{"hosts": [{"checker_count": 8}]}`), &chain.Genesis); err != nil {
			t.Fatal(err)
		}
		chain.CheckerCount = uint32(8 * hostCount)
		nodes = append(nodes, slices.Repeat([]*process{{Role: roleChecker}}, hostCount)...)
		faults := injector{recorder: &recorder{network: chain}, devnet: &devnet{Nodes: nodes}, random: rand.New(rand.NewPCG(1, 1))}
		var stoppedHostCounts []int
		for _, plan := range faults.planRound() {
			if plan.kind == kindLongMinority {
				hosts := slices.DeleteFunc(slices.Clone(plan.processes), func(p *process) bool { return p.Role != roleChecker })
				stoppedHostCounts = append(stoppedHostCounts, len(hosts))
			}
		}
		if !slices.Equal(stoppedHostCounts, expected) {
			t.Errorf("long outages stop %v of %d hosts, expected %v", stoppedHostCounts, hostCount, expected)
		}
	}
}

func TestLeafFaultsWipeEveryMeshHostButLeaveAPoolQuorum(t *testing.T) {
	chain, meshHost := &network{}, &process{Role: roleChecker}
	chain.CheckerCount = 30
	nodes := slices.Concat(slices.Repeat([]*process{{Role: roleChecker, IsLeaf: true}}, 24), slices.Repeat([]*process{meshHost}, 6))
	faults := injector{recorder: &recorder{network: chain}, devnet: &devnet{Nodes: nodes}, random: rand.New(rand.NewPCG(1, 1))}
	var wiped []*process
	for _, plan := range faults.planLeafFaults() {
		wiped = append(wiped, plan.wiped...)
	}
	if expected := slices.Concat(nodes[24:], nodes[:3]); !slices.Equal(wiped, expected) {
		t.Errorf("%d hosts are wiped, expected the 6 mesh hosts and 3 leaves", len(wiped))
	}
}
