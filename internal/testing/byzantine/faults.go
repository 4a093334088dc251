// Package byzantine makes a node misbehave by wrapping its network, handler, loop, storage, service and policy.
//
// An Injector applies the Faults of one node process. Each named behavior registers itself and is a set of hooks.
// The simulation, whose seed decides when a node deviates, calls what those hooks are built on: Signer, Policy,
// Forgeries, UplinkFaults and CorruptMessage. Nothing here uses a socket, a goroutine or the real clock.
package byzantine

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// Faults is everything that is wrong with one node. The zero value is an honest, healthy node.
type Faults struct {
	Behaviors []Instruction `json:"behaviors,omitempty"`
	// Links are applied in order: a later entry replaces an earlier one for the same peer and direction.
	Links       []LinkFault   `json:"links,omitempty"`
	ClockOffset time.Duration `json:"clock_offset_ns,omitempty"`
	Storage     StorageFault  `json:"storage,omitempty"`
}

// Instruction turns on one named behavior for the block numbers in [FromNumber, UntilNumber).
type Instruction struct {
	Name       string `json:"name"`
	FromNumber uint64 `json:"from_number,omitempty"`
	// UntilNumber is 0 for no end.
	UntilNumber uint64 `json:"until_number,omitempty"`
	// Duration is the time for which a behavior that halts finality persists.
	Duration time.Duration `json:"duration_ns,omitempty"`
	// Phase is the argument of the exit behaviors.
	Phase Phase `json:"phase,omitempty"`
}

// Covers reports whether number is in the instruction's range.
func (i *Instruction) Covers(number uint64) bool {
	return number >= i.FromNumber && (i.UntilNumber == 0 || number < i.UntilNumber)
}

// Definition describes a named behavior.
type Definition struct {
	Name    string `json:"name"`
	Summary string `json:"summary"`
	// Role is empty if both roles can have the behavior.
	Role api.Role `json:"role,omitempty"`
	// newHooks must not use the loop, which may not run yet.
	newHooks func(*instance) hooks
}

var definitions = map[string]Definition{}

func register(name string, role api.Role, summary string, newHooks func(*instance) hooks) {
	definitions[name] = Definition{Name: name, Summary: summary, Role: role, newHooks: newHooks}
}

// ListDefinitions returns every behavior, sorted by name.
func ListDefinitions() []Definition {
	var list []Definition
	for _, name := range slices.Sorted(maps.Keys(definitions)) {
		list = append(list, definitions[name])
	}
	return list
}

// GetRole returns the role of peer.
func GetRole(chain *protocol.Chain, peer wire.Peer) api.Role {
	if positions.IsProducer(chain, peer) {
		return api.RoleProducer
	}
	return api.RoleChecker
}

// Validate checks that the node self of chain can have these faults.
func (f *Faults) Validate(chain *protocol.Chain, self wire.Peer) error {
	for _, instruction := range f.Behaviors {
		definition, exists := definitions[instruction.Name]
		if !exists {
			return fmt.Errorf("behavior %q is unknown, expected one of %v", instruction.Name, slices.Sorted(maps.Keys(definitions)))
		}
		if role := GetRole(chain, self); definition.Role != "" && definition.Role != role {
			return fmt.Errorf("behavior %q needs a %s, but this node is a %s", instruction.Name, definition.Role, role)
		}
		if (instruction.Name == Exit || instruction.Name == ExitAsLeader) && !slices.Contains(Phases, instruction.Phase) {
			return fmt.Errorf("behavior %q has phase %q, expected one of %v", instruction.Name, instruction.Phase, Phases)
		}
	}
	for _, link := range f.Links {
		if err := link.validate(len(chain.GetGenesisEpoch().Producers) + len(chain.GetGenesisEpoch().Hosts)); err != nil {
			return err
		}
	}
	if f.Storage != "" && f.Storage != DiskFull && f.Storage != SyncFails {
		return fmt.Errorf("storage fault is %q, expected %q or %q", f.Storage, DiskFull, SyncFails)
	}
	return nil
}
