package simulation

import "testing"

const (
	announcementPath = "internal/consensus/epochs/announcement.go"
	exchangePath     = "internal/consensus/notices/exchange.go"
	nextEpochPath    = "protocol/next_epoch.go"
)

// epochBugs break the rules of a boundary. They need short epochs.
var epochBugs = []plantedBug{
	{"list_set_crosses_a_boundary", []Promise{PromiseEpochs}, []patch{{
		"protocol/boundary.go", " && c.CanResolveList(slot, number+c.GetDepth())", "",
	}}},
	{"list_deadline_crosses_a_boundary", []Promise{PromiseEpochs}, []patch{{
		"internal/checker/inclusion/member.go", " && s.Chain.CanResolveList(slot, anchor+protocol.ListDeadlineOffset)", "",
	}}},
	{"sealed_parent_opens_an_epoch", []Promise{PromiseEpochs}, []patch{{
		announcementPath, "record != nil && parent.Number+1 < record.FirstNumber", "record != nil",
	}}},
	{"vote_without_an_approval", []Promise{PromiseEpochs}, []patch{{
		announcementPath, "\t\treturn Undecided\n", "\t\treturn Accepted\n",
	}}},
	{"announcement_without_a_lead", []Promise{PromiseEpochs}, []patch{
		{"protocol/boundary.go", "record.FirstNumber >= number+e.Configuration.GetLead()", "record.FirstNumber > number"},
		{"internal/consensus/epochs/updates.go", "f.head.Number+latest.Configuration.GetLead()", "f.head.Number"},
	}},
	{"approval_not_synced", []Promise{PromiseEpochs}, []patch{{
		"internal/ledger/epochstore/candidates.go", "s.writeDurably(storage.Entry{Key: makeHashKey(tableApproved", "s.database.Write(storage.Entry{Key: makeHashKey(tableApproved",
	}}},
	{"approved_update_not_synced", []Promise{PromiseEpochs}, []patch{{
		"internal/ledger/epochstore/candidates.go", "s.writeDurably(storage.Entry{Key: makeHashKey(tableUpdate", "s.database.Write(storage.Entry{Key: makeHashKey(tableUpdate",
	}}},
	{"prevote_without_the_update", []Promise{PromiseEpochs}, []patch{{
		"internal/producer/proposal/announcement.go", "Epochs.CheckProposedAnnouncement(", "Epochs.CheckAnnouncement(",
	}}},
	{"minority_approves", []Promise{PromiseEpochs}, []patch{{
		"protocol/epoch_record.go", "int(e.CheckerCount)/2 + 1", "1",
	}}},
	{"epochs_can_be_rushed", []Promise{PromiseEpochs}, []patch{{
		"internal/checker/approval/approver.go", ".Abs() <= gracePeriod", " <= gracePeriod",
	}, {
		"internal/checker/approval/approver.go", "isTimely = isTimely && update.TimestampMS <=", "_ = update.TimestampMS <=",
	}}},
	{"first_block_without_payouts", []Promise{PromiseProgress, PromiseValidBlocks}, []patch{{
		"internal/producer/proposal/build.go", "s.Chain.BuildListed(s.Parent, ", "s.Chain.MergeLists(",
	}}},
}

// scriptedEpochBugs need a node without the next epoch's state, a pool that changes, or the closing limit.
var scriptedEpochBugs = []scriptedBug{
	{"head_accepted_before_its_next_epoch", "consensus/epochs", "TestCertificateIsHeldUntilItsAnnouncedEpochIsPrepared", []patch{{
		"internal/consensus/epochs/follower.go", "return f.IsEpochKnown(header.Number + Horizon)", "return true",
	}}},
	{"either_pool_voids_at_a_boundary", "consensus/finality", "TestVoidCountsOnlyInThePoolOfItsParentsChild", []patch{{
		"internal/consensus/finality/epoch.go", "epoch == chain.GetEpoch(last) &&", "",
	}}},
	{"earlier_pool_ends_a_recovery", "checker/recovery", "TestAnswersOfAnEarlierPoolEndNoRecovery", []patch{{
		"internal/checker/recovery/guard.go", "if g.followPool(); ", "if ",
	}}},
	{"admission_without_a_heartbeat", "testing/simulation", "TestSeedsKeepStakeUnderAttack", []patch{{
		nextEpochPath, "bond.Status == BondWaiting && !bond.IsSuspected()", "bond.Status == BondWaiting",
	}}},
	{"certificates_prove_silence", "testing/simulation", "TestSeedsKeepStakeUnderAttack", []patch{{
		nextEpochPath, "suspicionEpochCount = 3", "suspicionEpochCount = 0",
	}}},
	{"host_sends_no_heartbeat", "testing/simulation", "TestSeedsKeepStakeUnderAttack", []patch{{
		"internal/checker/approval/heartbeats.go", "bond.IsSuspected() &&", "bond.IsSuspected() && bond.Status == protocol.BondWaiting &&",
	}}},
	{"producers_choose_notices", "testing/simulation", "TestSeedsKeepStakeUnderAttack", []patch{{
		exchangePath, "unbackedCount+omittedCount == 0", "unbackedCount == 0",
	}, { // About one seed in eight shows this bug, so 12 seeds would miss it at one commit in five.
		"internal/testing/simulation/epochs_test.go", "Attack(t *testing.T) {\n\tt.Parallel()\n\ttotal := runSeeds(t, 0, 12,", "Attack(t *testing.T) {\n\tt.Parallel()\n\ttotal := runSeeds(t, 0, 48,",
	}}},
	{"producers_forge_notices", "testing/simulation", "TestSeedsKeepStakeUnderAttack", []patch{{
		exchangePath, "unbackedCount+omittedCount == 0", "omittedCount == 0",
	}}},
	{"producers_choose_deposits", "testing/simulation", "TestSeedsCollectEveryDeposit", []patch{{
		"protocol/update.go", "len(update.Deposits) != expected", "len(update.Deposits) > expected",
	}}},
	{"every_voter_is_guilty", "consensus/notices", "TestStoredVotesForAnInvalidBucketConvictOnlyItsCommitteeWithOneNoticeForEachDraw", []patch{{
		"protocol/notice.go", "range epoch.NewCommittees(sealed.Seed()).Draw(vote.Draw).Committee(proof.Data.Bucket)", "range vote.Checkers",
	}}},
	{"no_closing_limit", "testing/simulation", "TestChainHaltsAtTheClosingLimitUntilAnUpdateIsApproved", []patch{
		{announcementPath, "if number >= epoch.GetClosingLimit() {", "if false {"}, {announcementPath, "return hash, !isClosing", "return hash, true"},
	}},
}

func TestPlantedBugsAreCaughtAtBoundaries(t *testing.T) {
	for _, bug := range epochBugs {
		applyPatches(t, bug.patches)
	}
	if *plantedFlag {
		runPlantedBugs(t, epochBugs, 2, "-epoch-duration", shortEpochDuration.String())
	}
}
