// Package chaos runs fault scenarios on networks of real processes, under load, and audits them.
//
// Each scenario_*.go file registers one Scenario. Package byzantine holds the misbehaving nodes.
// docs/fault-testing.md is the manual.
package chaos

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// Scenario is a sequence of faults with its expectations. Only Name, Summary and Execute are required.
// The functions run in the order of the fields. An error from one fails the run, which is still audited.
type Scenario struct {
	Name    string `json:"name"`
	Summary string `json:"summary"`
	// SupportsRemote marks a scenario that needs no control of its nodes beyond AssignBehaviors.
	SupportsRemote bool `json:"supports_remote"`
	// KeepsLoadOutcomes keeps the outcome of each transfer of the load in memory, for Execute to read.
	KeepsLoadOutcomes bool `json:"-"`
	// EditDefaults changes the defaults of the scenario's flags.
	EditDefaults func(*Settings) `json:"-"`
	// EditSize adapts the network to the values of the flags.
	EditSize func(*genesis.Size) `json:"-"`
	// EditConfig changes a node's configuration before its first start.
	EditConfig func(peer wire.Peer, configuration *config.Config) `json:"-"`
	// Prepare runs on the healthy network, before the load starts.
	Prepare func(context.Context, *Run) error `json:"-"`
	// AssignBehaviors returns a node's behaviors, which start at fromNumber or later. A node that has one
	// counts as dishonest. It depends on its arguments alone, so that each machine can compute its own.
	AssignBehaviors func(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) []byzantine.Instruction `json:"-"`
	// Execute runs under load, and the load continues until it returns.
	Execute func(context.Context, *Run) error `json:"-"`
	// Evaluate adds the expectations that need the results of the load and the audit. Neither is nil.
	Evaluate func(*Run, *Result) `json:"-"`
}

// Settings are the flags of one run.
type Settings struct {
	Size         genesis.Size
	GatewayCount int
	// Load.Duration is a minimum.
	Load bench.Load
	// Timeout bounds Prepare, and then Execute.
	Timeout time.Duration
	// Seed seeds Run.Random. 0 selects a fresh one.
	Seed uint64
	// Directory is empty for a temporary one, which is removed if the run passes.
	Directory string
	// ConfigAssignments are KEY=VALUE changes to every node's configuration.
	ConfigAssignments []string
	// GenesisPath, Endpoints and FromNumber select a remote network whose nodes were started with the scenario.
	GenesisPath string
	Endpoints   []string
	FromNumber  uint64
}

// reservedAccountCount genesis accounts are left out of the load, for the scenarios' own wallets.
const reservedAccountCount = 64

// newSettings returns the scenario's defaults. A host has 7 checkers and a block 15 buckets, so no host sees half of
// them, and 21 of the 70 hosts are exactly 30% of the stake. journal/byzantine-scenarios.md derives the sizes.
func (s *Scenario) newSettings() Settings {
	settings := Settings{Load: bench.NewDefaultLoad(), Timeout: 2 * time.Minute}
	settings.Size = genesis.Size{ProducerCount: 8, HostCount: 70, AccountCount: 10_000, Parameters: protocol.NewDefaultParameters()}
	settings.Size.CheckerCount, settings.Size.BucketCount = 490, 15
	settings.Load.Rate, settings.Load.Duration, settings.Load.ReservedAccountCount = 500, 10*time.Second, reservedAccountCount
	if s.EditDefaults != nil {
		s.EditDefaults(&settings)
	}
	return settings
}

func (s *Scenario) listBehaviors(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) []byzantine.Instruction {
	if s.AssignBehaviors == nil {
		return nil
	}
	return s.AssignBehaviors(chain, peer, fromNumber)
}

var scenarios = map[string]*Scenario{}

func registerScenario(scenario *Scenario) {
	if scenarios[scenario.Name] != nil {
		panic(fmt.Sprintf("scenario %q is registered twice", scenario.Name))
	}
	scenarios[scenario.Name] = scenario
}

func listScenarios() (list []*Scenario) {
	for _, name := range slices.Sorted(maps.Keys(scenarios)) {
		list = append(list, scenarios[name])
	}
	return list
}

// isDishonestHost reports whether peer is one of the hosts that hold 30% of the stake.
func isDishonestHost(chain *protocol.Chain, peer wire.Peer) bool {
	return byzantine.GetDishonestHosts(chain, byzantine.DishonestPercent).Contains(peer)
}

// listInstructions turns on each of names from fromNumber on.
func listInstructions(fromNumber uint64, names ...string) (instructions []byzantine.Instruction) {
	for _, name := range names {
		instructions = append(instructions, byzantine.Instruction{Name: name, FromNumber: fromNumber})
	}
	return instructions
}

// assignCollusion gives producerBehaviors to every producer, and makes 30% of the stake sign anything.
func assignCollusion(chain *protocol.Chain, peer wire.Peer, fromNumber uint64, producerBehaviors ...byzantine.Instruction) []byzantine.Instruction {
	hideFraud := byzantine.Instruction{Name: byzantine.HideFraud, FromNumber: fromNumber}
	switch {
	case positions.IsProducer(chain, peer):
		return append(producerBehaviors, hideFraud)
	case isDishonestHost(chain, peer):
		return []byzantine.Instruction{{Name: byzantine.SignAnything, FromNumber: fromNumber}, hideFraud}
	}
	return nil
}
