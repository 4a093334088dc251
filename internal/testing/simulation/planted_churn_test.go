package simulation

import "testing"

const (
	keyringPath = "internal/checker/signer/keyring.go"
	rosterPath  = "internal/consensus/membership/roster.go"
)

// churnBugs assume a fixed pool. They need Options.HasChurn.
var churnBugs = []plantedBug{
	{"previous_pool_signs_a_first_block", []Promise{PromiseProgress, PromiseNoProcessFault}, []patch{{
		keyringPath, "s.options.Chain.GetChildEpoch(&block.Parent.Header)", "s.options.Chain.GetEpoch(block.Parent.Header.Number)",
	}}},
	{"keys_keep_their_genesis_indexes", []Promise{PromiseProgress}, []patch{{keyringPath, "if epoch.HasGenesisPool() {", "if true {"}}},
	{"waiting_bond_cannot_connect", []Promise{PromiseProgress, PromiseStake}, []patch{{rosterPath, "\t\tr.admitPeer(peer)\n\t\tid :=", "\t\tid :="}}},
	{"node_id_is_a_handle", []Promise{PromiseProgress, PromiseRouting}, []patch{{
		rosterPath, "id := uint32(len(genesis.peers)) + uint32(bond.ID-uint64(genesis.CheckerCount))", "id := uint32(len(genesis.peers)) + uint32(peer)",
	}}},
	{"announcement_drops_the_current_members", []Promise{PromiseProgress}, []patch{{rosterPath, "const admittedEpochCount = 3", "const admittedEpochCount = 1"}}},
	{"recovery_keeps_an_earlier_pools_answers", []Promise{PromiseSingleVote, PromiseProgress, PromiseNoProcessFault}, []patch{{
		"internal/checker/recovery/guard.go", "if g.followPool(); ", "if ",
	}}},
}

func TestPlantedBugsAreCaughtInAChangingPool(t *testing.T) {
	for _, bug := range churnBugs {
		applyPatches(t, bug.patches)
	}
	if *plantedFlag {
		runPlantedBugs(t, churnBugs, 2, "-epoch-duration", shortEpochDuration.String(), "-churn")
	}
}
