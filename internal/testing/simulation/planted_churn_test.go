package simulation

import (
	"slices"
	"testing"
)

const (
	keyringPath = "internal/checker/signer/keyring.go"
	rosterPath  = "internal/consensus/membership/roster.go"
)

// churnBugs assume a fixed pool. They need Options.HasChurn.
var churnBugs = []plantedBug{
	{"previous_pool_signs_a_first_block", []Promise{PromiseProgress, PromiseNoProcessFault}, []patch{{
		keyringPath, "s.options.Chain.GetChildEpoch(&block.Parent.Header)", "s.options.Chain.GetEpoch(block.Parent.Header.Number)",
	}}},
	{"keys_keep_their_genesis_indexes", []Promise{PromiseNoProcessFault}, []patch{{keyringPath, "if epoch.HasGenesisPool() {", "if true {"}}},
	{"waiting_bond_cannot_connect", []Promise{PromiseProgress, PromiseStake}, []patch{{rosterPath, "\t\tr.admitPeer(peer)\n\t\tid :=", "\t\tid :="}}},
	{"node_id_is_a_handle", []Promise{PromiseProgress, PromiseRouting}, []patch{{
		rosterPath, "id := uint32(len(genesis.peers)) + uint32(bond.ID-uint64(genesis.CheckerCount))", "id := uint32(len(genesis.peers)) + uint32(peer)",
	}}},
	{"recovery_keeps_an_earlier_pools_answers", []Promise{PromiseSingleVote, PromiseProgress, PromiseNoProcessFault}, []patch{{
		"internal/checker/recovery/guard.go", "if g.followPool(); ", "if ",
	}}},
}

// producerChangeBugs assume fixed producers. They need Options.ChangesProducers.
var producerChangeBugs = []plantedBug{
	{"seal_share_of_the_genesis", []Promise{PromiseProgress}, []patch{{
		"internal/producer/sealing/keyring.go", "\t\treturn epoch.Producers[index].SealShareKey, true", "\t\treturn k.Chain.GetGenesisEpoch().Producers[0].SealShareKey, true",
	}}},
}

func TestPlantedBugsAreCaughtInAChangingPool(t *testing.T) {
	for _, bug := range slices.Concat(churnBugs, producerChangeBugs) {
		applyPatches(t, bug.patches)
	}
	if *plantedFlag {
		runPlantedBugs(t, churnBugs, 2, "-epoch-duration", shortEpochDuration.String(), "-churn")
		runPlantedBugs(t, producerChangeBugs, 2, "-epoch-duration", shortEpochDuration.String(), "-producer-changes")
	}
}
