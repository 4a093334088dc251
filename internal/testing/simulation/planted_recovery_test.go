package simulation

const (
	recoveryListsPath = "internal/checker/recovery/lists.go"
	freshnessPath     = "internal/checker/recovery/freshness.go"
	freshHeadTestName = "TestWipedHostSignsOnlyListsAboveAHeaderThatNamesLaterVotes"
)

// These break the rules for hosts whose record is old or lost.
func init() {
	addBug := func(name, testName string, change patch) {
		bug := scriptedBugs[0]
		bug.name, bug.packageName, bug.testName, bug.patches = name, "checker", testName, []patch{change}
		scriptedBugs = append(scriptedBugs, bug)
	}
	addBug("trust_ends_with_the_uncertain_height", "TestQuorumOfOldDisksEnforcesTheListOfALateAnswer",
		patch{recoveryListsPath, "g.headCount > protocol.ListDeadlineOffset", "g.headCount > 0"})
	addBug("list_of_a_closed_slot_not_enforced", "TestQuorumOfOldDisksEnforcesAListThatAProducerPresents",
		patch{recoveryListsPath, "list.Proposal.Slot <= g.number || ", ""})
	addBug("accepted_list_sets_not_reopened", "TestProducerLearnsOfAListThatIsEnforcedAfterItsSetWasAccepted",
		patch{"internal/checker/voting/votes.go", "\ts.reopenBallots()\n", ""})
	addBug("dishonest_stake_proves_freshness", freshHeadTestName, patch{freshnessPath, ">= 2*g.Chain.PoolQuorum()-int(g.Chain.CheckerCount)", "> 0"})
	addBug("earlier_votes_prove_freshness", freshHeadTestName, patch{freshnessPath, "answer.SignedHeight >= ", "answer.SignedHeight > "})
	addBug("named_certificate_of_the_head_ignored", "TestWipedHostGetsTheNamedCertificateFromHosts",
		patch{"internal/checker/blocks/table.go", "!isProducer && t.isMissingFromHead(", "false && t.isMissingFromHead("})
}
