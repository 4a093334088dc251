package simulation

const (
	recoveryListsPath = "internal/checker/recovery/lists.go"
	freshnessPath     = "internal/checker/recovery/freshness.go"
	freshHeadTestName = "TestWipedHostSignsOnlyListsAboveAHeaderThatNamesLaterVotes"
)

// recoveryBugs break the rules for hosts whose record is old or lost.
var recoveryBugs = []scriptedBug{
	{"trust_ends_with_the_uncertain_height", "checker", "TestQuorumOfOldDisksEnforcesTheListOfALateAnswer", []patch{{
		recoveryListsPath, "g.headCount > protocol.ListDeadlineOffset", "g.headCount > 0",
	}}},
	{"list_of_a_closed_slot_not_enforced", "checker", "TestQuorumOfOldDisksEnforcesAListThatAProducerPresents", []patch{{
		recoveryListsPath, "list.Proposal.Slot <= g.number || ", "",
	}}},
	{"accepted_list_sets_not_reopened", "checker", "TestProducerLearnsOfAListThatIsEnforcedAfterItsSetWasAccepted", []patch{{
		"internal/checker/voting/votes.go", "\ts.reopenBallots()\n", "",
	}}},
	{"dishonest_stake_proves_freshness", "checker", freshHeadTestName, []patch{{
		freshnessPath, ">= 2*g.epoch.PoolQuorum()-int(g.epoch.CheckerCount)", "> 0",
	}}},
	{"earlier_votes_prove_freshness", "checker", freshHeadTestName, []patch{{
		freshnessPath, "answer.SignedHeight >= ", "answer.SignedHeight > ",
	}}},
	{"named_certificate_of_the_head_ignored", "checker", "TestWipedHostGetsTheNamedCertificateFromHosts", []patch{{
		"internal/checker/blocks/table.go", "!isProducer && t.isMissingFromHead(", "false && t.isMissingFromHead(",
	}}},
	{"survey_answer_hides_last_number", "checker", "TestLeafRestoresItsLastNumberFromHostsWithoutALinkToIt", []patch{{
		"internal/checker/recovery/surveyor.go", "g.Signer.HasLimits()", "false",
	}}},
	{"copies_of_last_numbers_not_restored", "checker", "TestLastNumberSurvivesTheReplacementOfEveryDiskInTurn", []patch{{
		"internal/checker/recovery/queries.go", "len(query.KnownLimits) > 0", "false",
	}}},
	{"incomplete_copies_count_as_complete", "checker/recovery", "TestWipedHostRestoresMoreLimitsThanOneAnswerHolds", []patch{{
		"internal/checker/recovery/limit.go", "len(missing) > wire.MaxAnswerLimitCount", "false",
	}}},
	{"ready_without_copies_of_the_last_number", "checker", "TestLeafIsNotReadyUntilAPoolQuorumStoresItsLastNumber", []patch{{
		"internal/checker/recovery/limit.go", "g.limitCopies.holders.HasQuorum()", "true",
	}}},
}
