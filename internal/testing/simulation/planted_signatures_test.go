package simulation

// signatureBugs count a signature that is not verified, or not of the right signers.
var signatureBugs = []scriptedBug{
	{"survey_sum_not_verified", "consensus/survey", "TestResultOfADishonestCoordinatorIsRejected", []patch{{
		"internal/consensus/survey/claims.go", "len(points) > 0 && !epoch", "false && !epoch",
	}}},
	{"survey_result_counts_in_the_next_pool", "checker/recovery", "TestResultThatIsVerifiedAcrossAChangeOfThePoolDoesNotCount", []patch{{
		"internal/checker/recovery/results.go", "} else if g.epoch == epoch {", "} else {",
	}}},
	{"merged_votes_not_verified", "consensus/aggregator", "TestErrorsThatCancelInAMergedJobNeverYieldAnInvalidCertificate", []patch{{
		"internal/consensus/aggregator/bisection.go", "if sum := sumVotes(scheme, votes); scheme.VerifyCheckers(", "if sum := sumVotes(scheme, votes); true || scheme.VerifyCheckers(",
	}}},
	{"address_record_not_verified", "p2p/addresses", "TestInvalidRecordsHaveNoEffect", []patch{{
		"internal/p2p/addresses/table.go", "|| !record.NodeKey.Verify(", "|| false && !record.NodeKey.Verify(",
	}}},
	{"configuration_without_a_quorum", "../protocol", "TestInvalidUpdatesAreRefused", []patch{{
		"protocol/configuration.go", "&signed.Quorum); err != nil", "&signed.Quorum); err != nil && false",
	}}},
	{"record_migrates_at_each_start", "checker/signer", "TestMigrationLowersTheHeightOnceAndKeepsFloorsAndLists", []patch{{
		"internal/checker/signer/migration.go", "migration == nil || r.IsMigrated", "migration == nil",
	}}},
	{"handover_of_an_unsigned_block", "tools/succession", "TestHandoverProvesEveryStakeAndNoOther", []patch{{
		"internal/tools/succession/handover.go", "chain.VerifyCertificate(last); err != nil", "chain.VerifyCertificate(last); err != nil && false",
	}}},
}
