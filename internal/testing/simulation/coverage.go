package simulation

// Counter names a state whose absence would make a promise checker vacuous.
type Counter string

// Coverage holds how often each state was reached.
type Coverage map[Counter]int

// counterForgottenList counts listed transfers that were omitted outside the stake assumption. It is too rare to require.
const counterForgottenList Counter = "listed_transfer_lost_to_old_disks"

// allCounters holds every Counter that newCounter returned. pipelineCounters need pipeline depth 2, and leafCounters leaves.
var allCounters, pipelineCounters, leafCounters []Counter

func newLeafCounter(name Counter) Counter {
	leafCounters = append(leafCounters, name)
	return name
}

func newPipelineCounter(name Counter) Counter {
	pipelineCounters = append(pipelineCounters, name)
	return name
}

func newCounter(name Counter) Counter {
	allCounters = append(allCounters, name)
	return name
}

var (
	counterEightProducers       = newCounter("eight_producers")
	counterFinalBlock           = newCounter("final_block")
	counterBackupBlock          = newCounter("final_block_with_backup")
	counterLaterRound           = newCounter("seal_share_after_leader_change")
	counterOrderingEquivocation = newCounter("ordering_equivocation")
	counterVoid                 = newCounter("void_certificate")
	counterConsecutiveVoids     = newCounter("consecutive_voids")
	counterVoidAfterVote        = newCounter("void_vote_after_vote")
	counterDoubleSeal           = newCounter("double_seal")
	counterSplitVotes           = newCounter("honest_votes_for_two_headers")
	counterConflictingVoid      = newCounter("void_votes_and_votes_for_different_headers")
	counterRestartAttack        = newCounter("second_header_after_power_loss_at_vote")
	counterSkippedHeight        = newCounter("seal_at_skipped_height")
	counterForgedParent         = newCounter("seal_naming_parent_without_lists")
	counterSealedFraudProof     = newCounter("fraud_proof_against_seal")
	counterProposalFraudProof   = newCounter("fraud_proof_against_proposal")
	counterInclusionList        = newCounter("inclusion_list")
	counterStaggeredList        = newCounter("inclusion_list_with_staggered_first_anchors")
	counterAuthorEquivocation   = newCounter("acknowledgements_for_two_proposals")
	counterLateEquivocation     = newCounter("second_proposal_after_confirmation")
	counterSecondListSet        = newCounter("votes_over_two_list_sets")
	counterListDeadline         = newCounter("list_deadline_checked")
	counterListWithVoid         = newCounter("list_deadline_after_void")
	counterListWithBackup       = newCounter("list_set_certified_with_backup")
	counterListWithLaterRound   = newCounter("list_deadline_after_leader_change")
	counterOverlappingAnchors   = newCounter("list_deadline_with_overlapping_anchors")
	counterExecutedReceipt      = newCounter("receipt_executed")
	counterFailedReceipt        = newCounter("receipt_failed")
	counterSkippedReceipt       = newCounter("receipt_skipped")
	counterHostReceipt          = newCounter("receipt_from_host")
	counterAccountProof         = newCounter("account_proof")
	counterPowerLoss            = newCounter("power_loss")
	counterWriteFailure         = newCounter("stop_after_failed_write")
	counterEmptyDisk            = newCounter("empty_disk")
	counterOldDisk              = newCounter("old_disk")
	counterVoteAfterRestart     = newCounter("host_votes_after_restart")
	counterVoteAfterEmptyDisk   = newCounter("host_votes_after_empty_disk")
	counterSnapshotChunk        = newCounter("snapshot_chunk_served")
	counterStoredBucket         = newCounter("stored_bucket_served")
	counterRebuiltAfterOutage   = newCounter("receipts_rebuilt_after_total_outage")
	counterClockStep            = newCounter("producer_clocks_far_ahead")
	counterLostDatabases        = newCounter("databases_lost_after_precommit")
	counterProgress             = newCounter("progress_checked")
)

var (
	counterPipelinedSeal       = newPipelineCounter("seal_before_parent_is_final")
	counterDiscardedChild      = newPipelineCounter("void_parent_with_sealed_child")
	counterReorderedHeight     = newPipelineCounter("producers_seal_height_of_discarded_child")
	counterDiscardedChildFraud = newPipelineCounter("fraud_proof_against_discarded_child")
	counterWrongNamedBlock     = newPipelineCounter("seal_naming_certificate_of_wrong_block")
	counterPipelinedCrash      = newPipelineCounter("producer_crash_with_two_heights_open")
	counterPipelinedLogLoss    = newPipelineCounter("log_loss_with_two_heights_open")
)

var (
	counterLeafToLeaf             = newLeafCounter("message_between_leaves")
	counterAggregate              = newLeafCounter("aggregate_vote")
	counterBackupAggregate        = newLeafCounter("aggregate_backup_vote")
	counterPartialSum             = newLeafCounter("partial_sum")
	counterVoidAggregate          = newLeafCounter("aggregate_void_vote")
	counterFalseAggregate         = newLeafCounter("false_aggregate")
	counterFalseLeafBucket        = newLeafCounter("false_leaf_bucket")
	counterLeafFallback           = newLeafCounter("leaf_fallback")
	counterLeafList               = newLeafCounter("inclusion_list_of_leaf_author")
	counterLeafVoteAfterRestart   = newLeafCounter("leaf_votes_after_restart")
	counterLeafVoteAfterEmptyDisk = newLeafCounter("leaf_votes_after_empty_disk")
)

func getUplinkCounter(name string) Counter { return "uplink_" + Counter(name) }

func (s *simulation) count(counter Counter) { s.result.Coverage[counter]++ }

func (s *simulation) countIf(condition bool, counter Counter) {
	if condition {
		s.count(counter)
	}
}

func getForgeryCounter(name string) Counter { return "forgery_" + Counter(name) }

func (s *simulation) countForgery(_ uint64, name string) { s.count(getForgeryCounter(name)) }
